// Package coordinator decides what the leader proposes: it merges the machines' messages, tracks
// their liveness and asks the scheduler for waves. It does no I/O.
//
// One batch is in flight at a time. Each proposal therefore rests on the exact ledger state, and
// batches grow with load instead of multiplying.
package coordinator

import (
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/scheduler"
)

// DefaultMachineTimeout is the silence after which a machine is suspended.
const DefaultMachineTimeout = feed.MachineTimeout

// Config holds the settings that all ledger nodes should share.
type Config struct {
	MachineTimeout time.Duration
	HoldDelay      time.Duration // as in ledger.Batch
	Scheduler      scheduler.Config
	// HasNoNormalScheduler makes a simulation ignore handover_after.
	HasNoNormalScheduler bool
}

// NewConfig returns the production defaults.
func NewConfig() Config {
	return Config{MachineTimeout: DefaultMachineTimeout, HoldDelay: ledger.DefaultHoldDelay, Scheduler: scheduler.Config{Speed: 1}}
}

// Coordinator runs on every ledger node, so that a follower can lead without replanning. It is
// not safe for concurrent use.
type Coordinator struct {
	state       *ledger.State
	scheduler   *scheduler.Scheduler // nil while it is deferred
	deferred    *deferredScheduler
	liveness    *liveness
	inbox       *inbox
	planChange  *planChange // nil unless this leader has one in progress
	preparation successorPreparation
	evidence    evidence
	handover    handover
	surges      map[region.MachineID]*gateSurge
	config      Config
	entryTime   clock.Instant // when the last entry was applied

	isLeader         bool
	entryVersion     ledger.Version   // as in ledger.Batch
	termStart        ledger.TermStart // the first batch, until it is applied
	isInFlight       bool
	isBatchRequested bool
	controls         []ledger.Control
	trustChanges     []ledger.TrustChange
	syncUpdates      []ledger.SyncUpdate
	// The callbacks of AfterNextBatch: for the batch in flight, and for the one after it.
	inFlightCallbacks, queuedCallbacks []func(region.LedgerIndex)
}

// New returns a follower's coordinator, which takes ownership of state.
func New(now clock.Instant, state *ledger.State, config Config) *Coordinator {
	return &Coordinator{
		state:     state,
		config:    config,
		evidence:  evidence{queryTimes: map[target.Target]clock.Instant{}},
		surges:    map[region.MachineID]*gateSurge{},
		scheduler: scheduler.New(now, state, config.Scheduler),
		liveness:  newLiveness(now, state, config.MachineTimeout),
		inbox:     newInbox(len(state.Plan().Machines)),
	}
}

// State returns the ledger. The caller must not modify it.
func (c *Coordinator) State() *ledger.State { return c.state }

// Scheduler returns the scheduler, for inspection, or nil as PrepareScheduler describes.
func (c *Coordinator) Scheduler() *scheduler.Scheduler { return c.scheduler }

// BecomeLeader starts a term. All earlier entries must have been applied. start must be
// TermStartCold unless, within the machine timeout, this process had contact with the leader of
// State().Term().
func (c *Coordinator) BecomeLeader(start ledger.TermStart) {
	c.BecomeFollower()
	c.isLeader, c.termStart = true, start
	c.handover = newHandover()
}

// BecomeFollower discards all that was not committed. Agents repeat it to the next leader.
func (c *Coordinator) BecomeFollower() {
	c.isLeader, c.isInFlight, c.controls, c.trustChanges, c.syncUpdates = false, false, nil, nil, nil
	c.inbox.clear()
	c.evidence.due, c.evidence.answered, c.evidence.isFeedJudged = nil, nil, false
	c.endPlanChange(ErrNotLeading)
	runCallbacks(&c.inFlightCallbacks, 0)
	runCallbacks(&c.queuedCallbacks, 0)
}

// IsLeading reports whether this node leads and has applied its first batch.
func (c *Coordinator) IsLeading() bool { return c.isLeader && c.termStart == ledger.TermContinued }

// CanProveFreshness reports whether the leader may prove views fresh. After a cold start it waits for the
// machines that it suspended, so that no answer lists only the first few of them.
func (c *Coordinator) CanProveFreshness(now clock.Instant) bool {
	return c.IsLeading() && !c.liveness.isAwaitingMachines(now)
}

// SetEntryVersion takes the version of the following batches. The default is ledger.LatestVersion.
func (c *Coordinator) SetEntryVersion(version ledger.Version) { c.entryVersion = version }

// SetLag takes how far the leader's own stalls or overload may have delayed heartbeats. It must precede those heartbeats.
func (c *Coordinator) SetLag(lag time.Duration) { c.liveness.setLag(lag) }

// LimitProofTime returns the time that a quorum read of readTime proves. No proof passes the timeout of
// a machine that is still confirmed, so a late suspension ages all views, and keeps no dead machine in answers (P5).
func (c *Coordinator) LimitProofTime(readTime clock.Instant) clock.Instant {
	if readTime > c.liveness.expiryTime && c.isInFlight {
		c.liveness.renewExpiryTime(readTime)
	}
	return min(readTime, c.liveness.expiryTime)
}

// ReceiveRegistration queues a registration. It keeps a reference to the inventory.
func (c *Coordinator) ReceiveRegistration(registration *ledger.Registration) {
	if c.IsLeading() && c.state.AcceptsRegistration(registration) {
		c.inbox.addRegistration(registration)
	}
}

// ReceiveHeartbeat notes a machine's liveness and queues its report, if that is new. It keeps a
// reference to the reported instances.
func (c *Coordinator) ReceiveHeartbeat(now clock.Instant, heartbeat *protocol.Heartbeat) {
	if !c.IsLeading() {
		return
	}
	seen, sendTime := &c.liveness.machines[heartbeat.Machine], now.Add(-heartbeat.Age)
	seen.sendTime = max(seen.sendTime, sendTime)
	if !c.isRegistered(heartbeat) {
		return
	}
	c.planChange.noteHeartbeat(now, heartbeat)
	if c.scheduler != nil {
		c.scheduler.SetLaunchBacklog(heartbeat.Machine, heartbeat.HasLaunchBacklog)
		c.passLookups(now, heartbeat)
	}
	switch {
	case !c.state.AcceptsReport(&heartbeat.Report):
		c.liveness.noteHeard(heartbeat.Machine, heartbeat.ViewIndex)
	case !c.state.MayUseFormerIDs(heartbeat.ViewIndex) || !needsPresentIDs(&heartbeat.Report):
		c.liveness.noteReport(&heartbeat.Report)
		c.liveness.noteAwaitedReport(heartbeat)
		c.inbox.addHeartbeat(heartbeat)
	case slices.ContainsFunc(heartbeat.Instances, c.liveness.mayEndRecord):
		return // only a suspension can withdraw that record until the machine has the plan
	}
	c.liveness.noteContact(now, sendTime, heartbeat.Machine)
}

// needsPresentIDs reports whether a report could make another instance with the same ID ready. A grant's generation rules that out.
func needsPresentIDs(report *ledger.Report) bool {
	return report.Callers != nil || slices.ContainsFunc(report.Instances, func(item region.InstanceState) bool { return item.Phase == region.PhaseObserved })
}

// CheckControl is State().CheckControl with the heartbeats that only the leader has. A machine that
// sends them can be suspended, for example if it receives no deltas.
func (c *Coordinator) CheckControl(now clock.Instant, control *ledger.Control) error {
	if err := c.state.CheckControl(control); err != nil || control.Action != ledger.ActionFence && control.Action != ledger.ActionStayOff {
		return err
	}
	for id := range control.Target.ListMachines(c.state.Plan()) {
		if now.Sub(c.liveness.machines[id].sendTime) < c.liveness.timeout {
			return fmt.Errorf("machine %s sends heartbeats, so it is not powered off", c.state.Plan().Machines[id].Name)
		}
	}
	return nil
}

// noteApplied takes a heartbeat whose report the ledger has applied.
func (c *Coordinator) noteApplied(heartbeat *protocol.Heartbeat) {
	if c.isRegistered(heartbeat) {
		c.liveness.noteHeard(heartbeat.Machine, heartbeat.ViewIndex)
	}
}

func (c *Coordinator) isRegistered(heartbeat *protocol.Heartbeat) bool {
	return heartbeat.Registration != 0 && heartbeat.Registration == c.state.GetMachine(heartbeat.Machine).Registration &&
		heartbeat.ViewIndex <= c.state.Index()
}

// QueueControl queues an operator's command. It is lost if this node does not lead until it commits.
func (c *Coordinator) QueueControl(control ledger.Control) {
	if c.isLeader {
		c.controls = append(c.controls, control)
	}
}

// QueueTrustChange is QueueControl for a change of certificates.
func (c *Coordinator) QueueTrustChange(change ledger.TrustChange) {
	if c.isLeader {
		c.trustChanges = append(c.trustChanges, change)
	}
}

// QueueSyncUpdate is QueueControl for the record of lumen sync.
func (c *Coordinator) QueueSyncUpdate(update ledger.SyncUpdate) {
	if c.isLeader {
		c.syncUpdates = append(c.syncUpdates, update)
	}
}

// RequestBatch makes the next call of ProposeBatch that may propose return a batch, even one without an effect.
func (c *Coordinator) RequestBatch() { c.isBatchRequested = true }

// getArmTime returns when a suspected outage ends standby. Until a term is one timeout old, machines
// may be suspended only because the ledger itself was down. A reboot has no such explanation.
func (c *Coordinator) getArmTime() clock.Instant {
	if !c.state.IsOutageSuspected() {
		return clock.Never
	}
	if c.state.IsOutageProven() {
		return c.liveness.termStartTime
	}
	return c.liveness.termStartTime.Add(c.liveness.timeout)
}

// AfterNextBatch calls callback with the index of the batch that carries the commands queued so far,
// or with 0 if this node does not lead until then. In that case they may still commit.
func (c *Coordinator) AfterNextBatch(callback func(region.LedgerIndex)) {
	if c.isLeader {
		c.queuedCallbacks = append(c.queuedCallbacks, callback)
	} else {
		callback(0)
	}
}

func runCallbacks(callbacks *[]func(region.LedgerIndex), index region.LedgerIndex) {
	for _, callback := range *callbacks {
		callback(index)
	}
	*callbacks = nil
}

// ProposeBatch returns the next batch to replicate, or nil. Call it after each input, and at
// GetDeadline. It returns nil until the previous batch has been applied.
func (c *Coordinator) ProposeBatch(now clock.Instant) *ledger.Batch {
	if !c.isLeader || c.isInFlight {
		return nil
	}
	batch := ledger.Batch{TermStart: c.termStart, Version: c.entryVersion}
	if !c.state.HasRules(c.entryVersion) {
		// No command that was chosen under the former rules is applied under the new ones. This one has no effect.
		batch.Generation = c.state.Generation()
	} else if c.termStart == ledger.TermContinued {
		c.liveness.updateTransferWait(now)
		if c.liveness.transfer.isActive {
			return nil
		}
		c.inbox.deferralEnd = c.findDeferralEnd(now)
		c.inbox.fillBatch(&batch, c.state, c.noteApplied)
		c.liveness.fillBatch(now, &batch)
		c.planChange.fillBatch(now, &batch, c.state)
		// Agents would return the grants of a wave that precedes the activation. After a full batch, the next one follows at once.
		if batch.PlanActivation == nil && !isFull(&batch) && c.scheduler != nil {
			c.scheduler.FillBatch(now, &batch)
		}
		c.fillEvidence(now, &batch)
		batch.Controls, c.controls = c.controls, nil
		c.fillHandover(now, &batch)
		batch.TrustChanges, c.trustChanges = c.trustChanges, nil
		batch.SyncUpdates, c.syncUpdates = c.syncUpdates, nil
		batch.ArmsAfterOutage = now >= c.getArmTime()
		if now >= c.getReviewTime() {
			batch.HoldDelay, batch.MaxSilence = c.config.HoldDelay, c.measureMaxSilence(now)
		}
		c.inFlightCallbacks, c.queuedCallbacks = append(c.inFlightCallbacks, c.queuedCallbacks...), nil
	}
	if batch.IsEmpty() && c.isBatchRequested {
		batch.Generation = c.state.Generation() // it has no effect
	}
	if batch.IsEmpty() {
		return nil
	}
	c.isBatchRequested = false
	c.isInFlight = true
	return new(batch)
}

// GetDeadline returns when ProposeBatch may have something to propose without further input.
func (c *Coordinator) GetDeadline() clock.Instant {
	if !c.IsLeading() || c.isInFlight {
		return clock.Never
	}
	if c.liveness.transfer.isActive {
		return c.liveness.getDeadline()
	}
	deadline := min(c.liveness.getDeadline(), c.getArmTime(), c.getReviewTime(), c.planChange.getDeadline(), c.getEvidenceDeadline(), c.getHandoverDeadline())
	if c.inbox.deferralEnd != 0 {
		deadline = min(deadline, c.inbox.deferralEnd)
	}
	if c.scheduler == nil {
		return deadline
	}
	return min(deadline, c.scheduler.GetDeadline())
}

// Apply applies a committed entry. The result is valid until the next call.
func (c *Coordinator) Apply(now clock.Instant, index region.LedgerIndex, term region.Term, batch *ledger.Batch) *ledger.Changes {
	changes := c.state.Apply(index, term, batch)
	c.ObserveEntry(now, batch, changes)
	return changes
}

// ObserveEntry is the part of Apply that follows State().Apply. Unless the plan has changed, it only reads the ledger.
func (c *Coordinator) ObserveEntry(now clock.Instant, batch *ledger.Batch, changes *ledger.Changes) {
	switch {
	case changes.PlanChanged:
		c.followPlan(now, changes)
		c.forgetReusedRows(now, changes.Reused)
	case c.scheduler == nil:
		c.deferred.timers.Observe(now, c.state, changes)
	default:
		c.scheduler.Observe(now, changes)
	}
	c.discardOutdatedSuccessor()
	if batch.PlanActivation != nil {
		c.endPlanChange(changes.PlanRefusal)
	}
	c.liveness.observe(now, batch, changes)
	c.observeOpenedGates(now, changes)
	c.entryTime = now
	c.evidence.isFeedJudged = c.evidence.isFeedJudged && len(changes.Confirmations) == 0 && !changes.PlanChanged

	// A leader has applied all earlier terms, so only the empty entries of consensus are not its own.
	if c.isInFlight && !batch.IsEmpty() {
		c.isInFlight, c.termStart = false, ledger.TermContinued
		runCallbacks(&c.inFlightCallbacks, c.state.Index())
		for i := range c.inbox.proposed {
			c.noteApplied(&c.inbox.proposed[i])
		}
	}
}
