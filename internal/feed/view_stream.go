package feed

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger/readyset"
)

const (
	// followerTimeout, plus the slack, is how far a follower may be behind the leader, or silent. It allows for one survey.
	followerTimeout = 3 * HeartbeatInterval / 2
	// maxPositionCount holds the leader's replies of over followerTimeout plus MaxDelay.
	maxPositionCount = 64
)

// position is the ledger index of a node, as of its reply to the request of sendTime.
type position struct {
	sendTime         clock.Instant
	index, termIndex region.LedgerIndex
	proofTime        clock.Instant
	hasProof         bool
}

// viewStream is the second stream of a relay. A follower sends it the deltas and assignments, so the leader's link
// carries only Raft, reports and acknowledgements, and no heartbeat shares a connection with bulk data. Only the leader
// proves freshness: it names an index, and the proof counts once the view has reached that (journal/ready-set-distribution.md).
type viewStream struct {
	backoff    Backoff
	roundTrip  clock.Lateness
	burstPhase time.Duration // of the heartbeats of the relay's agents
	interval   time.Duration // the least between two probes
	// order is a random order of the nodes. It spreads the relays evenly over whichever are usable.
	order    []int
	nodes    []position    // by node: its latest reply, or the zero value
	leader   []position    // the leader's latest replies, oldest first
	follower UpstreamIndex // that serves the view, or noUpstream if the leader must

	probeTime                        clock.Instant // of the latest probe of follower
	needsProbe, needsAcknowledgement bool
	// currentTime is the latest time at which the leader was no further than the view is now.
	currentTime    clock.Instant
	hasBeenCurrent bool
}

// notePosition takes the reply of a node.
func (v *viewStream) notePosition(from UpstreamIndex, update *protocol.Update) {
	received := position{
		sendTime: update.Probe.SendTime, index: update.Delta.Index, termIndex: update.TermIndex,
		proofTime: update.Probe.SendTime.Add(-update.ProofAge), hasProof: update.HasProof,
	}
	if received.sendTime >= v.nodes[from].sendTime {
		v.nodes[from] = received
	}
	switch last := len(v.leader) - 1; {
	case !update.HasLeader:
	case last < 0 || received.sendTime > v.leader[last].sendTime:
		v.leader = append(v.leader[max(0, len(v.leader)+1-maxPositionCount):], received)
	case received.sendTime == v.leader[last].sendTime:
		v.leader[last] = received
	}
}

// recordProofs gives view the leader's proofs that it has reached. termIndex is that of the view: an index of
// another term may be one that the ledger has lost and used again.
func (v *viewStream) recordProofs(view *readyset.View, termIndex region.LedgerIndex) {
	for _, leader := range v.leader {
		if leader.index > view.Index() || leader.termIndex != termIndex {
			continue
		}
		v.currentTime, v.hasBeenCurrent = max(v.currentTime, leader.sendTime), true
		if leader.hasProof {
			view.RecordProof(leader.proofTime)
		}
	}
}

// isUsable reports whether a node has replied, and has held all that the leader did, within timeout of the leader's latest reply.
func (v *viewStream) isUsable(node position, timeout time.Duration) bool {
	currentTime := node.sendTime
	if first := slices.IndexFunc(v.leader, func(leader position) bool { return leader.index > node.index }); first >= 0 {
		currentTime = min(currentTime, v.leader[first].sendTime)
	}
	return node.index != 0 && len(v.leader) > 0 && v.leader[len(v.leader)-1].sendTime.Sub(currentTime) < timeout
}

// getSlack returns the slack of the report stream, or that of late deltas if it is larger.
func (v *viewStream) getSlack(slack time.Duration) time.Duration {
	return max(slack, computeSlack(v.roundTrip.Peak()))
}

// chooseFollower takes the first usable node other than leader, and reports whether that is a change.
func (v *viewStream) chooseFollower(leader UpstreamIndex, slack time.Duration) (hasChanged bool) {
	timeout, chosen := followerTimeout+v.getSlack(slack), noUpstream
	for _, index := range v.order {
		node := UpstreamIndex(index)
		if node != leader && v.isUsable(v.nodes[node], timeout) {
			chosen = node
			break
		}
	}
	if chosen == v.follower {
		return false
	}
	v.follower, v.needsProbe, v.backoff.isAwaited = chosen, true, false
	return true
}

// getProbeTime keeps a delta in transit for at most half of the time while round trips are long. Bulk data thus yields.
// The probe leaves just before a burst of heartbeats, so that its delta does not wait in the relay.
func (v *viewStream) getProbeTime() clock.Instant {
	if v.needsProbe {
		return v.backoff.attemptTime
	}
	due := v.probeTime.Add(max(v.interval, min(v.backoff.GetInterval(2*v.roundTrip.Peak()), silenceTimeout)))
	return roundToBurst(due, v.burstPhase-BurstInterval/10)
}

func (v *viewStream) getDeadline() clock.Instant {
	switch {
	case v == nil || v.follower == noUpstream:
		return clock.Never
	case v.needsAcknowledgement:
		return v.backoff.attemptTime
	default:
		return v.getProbeTime()
	}
}

// splitRoute adds the follower's part to the route of the report stream, which may be empty.
func (v *viewStream) splitRoute(now clock.Instant, route *Route, leader UpstreamIndex, isProbe, isSearch bool) {
	route.IsSplit, route.Keep, route.Reports = true, listUpstreamsBelow(len(v.nodes)), route.Send
	if isProbe {
		route.Probed = route.Send
	}
	if !isSearch && leader != noUpstream {
		route.Reports &= 1 << leader
	}
	if v.follower == noUpstream {
		if leader != noUpstream {
			route.View = 1 << leader
		}
		return
	}
	route.View = 1 << v.follower
	route.Probed &^= route.View
	if now < v.getDeadline() {
		route.Send &^= route.View &^ route.Reports
		return
	}
	isViewProbe := now >= v.getProbeTime()
	if isViewProbe {
		route.Probed, v.probeTime = route.Probed|route.View, now
	}
	route.Send, v.needsProbe, v.needsAcknowledgement = route.Send|route.View, false, false
	v.backoff.NoteAttempt(now, isViewProbe)
}

// AdaptRequest returns the form of request that goes to one upstream of the route.
func (r Route) AdaptRequest(index UpstreamIndex, request *protocol.Request) *protocol.Request {
	if r.Standby.Contains(index) {
		return &protocol.Request{Probe: request.Probe, Interest: request.Interest, ViewSource: protocol.ViewFromElsewhere, NeedsReply: true}
	}
	if !r.IsSplit {
		return request
	}
	adapted := *request
	adapted.NeedsReply, adapted.ViewSource = r.Probed.Contains(index), protocol.ViewFromElsewhere
	if r.View.Contains(index) {
		adapted.ViewSource = protocol.ViewFromAnyNode
	}
	if !r.Reports.Contains(index) {
		adapted.Heartbeats, adapted.Registrations, adapted.PreviousSendTime = nil, nil, 0
	}
	return &adapted
}
