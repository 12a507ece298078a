// Package feed keeps views current and fresh: a Publisher sends updates, and a Subscription
// chooses an upstream and applies them. A relay has both. It does no I/O.
package feed

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/plan"
)

// maxAgentStreams bounds the subscribers that are not relays. In a random boot order about a
// tenth of a region's machines lack a relay at the worst moment.
const maxAgentStreams = 8192

// ErrOverloaded refuses a stream beyond maxAgentStreams.
var ErrOverloaded = errors.New("too many agents are connected without a relay")

// Source is the state that a Publisher serves.
type Source interface {
	// View returns a source view.
	View() *readyset.View
	// TermIndex returns the index that the leader must hear every machine after.
	TermIndex() region.LedgerIndex
	// GetPollIndex returns the value of Update.PollIndex.
	GetPollIndex(now clock.Instant) region.LedgerIndex
	// GetLeaderSilence returns the time since the last word from a leader, if there was one.
	GetLeaderSilence(now clock.Instant) (silence time.Duration, hasLeader bool)
	// GetNodeSilence returns the value of Update.NodeSilence.
	GetNodeSilence(now clock.Instant) time.Duration
	// GetAssignment returns false if the assignment has not changed after fromIndex.
	GetAssignment(machine region.MachineID, fromIndex region.LedgerIndex) (protocol.Assignment, bool)
	// CommitIndex returns the index that covers all acknowledgements. The view may be behind it.
	CommitIndex() region.LedgerIndex
	// GetAcknowledgement returns false if no report of the machine was committed after fromIndex.
	GetAcknowledgement(machine region.MachineID, fromIndex region.LedgerIndex) (protocol.Acknowledgement, bool)
}

// Subscriber is the publisher's end of one stream.
type Subscriber struct {
	machine region.MachineID
	send    func(*protocol.Update)

	machines    []region.MachineID // that it speaks for, sorted; nil unless the publisher lists it
	isRelay     bool
	hasDiverged bool
	probe       protocol.Probe
	interest    readyset.Interest
	viewSource  protocol.ViewSource
	lossTime    clock.Instant // as in protocol.Update
	// answeredProbe keeps the copies of one request from multiplying the replies.
	answeredProbe protocol.Probe

	assignmentIndex      region.LedgerIndex // of the latest change to one of its assignments
	awaitedIndex         region.LedgerIndex // of the latest update that asked for an acknowledgement
	needsReply, isQueued bool
	resendTime           clock.Instant // before which the whole ready set is not sent again
	// sentIndex is that of the latest delta, which is the latest attempt of backoff.
	sentIndex region.LedgerIndex
	backoff   Backoff

	unsentAcknowledgements []protocol.Acknowledgement

	overdueTimes []time.Duration // as in protocol.Request
	clock        *senderClock
	arrivalTime  clock.Instant
	delay        time.Duration // how much longer than the fastest request the latest one took
}

// NewSubscriber returns the end of a stream from machine. It joins a publisher with its first
// request. send must not block, and may drop all but the newest update.
func NewSubscriber(machine region.MachineID, send func(*protocol.Update)) *Subscriber {
	return &Subscriber{machine: machine, send: send}
}

// Machine returns the machine that the subscriber's certificate names.
func (s *Subscriber) Machine() region.MachineID { return s.machine }

// Publisher sends each subscriber what changed after the index that it acknowledged. Changed
// assignments are pushed, to a relay with one update in flight, so a slow relay gets fewer and larger updates.
// Acknowledgements are pushed in partial updates, which need no reply. All other changes go with
// assignments and with the replies to heartbeats.
type Publisher struct {
	plan        atomic.Pointer[plan.Plan]
	planStatus  protocol.PlanStatus
	source      Source
	isFollower  bool
	subscribers []*Subscriber
	byMachine   map[region.MachineID][]*Subscriber
	clocks      map[senderKey]*senderClock
	relayCount  int
	queue       []*Subscriber // those that may be due for an update

	termIndex      region.LedgerIndex
	pollIndex      region.LedgerIndex
	isRecent       bool
	burstPhase     time.Duration // 0 unless heartbeats are aligned
	completeDeltas deltaCache
	punctuality    punctuality
}

// NewPublisher returns a publisher whose SetSource must precede its first Flush.
func NewPublisher(compiled *plan.Plan) *Publisher {
	p := &Publisher{byMachine: map[region.MachineID][]*Subscriber{}, clocks: map[senderKey]*senderClock{}}
	p.plan.Store(compiled)
	return p
}

func (p *Publisher) addSubscriber(subscriber *Subscriber, isRelay, hasOtherPlan bool) error {
	switch relayed := listRelayedMachines(p.Plan(), subscriber.machine); {
	case isRelay && len(relayed) == 0 && !hasOtherPlan:
		return fmt.Errorf("machine %d is no relay candidate", subscriber.machine)
	case isRelay:
		subscriber.machines, subscriber.isRelay = relayed, true
		p.relayCount++
	case len(p.subscribers)-p.relayCount >= maxAgentStreams:
		return ErrOverloaded
	default:
		subscriber.machines = []region.MachineID{subscriber.machine}
	}
	p.subscribers = append(p.subscribers, subscriber)
	p.indexSubscriber(subscriber)
	return nil
}

func (p *Publisher) indexSubscriber(subscriber *Subscriber) {
	for _, machine := range subscriber.machines {
		p.byMachine[machine] = append(p.byMachine[machine], subscriber)
	}
}

// Unsubscribe removes a stream that has ended.
func (p *Publisher) Unsubscribe(subscriber *Subscriber) {
	isSame := func(other *Subscriber) bool { return other == subscriber }
	p.subscribers = slices.DeleteFunc(p.subscribers, isSame)
	for _, machine := range subscriber.machines {
		p.byMachine[machine] = slices.DeleteFunc(p.byMachine[machine], isSame)
	}
	if subscriber.isRelay {
		p.relayCount--
	}
	subscriber.machines, subscriber.isRelay = nil, false
}

// FindDivergedMachine returns a subscriber whose view holds entries that the ledger has lost, if there is one.
func (p *Publisher) FindDivergedMachine() (machine region.MachineID, found bool) {
	for _, subscriber := range p.subscribers {
		if subscriber.hasDiverged {
			return subscriber.machine, true
		}
	}
	return 0, false
}

// SetSource starts publishing source. A follower serves only the views of relays, and tells all others to look elsewhere.
func (p *Publisher) SetSource(source Source, isFollower bool) {
	if p.source != source || p.isFollower != isFollower {
		p.source, p.isFollower, p.completeDeltas = source, isFollower, nil
		p.replyToAll()
	}
}

func (p *Publisher) servesView(subscriber *Subscriber) bool {
	return subscriber.viewSource == protocol.ViewFromAnyNode || subscriber.viewSource == protocol.ViewFromLeader && !p.isFollower
}

func (p *Publisher) replyToAll() {
	for _, subscriber := range p.subscribers {
		subscriber.needsReply = true
		p.enqueue(subscriber)
	}
}

// NoteAssignment takes a machine whose assignment changed at the source's index.
func (p *Publisher) NoteAssignment(machine region.MachineID) {
	for _, subscriber := range p.byMachine[machine] {
		subscriber.assignmentIndex = p.source.View().Index()
		p.enqueue(subscriber)
	}
}

// NoteAcknowledgement takes the acknowledgement of a report that has just been committed.
func (p *Publisher) NoteAcknowledgement(acknowledgement protocol.Acknowledgement) {
	for _, subscriber := range p.byMachine[acknowledgement.Machine] {
		subscriber.unsentAcknowledgements = append(subscriber.unsentAcknowledgements, acknowledgement)
		p.enqueue(subscriber)
	}
}

// Receive takes the subscription fields of a request, and ages its heartbeats. An error ends the stream; in particular, the
// request may hold the state of a machine that the subscriber does not speak for.
func (p *Publisher) Receive(now clock.Instant, subscriber *Subscriber, request *protocol.Request) error {
	hasOtherPlan := request.Interest.Plan != p.Plan().Revision
	if subscriber.machines == nil {
		if err := p.addSubscriber(subscriber, request.IsFromRelay, hasOtherPlan); err != nil {
			return err
		}
	}
	if hasOtherPlan {
		subscriber.dropForeignMachines(request)
	}
	for machine := range request.ListMachines() {
		if !subscriber.speaksFor(machine) {
			return fmt.Errorf("machine %d may not speak for machine %d", subscriber.machine, machine)
		}
	}
	// A heartbeat that sat in a buffer through a pause must not make a dead machine seem alive.
	p.measureDelay(now, subscriber, request.Probe)
	subscriber.overdueTimes = request.OverdueTimes
	for i := range request.Heartbeats {
		request.Heartbeats[i].Age += subscriber.delay
	}
	known := subscriber.interest.Followed
	if request.Probe.Nonce != subscriber.probe.Nonce {
		known, subscriber.needsReply, subscriber.sentIndex, subscriber.lossTime = nil, true, 0, 0
	} else if request.Probe.SendTime < subscriber.probe.SendTime {
		return nil
	}
	if request.PreviousSendTime > subscriber.probe.SendTime {
		subscriber.lossTime = request.PreviousSendTime
	}
	if overlap := len(known) - request.Interest.FollowedOffset; overlap >= 0 && overlap < len(request.Interest.Followed) {
		known, subscriber.needsReply = append(known, request.Interest.Followed[overlap:]...), true
	}
	if request.NeedsReply && request.Probe != subscriber.answeredProbe {
		subscriber.answeredProbe, subscriber.needsReply = request.Probe, true
	}
	if hasOtherPlan && request.Interest.NextPlan != subscriber.interest.NextPlan {
		subscriber.needsReply = true
	}
	subscriber.probe, subscriber.interest, subscriber.hasDiverged = request.Probe, request.Interest, request.HasDiverged
	subscriber.interest.FollowedOffset, subscriber.interest.Followed = 0, known
	if request.ViewSource != subscriber.viewSource {
		subscriber.viewSource, subscriber.needsReply, subscriber.sentIndex, subscriber.awaitedIndex = request.ViewSource, true, 0, 0
	}
	p.enqueue(subscriber)
	return nil
}

func (p *Publisher) enqueue(subscriber *Subscriber) {
	if !subscriber.isQueued {
		subscriber.isQueued = true
		p.queue = append(p.queue, subscriber)
	}
}

// Flush sends the updates that are due. now must have been read after the last request arrived, or
// a proof would seem newer than it is.
func (p *Publisher) Flush(now clock.Instant) {
	age, isFresh := p.source.View().GetAge(now)
	isRecent := isFresh && age < silenceTimeout // a proof that follows an older one is pushed, since subscribers may be waiting
	if isRecent && !p.isRecent || p.source.TermIndex() > p.termIndex {
		p.replyToAll()
	}
	p.isRecent, p.termIndex = isRecent, p.source.TermIndex()
	p.pollSubscribers(now)
	for _, subscriber := range p.queue {
		subscriber.isQueued = false
		if p.isDue(now, subscriber) {
			subscriber.needsReply = false
			subscriber.send(p.buildUpdate(now, subscriber))
		} else if len(subscriber.unsentAcknowledgements) > 0 && !p.isFollower && subscriber.machines != nil {
			subscriber.send(&protocol.Update{
				IsPartial: true, Acknowledgements: subscriber.unsentAcknowledgements, CommitIndex: p.source.CommitIndex(), Probe: subscriber.probe,
				LossTime: subscriber.lossTime,
			})
		}
		subscriber.unsentAcknowledgements = nil
	}
	clear(p.queue)
	p.queue = p.queue[:0]
}

// pollSubscribers pushes a new PollIndex to all subscribers.
func (p *Publisher) pollSubscribers(now clock.Instant) {
	previous := p.pollIndex
	p.pollIndex = p.source.GetPollIndex(now)
	if p.pollIndex > previous {
		p.replyToAll()
	}
}

func (p *Publisher) isDue(now clock.Instant, subscriber *Subscriber) bool {
	if !p.servesView(subscriber) {
		return subscriber.machines != nil && subscriber.needsReply
	}
	if interest, _ := subscriber.interest.ConvertToPlan(p.Plan().Revision); interest.Index == 0 && now < subscriber.resendTime {
		return false
	}
	isBehind, isInFlight := subscriber.interest.Index < subscriber.assignmentIndex, subscriber.interest.Index < subscriber.awaitedIndex
	needsReply := subscriber.needsReply && !subscriber.isDeltaInTransit(p.Plan().Revision)
	return subscriber.machines != nil && (needsReply || isBehind && !isInFlight)
}

// isDeltaInTransit reports whether a relay's latest request has probably crossed the last delta. A reply
// would repeat that delta and its assignments, and so make a late relay later.
func (s *Subscriber) isDeltaInTransit(active plan.Revision) bool {
	lossTime := s.backoff.getRetryTime(HeartbeatInterval)
	return s.isRelay && s.interest.Plan == active && s.interest.Index < s.sentIndex && s.arrivalTime.Add(-s.delay) < lossTime
}

func (s *Subscriber) noteDelta(now clock.Instant, fromIndex, index region.LedgerIndex) {
	if fromIndex >= s.sentIndex {
		s.backoff.EndWait(now)
	}
	s.backoff.NoteAttempt(now, true)
	s.sentIndex = index
}

func (p *Publisher) buildUpdate(now clock.Instant, subscriber *Subscriber) *protocol.Update {
	if p.isFollower && subscriber.viewSource == protocol.ViewFromLeader {
		return &protocol.Update{IsUnavailable: true}
	}
	update := &protocol.Update{
		IsFromFollower: p.isFollower, TermIndex: p.termIndex, CommitIndex: p.source.CommitIndex(), Probe: subscriber.probe, BurstPhase: p.convertBurstPhase(subscriber),
		LossTime: subscriber.lossTime, ColdStartIndex: p.source.View().ColdStartIndex(), IsLate: now < p.punctuality.lateEnd,
	}
	if !p.isFollower {
		update.ProofAge, update.HasProof = p.source.View().GetAge(now)
		update.LeaderSilence, update.HasLeader = p.source.GetLeaderSilence(now)
		update.NodeSilence = p.source.GetNodeSilence(now)
	}
	if !p.servesView(subscriber) {
		update.OmitsView, update.Delta.Index, update.Acknowledgements = true, p.source.View().Index(), subscriber.unsentAcknowledgements
		return update
	}
	update.Plans, update.PollIndex = p.planStatus, p.pollIndex
	interest, holdsPlan := subscriber.interest.ConvertToPlan(p.Plan().Revision)
	if !holdsPlan {
		// FromIndex keeps a subscriber that has got the plan meanwhile from taking this for a complete delta.
		index := p.source.View().Index()
		update.Delta, subscriber.awaitedIndex = readyset.Delta{Plan: p.Plan().Revision, FromIndex: index, Index: index}, index
		return update
	}
	for _, machine := range subscriber.machines {
		if acknowledgement, changed := p.source.GetAcknowledgement(machine, interest.Index); changed {
			update.Acknowledgements = append(update.Acknowledgements, acknowledgement)
		}
		if assignment, changed := p.source.GetAssignment(machine, interest.Index); changed {
			update.Assignments = append(update.Assignments, assignment)
		}
	}
	if interest.FollowsAll {
		minIndex := p.source.View().Index()
		if p.isFollower && len(update.Assignments) == 0 { // neither a proof nor an assignment needs the latest index
			minIndex = min(minIndex, max(interest.Index+1, subscriber.sentIndex, p.termIndex, p.pollIndex))
		}
		update.SharedDelta = p.completeDeltas.getDelta(now, p.source.View(), interest, minIndex, subscriber.viewSource == protocol.ViewFromAnyNode)
		update.Delta = update.SharedDelta.Delta
	} else {
		update.Delta = p.source.View().BuildDelta(interest)
	}
	subscriber.noteDelta(now, interest.Index, update.Delta.Index)
	if subscriber.interest.FollowsAll && update.Delta.FollowCount > update.Delta.HeldCount {
		subscriber.resendTime = subscriber.backoff.getRetryTime(HeartbeatInterval)
	}
	if update.NeedsAcknowledgement(subscriber.isRelay) {
		subscriber.awaitedIndex = update.Delta.Index
	} else if !subscriber.isRelay {
		subscriber.assignmentIndex = 0 // if the update is lost, the reply to a heartbeat repeats it
	}
	return update
}
