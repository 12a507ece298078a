package ledger

import "slices"

// MaxEvents is the number of events that the ledger keeps. A repeated request is recognized for as
// long as its event is kept.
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

// FindEvent returns the event of a request, if that has been applied.
func (s *State) FindEvent(id RequestID) (Event, bool) {
	if id != "" {
		if i := slices.IndexFunc(s.events, func(event Event) bool { return event.RequestID == id }); i >= 0 {
			return s.events[i], true
		}
	}
	return Event{}, false
}

func (s *State) recordEvent(event Event) {
	event.Moment = Moment{s.index, s.Time()}
	s.events = append(s.events[max(0, len(s.events)+1-MaxEvents):], event)
	s.changes.Events = append(s.changes.Events, event)
}
