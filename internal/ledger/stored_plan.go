package ledger

import (
	"cmp"
	"fmt"
	"sync"

	"lumen.example/lumen.git/internal/plan"
)

// StoredPlan is a bundle that the ledger has received whole. It is safe for concurrent use.
type StoredPlan struct {
	Revision plan.Revision

	restoration sync.Once
	encoded     []byte      // holds the whole plan after the restoration
	predecessor *StoredPlan // the base of a difference; nil after the restoration
	bundle      plan.Bundle
	difference  []byte
	bundleErr   error

	decoding sync.Once
	plan     *plan.Plan
	planErr  error
}

// NewStoredPlan takes an encoded plan.Bundle that holds its whole plan.
func NewStoredPlan(revision plan.Revision, encoded []byte) *StoredPlan {
	return &StoredPlan{Revision: revision, encoded: encoded}
}

func (p *StoredPlan) restoreBundle() {
	var base []byte
	if p.predecessor != nil {
		base, p.predecessor = p.predecessor.GetBundle().Plan, nil
	}
	p.bundle, p.bundleErr = plan.DecodeBundle(p.encoded)
	if p.bundleErr != nil || len(p.bundle.Differences) != 1 {
		return
	}
	restored, err := p.bundle.RestorePlan(base)
	if err != nil {
		p.bundleErr = err
		return
	}
	p.difference, p.encoded = p.bundle.Differences[0], restored.Encode()
	p.bundle, p.bundleErr = plan.DecodeBundle(p.encoded) // so that the two share their memory
}

// GetBundle returns the bundle with its whole plan. It is valid if Decode succeeds, as it has for every active plan.
func (p *StoredPlan) GetBundle() plan.Bundle {
	p.restoration.Do(p.restoreBundle)
	return p.bundle
}

// GetEncoded returns the encoding of GetBundle.
func (p *StoredPlan) GetEncoded() []byte {
	p.restoration.Do(p.restoreBundle)
	return p.encoded
}

// GetDifference returns the bytediff from the preceding plan, or nil if the ledger got the whole plan.
func (p *StoredPlan) GetDifference() []byte {
	p.restoration.Do(p.restoreBundle)
	return p.difference
}

// Decode decodes the plan once. A node calls it ahead of the activation, which then need not wait for it.
func (p *StoredPlan) Decode() (*plan.Plan, error) {
	p.decoding.Do(func() {
		p.plan, p.planErr = plan.Decode(p.GetBundle().Plan)
		if p.planErr == nil && p.plan.Revision != p.Revision {
			p.planErr = fmt.Errorf("the bundle holds plan %s, expected %s", p.plan.Revision, p.Revision)
		}
	})
	return p.plan, cmp.Or(p.bundleErr, p.planErr)
}
