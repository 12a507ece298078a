package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// precedence lets preparations take the bottleneck's power ahead of the tasks with followsPreparations. A preparation has no
// steady draw, so it is cheapest before run_watts have shrunk the headroom (journal/preparation.md).
type precedence struct {
	isReached bool // the present pass has come to such a task
	// awaitedDomains are those in which a preparation waits for power.
	awaitedDomains []region.DomainID
}

// applyPrecedence closes the awaited domains to the remaining starts of the pass.
func (s *Scheduler) applyPrecedence() {
	p := s.preparer
	if p.precedence.isReached {
		return
	}
	p.precedence.isReached = true
	p.candidates.copyOpenDomains(s.candidates)
	for _, domain := range p.precedence.awaitedDomains {
		s.candidates.closeDomain(domain)
	}
}

// releaseAwaitedDomains forgets those that preparations are about to try again.
func (p *preparer) releaseAwaitedDomains() {
	p.precedence.awaitedDomains = slices.DeleteFunc(slices.Clone(p.precedence.awaitedDomains), p.candidates.isDomainOpen)
}

// hasReleasedDomain reports whether one of the earlier awaited domains is no longer so.
func (p *precedence) hasReleasedDomain(earlier []region.DomainID) bool {
	slices.Sort(p.awaitedDomains)
	return slices.ContainsFunc(earlier, func(domain region.DomainID) bool {
		_, found := slices.BinarySearch(p.awaitedDomains, domain)
		return !found
	})
}

// hasPrecedence excludes a preparation that draws more than the start, and one of a service whose preparations are mostly overdue.
// Those add work instead of moving it.
func (s *Scheduler) hasPrecedence(id region.InstanceID) bool {
	placement, service := s.plan.Instances[id], s.plan.GetService(id)
	return s.preparer.precedence.isReached && s.bottleneck.includes(placement) &&
		service.Prepare.Watts <= service.StartWatts && s.preparer.services[placement.Service].overdueBalance <= 0
}
