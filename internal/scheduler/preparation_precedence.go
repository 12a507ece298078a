package scheduler

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
)

// marginDivisor selects the part of a headroom by which preparations must be below their share before starts wait for them.
// In a large domain one ends between any two passes, so without a margin starts would never get the rest.
const marginDivisor = 50

// precedence lets preparations take the bottleneck's power ahead of the tasks with followsPreparations. A preparation has no
// steady draw, so it is cheapest before run_watts have shrunk the headroom (journal/preparation.md).
type precedence struct {
	isReached bool // the present pass has come to such a task
	requests  []powerRequest
	// withheld has the domains that the present pass has closed for a request, unless that still lacks power.
	withheld bitset.BitSet
}

// powerRequest is the next preparation with precedence in a domain.
type powerRequest struct {
	domain region.DomainID
	watts  region.Milliwatts
}

// applyPrecedence closes the domains with a request to the remaining starts of the pass.
func (s *Scheduler) applyPrecedence() {
	p := &s.preparer.precedence
	if p.isReached {
		return
	}
	p.isReached = true
	s.preparer.candidates.copyOpenDomains(s.candidates)
	for _, request := range p.requests {
		request.watts += s.shares.getHeadroom(request.domain) / marginDivisor
		if s.candidates.isDomainOpen(request.domain) && !s.exceedsPreparationShare(request) {
			s.candidates.closeDomain(request.domain)
			p.withheld.Set(uint(request.domain))
		}
	}
}

// removeOpenRequests removes those that the present pass is about to try again.
func (p *preparer) removeOpenRequests() {
	p.precedence.requests = slices.DeleteFunc(p.precedence.requests, func(request powerRequest) bool { return p.candidates.isDomainOpen(request.domain) })
}

func (p *precedence) endPass() {
	p.isReached = false
	p.withheld.ClearAll()
}

// hasPrecedence excludes a preparation that draws more than the start, and one of a service whose preparations are mostly overdue.
// Those add work instead of moving it.
func (s *Scheduler) hasPrecedence(id region.InstanceID) bool {
	placement, service := s.plan.Instances[id], s.plan.GetService(id)
	return s.preparer.precedence.isReached && s.bottleneck.includes(placement) &&
		service.Prepare.Watts <= service.StartWatts && s.preparer.services[placement.Service].overdueBalance <= 0
}
