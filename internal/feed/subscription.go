package feed

import (
	"math"
	"math/rand/v2"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger/readyset"
)

// SubscriptionConfig describes one subscriber. Nonce also seeds its random delays.
type SubscriptionConfig struct {
	Topology
	View  *readyset.View
	Nonce region.Nonce
	// IsAgent is false for a relay.
	IsAgent bool
	// Epoch is that of the only ledger whose updates count.
	Epoch             region.Epoch
	HeartbeatInterval time.Duration
	// NewsInterval is the least time between requests that carry news.
	NewsInterval time.Duration
	// ReportInterval is the least time between requests that only new reports cause.
	ReportInterval time.Duration
}

// Subscription keeps one view current.
type Subscription struct {
	config   SubscriptionConfig
	selector selector
	plans    planTracker
	// knownCounts has, by upstream, the number of the view's followed services that it knows of.
	knownCounts []int

	hasNews, hasReport             bool
	lastProbeTime, lastRequestTime clock.Instant
	deliveredTime                  clock.Instant // when the latest request that a partial update echoes was sent
	awaitedTime                    clock.Instant // when the request whose echo is awaited was sent, or clock.Never
	burstPhase                     time.Duration // of the current upstream
	roundTrip                      time.Duration // of the latest echo from the current upstream
	// termIndex is that of the latest update that advanced the view, at advanceTime, or 0.
	advanceTime    clock.Instant
	termIndex      region.LedgerIndex
	hasDiverged    bool
	nextReportTime clock.Instant
}

// NewSubscription returns a subscription whose first request is due at once.
func NewSubscription(now clock.Instant, config SubscriptionConfig) *Subscription {
	random := rand.New(rand.NewPCG(uint64(config.Nonce), uint64(now)))
	s := &Subscription{
		config:        config,
		selector:      newSelector(now, config.Topology, len(config.View.Plan().Machines), random),
		knownCounts:   make([]int, config.RelayCount+config.NodeCount),
		awaitedTime:   clock.Never,
		lastProbeTime: now.Add(-config.HeartbeatInterval),
	}
	s.selector.surveysNodes = !config.IsAgent && config.RelayCount == 0
	return s
}

// Receive applies an update, and reports whether it advanced the view. Only then are the update's
// assignments newer than those that the caller holds.
func (s *Subscription) Receive(now clock.Instant, from UpstreamIndex, update *protocol.Update) (advanced bool, err error) {
	view := s.config.View
	if s.hasDiverged || update.IsUnavailable || update.Delta.Index != 0 && update.Delta.Index.Epoch() != s.config.Epoch {
		s.knownCounts[from] = 0
		s.selector.noteUnavailable(from)
		return false, nil
	}
	if update.Probe.Nonce != s.config.Nonce || update.Probe.SendTime > now {
		return false, nil
	}
	if update.Probe.SendTime >= s.awaitedTime {
		s.awaitedTime = clock.Never
	}
	if from == s.selector.current {
		s.roundTrip = now.Sub(update.Probe.SendTime)
	}
	if update.IsPartial {
		if from == s.selector.current {
			s.deliveredTime = max(s.deliveredTime, update.Probe.SendTime)
		}
		return false, nil
	}
	if s.contradictsView(update) {
		s.hasDiverged = true
		return false, nil
	}
	previousIndex, previousPlan, previousUpstream := view.Index(), view.Plan(), s.selector.current
	if err := view.Apply(&update.Delta); err != nil {
		return false, err
	}
	if s.notePlanStatus(update); view.Plan() != previousPlan {
		s.holdNeededPlan()
	}
	// An update that the view could not use shows neither freshness nor a working upstream.
	isApplied := view.Index() >= update.Delta.Index
	// The probe's send time, unlike the update's arrival, is not moved by a pause or a buffer. An upstream
	// that is behind the view has not checked what the view holds.
	if update.HasProof && view.Index() == update.Delta.Index {
		view.RecordProof(update.Probe.SendTime.Add(-update.ProofAge))
	}
	s.knownCounts[from] = update.Delta.FollowCount
	s.selector.noteReply(now, from, update.Probe.SendTime.Add(-update.LeaderSilence), update.HasLeader && isApplied)
	if from == s.selector.current {
		s.burstPhase = update.BurstPhase
	}

	if s.selector.current != previousUpstream {
		s.roundTrip = 0
	}
	if advanced = view.Index() > previousIndex; advanced {
		s.termIndex, s.advanceTime = update.TermIndex, now
	}
	s.hasNews = s.hasNews || advanced && update.NeedsAcknowledgement(!s.config.IsAgent) || s.selector.current != previousUpstream
	return advanced, nil
}

// contradictsView reports whether the ledger has lost entries that the view holds, so that its indexes mean other
// entries. Only a new epoch repairs such a ledger.
func (s *Subscription) contradictsView(update *protocol.Update) bool {
	const driftMargin = time.Second
	switch viewIndex := s.config.View.Index(); {
	case s.termIndex == 0:
		return false
	case update.HasProof && update.Delta.Index < viewIndex && update.Probe.SendTime.Sub(s.advanceTime) > update.ProofAge+driftMargin:
		return true // the proof covers every entry that the view had by then
	case update.TermIndex < s.termIndex: // a term begins after all that earlier terms have committed
		return s.termIndex <= update.Delta.Index
	default:
		return s.termIndex < update.TermIndex && update.TermIndex <= viewIndex
	}
}

// GetLeaderSilence returns an upper bound on the time since the upstream heard a leader, if it has.
func (s *Subscription) GetLeaderSilence(now clock.Instant) (silence time.Duration, hasLeader bool) {
	return now.Sub(s.selector.leaderTime), s.selector.hasHeardLeader
}

// UsesRelay is false while the subscriber has a stream of its own to a ledger node.
func (s *Subscription) UsesRelay() bool { return !s.selector.wasDirect }

// GetDeliveryAge returns the age of the latest request that has reached an upstream with a leader, if one has.
func (s *Subscription) GetDeliveryAge(now clock.Instant) (age time.Duration, hasLeader bool) {
	return now.Sub(max(s.selector.leaderTime, s.deliveredTime)), s.selector.hasHeardLeader
}

// NoteNews makes a request due without waiting for the next heartbeat.
func (s *Subscription) NoteNews() { s.hasNews = true }

// NoteReport makes a request due as soon as ReportInterval allows.
func (s *Subscription) NoteReport() { s.hasReport = true }

// IsReportWaiting reports whether a further NoteReport would change nothing.
func (s *Subscription) IsReportWaiting() bool { return s.hasReport }

// BuildRequest returns the request that is due, or nil. The caller adds the state of its machines.
func (s *Subscription) BuildRequest(now clock.Instant) (*protocol.Request, Route) {
	if now < s.GetDeadline() {
		return nil, Route{}
	}
	isProbe := now >= s.getProbeTime()
	if isProbe || s.hasReport {
		s.awaitedTime = min(s.awaitedTime, now)
	}
	if s.hasReport {
		s.hasReport, s.nextReportTime = false, now.Add(s.config.ReportInterval)
	}
	if s.hasNews, s.lastRequestTime = false, now; isProbe {
		s.selector.noteHeartbeat(now.Sub(s.getHeartbeatTime()))
		s.lastProbeTime = now
	}
	route, knownCount := s.selector.chooseRoute(now, isProbe), math.MaxInt
	for index, count := range s.knownCounts {
		if !route.Keep.Contains(UpstreamIndex(index)) {
			s.knownCounts[index] = 0
		} else if route.Send.Contains(UpstreamIndex(index)) {
			knownCount = min(knownCount, count)
		}
	}
	probe := protocol.Probe{Nonce: s.config.Nonce, SendTime: now}
	return &protocol.Request{Probe: probe, Interest: s.config.View.GetInterest(knownCount), NeedsReply: isProbe, HasDiverged: s.hasDiverged}, route
}

func (s *Subscription) getProbeTime() clock.Instant {
	return min(s.getHeartbeatTime(), s.selector.getDeadline(s.lastProbeTime))
}

// getCongestionInterval is the least time between a relay's requests, heartbeats included. It follows
// the round trip, so that the relays do not keep a saturated network full with repeated reports.
func (s *Subscription) getCongestionInterval() time.Duration {
	if s.config.RelayCount > 0 || s.selector.current == noUpstream {
		return 0
	}
	return min(max(s.roundTrip, s.getEchoDelay())-s.config.HeartbeatInterval, replyTimeout)
}

// getEchoDelay returns how long an echo had been missing at the last request.
func (s *Subscription) getEchoDelay() time.Duration {
	return s.lastRequestTime.Sub(min(s.awaitedTime, s.lastRequestTime))
}

// GetDeadline returns when the next request is due. While a reply is late the interval doubles, up to
// that of the heartbeats: each request repeats all that is unacknowledged, and would make the reply later.
func (s *Subscription) GetDeadline() clock.Instant {
	deadline, newsTime := s.getProbeTime(), s.lastRequestTime.Add(max(s.config.NewsInterval, s.getEchoDelay(), s.getCongestionInterval()))
	if s.hasNews {
		deadline = min(deadline, newsTime)
	}
	if s.hasReport {
		deadline = min(deadline, max(newsTime, s.nextReportTime))
	}
	return deadline
}
