package plan

import (
	"fmt"

	"lumen.example/lumen.git/internal/lumenpb"
)

// Version numbers the plans of a cluster. That of lumen init is 1.
type Version uint32

// Revision identifies a plan within its cluster. The zero value is the plan of lumen init.
type Revision struct {
	ChangeCount uint32
	// Nonce separates the plans that were proposed for one version, of which at most one is activated.
	Nonce uint64
}

// Version returns the number that operators see.
func (r Revision) Version() Version { return Version(r.ChangeCount + 1) }

// IsNewerThan compares the versions.
func (r Revision) IsNewerThan(other Revision) bool { return r.ChangeCount > other.ChangeCount }

// Follows reports whether the version is the next after that of other.
func (r Revision) Follows(other Revision) bool { return r.ChangeCount == other.ChangeCount+1 }

// String returns VERSION-NONCE.
func (r Revision) String() string { return fmt.Sprintf("%d-%016x", r.Version(), r.Nonce) }

// ParseRevision reverses Revision.String.
func ParseRevision(text string) (r Revision, isValid bool) {
	_, err := fmt.Sscanf(text, "%d-%x", &r.ChangeCount, &r.Nonce)
	isValid = err == nil && r.ChangeCount > 0
	r.ChangeCount--
	return r, isValid
}

// Encode converts the revision to its wire form, which is nil for the zero value.
func (r Revision) Encode() *lumenpb.PlanRevision {
	if r == (Revision{}) {
		return nil
	}
	return &lumenpb.PlanRevision{ChangeCount: r.ChangeCount, Nonce: r.Nonce}
}

// DecodeRevision reverses Revision.Encode.
func DecodeRevision(message *lumenpb.PlanRevision) Revision {
	return Revision{message.GetChangeCount(), message.GetNonce()}
}
