// Package server is a ledger node. Replica holds its logic above consensus, and Run connects it to
// the disk, the agents' streams and the operator API.
package server

import (
	"fmt"
	"log/slog"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/server/inspect"
	"lumen.example/lumen.git/internal/server/recording"
)

// readInterval is how often the leader renews its proof. All probes share these reads.
const readInterval = 100 * time.Millisecond

// ReplicaConfig describes one ledger node process.
type ReplicaConfig struct {
	Node           region.NodeID
	Plan           *plan.Plan
	Log            consensus.Log
	Coordinator    coordinator.Config
	Recorder       history.Recorder
	RecordsReports bool                // adds history.ReportApplied events
	Recording      *recording.Recorder // optional
	Logger         *slog.Logger
	// ReloadPlan, if set, returns Plan again, which the replica then does not keep.
	ReloadPlan func() *plan.Plan
}

// Replica is the application of one consensus node. It does no I/O, and is not safe for
// concurrent use.
type Replica struct {
	config      ReplicaConfig
	coordinator *coordinator.Coordinator
	source      *ledgerSource
	publisher   *feed.Publisher
	tracker     *inspect.ProgressTracker

	term          region.Term
	lag           lagMeter
	requestDelay  time.Duration // the publisher's median, as of the last read
	nextReadTime  clock.Instant
	nextReachTime clock.Instant
	nextViewTime  clock.Instant
	needsSnapshot bool // so that no boot replays an activation, which takes as long as restoring a snapshot
	counts        appliedCounts
	timeOrigin    clock.Instant // ledger time 0 on this node's clock
	restoredTime  restoredTime
	nextBatchTime clock.Instant // see scheduleTimeBatch
}

// NewReplica returns a follower with an empty ledger.
func NewReplica(now clock.Instant, config ReplicaConfig) *Replica {
	r := &Replica{config: config, publisher: feed.NewPublisher(config.Plan)}
	r.replaceState(now, ledger.NewState(config.Plan))
	r.config.Plan = nil
	if config.ReloadPlan == nil {
		r.config.ReloadPlan = func() *plan.Plan { return config.Plan }
	}
	return r
}

// Coordinator returns the present coordinator, which a snapshot replaces.
func (r *Replica) Coordinator() *coordinator.Coordinator { return r.coordinator }

// Publisher returns the publisher that agents subscribe to.
func (r *Replica) Publisher() *feed.Publisher { return r.publisher }

func (r *Replica) replaceState(now clock.Instant, state *ledger.State) {
	r.coordinator, r.source = coordinator.New(now, state, r.config.Coordinator), newLedgerSource(state)
	r.followLedgerTime(now, true)
	r.config.Recording.NoteSnapshot()
	r.tracker = inspect.NewProgressTracker(now, state, r.config.Coordinator.Scheduler.Speed)
	r.publisher.SetSource(r.source, true)
	r.publishPlanStatus()
}

// HandleEvent takes the next event of consensus. After an error the node must stop.
func (r *Replica) HandleEvent(now clock.Instant, event consensus.Event) error {
	switch event := event.(type) {
	case consensus.Committed:
		return r.applyEntry(now, event)
	case consensus.Restored:
		return r.restoreSnapshot(now, event)
	case consensus.LeaderChanged:
		r.changeLeader(now, event)
	case consensus.ReadConfirmed:
		r.source.quorumTime = max(r.source.quorumTime, clock.Instant(event.ID))
		if r.coordinator.CanProveFreshness(now) {
			r.source.advanceView(nil)
			r.source.view.RecordProof(r.coordinator.LimitProofTime(clock.Instant(event.ID)))
		}
	}
	return nil
}

func (r *Replica) applyEntry(now clock.Instant, entry consensus.Committed) error {
	batch, err := ledger.DecodeBatch(r.coordinator.State().Plan(), entry.Data)
	if err != nil {
		return fmt.Errorf("decode ledger entry %d: %w", entry.Index, err)
	}
	if batch.PlanActivation != nil {
		r.source.advanceView(nil) // the deferred changes are those of the present plan
	}
	r.config.Recording.PrepareEntry(r.coordinator.State(), batch)
	changes := r.coordinator.State().Apply(entry.Index, entry.Term, batch)
	// An entry that changes either condition starts a term or confirms a machine, and so is not deferred.
	mayDefer := r.coordinator.CanProveFreshness(now) || !r.coordinator.IsLeading()
	runObservers(changes,
		func() { r.coordinator.ObserveEntry(now, batch, changes) },
		func() {
			r.config.Recording.RecordEntry(r.coordinator.State(), batch, changes)
			r.tracker.Observe(now, r.coordinator.State(), changes)
		},
		func() { r.source.observe(changes, mayDefer) })
	r.followLedgerTime(now, changes.TermStarted)
	r.scheduleTimeBatch(now, batch)
	if changes.TermStarted {
		r.source.quorumTime = now
	}
	if changes.TermStarted && batch.TermStart == ledger.TermStartCold {
		r.source.view.NoteColdStart(entry.Index)
	}
	r.publishPlanStatus()
	r.counts.addEntry(batch, changes)
	r.recordEntry(now, entry, changes)
	r.recordControls(now, changes)
	if changes.PlanChanged {
		r.needsSnapshot = true
		r.recordActivation(now, batch.PlanActivation)
	}
	for _, machine := range changes.Assignments {
		r.publisher.NoteAssignment(machine)
	}
	if r.coordinator.IsLeading() {
		r.publisher.SetSource(r.source, false)
		for _, machine := range changes.Reports {
			acknowledgement, _ := r.source.GetAcknowledgement(machine, 0)
			r.publisher.NoteAcknowledgement(acknowledgement)
		}
		r.logBatch(batch)
		r.logControls(changes)
	}
	return nil
}

func (r *Replica) restoreSnapshot(now clock.Instant, snapshot consensus.Restored) error {
	state, err := ledger.RestoreState(r.config.ReloadPlan(), snapshot.Data)
	if err != nil {
		return fmt.Errorf("decode ledger snapshot at index %d: %w", snapshot.Index, err)
	}
	r.replaceState(now, state)
	return nil
}

func (r *Replica) changeLeader(now clock.Instant, change consensus.LeaderChanged) {
	r.term, r.lag, r.requestDelay = change.Term, lagMeter{}, 0
	r.publisher.SetSource(r.source, true)
	if change.Leader != r.config.Node {
		r.coordinator.BecomeFollower()
		return
	}
	// A leader that died before its first batch committed has checked no machine, so contact with
	// it does not show that the region still has power.
	start := ledger.TermStartCold
	if change.ContactTerm != 0 && change.ContactTerm == r.coordinator.State().Term() &&
		now.Sub(change.ContactTime) < r.config.Coordinator.MachineTimeout {
		start = ledger.TermStartWarm
	}
	r.coordinator.BecomeLeader(start)
}

// ReceiveRequest takes a request from a subscriber. It rejects one that speaks for another machine.
func (r *Replica) ReceiveRequest(now clock.Instant, subscriber *feed.Subscriber, request *protocol.Request) error {
	if err := r.publisher.Receive(now, subscriber, request); err != nil {
		return err
	}
	r.measureLag(now)
	for i := range request.Registrations {
		r.coordinator.ReceiveRegistration(&request.Registrations[i])
	}
	for i := range request.Heartbeats {
		r.coordinator.ReceiveHeartbeat(now, &request.Heartbeats[i])
	}
	return nil
}

func (r *Replica) measureLag(now clock.Instant) {
	if r.coordinator.IsLeading() {
		r.coordinator.SetLag(r.lag.measureLag(now, r.requestDelay))
	}
}

// advanceFollowerView publishes a follower's entries as often as reads publish the leader's, and returns when that is next due.
func (r *Replica) advanceFollowerView(now clock.Instant) clock.Instant {
	if r.coordinator.IsLeading() || r.source.view.Index() == r.source.CommitIndex() {
		return clock.Never
	}
	if now < r.nextViewTime {
		return r.nextViewTime
	}
	r.nextViewTime = now.Add(readInterval)
	r.source.advanceView(nil)
	return clock.Never
}

func (r *Replica) proposeBatch(now clock.Instant) {
	version, mayWrite := chooseEntryVersion(r.coordinator.State().Version(), r.config.Log.GetUpgradeStage())
	if !mayWrite {
		return
	}
	r.coordinator.SetEntryVersion(version)
	r.requestTimeBatch(now)
	if batch := r.coordinator.ProposeBatch(now); batch != nil {
		batch.Time = r.GetLedgerTime(now)
		r.config.Log.Propose(r.term, batch.Encode())
	}
}

// Flush proposes, reads, saves and publishes what is due. Call it after each input, and at the
// instant that it returns.
func (r *Replica) Flush(now clock.Instant) clock.Instant {
	viewDeadline := r.advanceFollowerView(now)
	r.publisher.Flush(now)
	if now >= r.nextReachTime {
		r.nextReachTime = now.Add(feed.BurstInterval)
		r.config.Log.SetReach(r.publisher.CountReachedMachines(now))
		r.coordinator.SetConnectedCount(r.publisher.CountConnectedMachines(now))
		r.config.Log.SetPrefersOldLeader(r.coordinator.State().Version() == ledger.Version1)
	}
	r.measureLag(now)
	if r.coordinator.IsLeading() {
		r.coordinator.SetTransfer(r.config.Log.GetTransfer())
	}
	r.proposeBatch(now)
	if state := r.coordinator.State(); state.Index() > 0 && (r.needsSnapshot || r.config.Log.NeedsSnapshot()) {
		r.needsSnapshot = false
		r.config.Log.SaveSnapshot(state.Index(), state.GetSharedSnapshot().Encode)
	}
	if !r.coordinator.IsLeading() {
		return viewDeadline
	}
	if now >= r.nextReadTime {
		r.nextReadTime, r.requestDelay = now.Add(readInterval), r.publisher.ComputeMedianDelay(now)
		r.config.Log.RequestRead(consensus.ReadID(now)) // the ID is the time that a confirmation proves
	}
	return min(r.nextReadTime, r.coordinator.GetDeadline())
}
