package supervisor

import (
	"context"
	"encoding/json"
	"net"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/agent/fork"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// maxEarlyNotifications bounds the messages of one user that wait for the entry of their grant.
const maxEarlyNotifications = 1024

// A heldGrant is what the state holder needs to handle the messages of a grant.
type heldGrant struct {
	Boot         bootHash     `json:"boot_hash"`
	Grant        region.Grant `json:"grant"`
	Senders      senderRule   `json:"senders"`
	SuccessPath  string       `json:"success_path"`
	SuccessToken string       `json:"success_token"`
	// NotificationPath, if set, keeps the messages that arrive while no agent runs.
	NotificationPath string `json:"notification_path,omitempty"`
}

type notification struct {
	sender     unix.Ucred
	marker     marker
	message    string
	receivedAt clock.Instant
	reply      func() // nil unless a wrapper waits for the success file
}

// A notifyReceiver runs in the state holder, and puts each change of a notifyState in queue.
type notifyReceiver struct {
	queue *latestQueue[notifyState]
	files *latestQueue[notificationFile]

	mutex   sync.Mutex
	states  map[region.InstanceID]notifyState
	grants  map[region.InstanceID]heldGrant
	written map[region.InstanceID]string // the token in each success file
	replies map[region.InstanceID]func() // of the wrappers whose success file has yet to be written
	early   map[uint32][]notification    // by user ID
}

func newNotifyReceiver() *notifyReceiver {
	return &notifyReceiver{
		queue: newLatestQueue[notifyState](), files: newLatestQueue[notificationFile](),
		states: map[region.InstanceID]notifyState{}, grants: map[region.InstanceID]heldGrant{},
		written: map[region.InstanceID]string{}, replies: map[region.InstanceID]func(){}, early: map[uint32][]notification{},
	}
}

func (r *notifyReceiver) receiveNotifications(socket *net.UnixConn) {
	go r.files.drain(context.Background(), writeNotificationFile) //nolint:errcheck // neither fails
	own, _ := readMarker(0)
	message := make([]byte, maxNotificationBytes)
	// With room for the credentials alone, the kernel closes any descriptors that a sender passes.
	// That also answers BARRIER=1, after the sender's earlier messages were handled.
	control := make([]byte, unix.CmsgSpace(unix.SizeofUcred))
	for {
		messageLength, controlLength, _, address, err := socket.ReadMsgUnix(message, control)
		if err != nil {
			continue
		}
		if sender, m := readSender(control[:controlLength]); m.identity == own.identity && !m.isAuxiliary {
			n := notification{sender: sender, marker: m, message: string(message[:messageLength]), receivedAt: clock.Now()}
			if n.message == fork.SuccessAssignment && address != nil {
				n.reply = func() { _, _ = socket.WriteToUnix([]byte(n.message), address) } // without it the wrapper asks again
			}
			r.addNotification(n)
		}
	}
}

// readSender returns the zero marker if the sender has none, or no longer exists.
func readSender(control []byte) (sender unix.Ucred, m marker) {
	headers, err := unix.ParseSocketControlMessage(control)
	if err != nil || len(headers) == 0 {
		return sender, m
	}
	if credentials, err := unix.ParseUnixCredentials(&headers[0]); err == nil && credentials.Pid > 0 {
		sender = *credentials
		m, _ = readMarker(int(sender.Pid))
	}
	return sender, m
}

func (r *notifyReceiver) addNotification(n notification) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if early := r.early[n.sender.Uid]; !r.handleNotification(n) {
		r.early[n.sender.Uid] = append(early[max(0, len(early)+1-maxEarlyNotifications):], n)
	}
}

func (r *notifyReceiver) addGrant(grant heldGrant) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.grants[grant.Grant.Instance] = grant
	for userID, early := range r.early {
		r.early[userID] = slices.DeleteFunc(early, r.handleNotification)
	}
	r.saveSuccess(grant.Grant.Instance)
}

// handleNotification returns false if only the entry of its grant, which has not arrived, can admit the sender.
func (r *notifyReceiver) handleNotification(n notification) (isHandled bool) {
	instance := n.marker.grant.Instance
	switch held := r.grants[instance]; {
	case isPrivilegedUser(n.sender.Uid):
	case held.Grant != n.marker.grant || held.Boot != n.marker.boot:
		return false
	case !held.Senders.admitsSender(n.sender):
		return true
	}
	state := r.states[instance]
	if state.Boot != n.marker.boot || state.Grant.Generation < n.marker.grant.Generation {
		state = notifyState{Boot: n.marker.boot, Grant: n.marker.grant}
	}
	if next := state.addMessage(n.message, n.receivedAt); state.Grant == n.marker.grant && next != state {
		r.states[instance] = next
		r.queue.put(instance, next)
		if n.reply != nil {
			r.replies[instance] = n.reply
		}
		r.saveSuccess(instance)
		if held := r.grants[instance]; held.NotificationPath != "" {
			r.files.put(instance, notificationFile{held.NotificationPath, next})
		}
	}
	return true
}

// saveSuccess writes the success file in place of the wrapper, whose exit must not wait for the disk.
func (r *notifyReceiver) saveSuccess(instance region.InstanceID) {
	state, held := r.states[instance], r.grants[instance]
	if state.HasSucceeded && state.Grant == held.Grant && state.Boot == held.Boot && r.written[instance] != held.SuccessToken {
		r.written[instance] = held.SuccessToken
		reply := r.replies[instance]
		delete(r.replies, instance)
		go func() {
			_ = os.WriteFile(held.SuccessPath, []byte(held.SuccessToken), fileMode) // either copy suffices
			if reply != nil {
				reply()
			}
		}()
	}
}

func (r *notifyReceiver) hasSucceeded(instance region.InstanceID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.states[instance].HasSucceeded
}

type notificationFile struct {
	path  string
	state notifyState
}

func writeNotificationFile(file notificationFile) error {
	encoded, _ := json.Marshal(file.state)       // plain data
	_ = writeChecksummedLine(file.path, encoded) // either copy suffices
	return nil
}

// readNotificationFile returns the zero value if the file is missing or damaged.
func readNotificationFile(path string) (state notifyState) {
	content, _ := os.ReadFile(path)
	encoded, _ := decodeChecksummedLine(content)
	_ = json.Unmarshal(encoded, &state)
	return state
}
