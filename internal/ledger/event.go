package ledger

import (
	"errors"
	"fmt"
	"slices"
)

// MaxEvents is the number of events that the ledger keeps.
const MaxEvents = 10_000

// SystemActor is the Actor of the events that no operator caused.
const SystemActor = "lumen"

// RequestID identifies one operator request across its retries. The empty ID matches no other.
type RequestID string

// Attribution says who asked for a change, and why. Its strings must be valid UTF-8.
type Attribution struct {
	RequestID RequestID
	Actor     string
	Reason    string
	// UnixMilliseconds is the leader's wall clock, or 0. It is only ever displayed.
	UnixMilliseconds int64
	// RequestDigest covers the actor and the content of the request. It is 0 in an event from before Version3.
	RequestDigest uint64
}

// ErrRequestIDReused means that another change has had the request_id.
var ErrRequestIDReused = errors.New("an earlier change has used it; give each change its own request_id")

// CheckRepeat fails with ErrRequestIDReused unless request, which has the event's RequestID, is the request of the event.
func (e Event) CheckRepeat(request Attribution) error {
	isRepeat := e.RequestDigest == request.RequestDigest
	if e.RequestDigest == 0 {
		isRepeat = e.Actor == request.Actor && e.Reason == request.Reason
	}
	if isRepeat {
		return nil
	}
	return fmt.Errorf("request_id %q of ledger index %d: %w", e.RequestID, e.Index, ErrRequestIDReused)
}

// Event is the record of an operator's action or of an alarm. It holds names and no IDs, so it
// outlives its plan.
type Event struct {
	Moment
	Action string
	Target string
	Detail string
	Attribution
}

// IsAlarm reports whether the event says that an attestation or a declaration about power has proved false.
func (e Event) IsAlarm() bool {
	return e.Action == FalseFenceAlarm || e.Action == FalseFeedAlarm || e.Action == FalseStayOffAlarm
}

// Events returns the newest events, oldest first. Later entries do not modify the result.
func (s *State) Events() []Event { return s.events }

// FindEvent returns the event of a request ID, if that has been applied. An event beyond MaxEvents has only its index, ID and digest.
func (s *State) FindEvent(id RequestID) (Event, bool) {
	if id == "" {
		return Event{}, false
	}
	if i := slices.IndexFunc(s.events, func(event Event) bool { return event.RequestID == id }); i >= 0 {
		return s.events[i], true
	}
	return s.findArchivedEvent(id)
}

// FindRequest is FindEvent followed by Event.CheckRepeat.
func (s *State) FindRequest(request Attribution) (event Event, isApplied bool, err error) {
	if event, isApplied = s.FindEvent(request.RequestID); isApplied {
		err = event.CheckRepeat(request)
	}
	return event, isApplied, err
}

// stampEvent returns an event as the present entry stores it.
func (s *State) stampEvent(event Event) Event {
	event.Moment = Moment{s.index, s.Time()}
	if !s.HasRules(Version3) {
		event.RequestDigest = 0
	}
	return event
}

func (s *State) recordEvent(event Event) {
	event = s.stampEvent(event)
	droppedCount := max(0, len(s.events)+1-MaxEvents)
	s.archiveRequests(s.events[:droppedCount])
	s.events = append(s.events[droppedCount:], event)
	s.changes.Events = append(s.changes.Events, event)
}
