package protocolsim

import (
	"cmp"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
)

// FirstAutomaticHandoverSeed is the lowest seed with handover_after. Its seeds have an operator and replacements, and most have gated services.
const FirstAutomaticHandoverSeed = 25_000_000

// settleDuration lets most of a recovery happen before the handover is judged.
const settleDuration = 15 * time.Second

func isAutomaticHandoverSeed(seed uint64) bool {
	return seed >= FirstAutomaticHandoverSeed && seed < FirstGatedSeed
}

func (s *simulation) declareAutomaticHandover() {
	s.settings.hasGatedServices = s.random.drawChance(0.75)
	if s.settings.hasGatedServices {
		s.declareGatedServices()
	}
	s.settings.hasOperator, s.settings.hasPlanChanges = true, s.settings.reclaimsRows
	s.manifest.Orchestrator.HandoverAfter = drawOne(s.random, 500*time.Millisecond, 2*time.Second, 6*time.Second)
}

// awaitAutomaticHandover takes the place of awaitRecovery. It also cuts the power of one domain in standby.
func (s *simulation) awaitAutomaticHandover() {
	s.awaitCondition(s.undoControls)
	s.runUntil(s.now.Add(settleDuration))
	s.awaitCondition(s.findDueHandover)
	if s.result.Failure != nil {
		return
	}
	if !s.invariants.getLatestEntry().state.IsStandby() {
		s.queueControl(ledger.Control{Action: ledger.ActionHandover, IsForced: true})
		s.awaitCondition(s.undoControls)
	}
	s.writeTrace("power cut of a domain in standby")
	s.cutSubtreePower(s.drawSmallDomain(), s.drawFaultDuration())
	s.runUntil(s.faults.endTime.Add(settleDuration))
	s.awaitCondition(s.findDueHandover)
	if s.random.drawChance(0.25) { // this can take minutes
		s.awaitCondition(func() string { return cmp.Or(s.findGateSurge(), s.findDueHandover()) })
	}
}

// drawSmallDomain prefers a domain with under half of the machines, whose outage does not end standby.
func (s *simulation) drawSmallDomain() (domain region.DomainID) {
	for _, drawn := range drawPermutation(s.random, s.machines) {
		domain = drawn.domain
		machineCount := 0
		for _, m := range s.machines {
			machineCount += countIf(isWithinDomain(s.manifest, m.domain, domain))
		}
		if 2*machineCount < len(s.machines) {
			break
		}
	}
	return domain
}

// awaitCondition runs until findDifference returns "".
func (s *simulation) awaitCondition(findDifference func() string) {
	for deadline := s.now.Add(recoveryTimeout); s.result.Failure == nil; s.runUntil(s.now.Add(250 * time.Millisecond)) {
		difference := findDifference()
		if difference == "" {
			return
		}
		if s.now >= deadline {
			s.reportFailure("no handover within %v: %s\n%s", recoveryTimeout, difference, s.describeRegion())
		}
	}
}

// findDueHandover returns "" once each closed gate is explained by a budget, a replacement, a refused service or a region that does not serve.
func (s *simulation) findDueHandover() string {
	state := s.invariants.getLatestEntry().state
	var closed, fitting []*machine
	for _, m := range s.machines {
		if m.process == nil {
			continue
		}
		if state == nil || !state.ReadySet().IsConfirmed(m.id) || state.GetMachine(m.id).BootID != m.bootID {
			return m.name + " is not confirmed"
		}
		if m.isGateOpen {
			continue
		}
		closed = append(closed, m)
		if state.GetMachine(m.id).Owner == ledger.OwnerScheduler || s.canStartAtOnce(state, m) && !hasReplacedInstance(state, m) {
			fitting = append(fitting, m)
		}
	}
	switch {
	case state.IsStandby() && len(fitting) > 0:
		return "the gate of " + fitting[0].name + " fits the budgets and is closed"
	case !state.IsStandby() && len(closed) > 0 && isServing(state) && !hasUnreadyExcludedService(state) && s.canStartAtOnce(state, closed...):
		return "the region serves and is armed"
	default:
		return ""
	}
}

func (s *simulation) findGateSurge() string {
	for _, m := range s.machines {
		if m.process != nil && s.invariants.getLatestEntry().state.GetMachine(m.id).GateSurge > 0 {
			return "the gate of " + m.name + " is still charged"
		}
	}
	return ""
}

// canStartAtOnce reports whether the budgets have the whole start_watts of all that is not ready on machines.
func (s *simulation) canStartAtOnce(state *ledger.State, machines ...*machine) bool {
	return s.fitsBudgets(state, machines, func(m *machine) (watts region.Milliwatts) {
		for _, id := range state.ListHosted(m.id) {
			if !state.GetInstance(id).Phase.IsReady() {
				watts += s.plan.GetService(id.Original()).StartWatts
			}
		}
		for _, caller := range state.GetUnplannedCallers(m.id) {
			service, _ := s.plan.FindService(caller.Service)
			watts += s.plan.Services[service].StartWatts
		}
		return watts
	})
}

func (s *simulation) fitsBudgets(state *ledger.State, machines []*machine, getAddedWatts func(*machine) region.Milliwatts) bool {
	added := make([]region.Milliwatts, len(s.plan.Domains))
	for _, m := range machines {
		for _, domain := range s.plan.GetDomainPath(m.id) {
			added[domain] += getAddedWatts(m)
			if added[domain] > 0 && state.GetDraw(domain)+added[domain] > state.GetBudget(domain) {
				return false
			}
		}
	}
	return true
}

// hasReplacedInstance reports whether an open gate would start an after_fence instance beside its replacement (P3).
func hasReplacedInstance(state *ledger.State, m *machine) bool {
	isOpen := func(id region.InstanceID) bool { return state.GetInstance(id).Phase.IsOpen() }
	return slices.ContainsFunc(state.Plan().Machines[m.id].Instances, func(id region.InstanceID) bool {
		return state.Plan().GetService(id).Replace == manifest.ReplaceAfterFence && !state.GetInstance(id).Phase.IsReady() &&
			slices.ContainsFunc(state.ListReplacementsOf(id), isOpen)
	})
}

func isServing(state *ledger.State) bool {
	return !slices.ContainsFunc(state.Plan().Order, func(id region.ServiceID) bool { return !state.ReadySet().IsServiceReady(id) })
}
