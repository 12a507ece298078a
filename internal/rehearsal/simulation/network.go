package simulation

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
)

const (
	heartbeatInterval = time.Second
	// heartbeatGroupSize machines share one periodic message, as they do behind a relay.
	heartbeatGroupSize = 128
	// settlingTime after a disturbance, every confirmation and the watermark have been committed.
	settlingTime = 10 * time.Second
)

// Delay is a duration drawn uniformly from Min to Max.
type Delay struct{ Min, Max time.Duration }

// Network holds the modelled latencies.
type Network struct {
	Link     Delay // one way between an agent and the leader
	Commit   Delay // from the proposal of an entry until it is applied
	Election Delay // from a majority without a leader until it has one
}

// NewNetwork returns assumed latencies of one site with synced disks.
func NewNetwork() Network {
	return Network{
		Link:     Delay{time.Millisecond, 5 * time.Millisecond},
		Commit:   Delay{2 * time.Millisecond, 10 * time.Millisecond},
		Election: Delay{500 * time.Millisecond, time.Second},
	}
}

func (s *simulator) drawDelay(delay Delay) time.Duration {
	return delay.Min + time.Duration(s.random.Int64N(int64(delay.Max-delay.Min)+1))
}

// update is what an agent learns from its view at one ledger index. It replaces a view per agent.
type update struct {
	protocol.Assignment
	index   region.LedgerIndex
	isFresh bool
	// blockedLaunches lists the granted instances whose hard dependencies are not ready at index.
	blockedLaunches []region.InstanceID
}

// subscription is the ledger side of one machine's stream.
type subscription struct {
	changeIndex region.LedgerIndex // of the last change of its assignment
	grants      []region.Grant     // a superset of its open grants that no agent has handled
}

// publishChanges sends an update to each machine whose assignment an entry changed.
func (s *simulator) publishChanges(changes *ledger.Changes) {
	state := s.cluster.primary.State()
	for _, ids := range [][]region.InstanceID{changes.Instances, changes.Replacements} {
		for _, id := range ids {
			if instance := state.GetInstance(id); instance.Phase == region.PhaseStarting {
				stream := &s.machines[state.GetPlacement(id).Machine].stream
				stream.grants = append(stream.grants, region.Grant{Instance: id, Generation: instance.Generation})
			}
		}
	}
	for _, id := range changes.Preparations {
		if stream := &s.machines[s.plan.Instances[id].Machine].stream; state.IsPreparing(id) {
			stream.grants = append(stream.grants, state.GetPreparationGrant(id))
		}
	}
	for _, id := range changes.Reports { // nothing waits for an acknowledgement, so it has no latency
		if machine, record := &s.machines[id], state.GetMachine(id); machine.isConnected &&
			machine.agent.Registration == record.Registration && machine.agent.Sequence == record.Sequence {
			machine.agent.Instances, machine.agent.Callers = nil, nil
		}
	}
	for _, id := range changes.Assignments {
		if stream := &s.machines[id].stream; stream.changeIndex != state.Index() {
			stream.changeIndex = state.Index()
			s.sendUpdate(id)
		}
	}
}

func (s *simulator) sendUpdate(id region.MachineID) {
	machine, leader := &s.machines[id], s.cluster.primary
	if !machine.isConnected || !leader.IsLeading() {
		return
	}
	state := leader.State()
	machine.stream.grants = slices.DeleteFunc(machine.stream.grants, func(grant region.Grant) bool {
		if grant.Instance.IsPreparation() {
			return state.GetPreparationGrant(grant.Instance.Original()) != grant
		}
		instance := state.GetInstance(grant.Instance)
		return instance.Phase != region.PhaseStarting || instance.Generation != grant.Generation
	})
	record := state.GetMachine(id)
	message := &update{
		Assignment: protocol.Assignment{Machine: id, Registration: record.Registration, Nonce: record.Nonce, Sequence: record.Sequence},
		index:      state.Index(),
		isFresh:    leader.CanProveFreshness(s.now),
	}
	message.Preemptions, message.Advisories, message.Stops = state.ListPreemptions(id), state.ListAdvisoryPreemptions(id), state.ListStops(id)
	for _, grant := range machine.stream.grants {
		message.Grants = append(message.Grants, grant)
		if !isGateOpen(state, grant.Instance) {
			message.blockedLaunches = append(message.blockedLaunches, grant.Instance)
		}
	}
	s.scheduleEvent(s.drawDelay(s.config.Network.Link), func() {
		if machine.isConnected {
			s.receiveUpdate(message)
		}
	})
}

func isGateOpen(state *ledger.State, id region.InstanceID) bool {
	if id.IsPreparation() {
		return state.ReadySet().AreHardDependenciesReady(id)
	}
	return state.ReadySet().IsGateOpen(state.GetPlacement(id))
}

func (s *simulator) sendHeartbeat(id region.MachineID) {
	if machine := &s.machines[id]; machine.isConnected {
		heartbeat := machine.agent.Heartbeat
		s.scheduleEvent(s.drawDelay(s.config.Network.Link), func() { s.getReceiver().ReceiveHeartbeat(s.now, &heartbeat) })
	}
}

func (s *simulator) sendRegistration(registration *ledger.Registration) {
	s.scheduleEvent(s.drawDelay(s.config.Network.Link), func() { s.getReceiver().ReceiveRegistration(registration) })
}

// scheduleHeartbeats starts the periodic exchange of each group of machines, at a random offset.
func (s *simulator) scheduleHeartbeats() {
	for first := 0; first < len(s.machines); first += heartbeatGroupSize {
		end := min(first+heartbeatGroupSize, len(s.machines))
		var startExchange func()
		startExchange = func() {
			s.scheduleEvent(heartbeatInterval, startExchange)
			if s.cluster.primary.IsLeading() && !s.canSkipHeartbeats() {
				index := s.cluster.primary.State().Index()
				roundTrip := s.drawDelay(s.config.Network.Link) + s.drawDelay(s.config.Network.Link)
				s.scheduleEvent(roundTrip, func() { s.finishExchange(region.MachineID(first), region.MachineID(end), index) })
			}
		}
		s.scheduleEvent(s.drawDelay(Delay{Max: heartbeatInterval}), startExchange)
	}
}

// canSkipHeartbeats reports whether the present round would only keep the machines from timing out, and a
// later one does that too.
func (s *simulator) canSkipHeartbeats() bool {
	period := max(1, s.config.Coordinator.MachineTimeout/heartbeatInterval-1)
	return !s.mayFailOver() && s.now.Sub(s.disturbanceTime) > settlingTime && s.now.Sub(0)/heartbeatInterval%period != 0
}

// finishExchange delivers the heartbeats of the machines from first to end, to which the leader
// sent index a round trip ago. It also repeats each update that was lost or carried no proof.
func (s *simulator) finishExchange(first, end region.MachineID, index region.LedgerIndex) {
	leader := s.getReceiver()
	for id := first; id < end; id++ {
		machine := &s.machines[id]
		if !machine.isConnected {
			continue
		}
		agent := &machine.agent
		if agent.Registration == 0 || agent.handledIndex < machine.stream.changeIndex {
			s.sendUpdate(id)
		}
		if agent.ViewIndex >= machine.stream.changeIndex {
			agent.ViewIndex = max(agent.ViewIndex, index)
		}
		leader.ReceiveHeartbeat(s.now, &agent.Heartbeat)
	}
}
