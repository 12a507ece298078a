package feed

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/feed/protocol"
)

const (
	// An agent whose relays do not reply dials the ledger nodes within HeartbeatInterval. At boot the whole region
	// may be in that state, so there the delay grows by bootDelayPerMachine: 4,000 dials a second at most.
	bootDelayPerMachine = 250 * time.Microsecond
	// Relays that reply and hear no leader nearly always mean that there is none. An agent then
	// tries the nodes only for silenceTimeout at a time: 200 dials a second in the region.
	recheckDelayPerMachine = 10 * time.Millisecond
	// bootProbeCount is the number of probes for which a new process assumes that the region is booting.
	bootProbeCount = int(MaxDelay / HeartbeatInterval)
	// maxRelaySilence bounds an agent's slack. The rest of MachineTimeout suffices to try the other candidates and then the nodes.
	maxRelaySilence = silenceTimeout + BurstInterval
	// A relay that no ledger node answers counts as silent until its agent has heard no leader for cutOffTimeout.
	// Unless the nodes have answered the agent by then, they are probably down.
	cutOffTimeout = MachineTimeout
)

// UpstreamIndex counts the relay candidates, best first, and then the ledger nodes.
type UpstreamIndex int

const noUpstream UpstreamIndex = -1

// UpstreamSet has one bit per UpstreamIndex.
type UpstreamSet uint32

// Contains reports whether index is in the set.
func (s UpstreamSet) Contains(index UpstreamIndex) bool { return s&(1<<index) != 0 }

func listUpstreamsBelow(end int) UpstreamSet { return 1<<end - 1 }

// Route says where a request goes, and which streams stay open. Keep includes Send.
type Route struct {
	Send, Keep UpstreamSet
	// Standby is the part of Send that gets an empty request, which only opens its connection.
	Standby UpstreamSet
	// IsFallback says that the ledger nodes are included only because no relay replies.
	IsFallback bool
	// DialsInTurn says that even a failover must try one relay after another.
	DialsInTurn bool
	// WasSlow says that timers or replies have been late, so that the silence of all relays is probably an overload.
	WasSlow bool
	// IsPastBoot says that the machine has heard a leader, perhaps on earlier connections.
	IsPastBoot bool
	// If IsSplit is set, only these parts of Send get the machines' states, must reply, and serve the view.
	IsSplit               bool
	Reports, Probed, View UpstreamSet
}

// Topology counts the upstreams of one subscriber.
type Topology struct{ RelayCount, NodeCount int }

// selector chooses an upstream. It leaves one only for another that hears a leader, so a change of
// leader moves no agent. It searches after HeartbeatInterval without a reply, or after silenceTimeout without
// evidence that its upstream hears a leader.
type selector struct {
	Topology
	machineCount int
	random       *rand.Rand

	current         UpstreamIndex
	leaderTime      clock.Instant // when current last heard a leader
	unansweredSince clock.Instant // clock.Never if every probe has had a reply
	relayReplyTime  clock.Instant
	// The latest reply of current arrived at replyTime, and said that it had heard no leader for replySilence.
	replyTime      clock.Instant
	replySilence   time.Duration
	hasHeardLeader bool
	wasDirect      bool

	relays []relayHistory // by upstream

	timerLateness, roundTrip clock.Lateness
	probeCount               int           // since a leader was first heard
	slownessEnd              clock.Instant // of Route.WasSlow

	// surveysNodes is true for a relay.
	surveysNodes              bool
	upgradeTime               clock.Instant
	isSearching               bool
	fallbackTime, recheckTime clock.Instant
	dialTime                  clock.Instant // as in Subscription.SetDialTime
	tried                     UpstreamIndex // by the latest probe of a starved agent's search
}

func newSelector(now clock.Instant, topology Topology, machineCount int, random *rand.Rand) selector {
	s := selector{
		Topology: topology, machineCount: machineCount, random: random, relays: make([]relayHistory, topology.RelayCount),
		leaderTime: now, unansweredSince: clock.Never, dialTime: clock.Never, relayReplyTime: now.Add(-silenceTimeout),
	}
	if topology.RelayCount == 0 {
		s.current, s.wasDirect = noUpstream, true
	}
	return s
}

func (s *selector) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *selector) drawRecheckTime(now clock.Instant) clock.Instant {
	return now.Add(MachineTimeout + s.drawDelay(recheckDelayPerMachine*time.Duration(s.machineCount)))
}

// noteReply takes a reply, whose LeaderSilence counts only if hasLeader is set.
func (s *selector) noteReply(now clock.Instant, from UpstreamIndex, update *protocol.Update, hasLeader bool) {
	isRelay, leaderSilence := int(from) < s.RelayCount, update.LeaderSilence
	leaderTime := update.Probe.SendTime.Add(-leaderSilence)
	switch {
	case !isRelay:
	case s.hasHeardLeader && now.Sub(s.leaderTime) < cutOffTimeout:
		s.relayReplyTime = max(s.relayReplyTime, now.Add(-update.NodeSilence))
	default:
		s.relayReplyTime = now
	}
	isUsable := hasLeader && now.Sub(leaderTime) < silenceTimeout+s.getSlack() && (leaderSilence < maxRelaySilence || !s.isAgentInService())
	if isRelay && update.IsLate {
		s.relays[from].avoidanceEnd = now.Add(avoidanceDuration)
	}
	if isUsable && (now >= s.getSearchTime() || s.current != noUpstream && s.listBetterRelays(now).Contains(from)) {
		if from != s.current && s.isRelaySilent(now) {
			s.relays[s.current].noteSilence(now)
		}
		s.current, s.wasDirect, s.leaderTime = from, !isRelay, leaderTime
	}
	if from != s.current {
		return
	}
	s.unansweredSince, s.replyTime, s.replySilence = clock.Never, now, leaderSilence
	if isUsable {
		s.leaderTime, s.hasHeardLeader, s.isSearching = max(s.leaderTime, leaderTime), true, false
	}
}

// isRelaySilent reports whether a probe of the present relay is unanswered, and the agent's own timers do not explain that.
func (s *selector) isRelaySilent(now clock.Instant) bool {
	return s.current != noUpstream && int(s.current) < s.RelayCount && s.unansweredSince <= now.Add(-HeartbeatInterval) && s.timerLateness.Peak() <= BurstInterval
}

func (s *selector) noteUnavailable(from UpstreamIndex) {
	if from == s.current {
		s.current, s.relayReplyTime = noUpstream, s.relayReplyTime.Add(-silenceTimeout)
	}
}

// isOverloaded reports whether the process lacks CPU time. Handshakes would then make its replies later still (journal/full-size-drill.md).
// A new process assumes so, because it has no timer samples yet, and all other agents may be dialing too.
func (s *selector) isOverloaded() bool {
	return s.probeCount < bootProbeCount || s.timerLateness.Peak() > BurstInterval/5
}

// getSlack ignores the round trip of an agent that has CPU time: a full link leaves it less time to reach the next relay, not more.
func (s *selector) getSlack() time.Duration {
	if s.surveysNodes || s.isOverloaded() {
		return computeSlack(max(s.timerLateness.Peak(), s.roundTrip.Peak()))
	}
	return computeSlack(s.timerLateness.Peak())
}

func (s *selector) getSearchTime() clock.Instant {
	if s.current == noUpstream {
		return s.leaderTime
	}
	timeoutTime := s.leaderTime.Add(silenceTimeout)
	if s.unansweredSince != clock.Never {
		timeoutTime = min(timeoutTime, s.unansweredSince.Add(HeartbeatInterval))
	}
	return min(timeoutTime.Add(s.getSlack()), max(timeoutTime, s.getFailureTime()))
}

func (s *selector) isAgentInService() bool { return !s.surveysNodes && s.hasHeardLeader }

// getFailureTime returns when an agent's upstream counts as failed, whatever the slack. Lateness
// explains replies that are old, but not that none arrives, nor that they report no leader.
func (s *selector) getFailureTime() clock.Instant {
	switch {
	case !s.isAgentInService():
		return clock.Never
	case s.replySilence >= HeartbeatInterval:
		return s.replyTime.Add(maxRelaySilence - s.replySilence)
	case s.unansweredSince == clock.Never:
		return clock.Never
	default:
		return max(s.replyTime.Add(maxRelaySilence), s.unansweredSince.Add(HeartbeatInterval))
	}
}

// getDeadline returns when the route widens, so that a probe is due ahead of the next heartbeat.
func (s *selector) getDeadline(lastProbeTime clock.Instant) clock.Instant {
	if !s.isSearching {
		return s.getSearchTime()
	}
	deadline := clock.Never
	for _, wideningTime := range []clock.Instant{s.fallbackTime, s.dialTime} {
		if wideningTime > lastProbeTime {
			deadline = min(deadline, wideningTime)
		}
	}
	return deadline
}

// chooseRoute returns the route of a request, which is a probe if it asks for a reply.
func (s *selector) chooseRoute(now clock.Instant, isProbe bool) Route {
	if isProbe {
		s.unansweredSince = min(s.unansweredSince, now)
	}
	if isProbe && s.hasHeardLeader {
		s.probeCount++
	}
	if s.isOverloaded() || s.roundTrip.Peak() > BurstInterval {
		s.slownessEnd = now.Add(MaxDelay)
	}
	if now >= s.getSearchTime() {
		return s.chooseSearchRoute(now, isProbe)
	}
	route := Route{Send: 1 << s.current, Keep: 1<<s.current | s.listBetterRelays(now)}
	var standby UpstreamSet
	if s.surveysNodes {
		route.Keep = listUpstreamsBelow(s.NodeCount)
	} else if s.roundTrip.Peak() > BurstInterval+s.getSlack() {
		// Handshakes on a full link would take the rest of MachineTimeout, so they precede the relay's failure.
		standby = listUpstreamsBelow(s.RelayCount) &^ route.Keep
	}
	route.Keep |= standby
	if isProbe && now >= s.upgradeTime && route.Send != route.Keep {
		route.Send, route.Standby, s.upgradeTime = route.Keep, standby, now.Add(HeartbeatInterval)
		if !s.surveysNodes {
			s.upgradeTime = now.Add(silenceTimeout + s.drawDelay(silenceTimeout))
		}
	}
	return route
}

func (s *selector) chooseSearchRoute(now clock.Instant, isProbe bool) Route {
	if !s.isSearching {
		delayLimit := HeartbeatInterval / 2
		if !s.hasHeardLeader {
			delayLimit += bootDelayPerMachine * time.Duration(s.machineCount)
		}
		s.isSearching, s.recheckTime, s.tried = true, s.drawRecheckTime(now), s.current
		// The other relays get time to answer first.
		s.fallbackTime = now.Add(HeartbeatInterval/2 + s.drawDelay(delayLimit))
	}
	if now.Sub(s.recheckTime) >= silenceTimeout {
		s.recheckTime = s.drawRecheckTime(now)
	}
	hasNoRelay := now >= s.fallbackTime && now.Sub(s.relayReplyTime) >= silenceTimeout
	searched, needsNodes := listUpstreamsBelow(s.RelayCount), s.wasDirect || now >= s.recheckTime
	if needsNodes || hasNoRelay {
		searched = listUpstreamsBelow(s.RelayCount + s.NodeCount)
	}
	return Route{
		Send: s.limitSearch(searched, isProbe && now < s.dialTime), Keep: searched, IsFallback: hasNoRelay && !needsNodes,
		DialsInTurn: s.isOverloaded(), WasSlow: now < s.slownessEnd, IsPastBoot: s.hasHeardLeader,
	}
}

// limitSearch leaves a starved agent its upstream and one other, the next one if triesNext. Its own lateness probably explains
// the silence, and every further dial and delta would add to that. Once the stream has ended, it asks all.
func (s *selector) limitSearch(searched UpstreamSet, triesNext bool) UpstreamSet {
	if s.surveysNodes || s.current == noUpstream || s.timerLateness.Peak() <= BurstInterval {
		return searched
	}
	if others := searched &^ (1 << s.current); triesNext && others != 0 {
		later := others &^ listUpstreamsBelow(int(s.tried)+1)
		s.tried = UpstreamIndex(bits.TrailingZeros32(uint32(cmp.Or(later, others))))
	}
	return searched & (1<<s.current | 1<<max(s.tried, 0))
}
