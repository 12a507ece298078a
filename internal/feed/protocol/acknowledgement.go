package protocol

import (
	"cmp"
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
)

// Acknowledgement says that the reports of one registration are committed up to Sequence. That stays
// true at every later index, so it can travel ahead of the view (journal/write-path.md).
type Acknowledgement struct {
	Machine      region.MachineID
	Registration region.LedgerIndex
	Sequence     region.Sequence
}

// Covers reports whether the ledger has applied, or will refuse, the report with the given numbers.
func (a Acknowledgement) Covers(registration region.LedgerIndex, sequence region.Sequence) bool {
	return cmp.Or(cmp.Compare(a.Registration, registration), cmp.Compare(a.Sequence, sequence)) >= 0
}

// GetAcknowledgement returns the acknowledgement that the assignment implies.
func (a *Assignment) GetAcknowledgement() Acknowledgement {
	return Acknowledgement{a.Machine, a.Registration, a.Sequence}
}

// MergeUpdates returns one update that replaces two consecutive ones of a stream. It modifies neither.
func MergeUpdates(older, newer *Update) *Update {
	if !newer.IsPartial && !newer.OmitsView {
		return newer
	}
	merged := *older
	if newer.OmitsView {
		merged = *newer
	}
	merged.LossTime = newer.LossTime
	merged.CommitIndex, merged.Acknowledgements = newer.CommitIndex, slices.Concat(newer.Acknowledgements, older.Acknowledgements)
	slices.SortFunc(merged.Acknowledgements, func(a, b Acknowledgement) int {
		return cmp.Or(cmp.Compare(a.Machine, b.Machine), cmp.Compare(b.Registration, a.Registration), cmp.Compare(b.Sequence, a.Sequence))
	})
	merged.Acknowledgements = slices.CompactFunc(merged.Acknowledgements, func(a, b Acknowledgement) bool { return a.Machine == b.Machine })
	return &merged
}

// On the wire an acknowledgement is this many consecutive numbers.
const acknowledgementWidth = 3

func encodeAcknowledgements(acknowledgements []Acknowledgement) []uint64 {
	numbers := make([]uint64, 0, acknowledgementWidth*len(acknowledgements))
	for _, a := range acknowledgements {
		numbers = append(numbers, uint64(a.Machine), uint64(a.Registration), uint64(a.Sequence))
	}
	return numbers
}

func decodeAcknowledgements(message *lumenpb.FeedUpdate) ([]Acknowledgement, error) {
	if count := len(message.Acknowledgements); count%acknowledgementWidth != 0 {
		return nil, fmt.Errorf("decode update: acknowledgements has %d numbers, expected a multiple of %d", count, acknowledgementWidth)
	}
	acknowledgements := slices.Grow([]Acknowledgement(nil), len(message.Acknowledgements)/acknowledgementWidth)
	for row := range slices.Chunk(message.Acknowledgements, acknowledgementWidth) {
		acknowledgements = append(acknowledgements, Acknowledgement{region.MachineID(row[0]), region.LedgerIndex(row[1]), region.Sequence(row[2])})
	}
	return acknowledgements, nil
}
