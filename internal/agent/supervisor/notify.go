package supervisor

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/agent/fork"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

const (
	maxNotificationBytes = 4096
	// maxExtension keeps EXTEND_TIMEOUT_USEC within the range of clock.Instant.
	maxExtension = 100 * 365 * 24 * time.Hour
)

// A notifyState sums up the sd_notify messages of one grant.
type notifyState struct {
	Boot         bootHash      `json:"boot_hash"`
	Grant        region.Grant  `json:"grant"`
	IsReady      bool          `json:"is_ready"`
	HasSucceeded bool          `json:"has_succeeded"` // says the wrapper
	StoppingAt   clock.Instant `json:"stopping_at"`   // of the first STOPPING=1, or 0
	ExtendedTo   clock.Instant `json:"extended_to"`   // by the latest EXTEND_TIMEOUT_USEC, or 0
}

// addMessage returns the state after a message that arrived at now.
func (n notifyState) addMessage(message string, now clock.Instant) notifyState {
	for assignment := range strings.SplitSeq(message, "\n") {
		switch name, value, _ := strings.Cut(assignment, "="); {
		case assignment == "READY=1" && !n.IsReady: // an extension of the start does not apply to the stop
			n.IsReady, n.ExtendedTo = true, 0
		case assignment == fork.SuccessAssignment:
			n.HasSucceeded = true
		case assignment == "STOPPING=1" && n.StoppingAt == 0:
			n.StoppingAt = now
		case name == "EXTEND_TIMEOUT_USEC":
			if microseconds, err := strconv.ParseUint(value, 10, 64); err == nil {
				n.ExtendedTo = now.Add(time.Duration(min(microseconds, uint64(maxExtension/time.Microsecond))) * time.Microsecond)
			}
		}
	}
	return n
}

// merge adds a later state, which lacks what the predecessors of its state holder have received.
func (n notifyState) merge(later notifyState) notifyState {
	if n.IsReady || !later.IsReady {
		later.ExtendedTo = cmp.Or(later.ExtendedTo, n.ExtendedTo)
	}
	later.IsReady, later.HasSucceeded = n.IsReady || later.IsReady, n.HasSucceeded || later.HasSucceeded
	later.StoppingAt = cmp.Or(n.StoppingAt, later.StoppingAt)
	return later
}

func (s *Supervisor) applyNotification(state notifyState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if a := s.attempts[state.Grant.Instance]; a != nil {
		a.applyNotification(state)
	}
}

func (a *attempt) applyNotification(state notifyState) {
	if state.Grant != a.grant || state.Boot != a.supervisor.boot {
		return
	}
	if a.spec.Probe.Kind != manifest.ProbeNotify {
		state = notifyState{Boot: state.Boot, Grant: state.Grant, HasSucceeded: state.HasSucceeded}
	}
	state = a.getNotification().merge(state)
	a.notification.Store(&state)
	select {
	case a.notificationChanged <- struct{}{}:
	default:
	}
	if state.HasSucceeded {
		a.succeeded.set()
	}
	if state.StoppingAt != 0 {
		a.stopAnnounced.set()
	} else if state.IsReady {
		a.notified.set()
	}
}

func (a *attempt) getNotification() notifyState {
	if state := a.notification.Load(); state != nil {
		return *state
	}
	return notifyState{}
}

// isInAnnouncedStop reports whether STOPPING=1 applies. After a withdrawn stop, it does not
// outlast the processes of the grant, because the normal scheduler may start a successor.
func (a *attempt) isInAnnouncedStop() bool {
	return a.getNotification().StoppingAt != 0 && (!a.record.IsStopWithdrawn || a.tree.mayHaveMembers())
}

// awaitsReadyVerdict reports whether READY=1 is the only unsaved message of a start. The verdict that it causes saves both in one record.
func (a *attempt) awaitsReadyVerdict() bool {
	onlyReady := notifyState{Boot: a.supervisor.boot, Grant: a.grant, IsReady: true}
	return a.record.Phase == region.PhaseStarting && a.spec.Type == manifest.TypeDaemon && a.record.Notification == notifyState{} && a.getNotification() == onlyReady
}

// saveNotification lets the messages outlive the state holder that received them.
func (a *attempt) saveNotification() {
	if a.getNotification() != a.record.Notification {
		a.saveRecord()
	}
}

// extendDeadline applies EXTEND_TIMEOUT_USEC, which never shortens a timeout.
func (a *attempt) extendDeadline(deadline clock.Instant) clock.Instant {
	return max(deadline, a.getNotification().ExtendedTo)
}
