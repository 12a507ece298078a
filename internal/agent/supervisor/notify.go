package supervisor

import (
	"errors"
	"net"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const maxNotificationBytes = 4096

// receiveNotifications handles sd_notify messages until the socket is closed.
func (s *Supervisor) receiveNotifications() {
	message := make([]byte, maxNotificationBytes)
	// With room for the credentials alone, the kernel closes any descriptors that a sender passes.
	// That also answers BARRIER=1, after the sender's earlier messages were handled.
	control := make([]byte, unix.CmsgSpace(unix.SizeofUcred))
	for {
		messageLength, controlLength, _, _, err := s.notifySocket.ReadMsgUnix(message, control)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || !announcesReadiness(string(message[:messageLength])) {
			continue
		}
		headers, err := unix.ParseSocketControlMessage(control[:controlLength])
		if err != nil || len(headers) == 0 {
			continue
		}
		if sender, err := unix.ParseUnixCredentials(&headers[0]); err == nil && sender.Pid > 0 {
			if a := s.findAttemptOf(int(sender.Pid)); a != nil {
				a.notified.set()
			}
		}
	}
}

func announcesReadiness(message string) bool {
	return slices.Contains(strings.Split(message, "\n"), "READY=1")
}

// findAttemptOf returns the current attempt to which pid belongs, or nil.
func (s *Supervisor) findAttemptOf(pid int) *attempt {
	m, _ := readMarker(pid)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The agent itself carries a marker during a fork, and shares no session with an instance.
	if a := s.attempts[m.grant.Instance]; a != nil && m == s.buildMarker(a.grant) && readSessionID(pid) != readSessionID(0) {
		return a
	}
	return nil
}
