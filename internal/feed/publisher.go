// Package feed keeps views current and fresh: a Publisher sends updates, and a Subscription
// chooses an upstream and applies them. It does no I/O.
package feed

import (
	"fmt"
	"slices"
	"time"

	"lumen/internal/clock"
	"lumen/internal/protocol"
	"lumen/internal/readyset"
	"lumen/internal/region"
)

// broadcastInterval is how long a change waits that concerns no assignment of a subscriber.
const broadcastInterval = 200 * time.Millisecond

// Source is the state that a Publisher serves.
type Source interface {
	Index() region.LedgerIndex
	BuildDelta(fromIndex region.LedgerIndex) readyset.Delta
	// GetAssignment returns false if the assignment has not changed after fromIndex.
	GetAssignment(machine region.MachineID, fromIndex region.LedgerIndex) (protocol.Assignment, bool)
}

// Subscriber is the publisher's end of one stream.
type Subscriber struct {
	machine region.MachineID
	send    func(*protocol.Update)

	probe                        protocol.Probe
	acknowledgedIndex, sentIndex region.LedgerIndex
	// assignmentIndex is the index of the latest change to an assignment of this subscriber.
	assignmentIndex      region.LedgerIndex
	needsReply, isQueued bool
}

// Publisher sends each subscriber what changed after the index that it acknowledged. One update is
// in flight per subscriber, apart from requested replies, so a slow one gets fewer, larger updates.
type Publisher struct {
	source      Source          // nil while this node does not lead
	subscribers [][]*Subscriber // by machine
	queue       []*Subscriber   // those that may be due for an update

	hasProof  bool
	proofTime clock.Instant

	broadcastIndex    region.LedgerIndex
	nextBroadcastTime clock.Instant
}

// NewPublisher returns a publisher without a source.
func NewPublisher(machineCount int) *Publisher {
	return &Publisher{subscribers: make([][]*Subscriber, machineCount)}
}

// Subscribe adds the stream of a machine. send must not block, and may drop all but the newest update.
func (p *Publisher) Subscribe(machine region.MachineID, send func(*protocol.Update)) *Subscriber {
	subscriber := &Subscriber{machine: machine, send: send}
	p.subscribers[machine] = append(p.subscribers[machine], subscriber)
	return subscriber
}

// Unsubscribe removes a stream.
func (p *Publisher) Unsubscribe(subscriber *Subscriber) {
	subscriber.probe = protocol.Probe{}
	p.subscribers[subscriber.machine] = slices.DeleteFunc(p.subscribers[subscriber.machine],
		func(other *Subscriber) bool { return other == subscriber })
}

// SetSource starts publishing source, or with nil tells all subscribers to look elsewhere.
func (p *Publisher) SetSource(source Source) {
	if p.source == source {
		return
	}
	p.source, p.hasProof = source, false
	for _, subscribers := range p.subscribers {
		for _, subscriber := range subscribers {
			subscriber.needsReply = true
			p.enqueue(subscriber)
		}
	}
}

// RecordProof notes that the source holds every entry that was committed at proofTime.
func (p *Publisher) RecordProof(proofTime clock.Instant) {
	p.hasProof, p.proofTime = true, proofTime
}

// GetProofAge returns the time since the source was last proven current.
func (p *Publisher) GetProofAge(now clock.Instant) (age time.Duration, hasProof bool) {
	return now.Sub(p.proofTime), p.hasProof
}

// NoteAssignments takes the machines whose assignment the source's latest entry changed.
func (p *Publisher) NoteAssignments(machines []region.MachineID) {
	if p.source == nil {
		return
	}
	for _, machine := range machines {
		for _, subscriber := range p.subscribers[machine] {
			subscriber.assignmentIndex = p.source.Index()
			p.enqueue(subscriber)
		}
	}
}

// Receive takes the subscription fields of a request. It fails if the request holds the state of a
// machine that the subscriber may not speak for.
func (p *Publisher) Receive(subscriber *Subscriber, request *protocol.Request) error {
	for machine := range request.ListMachines() {
		if machine != subscriber.machine {
			return fmt.Errorf("machine %d may not speak for machine %d", subscriber.machine, machine)
		}
	}
	if request.Probe.Nonce == subscriber.probe.Nonce && request.Probe.SendTime < subscriber.probe.SendTime {
		return nil
	}
	subscriber.probe, subscriber.acknowledgedIndex = request.Probe, request.ViewIndex
	subscriber.needsReply = subscriber.needsReply || request.NeedsReply
	p.enqueue(subscriber)
	return nil
}

func (p *Publisher) enqueue(subscriber *Subscriber) {
	if !subscriber.isQueued {
		subscriber.isQueued = true
		p.queue = append(p.queue, subscriber)
	}
}

// Flush sends the updates that are due, and returns when it must be called again. now must have
// been read after the last request arrived, or a proof would seem newer than it is.
func (p *Publisher) Flush(now clock.Instant) clock.Instant {
	if p.hasUnsentChanges() && now >= p.nextBroadcastTime {
		p.broadcastIndex, p.nextBroadcastTime = p.source.Index(), now.Add(broadcastInterval)
		for _, subscribers := range p.subscribers {
			for _, subscriber := range subscribers {
				p.enqueue(subscriber)
			}
		}
	}
	for _, subscriber := range p.queue {
		subscriber.isQueued = false
		if p.isDue(subscriber) {
			subscriber.needsReply = false
			subscriber.send(p.buildUpdate(now, subscriber))
		}
	}
	clear(p.queue)
	p.queue = p.queue[:0]

	if p.hasUnsentChanges() {
		return p.nextBroadcastTime
	}
	return clock.Never
}

func (p *Publisher) hasUnsentChanges() bool {
	return p.source != nil && p.source.Index() > p.broadcastIndex
}

func (p *Publisher) isDue(subscriber *Subscriber) bool {
	isInFlight := subscriber.sentIndex > subscriber.acknowledgedIndex
	isBehind := subscriber.acknowledgedIndex < max(subscriber.assignmentIndex, p.broadcastIndex)
	return subscriber.probe.Nonce != 0 && (subscriber.needsReply || p.source != nil && isBehind && !isInFlight)
}

func (p *Publisher) buildUpdate(now clock.Instant, subscriber *Subscriber) *protocol.Update {
	if p.source == nil {
		return &protocol.Update{IsUnavailable: true}
	}
	update := &protocol.Update{Delta: p.source.BuildDelta(subscriber.acknowledgedIndex), Probe: subscriber.probe}
	update.ProofAge, update.HasProof = p.GetProofAge(now)
	if assignment, changed := p.source.GetAssignment(subscriber.machine, subscriber.acknowledgedIndex); changed {
		update.Assignments = append(update.Assignments, assignment)
	}
	subscriber.sentIndex = update.Delta.Index
	return update
}
