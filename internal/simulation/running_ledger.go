package simulation

import (
	"lumen/internal/clock"
	"lumen/internal/coordinator"
	"lumen/internal/ledger"
	"lumen/internal/manifest"
	"lumen/internal/plan"
	"lumen/internal/protocol"
	"lumen/internal/region"
	"lumen/internal/scheduler"
)

// buildRunningLedger returns the ledger of the region before its power was cut: the result of a
// start in which every machine boots and every grant is ready at once.
func buildRunningLedger(compiled *plan.Plan, config coordinator.Config) *ledger.State {
	state := ledger.NewState(compiled)
	config.Scheduler.Policy = scheduler.PolicyCriticalPath // the cheapest, and the same for every run
	leader := coordinator.New(0, state, config)
	leader.BecomeLeader(ledger.TermStartCold)
	heartbeats := make([]protocol.Heartbeat, len(compiled.Machines))

	// Confirmations and the watermark take time, so one idle heartbeat interval proves nothing.
	var now, lastCommit clock.Instant
	for ; now.Sub(lastCommit) <= config.MachineTimeout; now = now.Add(heartbeatInterval) {
		for id := range region.MachineID(len(heartbeats)) {
			leader.ReceiveRegistration(&ledger.Registration{Machine: id, BootID: "before the power cut", Nonce: 1})
			heartbeat := &heartbeats[id]
			heartbeat.Machine, heartbeat.Registration, heartbeat.ViewIndex = id, state.GetMachine(id).Registration, state.Index()
			leader.ReceiveHeartbeat(now, heartbeat)
		}
		for batch := leader.ProposeBatch(now); batch != nil; batch = leader.ProposeBatch(now) {
			reportGrantsReady(now, leader, leader.Apply(now, state.Index()+1, 1, batch), heartbeats)
			lastCommit = now
		}
	}
	return state
}

// reportGrantsReady reports each grant in changes as finished, through its machine's heartbeat.
func reportGrantsReady(now clock.Instant, leader *coordinator.Coordinator, changes *ledger.Changes, heartbeats []protocol.Heartbeat) {
	state := leader.State()
	for _, id := range changes.Instances {
		instance := state.GetInstance(id)
		if instance.Phase != region.PhaseStarting {
			continue
		}
		finished := region.InstanceState{Grant: region.Grant{Instance: id, Generation: instance.Generation}, Phase: region.PhaseRunning}
		if state.Plan().GetService(id).Type == manifest.TypeOneshot {
			finished.Phase = region.PhaseCompleted
		}
		heartbeat := &heartbeats[state.Plan().Instances[id].Machine]
		if heartbeat.Sequence == state.GetMachine(heartbeat.Machine).Sequence {
			heartbeat.Instances = nil
		}
		heartbeat.Instances = append(heartbeat.Instances, finished)
		heartbeat.Sequence++
		leader.ReceiveHeartbeat(now, heartbeat)
	}
}
