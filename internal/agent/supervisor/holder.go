package supervisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/agent/fork"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// The state holder is one process beside each agent. It holds what must outlive the agent and must not
// depend on a disk: the notify socket, the instances' output pipes and a copy of the records.
// An agent replaces one that has died or hangs (journal/state-holder.md).
const (
	holderName    = "lumen-state-holder" // its argv[0]
	holderVersion = 1                    // of the messages below
	// holderIdleTimeout is how long the holder outlives the agent and all instances.
	holderIdleTimeout = time.Minute
	// holderHeartbeatInterval is the time between the holderHeartbeats.
	holderHeartbeatInterval = 3 * time.Second
)

// A holderRequest is a line of JSON from the agent. It has an entry, or describes the descriptor that accompanies it.
type holderRequest struct {
	Entry          *heldEntry `json:"entry,omitempty"`
	LogPath        string     `json:"log_path,omitempty"`
	IsNotifySocket bool       `json:"is_notify_socket,omitempty"`
}

// A heldEntry is the state of an instance. The holder does not decode Record and Settings, so a later agent may add fields.
type heldEntry struct {
	Instance  region.InstanceID `json:"instance"`
	IsOpen    bool              `json:"is_open"`
	PID       int               `json:"pid"` // 0 if the instance needs no process
	Record    json.RawMessage   `json:"record"`
	Settings  json.RawMessage   `json:"settings,omitempty"`   // absent if unchanged
	IsDeleted bool              `json:"is_deleted,omitempty"` // the holder drops its entry
	Grant     heldGrant         `json:"grant,omitzero"`
}

// A holderGreeting is the holder's first line on a connection. Each later one is a notifyState or a holderHeartbeat.
// The notify socket accompanies it, so that unread messages outlive either process.
type holderGreeting struct {
	Version       int           `json:"version"`
	Entries       []heldEntry   `json:"entries"`
	Notifications []notifyState `json:"notifications"`
}

// A holderHeartbeat shows that the holder runs.
type holderHeartbeat struct {
	AreLogsSmall bool `json:"are_logs_small"` // no write since the previous heartbeat has left a log above maxLogBytes
}

type stateHolder struct {
	notifySocket  syscall.Conn // nil until the first agent has sent it
	notifications *notifyReceiver
	entries       map[region.InstanceID]heldEntry
	outputInodes  sync.Map // of the pipes that are being copied
	outputCount   atomic.Int64
	hasLargeLog   atomic.Bool
}

func init() {
	if len(os.Args) == 1 && os.Args[0] == holderName {
		fmt.Fprintln(os.Stderr, runHolder())
		os.Exit(1)
	}
}

// runHolder serves one agent after another on the listener that it has inherited.
func runHolder() error {
	signal.Notify(make(chan os.Signal, 1), unix.SIGHUP, unix.SIGPWR) // P6
	_ = os.WriteFile("/proc/self/comm", []byte("lumen-holder"), 0)   // ps would show "exe"
	slowMonitorThread()
	_ = lockMemory() // the agent logs the same failure
	inherited, err := net.FileListener(os.NewFile(fork.ExtraDescriptor, "listener"))
	if err != nil {
		return err
	}
	listener := inherited.(*net.UnixListener)
	h := &stateHolder{notifications: newNotifyReceiver(), entries: map[region.InstanceID]heldEntry{}}
	for {
		_ = listener.SetDeadline(time.Now().Add(holderIdleTimeout))
		connection, err := listener.AcceptUnix()
		switch {
		case err == nil:
			h.serveAgent(connection)
		case !errors.Is(err, os.ErrDeadlineExceeded):
			time.Sleep(searchRetryInterval) // no descriptor is free
		case !h.isNeeded():
			os.Exit(0)
		}
	}
}

func (h *stateHolder) isNeeded() bool {
	isNeeded := func(entry heldEntry) bool {
		return entry.IsOpen && (entry.PID == 0 || readSessionID(entry.PID) >= 0 || h.notifications.hasSucceeded(entry.Instance))
	}
	return h.outputCount.Load() > 0 || slices.ContainsFunc(slices.Collect(maps.Values(h.entries)), isNeeded)
}

// serveAgent returns after the last request of an agent, so the next one is greeted with all that it has sent.
func (h *stateHolder) serveAgent(connection *net.UnixConn) {
	defer connection.Close()
	if checkPeerUser(connection) != nil {
		return
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	greeting := holderGreeting{holderVersion, slices.Collect(maps.Values(h.entries)), slices.Collect(maps.Values(h.notifications.queue.getLatest()))}
	notifySocket := h.notifySocket
	sender.Go(func() {
		if sendLine(connection, greeting, notifySocket) != nil {
			return
		}
		// A net.Conn completes one Write before it begins the next, so the lines do not interleave.
		sender.Go(func() {
			for clock.Sleep(ctx, holderHeartbeatInterval) {
				_ = sendLine(connection, holderHeartbeat{!h.hasLargeLog.Swap(false)}, nil) // a failure also ends the reader below
			}
		})
		_ = h.notifications.queue.drain(ctx, func(state notifyState) error { return sendLine(connection, state, nil) })
	})
	reader := &descriptorReader{connection: connection}
	for decoder := json.NewDecoder(reader); ; {
		var request holderRequest
		if decoder.Decode(&request) != nil {
			return
		}
		if entry := request.Entry; entry != nil {
			if entry.Settings == nil {
				entry.Settings = h.entries[entry.Instance].Settings
			}
			h.entries[entry.Instance] = *entry
			if entry.Grant != (heldGrant{}) {
				h.notifications.addGrant(entry.Grant)
			}
			if entry.IsDeleted {
				delete(h.entries, entry.Instance)
			}
		} else if len(reader.descriptors) > 0 {
			if request.IsNotifySocket {
				h.startReceiver(reader.descriptors[0])
			} else {
				h.startCopy(reader.descriptors[0], request.LogPath)
			}
			reader.descriptors = reader.descriptors[1:]
		}
	}
}

func (h *stateHolder) startReceiver(descriptor int) {
	file := os.NewFile(uintptr(descriptor), "notify")
	defer file.Close()
	if h.notifySocket != nil {
		return
	}
	socket, err := net.FileConn(file)
	if err != nil {
		os.Exit(1) // the agent starts another holder
	}
	h.notifySocket = socket.(*net.UnixConn)
	go h.notifications.receiveNotifications(socket.(*net.UnixConn))
}

func (h *stateHolder) startCopy(descriptor int, logPath string) {
	inode := readInode(descriptor)
	if _, isKnown := h.outputInodes.LoadOrStore(inode, true); isKnown {
		unix.Close(descriptor)
		return
	}
	_ = unix.SetNonblock(descriptor, true) // cannot fail on an open descriptor
	h.outputCount.Add(1)
	go func() {
		reader := os.NewFile(uintptr(descriptor), "output")
		copyOutput(reader, logPath, &h.hasLargeLog)
		reader.Close()
		h.outputInodes.Delete(inode)
		h.outputCount.Add(-1)
	}()
}

// sendLine writes message as a line of JSON, with the descriptor of attachment unless that is nil.
func sendLine(connection *net.UnixConn, message any, attachment syscall.Conn) error {
	line, err := json.Marshal(message)
	if err != nil {
		return err
	}
	line = append(line, '\n')
	if attachment != nil {
		raw, err := attachment.SyscallConn() // Fd would make the holder's reads block
		if err != nil {
			return err
		}
		var sentLength int
		controlErr := raw.Control(func(descriptor uintptr) {
			sentLength, _, err = connection.WriteMsgUnix(line, unix.UnixRights(int(descriptor)), nil)
		})
		if err = errors.Join(controlErr, err); err != nil || sentLength == len(line) {
			return err
		}
		line = line[sentLength:]
	}
	_, err = connection.Write(line)
	return err
}

// A descriptorReader collects the descriptors that accompany a stream, in order.
type descriptorReader struct {
	connection  *net.UnixConn
	descriptors []int
}

func (r *descriptorReader) Read(buffer []byte) (int, error) {
	control := make([]byte, unix.CmsgSpace(4)) // the kernel ends a read after a message with descriptors
	length, controlLength, _, _, err := r.connection.ReadMsgUnix(buffer, control)
	if err != nil {
		return 0, err
	}
	headers, _ := unix.ParseSocketControlMessage(control[:controlLength])
	for index := range headers {
		descriptors, _ := unix.ParseUnixRights(&headers[index])
		r.descriptors = append(r.descriptors, descriptors...)
	}
	return length, nil
}

// checkPeerUser protects the commands and env in the entries: an abstract socket has no permissions.
func checkPeerUser(connection *net.UnixConn) error {
	raw, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	var peer *unix.Ucred
	controlErr := raw.Control(func(socket uintptr) { peer, err = unix.GetsockoptUcred(int(socket), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	err = errors.Join(controlErr, err)
	if err == nil && int(peer.Uid) != os.Geteuid() {
		return fmt.Errorf("the peer has user ID %d, expected %d", peer.Uid, os.Geteuid())
	}
	return err
}
