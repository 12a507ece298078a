package simulation

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// faultPlayer holds the faults that are not finished.
type faultPlayer struct {
	scheduledCount int                       // beginnings and ends in the event queue
	waiting        []*scenario.Fault         // they need a leader
	activeWatts    []*scenario.Fault         // set_budget and set_capacity faults; a domain's last of each is in force
	slowDisks      map[*node][]time.Duration // the delays of the active slow_disk faults
	unacknowledged []ledger.Control          // the operator repeats these to each new leader
}

func (s *simulator) scheduleFaults() {
	for _, fault := range s.config.Scenario.Faults {
		s.scheduleFaultStep(fault.At, func() { s.playFault(&fault) })
	}
}

func (s *simulator) scheduleFaultStep(delay time.Duration, step func()) {
	if delay == scenario.Never {
		return
	}
	s.faults.scheduledCount++
	s.scheduleEvent(delay, func() {
		s.faults.scheduledCount--
		step()
	})
}

func (s *simulator) playFault(fault *scenario.Fault) {
	switch {
	case fault.Action.ChangesWatts():
		s.playWattsFault(fault)
	case fault.Action == scenario.KillInstance || fault.Action == scenario.HangInstance:
		s.playInstanceFault(fault)
	case fault.NeedsLeader() && s.cluster.leader == nil:
		s.faults.waiting = append(s.faults.waiting, fault)
	case fault.NeedsLeader() || fault.HasNodeTarget():
		for _, target := range s.selectNodes(fault) {
			s.playNodeFault(target, fault)
		}
	case fault.Action.IsDegradation():
		s.degradeMachines(fault)
	default:
		s.playMachineFault(fault)
	}
}

func (s *simulator) playMachineFault(fault *scenario.Fault) {
	for _, id := range fault.ListUnpoweredNodes(s.config.Manifest) {
		s.playNodeFault(s.cluster.nodes[id-1], fault)
	}
	domain, isDomainCut := s.config.Scenario.FindCutDomain(fault)
	if isDomainCut {
		s.recordEvent(history.Event{Kind: history.DomainPowerOff, Domain: domain})
	}
	machines := s.config.Scenario.ListMachines(fault, s.config.Manifest)
	for _, id := range machines {
		s.beginMachineFault(id, fault.Action)
	}
	s.scheduleFaultStep(fault.For, func() {
		if isDomainCut {
			s.recordEvent(history.Event{Kind: history.DomainPowerOn, Domain: domain})
		}
		for _, id := range machines {
			s.endMachineFault(id, fault.Action)
		}
	})
}

func (s *simulator) playInstanceFault(fault *scenario.Fault) {
	for _, id := range fault.SelectInstances(s.plan.Services[fault.Service].Instances) {
		if grant := s.emulator.GetState(id).Grant; fault.Action == scenario.KillInstance {
			s.emulator.Crash(s.now, id)
		} else if s.emulator.Hang(s.now, id) {
			s.watchFailingProbes(grant)
			s.scheduleFaultStep(fault.For, func() { s.emulator.Resume(s.now, grant) })
		}
	}
}

func (s *simulator) playNodeFault(target *node, fault *scenario.Fault) {
	if fault.Action == scenario.SlowDisk {
		s.slowNodeDisk(target, fault)
		return
	}
	s.beginNodeFault(target, fault.Action)
	if fault.Action == scenario.CutLeader {
		s.scheduleFaultStep(min(fault.For, cutLeaderDelay), func() { s.endNodeFault(target, fault.Action) })
		return
	}
	s.scheduleFaultStep(fault.For, func() { s.endNodeFault(target, fault.Action) })
}

// selectNodes returns the targets of a ledger fault. There must be a leader, if it needs one.
func (s *simulator) selectNodes(fault *scenario.Fault) []*node {
	c := &s.cluster
	followers := slices.DeleteFunc(c.listAvailableNodes(), func(available *node) bool { return available == c.leader })
	s.random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	switch {
	case fault.Target == scenario.TargetAllNodes:
		return c.nodes
	case fault.NeedsFollower():
		return followers[:min(1, len(followers))]
	case fault.Action == scenario.KillMajority:
		return append(followers[len(c.nodes)/2:], c.leader)
	default:
		return []*node{c.leader}
	}
}

// canPlayWaitingFaults reports whether a fault waits for a leader that exists or can be elected.
func (s *simulator) canPlayWaitingFaults() bool {
	return len(s.faults.waiting)+len(s.faults.unacknowledged) > 0 && len(s.cluster.listCandidates()) > 0
}

// playWaitingFaults is called after each election.
func (s *simulator) playWaitingFaults() {
	for _, change := range s.faults.unacknowledged {
		s.getReceiver().QueueControl(change)
	}
	waiting := s.faults.waiting
	s.faults.waiting = nil
	for _, fault := range waiting {
		s.playFault(fault)
	}
}

func (s *simulator) playWattsFault(fault *scenario.Fault) {
	s.faults.activeWatts = append(s.faults.activeWatts, fault)
	s.updateWatts(fault)
	s.scheduleFaultStep(fault.For, func() {
		s.faults.activeWatts = slices.DeleteFunc(s.faults.activeWatts, func(active *scenario.Fault) bool { return active == fault })
		s.updateWatts(fault)
	})
}

// updateWatts sets the budget or the rating that fault changes to that of the last active fault, or to its original value.
func (s *simulator) updateWatts(fault *scenario.Fault) {
	domain, watts := fault.Domain, s.config.Scenario.FindWatts(fault, s.faults.activeWatts, s.config.Manifest)
	if fault.Action == scenario.SetCapacity {
		s.recordEvent(history.Event{Kind: history.RatingChanged, Domain: domain, Budget: watts})
		return
	}
	change := ledger.NewBudgetControl(domain, watts)
	s.recordEvent(history.Event{Kind: history.BudgetRequested, Domain: domain, Budget: change.Budget})
	s.faults.unacknowledged = append(s.faults.unacknowledged, change)
	s.getReceiver().QueueControl(change)
}

// acknowledgeBudgets takes the changes of a committed entry, which are the oldest unacknowledged ones.
func (s *simulator) acknowledgeBudgets(changes []ledger.Control, index region.LedgerIndex) {
	for _, change := range changes {
		if change.Action != ledger.ActionSetBudget {
			continue
		}
		s.faults.unacknowledged = s.faults.unacknowledged[1:]
		s.recordEvent(history.Event{Kind: history.BudgetCommitted, Domain: region.DomainID(change.Target.ID), Budget: change.Budget, LedgerIndex: index})
	}
}
