package protocolsim

import (
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
)

const (
	maxStopDuration = 2 * time.Second
	// forcedReason marks the events of the controls that may stop instances in any order.
	forcedReason = "forced"
)

func (s *simulation) queueControl(control ledger.Control) {
	control.RequestID = ledger.RequestID(fmt.Sprint(s.random.Uint64()))
	if control.IsForced {
		control.Reason = forcedReason
	}
	s.faults.controls = append(s.faults.controls, control)
}

// requestControls is an operator who repeats the pending controls to any node that leads, until each
// is recorded or refused. A deposed leader gets them too.
func (s *simulation) requestControls(n *node) {
	leader := n.replica.Coordinator()
	if !leader.IsLeading() {
		return
	}
	s.faults.controls = slices.DeleteFunc(s.faults.controls, func(control ledger.Control) bool {
		if !control.Target.IsWithin(leader.State().Plan()) {
			return true
		}
		leader.QueueControl(control)
		_, isRecorded := leader.State().FindEvent(control.RequestID)
		return isRecorded || leader.State().CheckControl(&control) != nil
	})
}

func (s *simulation) drawControlTarget(near *host) target.Target {
	return drawOne(s.random, target.Target{},
		target.Target{Kind: target.Domain, ID: uint32(near.domain)},
		target.Target{Kind: target.Machine, ID: uint32(near.machine.id)},
		target.Target{Kind: target.Service, ID: uint32(s.random.IntN(len(s.plan.Services)))},
		target.Target{Kind: target.Instance, ID: uint32(s.random.IntN(len(s.plan.Instances)))})
}

func (s *simulation) pauseRegion(_ *host, duration time.Duration) {
	s.queueControl(ledger.Control{Action: ledger.ActionPause})
	s.scheduleFaultStep(duration, func() { s.queueControl(ledger.Control{Action: ledger.ActionResume}) })
}

func (s *simulation) stopInstances(near *host, duration time.Duration) {
	stopped := s.drawControlTarget(near)
	s.queueControl(ledger.Control{
		Action: ledger.ActionStop, Target: stopped, IsForced: s.random.drawChance(0.2), KeepsDependents: s.random.drawChance(0.2),
		ReleasesPower: s.invariants.getLatestEntry().index%3 == 0,
	})
	s.scheduleFaultStep(duration, func() { s.queueControl(ledger.Control{Action: ledger.ActionStart, Target: stopped}) })
}

func (s *simulation) retryInstances(near *host, _ time.Duration) {
	s.queueControl(ledger.Control{Action: ledger.ActionRetry, Target: s.drawControlTarget(near), IsForced: s.random.drawChance(0.5)})
}

// waiveEdge also tries hard edges, which the ledger must refuse.
func (s *simulation) waiveEdge(*host, time.Duration) {
	if len(s.plan.Edges) > 0 {
		edge := drawOne(s.random, s.plan.Edges...)
		s.queueControl(ledger.Control{Action: ledger.ActionWaive, Target: target.Target{Kind: target.Service, ID: uint32(edge.From)}, Dependency: edge.To})
	}
}

// lowerMinReady also tries groups, which the ledger must refuse. Half of the values stay until the recovery ends.
func (s *simulation) lowerMinReady(_ *host, duration time.Duration) {
	if len(s.plan.Edges) == 0 {
		return
	}
	id := drawOne(s.random, s.plan.Edges...).To
	declared := s.plan.Services[id].MinReady
	control := ledger.Control{Action: ledger.ActionSetMinReady, Target: target.Target{Kind: target.Service, ID: uint32(id)}, MinReady: s.random.drawInt(1, max(1, declared-1))}
	s.emulator.LowerMinReady(s.now, id, control.MinReady)
	s.queueControl(control)
	control.MinReady = declared
	if s.random.drawChance(0.5) {
		s.scheduleFaultStep(duration, func() { s.queueControl(control) })
	}
}

// fenceMachine gives a fence that is true when it is given. The machine may be back before it commits.
func (s *simulation) fenceMachine(fenced *host, duration time.Duration) {
	s.cutHostPower(fenced, duration)
	s.scheduleFaultStep(duration-s.random.drawDuration(duration/4+1), func() {
		if !fenced.isBooted && fenced.machine.hasGate {
			s.queueControl(ledger.Control{
				Action: ledger.ActionFence, Target: target.Target{Kind: target.Machine, ID: uint32(fenced.machine.id)},
				ObservedIndex: s.invariants.getLatestEntry().index,
			})
		}
	})
}

// stopProcess is the supervisor's part of a stop order.
func (s *simulation) stopProcess(m *machine, grant region.Grant) {
	s.noteStep(m.process, "stop")
	s.scheduleInput(m.process, s.random.drawDuration(maxStopDuration), func(clock.Instant) {
		s.cancelLaunch(m, grant)
		if state := s.emulator.GetState(grant.Instance); state.Grant == grant && state.Phase.IsOpen() {
			s.emulator.Kill(s.now, grant.Instance)
			s.reportState(region.InstanceState{Grant: grant, Phase: region.PhaseExited})
		}
	})
}

// checkStopOrder requires that no held dependent of a newly stopping instance still has a process.
func (s *simulation) checkStopOrder(previous, state *ledger.State) {
	for _, event := range state.Events()[len(previous.Events()):] {
		s.result.Counts["control "+event.Action]++
	}
	isForced := func(event ledger.Event) bool { return event.Index > previous.Index() && event.Reason == forcedReason }
	if slices.ContainsFunc(state.Events(), isForced) || previous.Plan() != state.Plan() {
		return
	}
	compiled := state.Plan()
	for id := range region.InstanceID(len(compiled.Instances)) {
		if !state.GetInstance(id).IsStopping() || previous.GetInstance(id).IsStopping() {
			continue
		}
		for _, edge := range compiled.GetService(id).Dependents {
			for _, dependent := range compiled.Services[compiled.Edges[edge].From].Instances {
				if state.GetInstance(dependent).IsHeld() && s.emulator.GetState(dependent).Phase.IsOpen() &&
					state.GetMachine(compiled.Instances[dependent].Machine).Status != ledger.StatusAbsent {
					s.reportFailure("stop order: %s is told to stop at index %d, while its dependent %s runs",
						compiled.FormatInstance(id), state.Index(), compiled.FormatInstance(dependent))
				}
			}
		}
	}
}

// undoControls is the operator after the faults. It returns "" once no control is left in force.
func (s *simulation) undoControls() string {
	state := s.invariants.getLatestEntry().state
	switch {
	case state == nil:
		return ""
	case len(s.faults.controls) > 0:
		return "a control is pending"
	case state.IsPaused():
		s.queueControl(ledger.Control{Action: ledger.ActionResume})
		return "the region is paused"
	}
	for id := range region.InstanceID(len(state.Plan().Instances)) {
		if state.GetInstance(id).IsHeld() {
			s.queueControl(ledger.Control{Action: ledger.ActionStart})
			return "a stop order holds " + state.Plan().FormatInstance(id)
		}
		// The scenario lets it succeed, so a crash used its last attempt, and only an operator grants more.
		if s.faults.crashedInstances.Test(uint(id)) && state.CheckRecord(id) == ledger.ReasonMaxAttempts && !state.Plan().Instances[id].IsRemoved {
			s.faults.crashedInstances.Clear(uint(id))
			s.queueControl(ledger.Control{Action: ledger.ActionRetry, Target: target.Target{Kind: target.Instance, ID: uint32(id)}})
			return "crashes used the max_attempts of " + state.Plan().FormatInstance(id)
		}
	}
	if s.settings.hasAutomaticHandover {
		return ""
	}
	return s.undoHandover(state)
}
