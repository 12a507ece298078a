package supervisor

import (
	"net"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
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
		case assignment == successAssignment:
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

// receiveNotifications runs in the state holder, and puts each change in queue.
func receiveNotifications(socket *net.UnixConn, queue *latestQueue[notifyState]) {
	own, _ := readMarker(0)
	states := map[region.InstanceID]notifyState{}
	message := make([]byte, maxNotificationBytes)
	// With room for the credentials alone, the kernel closes any descriptors that a sender passes.
	// That also answers BARRIER=1, after the sender's earlier messages were handled.
	control := make([]byte, unix.CmsgSpace(unix.SizeofUcred))
	for {
		messageLength, controlLength, _, _, err := socket.ReadMsgUnix(message, control)
		if err != nil {
			continue
		}
		sender := readSenderMarker(control[:controlLength])
		if sender.identity != own.identity || sender.isAuxiliary {
			continue
		}
		state := states[sender.grant.Instance]
		if state.Boot != sender.boot || state.Grant.Generation < sender.grant.Generation {
			state = notifyState{Boot: sender.boot, Grant: sender.grant}
		}
		if next := state.addMessage(string(message[:messageLength]), clock.Now()); state.Grant == sender.grant && next != state {
			states[sender.grant.Instance] = next
			queue.put(sender.grant.Instance, next)
		}
	}
}

// readSenderMarker returns the zero marker if the sender has none, or no longer exists.
func readSenderMarker(control []byte) (m marker) {
	headers, err := unix.ParseSocketControlMessage(control)
	if err != nil || len(headers) == 0 {
		return m
	}
	if sender, err := unix.ParseUnixCredentials(&headers[0]); err == nil && sender.Pid > 0 {
		m, _ = readMarker(int(sender.Pid))
	}
	return m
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
	a.notification.Store(&state)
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

// extendDeadline applies EXTEND_TIMEOUT_USEC, which never shortens a timeout.
func (a *attempt) extendDeadline(deadline clock.Instant) clock.Instant {
	return max(deadline, a.getNotification().ExtendedTo)
}
