package protocolsim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// recoveryTimeout covers 40 starts one after another, with their soft timeouts. Each failure that the scenario
// specifies for an instance that can start begins it anew, because the retry may wait a whole backoff for its turn.
const recoveryTimeout = 10 * time.Minute

// awaitRecovery requires the region to converge after the faults, without an operator.
func (s *simulation) awaitRecovery() {
	deadline, failureCount := s.now.Add(recoveryTimeout), s.emulator.CountTransientFailures()
	for start := s.now; s.result.Failure == nil; s.runUntil(s.now.Add(250 * time.Millisecond)) {
		s.result.RecoveryDuration = s.now.Sub(start)
		difference := cmp.Or(s.undoPlanChanges(), s.undoControls())
		if difference == "" {
			difference = s.findUnconvergedPart()
		}
		if difference == "" {
			return
		}
		if count := s.emulator.CountTransientFailures(); count > failureCount {
			deadline, failureCount = s.now.Add(recoveryTimeout), count
		}
		if s.now >= deadline {
			s.reportFailure("no recovery within %v: %s\n%s", recoveryTimeout, difference, s.describeRegion())
		}
	}
}

// findUnconvergedPart returns "" once all startable instances are ready, and all nodes and views show it.
func (s *simulation) findUnconvergedPart() string {
	latest := s.invariants.getLatestEntry()
	for _, n := range s.nodes {
		if n.process != nil && n.getState().Index() < latest.index {
			return n.name + " lacks committed entries"
		}
	}
	for _, m := range s.machines {
		if m.process == nil {
			continue
		}
		view := m.core.View()
		if _, isFresh := view.GetAge(s.readClock(m.host)); !isFresh || !s.invariants.getLatestEntry().state.ReadySet().IsConfirmed(m.id) {
			return m.name + " is suspended or has no fresh view"
		}
		for id := range region.InstanceID(len(s.plan.Instances)) {
			if state, _ := view.GetService(s.plan.Instances[id].Service); state == nil {
				s.submitInput(m.process, func(clock.Instant) { m.core.FollowService(s.plan.Instances[id].Service) })
				return "the view of " + m.name + " lacks " + s.plan.GetService(id).Name
			}
			if view.IsReady(id) && s.hasInheritedCompletion(id) {
				continue
			}
			if view.IsReady(id) != (s.emulator.GetState(id).Phase.IsReady() && !s.awaitsRepeatOfLostCompletion(id)) {
				return "the view of " + m.name + " is wrong about " + s.plan.FormatInstance(id)
			}
		}
	}
	for id, budget := range s.faults.budgets { // the observer would else judge by the budget before a lost reply
		if domain := region.DomainID(id); s.faults.unacknowledgedBudgets.Test(uint(id)) && latest.state.GetBudget(domain) == budget {
			s.acknowledgeBudget(domain, budget, latest.index)
		}
	}
	return cmp.Or(s.findUnstartedInstance(), s.findDueReplacement())
}

// hasInheritedCompletion reports whether a oneshot has completed in this boot, but only under the ID of a former port.
func (s *simulation) hasInheritedCompletion(id region.InstanceID) bool {
	return s.plan.GetService(id).Type == manifest.TypeOneshot && !s.emulator.GetState(id).Phase.IsReady() &&
		s.observer.IsReady(s.plan.Instances[id].Service, s.plan.GetOrdinal(id))
}

// awaitsRepeatOfLostCompletion reports whether a oneshot finished, its agent's directory was erased before
// any entry recorded that, and a refusal, a dependency or a lack of capacity prevents a second run.
func (s *simulation) awaitsRepeatOfLostCompletion(id region.InstanceID) bool {
	process, placement := s.emulator.GetState(id), s.plan.Instances[id]
	if process.Phase != region.PhaseCompleted || s.machines[placement.Machine].isRecorded[id] {
		return false
	}
	for _, entry := range s.invariants.entries {
		if entry.state != nil && entry.state.GetInstance(id).Phase == region.PhaseCompleted && entry.state.GetInstance(id).Generation == process.Generation {
			return false
		}
	}
	state := s.invariants.getLatestEntry().state
	return slices.Contains([]ledger.Reason{
		ledger.ReasonNotAdmitted, ledger.ReasonDependency, ledger.ReasonLocalDependency,
		ledger.ReasonMachineLimit, ledger.ReasonServiceLimit, ledger.ReasonDependentLimit, ledger.ReasonBudget,
	}, cmp.Or(state.CheckGate(placement.Service).Reason, state.CheckStart(id).Reason))
}

// timesOutWithoutQuorum reports whether a group member is retried again and again, and stopped by its
// start_timeout because its quorum exists only during the shorter attempts of a member that always fails.
func (s *simulation) timesOutWithoutQuorum(id region.InstanceID) bool {
	const minAttemptCount = 8 // a backoff of 1 min and the start_timeout permit no more whole attempts in recoveryTimeout
	service, workingCount := s.plan.GetService(id), 0
	starts := slices.Clone(s.scenario.Starts[s.plan.Instances[id].Service])
	// Members on one machine may take turns in its start limit.
	state, attemptCount := s.invariants.getLatestEntry().state, 0
	local, maxStarts := s.plan.ListLocalInstances(s.plan.Instances[id].Machine, s.plan.Instances[id].Service), s.plan.Machines[s.plan.Instances[id].Machine].MaxStarts
	takesTurns := maxStarts > 0 && maxStarts < len(local)
	for _, member := range local {
		failureCount := int(state.GetInstance(member).Failures)
		if starts[s.plan.Instances[member].Index].Failures == scenario.Always { // it must leave id as many turns
			failureCount = countIf(takesTurns) * min(failureCount, int(state.GetInstance(id).Failures))
		}
		attemptCount += failureCount
	}
	for index, member := range service.Instances {
		if state.GetPreparation(member) == ledger.PreparationSucceeded {
			starts[index].Duration = max(0, starts[index].Duration-starts[index].PrepareDuration)
		}
	}
	startCounts := map[region.MachineID]int{}
	for index, start := range starts {
		member := service.Instances[index]
		if attemptCount >= minAttemptCount && start.Failures != scenario.Always && state.GetInstance(member).Phase == region.PhaseIdle &&
			!slices.Contains(s.listUnobstructed(), member) {
			continue // its machine is dead, or a hung start holds its capacity
		}
		if machine := s.plan.Instances[member].Machine; s.emulator.GetState(member).Phase.IsReady() {
			workingCount++
		} else if start.Failures != scenario.Always || start.Duration > starts[s.plan.Instances[id].Index].Duration {
			startCounts[machine]++
			limit := s.plan.Machines[machine].MaxStarts
			workingCount += countIf(limit == 0 || startCounts[machine] <= limit)
		}
	}
	return service.StartTogether != manifest.TogetherNone && service.StartTimeout > 0 && workingCount < service.MinReady &&
		attemptCount >= minAttemptCount && state.GetInstance(id).Failures > 0
}

// lostGroupBudget reports whether a group's missing members do not fit a budget that has since been
// lowered from one under which the group began.
func (s *simulation) lostGroupBudget(id region.InstanceID) bool {
	state, placement := s.invariants.getLatestEntry().state, s.plan.Instances[id]
	for index, other := range s.plan.Instances {
		if otherID := region.InstanceID(index); state.GetInstance(otherID).Phase.DrawsStartWatts() &&
			!s.isHung(otherID) && state.CountMissingMembers(other.Service) == 0 {
			return false // that power will return
		}
	}
	for _, domain := range s.plan.GetDomainPath(placement.Machine) {
		neededCount, budget := state.CountMissingMembers(placement.Service), state.GetBudget(domain)
		for _, member := range s.plan.GetService(id).Instances {
			isOutside := !slices.Contains(s.plan.GetDomainPath(s.plan.Instances[member].Machine), domain)
			neededCount -= countIf(isOutside && state.GetInstance(member).Phase == region.PhaseIdle)
		}
		if neededCount <= 0 || state.GetDraw(domain)+region.Milliwatts(neededCount)*s.plan.GetService(id).StartWatts <= budget {
			continue
		}
		for _, entry := range s.invariants.entries {
			if earlier := entry.state; earlier != nil && earlier.CountMissingMembers(placement.Service) == 0 &&
				earlier.GetBudget(domain) > budget && earlier.GetDraw(domain) > budget {
				return true
			}
		}
	}
	return false
}

// findUnstartedInstance returns "" once every instance that can start is ready. A scheduler may protect others
// from a service that hangs. So those come first, and then the hangs end and that service must finish too.
func (s *simulation) findUnstartedInstance() string {
	unstarted := slices.DeleteFunc(s.listUnobstructed(), func(id region.InstanceID) bool {
		return s.timesOutWithoutQuorum(id) || s.lostGroupBudget(id) || s.lacksPowerOfReplacements(id)
	})
	if len(unstarted) == 0 {
		return ""
	}
	if index := slices.IndexFunc(unstarted, func(id region.InstanceID) bool { return !s.isHanging(s.plan.Instances[id].Service) }); index >= 0 {
		return s.plan.FormatInstance(unstarted[index]) + " can start and is not ready"
	}
	for _, id := range s.plan.GetService(unstarted[0]).Instances {
		if s.isHung(id) {
			s.result.Counts["finished hang"]++
			s.emulator.FinishStart(s.now, id)
		}
	}
	return s.plan.FormatInstance(unstarted[0]) + " is not ready after the hangs of its service have ended"
}

// isHanging reports whether a service has a hung start, and no ready instance.
func (s *simulation) isHanging(service region.ServiceID) bool {
	instances := s.plan.Services[service].Instances
	return slices.ContainsFunc(instances, s.isHung) &&
		!slices.ContainsFunc(instances, func(id region.InstanceID) bool { return s.emulator.GetState(id).Phase.IsReady() })
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (s *simulation) isHung(id region.InstanceID) bool {
	return s.emulator.HasHungStart(id) && s.plan.GetService(id).StartTimeout == 0
}

func (s *simulation) describeRegion() string {
	var text strings.Builder
	for _, stall := range requireValue(s.observer.Finish(s.now)).Stalls {
		fmt.Fprintf(&text, "  stall of %s: %s\n", stall.FirstInstance, stall.Cause)
	}
	for _, n := range s.nodes {
		if n.process != nil {
			status := n.core.GetStatus()
			fmt.Fprintf(&text, "  %s: term %d, leader %d, commit index %d %s\n", n.name, status.Term, status.Leader, status.CommitIndex, status.WaitReason)
		}
	}
	state := s.invariants.getLatestEntry().state
	for index, placement := range s.plan.Instances {
		if id := region.InstanceID(index); state != nil && !state.GetInstance(id).Phase.IsReady() {
			fmt.Fprintf(&text, "  %s: process %s, record %+v, gate %s, start %s\n", s.plan.FormatInstance(id),
				s.emulator.GetState(id).Phase, state.GetInstance(id), state.CheckGate(placement.Service).Reason, state.CheckStart(id).Reason)
		}
	}
	if state != nil {
		for _, id := range state.ListReplacements() {
			fmt.Fprintf(&text, "  %s: record %+v, start %s\n", state.Plan().FormatReplacement(plan.Replacement{ID: id, Machine: state.GetPlacement(id).Machine}),
				state.GetInstance(id), state.CheckStart(id).Reason)
		}
	}
	return text.String()
}
