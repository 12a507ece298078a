package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// getReturningHeadroom returns what a domain has free once the starts that are on time have finished.
func (s *Scheduler) getReturningHeadroom(now clock.Instant, domain region.DomainID) region.Milliwatts {
	if s.replacer.surges == nil {
		s.replacer.surges = s.sumTimelySurges(now)
	}
	return s.shares.getHeadroom(domain) - region.Milliwatts(s.shares.stuck[domain]) + s.replacer.surges[domain]
}

// getAttainableHeadroom adds what preemptions would free for a replacement of service.
func (s *Scheduler) getAttainableHeadroom(now clock.Instant, service region.ServiceID, domain region.DomainID) region.Milliwatts {
	return s.getReturningHeadroom(now, domain) + s.preemption.blockedPower.getWatts(service, domain)
}

// sumTimelySurges returns, by domain, the power that replacements are about to give back.
func (s *Scheduler) sumTimelySurges(now clock.Instant) []region.Milliwatts {
	surges := make([]region.Milliwatts, len(s.plan.Domains))
	for id, tracked := range s.replacer.tracked {
		machine := s.state.GetPlacement(id).Machine
		isTimely := tracked.record.Phase.DrawsStartWatts() && s.judgeReplacementLoss(now, id) == notLost && !tracked.isOverdue(now)
		if isTimely && s.state.ReadySet().IsConfirmed(machine) || slices.Contains(s.replacer.commands.Grants, id) {
			for _, domain := range s.plan.GetDomainPath(machine) {
				surges[domain] += getSurgeWatts(s.plan.GetService(id.Original()))
			}
		}
	}
	return surges
}

// powerRoom says which new replacements the admitted set would take.
type powerRoom struct {
	scheduler *Scheduler
	now       clock.Instant
	taken     []region.Milliwatts // by domain, in this round
}

func (s *Scheduler) newPowerRoom(now clock.Instant) *powerRoom {
	if s.updateTime != clock.Never {
		s.updateAdmittedSet(now)
	}
	return &powerRoom{scheduler: s, now: now, taken: make([]region.Milliwatts, len(s.plan.Domains))}
}

// fits reports whether a replacement of a service displaces no member of priority or a higher one, once freedWatts have returned.
// With priorityCount it must also leave room for every restart.
func (r *powerRoom) fits(leaf region.DomainID, priority int, id region.ServiceID, freedWatts region.Milliwatts) bool {
	s, service := r.scheduler, &r.scheduler.plan.Services[id]
	for _, domain := range s.plan.Domains[leaf].Path {
		needed := r.taken[domain] + service.StartWatts - freedWatts
		if needed > s.getAttainableHeadroom(r.now, id, domain) {
			return false
		}
		if needed <= s.getSlack(domain) {
			continue
		}
		if s.admitted == nil || !s.admitted.isLimited(domain) {
			s.updateAdmittedSet(r.now, domain)
		}
		if !s.admitted.loads[domain].fitsReplacement(service, priority, needed-getSurgeWatts(service)) {
			return false
		}
	}
	return true
}

func (r *powerRoom) take(leaf region.DomainID, watts region.Milliwatts) {
	for _, domain := range r.scheduler.plan.Domains[leaf].Path {
		r.taken[domain] += watts
	}
}

// fitsReplacement reports whether addedWatts and the surge of a service fit beside the members of priority and the higher ones.
// What its own priority keeps for late services yields to it.
func (d *domainLoad) fitsReplacement(service *plan.Service, priority int, addedWatts region.Milliwatts) bool {
	if priority == priorityCount {
		return addedWatts+max(getSurgeWatts(service), d.getLargestSurge(leftoverLevel)) <= d.getFreeWatts(leftoverLevel)
	}
	at := getLevel(priority, wholeRound)
	room := d.getRoom(at)
	if room >= 0 {
		room += d.unstarted[getLevel(service.EffectivePriority, lateRound)]
	}
	return service.StartWatts <= d.headroom && (service.GetSteadyWatts() == 0 || addedWatts <= room) &&
		(priority < d.shortPriority || addedWatts+getSurgeWatts(service) <= d.getFreeWatts(at) || service.StartWatts == 0)
}

// awaitsAdmission reports whether an idle replacement is not admitted, and would be no better off on another machine.
func (s *admissionState) awaitsAdmission(id region.InstanceID) bool {
	service := s.plan.GetService(id.Original())
	isFull := func(domain region.DomainID) bool {
		return s.admitted.isLimited(domain) && !s.admitted.loads[domain].fitsReplacement(service, service.EffectivePriority, service.GetSteadyWatts())
	}
	return !s.isAdmitted(id) && (s.order.postponed[id] || !slices.ContainsFunc(s.plan.GetDomainPath(s.state.GetPlacement(id).Machine), isFull))
}
