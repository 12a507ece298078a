package protocolsim

import (
	"fmt"
	"strings"
	"time"

	"lumen/internal/region"
)

// recoveryTimeout covers 40 starts one after another, with their retries and soft timeouts.
const recoveryTimeout = 10 * time.Minute

// awaitRecovery requires the region to converge after the faults, without an operator.
func (s *simulation) awaitRecovery() {
	for start := s.now; s.result.Failure == nil; s.runUntil(s.now.Add(250 * time.Millisecond)) {
		s.result.RecoveryDuration = s.now.Sub(start)
		difference := s.findUnconvergedPart()
		if difference == "" {
			return
		}
		if s.result.RecoveryDuration >= recoveryTimeout {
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
		if _, isFresh := view.GetAge(s.readClock(m.host)); !isFresh || !view.IsConfirmed(m.id) {
			return m.name + " is suspended or has no fresh view"
		}
		for id := range region.InstanceID(len(s.plan.Instances)) {
			if view.IsReady(id) != s.emulator.GetState(id).Phase.IsReady() {
				return "the view of " + m.name + " is wrong about " + s.plan.FormatInstance(id)
			}
		}
	}
	if !s.observer.IsComplete() {
		return "a startable instance is not ready"
	}
	return ""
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
	return text.String()
}
