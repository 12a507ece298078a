package simulation

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// cutLeaderDelay is how long the model takes a leader that is cut off from machines to be unavailable.
const cutLeaderDelay = 3 * time.Second

// degradeMachines lengthens the starts that a disk or launch fault delays. An agent launches without a
// record on a full or read-only disk, so those have no effect.
func (s *simulator) degradeMachines(fault *scenario.Fault) {
	for _, id := range s.config.Scenario.ListMachines(fault, s.config.Manifest) {
		s.emulator.DelayLaunches(id, fault)
		s.recordEvent(history.Event{Kind: history.AgentFaultBegin, Machine: id, Detail: string(fault.Action)})
		s.scheduleFaultStep(fault.For, func() {
			s.recordEvent(history.Event{Kind: history.AgentFaultEnd, Machine: id, Detail: string(fault.Action)})
		})
	}
}

func (s *simulator) slowNodeDisk(target *node, fault *scenario.Fault) {
	if s.faults.slowDisks == nil {
		s.faults.slowDisks = map[*node][]time.Duration{}
	}
	s.faults.slowDisks[target] = append(s.faults.slowDisks[target], fault.Delay)
	s.recordEvent(history.Event{Kind: history.NodeFaultBegin, Node: target.id, Detail: string(fault.Action)})
	s.scheduleFaultStep(fault.For, func() {
		index := slices.Index(s.faults.slowDisks[target], fault.Delay)
		s.faults.slowDisks[target] = slices.Delete(s.faults.slowDisks[target], index, index+1)
		s.recordEvent(history.Event{Kind: history.NodeFaultEnd, Node: target.id, Detail: string(fault.Action)})
	})
}

// computeSyncDelay returns how much slow disks delay a commit, which needs the leader and a majority.
func (s *simulator) computeSyncDelay() time.Duration {
	if s.faults.slowDisks == nil {
		return 0
	}
	getDelay := func(n *node) time.Duration { return slices.Max(append([]time.Duration{0}, s.faults.slowDisks[n]...)) }
	var delays []time.Duration
	for _, available := range s.cluster.listAvailableNodes() {
		delays = append(delays, getDelay(available))
	}
	slices.Sort(delays)
	return max(getDelay(s.cluster.leader), delays[len(s.cluster.nodes)/2])
}
