package consensus

import (
	"cmp"
	"fmt"

	"lumen.example/lumen.git/internal/base/region"
)

// Position names one log entry.
type Position struct {
	Term  region.Term        `json:"term"`
	Index region.LedgerIndex `json:"index"`
}

// IsBefore compares by term, then by index.
func (p Position) IsBefore(other Position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

// String names the position in logs and errors.
func (p Position) String() string { return fmt.Sprintf("index %d of term %d", p.Index, p.Term) }
