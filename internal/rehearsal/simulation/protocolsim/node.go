package protocolsim

import (
	"errors"
	"log/slog"
	"net/netip"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/consensus/storage"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server"
)

const (
	maxTaskDelay = 30 * time.Millisecond
	maxSyncDelay = time.Millisecond
)

// node is a ledger node.
type node struct {
	*host
	id      region.NodeID
	disk    *storage.Memory
	backups []*storage.Memory // oldest first
	// hasOldDisk is true from a rollback until the node no longer counts as old. forgottenTerm is the
	// highest term that any of its replaced disks held.
	hasOldDisk    bool
	forgottenTerm region.Term

	nodeMemory
}

// nodeMemory belongs to the node's latest process.
type nodeMemory struct {
	core         *consensus.Core
	replica      *server.Replica
	streams      []stream
	stalledUntil clock.Instant // the replica takes no event of consensus until then
}

func (n *node) getState() *ledger.State { return n.replica.Coordinator().State() }

func (s *simulation) addNodes() {
	var initial consensus.InitialState
	for index, declared := range s.manifest.Orchestrator.Nodes {
		added := &node{host: s.addHost(declared.Name, declared.Domain), id: region.NodeID(index + 1), disk: new(storage.Memory)}
		added.node, s.nodes = added, append(s.nodes, added)
		initial.Members = append(initial.Members, consensus.Member{ID: added.id, Name: added.name, Endpoint: netip.AddrPortFrom(declared.Address, declared.Port)})
	}
	if len(s.nodes) > 1 {
		initial.Witnesses, initial.SpareWitnesses = s.drawWitnesses()
	}
	for _, added := range s.nodes {
		requireSuccess(initial.WriteStore(added.disk))
		added.backups = append(added.backups, added.disk.Clone())
		s.scheduleAction(s.random.drawDuration(time.Second), func() { s.reconcileHost(added.host) })
	}
}

func (s *simulation) drawWitnesses() (witnesses, spares []consensus.Witness) {
	var candidates []consensus.Witness
	for _, id := range s.random.Perm(len(s.plan.Machines)) {
		declared := &s.plan.Machines[id]
		candidates = append(candidates, consensus.Witness{
			Machine: region.MachineID(id), Name: declared.Name,
			Endpoint: netip.AddrPortFrom(declared.Address, 1), Incarnation: consensus.InitialIncarnation,
		})
	}
	count := drawOne(s.random, 1, 3, 5)
	if count > len(candidates) {
		count = minMachineCount
	}
	return candidates[:count], candidates[count:min(len(candidates), count+s.random.IntN(3))]
}

func (s *simulation) startNode(n *node) {
	// The previous process crashed, so any prefix of its unsynced writes may have reached the disk.
	n.disk.Crash(drawOne(s.random, 0, 1, 2, 1000))
	n.disk.WriteError = nil
	if !s.isDiskWritable(n.host) {
		n.disk.WriteError = errUnwritableDisk
	}
	now, logger := s.readClock(n.host), slog.New(slog.DiscardHandler)
	core := requireValue(consensus.NewCore(consensus.CoreConfig{
		Options: consensus.Options{SnapshotEntryCount: s.settings.snapshotEntryCount},
		ID:      n.id, Store: n.disk, State: n.disk.Load(), Random: s.random.Rand,
	}, now))
	n.nodeMemory = nodeMemory{core: core, replica: server.NewReplica(now, server.ReplicaConfig{
		Node: n.id, Plan: s.plan, Log: core, Coordinator: newCoordinatorConfig(), Recorder: s.recordNodeEvent, Logger: logger,
	})}
	n.process.flush = func(now clock.Instant) clock.Instant { return s.flushNode(n, now) }
	s.repeatInput(n.process, time.Second, func(clock.Instant) {
		s.requestBudgets(n)
		s.requestControls(n)
	})
	if s.settings.hasPlanChanges {
		s.repeatInput(n.process, maxPlanChangeInterval, func(clock.Instant) { s.requestPlanChange(n) })
	}
}

func (s *simulation) flushNode(n *node, now clock.Instant) clock.Instant {
	for {
		deadline := n.replica.Flush(now)
		s.beginFenceQueries(n)
		output, err := n.core.Flush(now)
		if errors.Is(err, errInterruptedWrite) || errors.Is(err, errUnwritableDisk) {
			s.killProcess(n.host, s.drawFaultDuration())
			return clock.Never
		}
		s.checkExit(n.host, err)
		s.dispatchOutput(n, output)
		var event consensus.Event
		if s.now >= n.stalledUntil {
			event = n.core.NextEvent()
		}
		if event == nil {
			return min(deadline, output.Deadline)
		}
		s.handleEvent(n, now, event)
	}
}

func (s *simulation) dispatchOutput(n *node, output consensus.Output) {
	for _, message := range output.Messages {
		s.sendRaftMessage(n, message)
	}
	for _, request := range output.WitnessRequests {
		s.sendWitnessRequest(n, request)
	}
	if write := output.LogWrite; write != nil {
		s.scheduleInput(n.process, s.random.drawDuration(maxSyncDelay)+s.computeDiskDelay(n.host), func(now clock.Instant) {
			write.Run()
			n.core.FinishTask(now, write)
		})
	}
	for _, task := range output.Tasks {
		s.scheduleInput(n.process, s.random.drawDuration(maxTaskDelay)+s.computeDiskDelay(n.host), func(clock.Instant) {
			task.Run()
			s.scheduleInput(n.process, s.random.drawDuration(maxTaskDelay), func(now clock.Instant) { n.core.FinishTask(now, task) })
		})
	}
}

func (s *simulation) handleEvent(n *node, now clock.Instant, event consensus.Event) {
	previousIndex, previousPlan, previousStaged := n.getState().Index(), n.getState().Plan(), n.getState().StagedPlan()
	s.checkExit(n.host, n.replica.HandleEvent(now, event))
	if n.getState().StagedPlan() != previousStaged {
		n.replica.Coordinator().PrepareSuccessor(now)
	}
	switch event := event.(type) {
	case consensus.Committed:
		if event.Index > s.invariants.getLatestEntry().index {
			s.noteNewEntry(n, event, previousPlan)
		}
		if active := n.getState().Plan(); active != previousPlan && n.replica.Coordinator().Scheduler() == nil {
			s.noteStep(n.process, "deferred scheduler")
			s.scheduleInput(n.process, getPreparationTime(active), n.replica.Coordinator().CompleteScheduler)
		}
		s.checkLedger(n)
	case consensus.Restored:
		if previousIndex > 0 {
			s.noteStep(n.process, "snapshot transfer")
		}
		s.checkLedger(n)
	case consensus.LeaderChanged:
		if event.Leader == n.id {
			s.writeTrace("%s leads: %+v", n.name, event)
			s.noteStep(n.process, "election")
		}
	}
}

func (s *simulation) noteNewEntry(n *node, entry consensus.Committed, previousPlan *plan.Plan) {
	batch := requireValue(ledger.DecodeBatch(previousPlan, entry.Data))
	s.writeTrace("%s applies entry %d of term %d: %+v", n.name, entry.Index, entry.Term, batch)
	if len(batch.Wave.Instances) > 0 {
		s.noteStep(n.process, "wave")
	}
	if len(batch.Waivers) > 0 {
		s.noteStep(n.process, "waiver")
	}
	if len(batch.Absences) > 0 {
		s.noteStep(n.process, "absence")
	}
	if batch.TermStart == ledger.TermStartWarm {
		s.noteStep(n.process, "warm failover")
	}
}

// requestBudgets is an operator who repeats a call to any node that leads until its budgets are in force.
func (s *simulation) requestBudgets(n *node) {
	leader := n.replica.Coordinator()
	for id, budget := range s.faults.budgets {
		domain := region.DomainID(id)
		if !leader.IsLeading() || leader.State().GetBudget(domain) == budget {
			continue
		}
		s.recordEvent(history.Event{Kind: history.BudgetRequested, Domain: domain, Budget: budget})
		s.faults.unacknowledgedBudgets.Set(uint(domain))
		leader.QueueControl(ledger.NewBudgetControl(domain, budget))
		leader.AfterNextBatch(func(index region.LedgerIndex) {
			if index != 0 {
				s.acknowledgeBudget(domain, budget, index)
			}
		})
	}
}

func (s *simulation) acknowledgeBudget(domain region.DomainID, budget region.Milliwatts, index region.LedgerIndex) {
	s.faults.unacknowledgedBudgets.Clear(uint(domain))
	s.recordEvent(history.Event{Kind: history.BudgetCommitted, Domain: domain, Budget: budget, LedgerIndex: index})
}
