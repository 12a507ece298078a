// Package relay merges the messages of a group of machines into one stream to the leader, and
// serves the group's views. It holds only soft state. Core has the logic, and Run the I/O.
package relay

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// These bound the leader's message rate, whatever agents send: with full groups, to 8,000 a second.
	minDirtyInterval        = 10 * time.Millisecond
	dirtyIntervalPerMachine = time.Microsecond
	// deltaIntervalPerMachine makes deltas coarser, and so cheaper for each change, above 50,000 machines.
	deltaIntervalPerMachine = 5 * time.Microsecond
)

// CoreConfig describes one relay candidate.
type CoreConfig struct {
	Plan      *plan.Plan
	Machine   region.MachineID
	Nonce     region.Nonce
	Epoch     region.Epoch
	NodeCount int
}

// Output is the work that a Core asks of its driver.
type Output struct {
	Request  *protocol.Request // nil if none is due
	Route    feed.Route
	IsIdle   bool          // the relay needs connections to the ledger nodes, and no streams
	Deadline clock.Instant // when Flush must be called again, even without new input
}

// member is the newest state that has passed to and from one machine.
type member struct {
	assignment      protocol.Assignment
	assignmentIndex region.LedgerIndex // an upper bound on its last change
	heartbeat       protocol.Heartbeat
	heartbeatTime   clock.Instant
	requestTime     clock.Instant // of its latest request of any kind
	registration    *ledger.Registration
	repetition      feed.Backoff // of its uncommitted reports

	acknowledgement      protocol.Acknowledgement
	acknowledgementIndex region.LedgerIndex // an upper bound on its commit
}

func (m *member) hasUncommittedReport() bool {
	return !m.acknowledgement.Covers(m.heartbeat.Registration, m.heartbeat.Sequence)
}

// Core is all the logic of a relay. It does no I/O, and is not safe for concurrent use.
type Core struct {
	*feed.Subscription
	group       *plan.RelayGroup
	members     []member // by position in the group
	view        *readyset.View
	publisher   *feed.Publisher
	termIndex   region.LedgerIndex
	pollIndex   region.LedgerIndex
	commitIndex region.LedgerIndex
	epoch       region.Epoch

	recipient   recipient
	commitDelay clock.Lateness // from the sending of a report to its acknowledgement
	// reportTime is the send time of the latest request with machines' states, and lossTime the latest of an Update.
	reportTime, lossTime clock.Instant

	idleTime clock.Instant
	deadline clock.Instant // of the last output
}

// NewCore returns an idle relay. It subscribes to the ledger while agents use it.
func NewCore(now clock.Instant, config CoreConfig) *Core {
	group, view := config.Plan.GetRelayGroup(config.Machine), readyset.NewSourceView(config.Plan)
	machineCount := time.Duration(len(config.Plan.Machines))
	c := &Core{
		Subscription: feed.NewSubscription(now, feed.SubscriptionConfig{
			Topology: feed.Topology{NodeCount: config.NodeCount}, View: view, Nonce: config.Nonce, Epoch: config.Epoch,
			HeartbeatInterval: feed.BurstInterval, DirtyInterval: max(minDirtyInterval, dirtyIntervalPerMachine*machineCount),
			DeltaInterval: min(max(feed.BurstInterval, deltaIntervalPerMachine*machineCount), feed.HeartbeatInterval),
		}),
		group: group, members: make([]member, len(group.Machines)), view: view, publisher: feed.NewPublisher(config.Plan), idleTime: now,
		epoch: config.Epoch, deadline: clock.Never,
	}
	for i := range c.members {
		c.members[i].requestTime = now.Add(-feed.MaxDelay)
	}
	c.publisher.SetSource(c, false)
	c.publisher.AlignHeartbeats(uint64(config.Nonce))
	return c
}

// Publisher returns the publisher that the group's agents subscribe to.
func (c *Core) Publisher() *feed.Publisher { return c.publisher }

// View implements feed.Source.
func (c *Core) View() *readyset.View { return c.view }

// TermIndex implements feed.Source.
func (c *Core) TermIndex() region.LedgerIndex { return c.termIndex }

// GetPollIndex implements feed.Source.
func (c *Core) GetPollIndex(clock.Instant) region.LedgerIndex { return c.pollIndex }

// GetAssignment implements feed.Source.
func (c *Core) GetAssignment(machine region.MachineID, fromIndex region.LedgerIndex) (protocol.Assignment, bool) {
	state := c.findMember(machine)
	return state.assignment, state.assignmentIndex > fromIndex
}

// CommitIndex implements feed.Source.
func (c *Core) CommitIndex() region.LedgerIndex { return max(c.commitIndex, c.view.Index()) }

// GetAcknowledgement implements feed.Source.
func (c *Core) GetAcknowledgement(machine region.MachineID, fromIndex region.LedgerIndex) (protocol.Acknowledgement, bool) {
	state := c.findMember(machine)
	return state.acknowledgement, state.acknowledgementIndex > fromIndex
}

func (c *Core) findMember(machine region.MachineID) *member {
	if position, found := slices.BinarySearch(c.group.Machines, machine); found {
		return &c.members[position]
	}
	return nil
}

// ReceiveRequest takes a request from an agent. An error ends its stream.
func (c *Core) ReceiveRequest(now clock.Instant, subscriber *feed.Subscriber, request *protocol.Request) error {
	state := c.findMember(subscriber.Machine())
	if state == nil || request.IsFromRelay {
		return fmt.Errorf("this relay serves only the agents of its group, not this stream of machine %d", subscriber.Machine())
	}
	if err := c.publisher.Receive(now, subscriber, request); err != nil {
		return err
	}
	state.requestTime = now
	if request.ViewSource != protocol.ViewFromElsewhere { // a standby connection must not double the deltas that the followers send
		c.idleTime = now.Add(feed.MaxDelay)
	}
	for i := range request.Registrations {
		c.mergeRegistration(state, &request.Registrations[i])
	}
	for i := range request.Heartbeats {
		c.mergeHeartbeat(now, state, &request.Heartbeats[i])
	}
	return nil
}

func (c *Core) mergeRegistration(state *member, registration *ledger.Registration) {
	if registration.Previous < state.assignment.Registration {
		return
	}
	if held := state.registration; held == nil || held.Nonce != registration.Nonce || held.Previous != registration.Previous {
		c.MarkDirty()
	}
	state.registration = registration
}

func (c *Core) mergeHeartbeat(now clock.Instant, state *member, heartbeat *protocol.Heartbeat) {
	held := state.heartbeat
	reportOrder := cmp.Or(cmp.Compare(heartbeat.Registration, held.Registration), cmp.Compare(heartbeat.Sequence, held.Sequence))
	if cmp.Or(reportOrder, cmp.Compare(heartbeat.ViewIndex, held.ViewIndex), cmp.Compare(held.Age+now.Sub(state.heartbeatTime), heartbeat.Age)) < 0 {
		return
	}
	// If this relay failed while it held a late heartbeat, the machine would have no time to find another.
	isLate := now.Sub(state.heartbeatTime) > feed.HeartbeatInterval+feed.BurstInterval
	state.heartbeat, state.heartbeatTime = *heartbeat, now
	isAwaited := !state.assignment.IsConfirmed || held.ViewIndex < max(c.termIndex, c.pollIndex)
	if held.ViewIndex < c.termIndex && heartbeat.ViewIndex >= c.termIndex {
		state.repetition.EndWait(now) // a new leader hears the machine only together with its report
	}
	if reportOrder > 0 {
		c.NoteReport()
	} else if isLate || isAwaited && heartbeat.ViewIndex > held.ViewIndex || heartbeat.StagedVersion > held.StagedVersion {
		c.MarkDirty()
	}
}

// ReceiveUpdate takes a message from a ledger node.
func (c *Core) ReceiveUpdate(now clock.Instant, from feed.UpstreamIndex, update *protocol.Update) error {
	advanced, err := c.Receive(now, from, update)
	c.publisher.SetPlan(c.view.Plan())
	c.publisher.SetPlanStatus(c.PlanStatus())
	if update.CommitIndex.Epoch() == c.epoch {
		c.commitIndex = max(c.commitIndex, update.CommitIndex)
		for _, acknowledgement := range update.Acknowledgements {
			c.forwardAcknowledgement(now, acknowledgement)
		}
	}
	if update.PollIndex <= c.view.Index() && update.PollIndex.Epoch() == c.epoch {
		c.pollIndex = max(c.pollIndex, update.PollIndex)
	}
	if update.HasLeader || update.IsPartial {
		c.noteLoss(min(update.LossTime, now))
	}
	if !advanced {
		return err
	}
	c.termIndex = update.TermIndex
	for _, assignment := range update.Assignments {
		state := c.findMember(assignment.Machine)
		if state == nil {
			continue
		}
		state.assignment, state.assignmentIndex = assignment, c.view.Index()
		if state.registration != nil && state.registration.Previous < assignment.Registration {
			state.registration = nil
		}
		c.forwardAcknowledgement(now, assignment.GetAcknowledgement())
		c.publisher.NoteAssignment(assignment.Machine)
	}
	return nil
}

func (c *Core) forwardAcknowledgement(now clock.Instant, acknowledgement protocol.Acknowledgement) {
	state := c.findMember(acknowledgement.Machine)
	if state != nil && !state.acknowledgement.Covers(acknowledgement.Registration, acknowledgement.Sequence) {
		state.acknowledgement, state.acknowledgementIndex = acknowledgement, c.CommitIndex()
		c.publisher.NoteAcknowledgement(acknowledgement)
		c.noteCommit(now, state)
	}
}

// Flush sends the agents' updates, and returns the other work that is due. Call it after each
// input and at the output's deadline.
func (c *Core) Flush(now clock.Instant) Output {
	isLate := c.publisher.NoteTimer(now, c.deadline)
	c.publisher.Flush(now)
	if now >= c.idleTime {
		c.deadline = now.Add(feed.MaxDelay)
		if isLate { // it must know whether it still is when its agents ask again
			c.deadline = now.Add(feed.BurstInterval)
		}
		return Output{IsIdle: true, Deadline: c.deadline}
	}
	request, route := c.BuildRequest(now)
	if request != nil {
		request.IsFromRelay, request.OverdueTimes = true, c.listOverdueTimes(now)
	}
	if request != nil && (!route.IsSplit || route.Reports != 0) {
		c.addMemberStates(now, request, c.followRecipient(route))
		request.PreviousSendTime, c.reportTime = c.reportTime, now
	}
	c.deadline = max(now, c.GetDeadline())
	return Output{Request: request, Route: route, Deadline: c.deadline}
}

// listOverdueTimes returns the value of protocol.Request.OverdueTimes.
func (c *Core) listOverdueTimes(now clock.Instant) (times []time.Duration) {
	for i := range c.members {
		if overdue := now.Sub(c.members[i].requestTime) - feed.HeartbeatInterval; overdue > 0 {
			times = append(append(times, make([]time.Duration, i-len(times))...), overdue)
		}
	}
	return times
}

// addMemberStates adds all that the leader may lack, other than held reports, so that the request replaces earlier ones.
// A new recipient gets the last heartbeats of silent machines too, since it proves no view fresh without them.
func (c *Core) addMemberStates(now clock.Instant, request *protocol.Request, isNewRecipient bool) {
	// A leader has echoed a request that was sent this long ago, with all that had arrived by then.
	deliveryAge, hasLeader := c.GetDeliveryAge(now)
	for i := range c.members {
		state := &c.members[i]
		if state.registration != nil {
			request.Registrations = append(request.Registrations, *state.registration)
		}
		heartbeat, holdTime := state.heartbeat, now.Sub(state.heartbeatTime)
		heartbeat.Age += holdTime
		switch {
		case heartbeat.Registration == 0 || holdTime > feed.MaxDelay:
		case state.hasUncommittedReport() && !c.isReportHeld(now, state):
			state.repetition.NoteAttempt(now, true)
			request.Heartbeats = append(request.Heartbeats, heartbeat)
		case holdTime > deliveryAge && hasLeader && !isNewRecipient:
		case state.hasUncommittedReport():
			request.Heartbeats = append(request.Heartbeats, omitReport(heartbeat))
		default:
			heartbeat.Instances, heartbeat.Callers = nil, nil
			request.Heartbeats = append(request.Heartbeats, heartbeat)
		}
	}
}
