package feed

import (
	"math/rand/v2"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

const (
	// A selector searches after replyTimeout without a reply, or after leaderTimeout without
	// evidence that its upstream hears a leader.
	replyTimeout  = time.Second
	leaderTimeout = 2 * time.Second
	// upgradeInterval, plus as much again at random, separates the probes of better relays.
	upgradeInterval = 2 * time.Second
	// Timeouts grow by a slack, in multiples of the recent lateness of the subscriber's own timers and of
	// its replies. A search triples the work of whatever is overloaded.
	timerSlackFactor = 8
	replySlackFactor = 4
	maxSlack         = 8 * time.Second

	// An agent whose relays do not reply dials the ledger nodes after a random delay of up to
	// fallbackDelay. At boot the whole region may be in that state, so there the delay grows by
	// bootDelayPerMachine: 4,000 dials a second at most.
	fallbackDelay       = 500 * time.Millisecond
	bootDelayPerMachine = 250 * time.Microsecond
	// Relays that reply and hear no leader nearly always mean that there is none. An agent then
	// tries the nodes only for leaderTimeout at a time: 200 dials a second in the region.
	recheckDelay           = 3 * time.Second
	recheckDelayPerMachine = 10 * time.Millisecond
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
	// IsFallback says that the ledger nodes are included only because no relay replies.
	IsFallback bool
	// If IsSplit is set, only these parts of Send get the machines' states, must reply, and serve the view.
	IsSplit               bool
	Reports, Probed, View UpstreamSet
}

// Topology counts the upstreams of one subscriber.
type Topology struct{ RelayCount, NodeCount int }

// selector chooses an upstream. It leaves one only for another that hears a leader, so a change of
// leader moves no agent.
type selector struct {
	Topology
	machineCount int
	random       *rand.Rand

	current         UpstreamIndex
	leaderTime      clock.Instant // when current last heard a leader
	unansweredSince clock.Instant // clock.Never if every probe has had a reply
	relayReplyTime  clock.Instant
	slack           time.Duration
	hasHeardLeader  bool
	wasDirect       bool

	// surveysNodes is true for a relay.
	surveysNodes              bool
	upgradeTime               clock.Instant
	isSearching               bool
	fallbackTime, recheckTime clock.Instant
}

func newSelector(now clock.Instant, topology Topology, machineCount int, random *rand.Rand) selector {
	s := selector{
		Topology: topology, machineCount: machineCount, random: random,
		leaderTime: now, unansweredSince: clock.Never, relayReplyTime: now.Add(-leaderTimeout),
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
	return now.Add(recheckDelay + s.drawDelay(recheckDelayPerMachine*time.Duration(s.machineCount)))
}

// noteReply takes a reply whose sender heard a leader at leaderTime, if hasLeader is set.
func (s *selector) noteReply(now clock.Instant, from UpstreamIndex, leaderTime clock.Instant, hasLeader bool) {
	isRelay := int(from) < s.RelayCount
	if isRelay {
		s.relayReplyTime = now
	}
	if from == s.current && s.unansweredSince != clock.Never {
		s.raiseSlack(replySlackFactor * now.Sub(s.unansweredSince))
	}
	isUsable := hasLeader && now.Sub(leaderTime) < leaderTimeout+s.slack
	if isUsable && (now >= s.getSearchTime() || isRelay && from < s.current) {
		s.current, s.wasDirect, s.leaderTime = from, !isRelay, leaderTime
	}
	if from != s.current {
		return
	}
	if s.unansweredSince = clock.Never; isUsable {
		s.leaderTime, s.hasHeardLeader, s.isSearching = max(s.leaderTime, leaderTime), true, false
	}
}

func (s *selector) noteUnavailable(from UpstreamIndex) {
	if from == s.current {
		s.current, s.relayReplyTime = noUpstream, s.relayReplyTime.Add(-leaderTimeout)
	}
}

// noteHeartbeat takes how late a heartbeat is.
func (s *selector) noteHeartbeat(lateness time.Duration) {
	s.slack = s.slack * 3 / 4
	s.raiseSlack(timerSlackFactor * lateness)
}

func (s *selector) raiseSlack(slack time.Duration) { s.slack = min(max(s.slack, slack), maxSlack) }

func (s *selector) getSearchTime() clock.Instant {
	switch {
	case s.current == noUpstream:
		return s.leaderTime
	case s.unansweredSince == clock.Never:
		return s.leaderTime.Add(leaderTimeout + s.slack)
	default:
		return min(s.leaderTime.Add(leaderTimeout), s.unansweredSince.Add(replyTimeout)).Add(s.slack)
	}
}

// getDeadline returns when the route widens, so that a probe is due ahead of the next heartbeat.
func (s *selector) getDeadline(lastProbeTime clock.Instant) clock.Instant {
	switch {
	case !s.isSearching:
		return s.getSearchTime()
	case s.fallbackTime > lastProbeTime:
		return s.fallbackTime
	default:
		return clock.Never
	}
}

// chooseRoute returns the route of a request, which is a probe if it asks for a reply.
func (s *selector) chooseRoute(now clock.Instant, isProbe bool) Route {
	if isProbe {
		s.unansweredSince = min(s.unansweredSince, now)
	}
	if now >= s.getSearchTime() {
		return s.chooseSearchRoute(now)
	}
	route := Route{Send: 1 << s.current, Keep: 1<<s.current | listUpstreamsBelow(min(int(s.current), s.RelayCount))}
	if s.surveysNodes {
		route.Keep = listUpstreamsBelow(s.NodeCount)
	}
	if isProbe && now >= s.upgradeTime {
		route.Send, s.upgradeTime = route.Keep, now.Add(surveyInterval)
		if !s.surveysNodes {
			s.upgradeTime = now.Add(upgradeInterval + s.drawDelay(upgradeInterval))
		}
	}
	return route
}

func (s *selector) chooseSearchRoute(now clock.Instant) Route {
	if !s.isSearching {
		delayLimit := fallbackDelay
		if !s.hasHeardLeader {
			delayLimit += bootDelayPerMachine * time.Duration(s.machineCount)
		}
		s.isSearching, s.recheckTime = true, s.drawRecheckTime(now)
		// The other relays get time to answer first.
		s.fallbackTime = now.Add(fallbackDelay + s.drawDelay(delayLimit))
	}
	if now.Sub(s.recheckTime) >= leaderTimeout {
		s.recheckTime = s.drawRecheckTime(now)
	}
	hasNoRelay := now >= s.fallbackTime && now.Sub(s.relayReplyTime) >= leaderTimeout
	searched, needsNodes := listUpstreamsBelow(s.RelayCount), s.wasDirect || now >= s.recheckTime
	if needsNodes || hasNoRelay {
		searched = listUpstreamsBelow(s.RelayCount + s.NodeCount)
	}
	return Route{Send: searched, Keep: searched, IsFallback: hasNoRelay && !needsNodes}
}
