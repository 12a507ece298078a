package feed

import (
	"time"

	"lumen/internal/clock"
	"lumen/internal/protocol"
	"lumen/internal/readyset"
	"lumen/internal/region"
)

const (
	heartbeatInterval = time.Second
	// A subscription searches for another upstream after replyTimeout without a reply, or once
	// its view is older than searchAge. It then probes all of them every searchInterval.
	replyTimeout   = time.Second
	searchAge      = 2 * time.Second
	searchInterval = 250 * time.Millisecond
)

// UpstreamIndex is an index into the upstreams that a subscriber knows.
type UpstreamIndex int

// AllUpstreams addresses a request to every upstream. It is the current upstream while there is none.
const AllUpstreams UpstreamIndex = -1

// Subscription keeps one view current.
type Subscription struct {
	view     *readyset.View
	nonce    region.Nonce
	upstream UpstreamIndex

	hasNews         bool
	lastProbeTime   clock.Instant
	unansweredSince clock.Instant // clock.Never if every probe has had a reply
}

// NewSubscription returns a subscription whose first request is due at once.
func NewSubscription(now clock.Instant, view *readyset.View, nonce region.Nonce) *Subscription {
	return &Subscription{
		view: view, nonce: nonce, upstream: AllUpstreams, lastProbeTime: now.Add(-heartbeatInterval), unansweredSince: clock.Never,
	}
}

// Receive applies an update, and reports whether it advanced the view. Only then are the update's
// assignments newer than those that the caller holds.
func (s *Subscription) Receive(now clock.Instant, from UpstreamIndex, update *protocol.Update) (advanced bool, err error) {
	if update.IsUnavailable {
		if s.upstream == from {
			s.ForgetUpstream()
		}
		return false, nil
	}
	if update.Probe.Nonce != s.nonce || update.Probe.SendTime > now {
		return false, nil
	}
	previousIndex := s.view.Index()
	if err := s.view.Apply(&update.Delta); err != nil {
		return false, err
	}
	advanced = s.view.Index() > previousIndex
	s.hasNews = s.hasNews || advanced

	// The probe's send time, unlike the update's arrival, is not moved by a pause or a buffer.
	isFresher := update.HasProof && s.view.Index() >= update.Delta.Index &&
		s.view.RecordProof(update.Probe.SendTime.Add(-update.ProofAge))
	if advanced || isFresher || s.upstream == AllUpstreams {
		s.upstream = from
	}
	if s.upstream == from {
		s.unansweredSince = clock.Never
	}
	return advanced, nil
}

// ForgetUpstream starts a search among all upstreams.
func (s *Subscription) ForgetUpstream() { s.upstream, s.hasNews = AllUpstreams, true }

// NoteNews makes the next request due at once.
func (s *Subscription) NoteNews() { s.hasNews = true }

// getSearchTime returns when the subscription begins, or began, to search.
func (s *Subscription) getSearchTime(now clock.Instant) clock.Instant {
	age, isFresh := s.view.GetAge(now)
	if s.upstream == AllUpstreams || !isFresh {
		return now
	}
	return min(now.Add(searchAge-age), min(now, s.unansweredSince).Add(replyTimeout))
}

// BuildRequest returns the request that is due, or nil, and its destination. The caller adds the
// state of its machines.
func (s *Subscription) BuildRequest(now clock.Instant) (*protocol.Request, UpstreamIndex) {
	needsReply := now >= s.GetDeadline(now)
	if !needsReply && !s.hasNews {
		return nil, s.upstream
	}
	destination := s.upstream
	if now >= s.getSearchTime(now) {
		destination = AllUpstreams
	}
	if s.hasNews = false; needsReply {
		s.lastProbeTime, s.unansweredSince = now, min(now, s.unansweredSince)
	}
	probe := protocol.Probe{Nonce: s.nonce, SendTime: now}
	return &protocol.Request{Probe: probe, ViewIndex: s.view.Index(), NeedsReply: needsReply}, destination
}

// GetDeadline returns when the next probe is due.
func (s *Subscription) GetDeadline(now clock.Instant) clock.Instant {
	return min(s.lastProbeTime.Add(heartbeatInterval), max(s.getSearchTime(now), s.lastProbeTime.Add(searchInterval)))
}
