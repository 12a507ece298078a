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
	// DirtyInterval is the least time between requests that carry a changed state.
	DirtyInterval time.Duration
	// ReportInterval is the least time between requests that only new reports cause.
	ReportInterval time.Duration
	// DeltaInterval is the least time between a relay's probes of the follower that serves its view.
	DeltaInterval time.Duration
}

// Subscription keeps one view current.
type Subscription struct {
	config   SubscriptionConfig
	selector selector
	plans    planTracker
	backoff  Backoff
	// views is nil unless the subscriber is a relay, and the ledger has followers.
	views       *viewStream
	isViewStuck bool // the view could not use the latest delta
	// knownCounts has, by upstream, the number of the view's followed services that it knows of.
	knownCounts []int

	isDirty, hasReport bool
	lastProbeTime      clock.Instant
	deliveredTime      clock.Instant // when the latest request that a partial update echoes was sent
	replyTime          clock.Instant // of any upstream
	burstPhase         time.Duration // of the current upstream
	// termIndex is that of the latest update that advanced the view, at advanceTime, or 0.
	advanceTime    clock.Instant
	termIndex      region.LedgerIndex
	requestedIndex region.LedgerIndex // of the view at the last request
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
		lastProbeTime: now.Add(-config.HeartbeatInterval),
		replyTime:     now.Add(-silenceTimeout),
	}
	s.selector.surveysNodes = !config.IsAgent && config.RelayCount == 0
	if s.selector.surveysNodes && config.NodeCount > 1 {
		s.views = &viewStream{
			interval: config.DeltaInterval, burstPhase: drawBurstPhase(uint64(config.Nonce)), order: random.Perm(config.NodeCount),
			nodes: make([]position, config.NodeCount), follower: noUpstream,
		}
	}
	return s
}

// SkipBootDelays is for a machine that is already in service. It has only MachineTimeout to find an upstream.
func (s *Subscription) SkipBootDelays() {
	s.selector.hasHeardLeader, s.selector.probeCount = true, bootProbeCount
}

// Receive applies an update, and reports whether it advanced the view. Only then are the update's
// assignments newer than those that the caller holds.
func (s *Subscription) Receive(now clock.Instant, from UpstreamIndex, update *protocol.Update) (advanced bool, err error) {
	previousUpstream := s.selector.current
	switch {
	case s.hasDiverged || update.IsUnavailable || update.Delta.Index != 0 && update.Delta.Index.Epoch() != s.config.Epoch:
		s.knownCounts[from] = 0
		s.selector.noteUnavailable(from)
		if s.views != nil {
			s.views.nodes[from] = position{}
		}
	case update.Probe.Nonce != s.config.Nonce || update.Probe.SendTime > now:
	case update.IsPartial:
		s.noteEcho(now, update, &s.backoff, &s.selector.roundTrip)
		if from == s.selector.current {
			s.deliveredTime = max(s.deliveredTime, update.Probe.SendTime)
		}
	case s.contradictsView(update):
		s.hasDiverged = true
	default:
		if advanced, err = s.applyDelta(now, from, update); err != nil {
			return false, err
		}
		s.noteReply(now, from, update)
	}
	if s.selector.current != previousUpstream {
		s.selector.roundTrip, s.isDirty = clock.Lateness{}, s.isDirty || s.selector.current != noUpstream
	}
	if s.views != nil && s.views.chooseFollower(s.selector.current, s.selector.getSlack()) && s.views.follower == noUpstream {
		s.isDirty = true
	}
	return advanced, nil
}

func (s *Subscription) applyDelta(now clock.Instant, from UpstreamIndex, update *protocol.Update) (advanced bool, err error) {
	if update.OmitsView {
		return false, nil
	}
	view := s.config.View
	previousIndex, previousPlan := view.Index(), view.Plan()
	if err := view.Apply(&update.Delta); err != nil {
		return false, err
	}
	if previousIndex < update.ColdStartIndex && update.ColdStartIndex <= view.Index() {
		view.NoteColdStart(update.ColdStartIndex)
	}
	s.notePlanStatus(update)
	if view.Plan() != previousPlan {
		s.holdNeededPlan()
	}
	s.isViewStuck, s.knownCounts[from] = view.Index() < update.Delta.Index, update.Delta.FollowCount
	// The probe's send time, unlike the update's arrival, is not moved by a pause or a buffer. An upstream
	// that is behind the view has not checked what the view holds.
	if update.HasProof && view.Index() == update.Delta.Index {
		view.RecordProof(update.Probe.SendTime.Add(-update.ProofAge))
	}
	if s.config.IsAgent && s.requestedIndex < update.PollIndex && update.PollIndex <= view.Index() {
		s.isDirty = true // also if an earlier update has brought the view there
	}
	if view.Index() == previousIndex {
		return false, nil
	}
	s.termIndex, s.advanceTime = update.TermIndex, now
	switch {
	case !update.NeedsAcknowledgement(!s.config.IsAgent):
	case s.views != nil && s.views.follower != noUpstream:
		s.views.needsAcknowledgement = true
	default:
		s.isDirty = true
	}
	return true, nil
}

// noteReply takes what an update says about its sender.
func (s *Subscription) noteReply(now clock.Instant, from UpstreamIndex, update *protocol.Update) {
	s.replyTime = now
	if s.views != nil {
		s.views.notePosition(from, update)
		s.views.recordProofs(s.config.View, s.termIndex)
		if !update.OmitsView {
			s.noteEcho(now, update, &s.views.backoff, &s.views.roundTrip)
		}
		// On a full link the search for a new leader would begin only after that leader has suspended the group.
		if current := s.selector.current; current != noUpstream && update.HasLeader && update.TermIndex > s.views.nodes[current].termIndex {
			s.selector.noteUnavailable(current)
		}
	}
	if update.IsFromFollower {
		s.selector.noteUnavailable(from)
		return
	}
	s.noteEcho(now, update, &s.backoff, &s.selector.roundTrip)
	// An update that the view could not use shows no working upstream.
	s.selector.noteReply(now, from, update, update.HasLeader && (update.OmitsView || !s.isViewStuck))
	if from == s.selector.current {
		s.burstPhase = update.BurstPhase
	}
}

// noteEcho measures the round trip of one stream, if update ends its wait.
func (s *Subscription) noteEcho(now clock.Instant, update *protocol.Update, backoff *Backoff, roundTrip *clock.Lateness) {
	if backoff.isEchoAwaited(update.Probe.SendTime) {
		backoff.EndWait(now)
		s.noteLateness(now, roundTrip, update.Probe.SendTime)
	}
}

// noteLateness keeps a peak for as many heartbeats as an agent sends in one MachineTimeout.
func (s *Subscription) noteLateness(now clock.Instant, lateness *clock.Lateness, dueTime clock.Instant) {
	lateness.NoteSample(now, now.Sub(dueTime), MachineTimeout/HeartbeatInterval*s.config.HeartbeatInterval)
}

// contradictsView reports whether the ledger has lost entries that the view holds, so that its indexes mean other
// entries. Only a new epoch repairs such a ledger.
func (s *Subscription) contradictsView(update *protocol.Update) bool {
	switch viewIndex := s.config.View.Index(); {
	case s.termIndex == 0:
		return false
	case update.HasProof && update.Delta.Index < viewIndex && update.Probe.SendTime.Sub(s.advanceTime) > update.ProofAge+HeartbeatInterval:
		return true // whatever the clocks drift, the proof covers every entry that the view had by then
	case update.TermIndex < s.termIndex: // a term begins after all that earlier terms have committed
		return s.termIndex <= update.Delta.Index
	default:
		return s.termIndex < update.TermIndex && update.TermIndex <= viewIndex
	}
}

// GetLeaderSilence returns an upper bound on the time since the upstream heard a leader, if it has. A view that
// stays behind the leader counts as silence too, so that a relay's agents look for a better one. If its deltas are
// merely late that begins later, since a search adds to the traffic.
func (s *Subscription) GetLeaderSilence(now clock.Instant) (silence time.Duration, hasLeader bool) {
	silence, hasLeader = now.Sub(s.selector.leaderTime), s.selector.hasHeardLeader
	if s.views == nil {
		return silence, hasLeader
	}
	viewSilence := now.Sub(s.views.currentTime)
	if !s.isViewStuck {
		viewSilence -= silenceTimeout + s.views.getSlack(s.selector.getSlack())
	}
	return max(silence, viewSilence), hasLeader && s.views.hasBeenCurrent
}

// GetNodeSilence returns the time since any ledger node has replied to a relay.
func (s *Subscription) GetNodeSilence(now clock.Instant) time.Duration { return now.Sub(s.replyTime) }

// UsesRelay is false while the subscriber has a stream of its own to a ledger node.
func (s *Subscription) UsesRelay() bool { return !s.selector.wasDirect }

// GetDeliveryAge returns the age of the latest request that has reached an upstream with a leader, if one has.
func (s *Subscription) GetDeliveryAge(now clock.Instant) (age time.Duration, hasLeader bool) {
	return now.Sub(max(s.selector.leaderTime, s.deliveredTime)), s.selector.hasHeardLeader
}

// SetDialTime makes a probe due when a postponed dial may begin, which would else wait for the next heartbeat.
func (s *Subscription) SetDialTime(dialTime clock.Instant) { s.selector.dialTime = dialTime }

// MarkDirty makes a request due without waiting for the next heartbeat.
func (s *Subscription) MarkDirty() { s.isDirty = true }

// NoteReport makes a request due as soon as ReportInterval allows.
func (s *Subscription) NoteReport() { s.hasReport = true }

// IsReportWaiting reports whether a further NoteReport would change nothing.
func (s *Subscription) IsReportWaiting() bool { return s.hasReport }

// BuildRequest returns the request that is due, or nil. The caller adds the state of its machines.
func (s *Subscription) BuildRequest(now clock.Instant) (*protocol.Request, Route) {
	if now < s.GetDeadline() {
		return nil, Route{}
	}
	var route Route
	isDue, isProbe := now >= s.getReportDeadline(), now >= s.getProbeTime()
	if isDue {
		route = s.routeReports(now, isProbe)
	}
	if s.views != nil {
		s.views.splitRoute(now, &route, s.selector.current, isProbe, now >= s.selector.getSearchTime())
	}
	knownCount := math.MaxInt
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

func (s *Subscription) routeReports(now clock.Instant, isProbe bool) Route {
	if isProbe {
		s.noteLateness(now, &s.selector.timerLateness, s.getHeartbeatTime())
		s.lastProbeTime = now
	}
	s.backoff.NoteAttempt(now, isProbe || s.hasReport)
	if s.hasReport {
		s.nextReportTime = now.Add(s.config.ReportInterval)
	}
	s.isDirty, s.hasReport, s.requestedIndex = false, false, s.config.View.Index()
	return s.selector.chooseRoute(now, isProbe)
}

func (s *Subscription) getProbeTime() clock.Instant {
	return min(s.getHeartbeatTime(), s.selector.getDeadline(s.lastProbeTime))
}

// getCongestionInterval is the least time between a relay's requests, other than heartbeats. It follows
// the round trip, so that the relays do not keep a saturated network full with repeated reports.
func (s *Subscription) getCongestionInterval() time.Duration {
	if s.config.RelayCount > 0 || s.selector.current == noUpstream {
		return 0
	}
	return s.selector.roundTrip.Peak()
}

// GetDeadline returns when the next request is due.
func (s *Subscription) GetDeadline() clock.Instant {
	return min(s.getReportDeadline(), s.views.getDeadline())
}

// getReportDeadline doubles the interval while a reply is late, up to that of the heartbeats: each request
// repeats all that is unacknowledged, and would make the reply later.
func (s *Subscription) getReportDeadline() clock.Instant {
	deadline, dirtySendTime := s.getProbeTime(), s.backoff.getRetryTime(max(s.config.DirtyInterval, s.getCongestionInterval()))
	if s.isDirty {
		deadline = min(deadline, dirtySendTime)
	}
	if s.hasReport {
		deadline = min(deadline, max(dirtySendTime, s.nextReportTime))
	}
	return deadline
}
