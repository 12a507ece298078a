package protocolsim

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// FirstReplacementSeed is the lowest seed whose services have replace policies. Its seeds take turns at
// having no operator, controls and handovers, and plan changes.
const FirstReplacementSeed = 10_000_000

// longLoss outlasts machine_timeout and most values of replace_after.
const longLoss = 12 * time.Second

var replacementFaultKinds = []faultKind{
	{"lose machine", targetMachine, func(s *simulation, lost *host, duration time.Duration) { s.cutHostPower(lost, longLoss+duration) }},
	{"partition machine for long", targetMachine, func(s *simulation, lost *host, duration time.Duration) { s.isolateHost(lost, longLoss+duration) }},
	{"lose and fence machine", targetMachine, (*simulation).loseAndFenceMachine},
}

// declareReplacements adds the policies, pools, slots and ports to a region, and often a dead machine.
func (s *simulation) declareReplacements() {
	declared, random := s.manifest, s.random
	declared.Orchestrator.ReplaceAfter = drawOne(random, 100*time.Millisecond, 2*time.Second, 8*time.Second)
	poolRate := drawOne(random, 0, 0, 0.3)
	for id := range declared.Machines {
		declared.Machines[id].SpareSlots = drawOne(random, 0, 1, 1, 1, 2, 5)
		if random.drawChance(poolRate) {
			declared.Machines[id].Pool = "other"
		}
	}
	isTaken := map[manifest.Instance]bool{}
	for id := range declared.Services {
		service, port := &declared.Services[id], drawOne[uint16](random, 0, 0, 8001, 8002, 8003)
		service.Replace = drawReplacePolicy(random)
		for index, instance := range service.Instances {
			instance.Port = port
			if !isTaken[instance] {
				isTaken[instance], service.Instances[index] = true, instance
			}
		}
	}
	dropRefusedPolicies(declared)
	addedWatts := drawWatts(random, 0, drawOne(random, 0, 10, 100))
	for id := range declared.Domains {
		declared.Domains[id].Budget += addedWatts
	}
	if !s.settings.hasDeadMinority && !slices.Contains(s.scenario.Boot, scenario.Never) && random.drawChance(0.5) {
		s.scenario.Boot[random.IntN(len(s.scenario.Boot))] = scenario.Never
	}
}

func drawReplacePolicy(random randomSource) manifest.ReplacePolicy {
	return drawOne(random, manifest.ReplaceNever, manifest.ReplaceAlways, manifest.ReplaceAlways, manifest.ReplaceAfterFence)
}

// changeReplacements is the part of a plan change that concerns replacements.
func changeReplacements(random randomSource, changed *manifest.Manifest) {
	changed.Services[random.IntN(len(changed.Services))].Replace = drawReplacePolicy(random)
	changed.Machines[random.IntN(len(changed.Machines))].SpareSlots = random.IntN(3)
	if random.drawChance(0.2) {
		changed.Machines[random.IntN(len(changed.Machines))].Pool = "other"
	}
	dropRefusedPolicies(changed)
}

// dropRefusedPolicies leaves what a manifest may declare.
func dropRefusedPolicies(declared *manifest.Manifest) {
	for id, service := range declared.Services {
		if service.StartTogether != manifest.TogetherNone {
			declared.Services[id].Replace = manifest.ReplaceNever
		}
		for _, edge := range service.DependsOn {
			if edge.MachineScope {
				declared.Services[edge.Service].Replace = manifest.ReplaceNever
			}
		}
	}
}

// loseAndFenceMachine leaves time for replacements between the fence and the machine's return.
func (s *simulation) loseAndFenceMachine(fenced *host, duration time.Duration) {
	s.cutHostPower(fenced, longLoss+duration)
	s.scheduleFaultStep(longLoss/2, func() {
		if fenced.machine.hasGate {
			s.queueControl(ledger.Control{
				Action: ledger.ActionFence, Target: target.Target{Kind: target.Machine, ID: uint32(fenced.machine.id)},
				ObservedIndex: s.invariants.getLatestEntry().index,
			})
		}
	})
}

// fetchReplacements is the part of an agent's driver that loads the launch fields of its replacements.
func (s *simulation) fetchReplacements(m *machine) {
	needed, isMissing := m.core.GetNeededReplacements()
	if !isMissing || m.isFetchingReplacements {
		return
	}
	m.isFetchingReplacements = true
	s.scheduleInput(m.process, s.drawFetchDelay(), func(clock.Instant) {
		m.isFetchingReplacements = false
		m.core.OfferReplacements(needed)
	})
}

// countReplacements takes two consecutive states of the ledger.
func (s *simulation) countReplacements(previous, state *ledger.State) {
	for _, id := range state.ListReplacements() {
		if state.GetInstance(id).Phase.IsReady() && !previous.GetInstance(id).Phase.IsReady() {
			s.result.Counts["ready replacement with "+state.Plan().GetService(id.Original()).Replace.String()]++
		}
	}
}

// findDueReplacement returns "" unless a service is below min_ready, and a replacement of it could become ready.
func (s *simulation) findDueReplacement() string {
	state, holds := s.invariants.getLatestEntry().state, s.listPermanentHolds()
	// A replacement takes nothing from a declared instance of its priority or a higher one, or from a higher priority's replacement.
	holds.IsReserved = func(id region.ServiceID, host region.MachineID) bool {
		priority := s.plan.Services[id].EffectivePriority
		keepsSlot := func(other region.InstanceID) bool {
			port := state.GetPlacement(other).Port
			hasPort := port != 0 && slices.ContainsFunc(s.manifest.Services[id].Instances, func(row manifest.Instance) bool { return row.Port == port })
			return state.GetInstance(other).Phase == region.PhaseIdle && state.Plan().GetService(other.Original()).EffectivePriority < priority && (hasPort || !state.HasFreeSlot(host))
		}
		return slices.ContainsFunc(state.ListHostedReplacements(host), keepsSlot) || s.mayLockOut(state, id, host, func(other region.InstanceID) bool {
			otherPriority := state.Plan().GetService(other.Original()).EffectivePriority
			hasYielded := other.IsReplacement() || s.scenario.Boot[s.plan.Instances[other].Machine] == scenario.Never // a higher one may only be late
			return otherPriority < priority || otherPriority == priority && !hasYielded
		})
	}
	for _, service := range s.observer.ListDueReplacements(holds) {
		if !state.ReadySet().IsServiceReady(service) {
			return "a replacement of " + s.plan.Services[service].Name + " can start and is not ready"
		}
	}
	return ""
}

// mayLockOut reports whether the steady draw of one more process of a service on machine would leave a domain above
// it too little for the protected instances and replacements that have yet to start.
func (s *simulation) mayLockOut(state *ledger.State, id region.ServiceID, machine region.MachineID, isProtected func(region.InstanceID) bool) bool {
	steady, surges := map[region.DomainID]region.Milliwatts{}, map[region.DomainID]region.Milliwatts{}
	others := state.ListReplacements()
	for _, service := range s.plan.Order {
		others = slices.Concat(others, s.plan.Services[service].Instances)
	}
	for _, other := range others {
		service, phase := state.Plan().GetService(other.Original()), state.GetInstance(other).Phase
		surge := (service.StartWatts - service.GetSteadyWatts()) * region.Milliwatts(max(1, countIf(service.StartTogether != manifest.TogetherNone)*service.MinReady))
		switch {
		case !isProtected(other):
			continue
		case phase.IsOpen() && !other.IsReplacement() && s.emulator.GetState(other).Phase.IsOpen(): // an earlier plan may have granted it with lower run_watts
			surge = 0
		case phase != region.PhaseIdle:
			continue
		}
		for _, domain := range state.Plan().GetDomainPath(state.GetPlacement(other).Machine) {
			steady[domain], surges[domain] = steady[domain]+max(0, service.GetSteadyWatts()-state.GetInstanceDraw(other)), max(surges[domain], surge)
		}
	}
	return slices.ContainsFunc(s.plan.GetDomainPath(machine), func(domain region.DomainID) bool {
		reserved := steady[domain] + surges[domain]
		return reserved > 0 && state.GetDraw(domain)+reserved+s.plan.Services[id].GetSteadyWatts() > state.GetBudget(domain)
	})
}

// listEmulatedInstances returns the rows of the latest plan, and every replacement that has been launched.
func (s *simulation) listEmulatedInstances() (ids []region.InstanceID) {
	for machine := range region.MachineID(len(s.plans.getLatest().Machines)) {
		ids = append(ids, s.emulator.ListHosted(machine)...)
	}
	return ids
}

// lacksPowerOfReplacements reports whether the steady draw of replacements has made the budgets, which hold the declared
// instances in every order, too short for an instance beside the others that wait.
func (s *simulation) lacksPowerOfReplacements(id region.InstanceID) bool {
	state := s.invariants.getLatestEntry().state
	holdsPower := func(replacement region.InstanceID) bool {
		service := state.Plan().GetService(replacement.Original())
		return state.GetInstanceDraw(replacement) > 0 || service.GetSteadyWatts() > 0 && service.EffectivePriority < s.plan.GetService(id).EffectivePriority &&
			slices.Contains(s.listPermanentHolds().Charged, replacement.Original()) // its reservation adds to that charge
	}
	return slices.ContainsFunc(state.ListReplacements(), holdsPower) &&
		s.mayLockOut(state, s.plan.Instances[id].Service, s.plan.Instances[id].Machine, func(other region.InstanceID) bool { return other != id })
}
