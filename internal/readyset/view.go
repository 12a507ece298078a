package readyset

import (
	"time"

	"lumen/internal/clock"
	"lumen/internal/plan"
	"lumen/internal/region"
)

// MaxAge is the age past which a view supports no answer and no launch. It leaves 500 ms of the
// 5 s staleness limit (P5) for clock drift and delivery.
const MaxAge = 4500 * time.Millisecond

// View is a replica of the ledger's Set, with a proof of how recently it was current.
type View struct {
	*Set
	index     region.LedgerIndex
	proofTime clock.Instant
	hasProof  bool
}

// NewView returns an empty view at index 0 that is not fresh.
func NewView(compiled *plan.Plan) *View { return &View{Set: NewSet(compiled)} }

// Index returns the ledger index that the view has reached.
func (v *View) Index() region.LedgerIndex { return v.index }

// RecordProof notes that the view holds every entry that was committed at proofTime, and reports
// whether that is its newest proof.
func (v *View) RecordProof(proofTime clock.Instant) bool {
	if v.hasProof && proofTime <= v.proofTime {
		return false
	}
	v.proofTime, v.hasProof = proofTime, true
	return true
}

// GetAge returns an upper bound on the view's staleness, and whether that is within MaxAge.
func (v *View) GetAge(now clock.Instant) (age time.Duration, fresh bool) {
	age = max(0, now.Sub(v.proofTime))
	return age, v.hasProof && age <= MaxAge
}
