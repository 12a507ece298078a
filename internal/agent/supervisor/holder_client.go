package supervisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
)

const (
	// greetingTimeout is how long an agent waits for the greeting of a holder before it replaces it.
	greetingTimeout      = 10 * time.Second
	holderRestartDelay   = 100 * time.Millisecond
	silenceCheckInterval = time.Second
	maxSilentCount       = int32(greetingTimeout / silenceCheckInterval)
)

// A holderClient keeps a state holder running, and supplied with the newest state.
type holderClient struct {
	supervisor *Supervisor
	states     *latestQueue[savedState]
	outputs    chan outputRequest
	logChecks  chan struct{} // a log may need a rotation
	connected  latch         // a holder has greeted this agent, and the notify socket is bound
	socketName string        // of the present holder
	notifyName atomic.Pointer[string]
	// notifySocket is never read here. It keeps the messages that a dead holder has not read for the next one.
	notifySocket interface {
		syscall.Conn
		io.Closer
	}
}

type outputRequest struct {
	reader  *os.File
	logPath string
	result  chan error
}

// A holderSession is a connection that a holder has greeted.
type holderSession struct {
	connection *net.UnixConn
	decoder    *json.Decoder
	greeting   holderGreeting
}

func newHolderClient(s *Supervisor) *holderClient {
	c := &holderClient{supervisor: s, states: newLatestQueue[savedState](), outputs: make(chan outputRequest), logChecks: make(chan struct{}, 1), connected: newLatch()}
	c.socketName = formatSocketName("holder", s.config.Identity)
	c.notifyName.Store(new(formatSocketName("notify", s.config.Identity)))
	return c
}

func (c *holderClient) getAddress() *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: c.socketName}
}

func (c *holderClient) getNotifyName() string { return *c.notifyName.Load() }

// isHolder reports whether m is the marker of a state holder, which has no grant.
func (m marker) isHolder() bool { return m.grant == region.Grant{} && !m.isAuxiliary }

// dial connects to the holder, if one runs.
func (c *holderClient) dial(ctx context.Context) (*holderSession, error) {
	connection, err := net.DialUnix("unix", nil, c.getAddress())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	reader := &descriptorReader{connection: connection}
	session := &holderSession{connection: connection, decoder: json.NewDecoder(reader)}
	err = checkPeerUser(connection)
	if err == nil {
		err = session.decoder.Decode(&session.greeting)
	}
	for _, descriptor := range reader.descriptors {
		c.closeNotifySocket()
		c.notifySocket = os.NewFile(uintptr(descriptor), "notify")
		address, _ := unix.Getsockname(descriptor) // it is nil after an error
		if bound, isUnix := address.(*unix.SockaddrUnix); isUnix {
			c.notifyName.Store(&bound.Name)
		}
	}
	if err == nil {
		err = diskformat.CheckVersion(session.greeting.Version, holderVersion)
	}
	if err != nil {
		connection.Close()
		return nil, err
	}
	return session, nil
}

// bindNotifySocket does nothing if this agent has the socket already.
func (c *holderClient) bindNotifySocket() error {
	if c.notifySocket != nil {
		return nil
	}
	name := formatSocketName("notify", c.supervisor.config.Identity)
	socket, err := bindSocket(name)
	if errors.Is(err, unix.EADDRINUSE) && isOccupiedByOtherUser(name, unix.SOCK_DGRAM) {
		name = addRandomSuffix(name)
		socket, err = bindSocket(name)
	}
	if err != nil {
		return fmt.Errorf("bind the notify socket: %w", err)
	}
	c.notifySocket = socket
	c.notifyName.Store(&name)
	return nil
}

func (c *holderClient) closeNotifySocket() {
	if c.notifySocket != nil {
		c.notifySocket.Close()
		c.notifySocket = nil
	}
}

// replaceHolder kills any holder of this identity, and starts one.
func (c *holderClient) replaceHolder(ctx context.Context) (*holderSession, error) {
	listener, err := net.ListenUnix("unix", c.getAddress())
	if errors.Is(err, unix.EADDRINUSE) {
		err = errors.Join(err, killHolders(c.supervisor.identity))
		if isOccupiedByOtherUser(c.socketName, unix.SOCK_STREAM) {
			c.socketName = addRandomSuffix(formatSocketName("holder", c.supervisor.config.Identity))
		}
	}
	if err != nil {
		return nil, err
	}
	listenerFile, err := listener.File()
	listener.Close()
	if err != nil {
		return nil, err
	}
	err = c.startHolder(ctx, listenerFile)
	listenerFile.Close()
	if err != nil {
		return nil, err
	}
	return c.dial(ctx)
}

func (c *holderClient) startHolder(ctx context.Context, listener *os.File) error {
	output, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer output.Close()
	holder, err := children.start(ctx, command{
		path: selfExecutable, arguments: []string{holderName},
		environment: []string{"GOMAXPROCS=1"}, directory: "/", extraFile: listener, keepsProtection: true,
	}, c.supervisor.buildMarker(region.Grant{}), output)
	if err == nil {
		_ = children.release(holder.pid) // it is reaped as an orphan
		holder.close()
	}
	return err
}

func killHolders(identity identityHash) error {
	marked, scanErr := scanMarkers()
	holders, err := openHolders(marked, identity)
	defer closeProcesses(holders)
	killProcesses(context.Background(), holders)
	return errors.Join(scanErr, err)
}

// resumeHolders saves a stopped holder from being killed by a new agent, which does not have its notify socket yet.
func resumeHolders(marked map[marker][]int, identity identityHash) (hasHolder bool) {
	holders, _ := openHolders(marked, identity) // one that is missed is replaced after greetingTimeout
	defer closeProcesses(holders)
	signalProcesses(holders, unix.SIGCONT)
	return len(holders) > 0
}

func openHolders(marked map[marker][]int, identity identityHash) (holders []*process, err error) {
	for m, pids := range marked {
		if m.identity == identity && m.isHolder() {
			opened, openErr := openProcesses(pids, m.isCarriedBy)
			holders, err = append(holders, opened...), errors.Join(err, openErr)
		}
	}
	return holders, err
}

// run serves session, which may be nil, and then its replacements, until ctx ends.
func (c *holderClient) run(ctx context.Context, session *holderSession) {
	defer c.closeNotifySocket()
	for delay := holderRestartDelay; ; delay = min(2*delay, maxStopRetryDelay) {
		var err error
		if session == nil {
			session, err = c.replaceHolder(ctx)
		}
		if err == nil {
			err, session, delay = c.serve(ctx, session), nil, holderRestartDelay
		}
		if ctx.Err() != nil {
			return
		}
		c.supervisor.config.Logger.Warn("state holder lost; starting another", "retry_delay", delay, "error", err)
		clock.Sleep(ctx, delay)
	}
}

// serve returns when the connection fails or ctx ends.
func (c *holderClient) serve(ctx context.Context, session *holderSession) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	workers.Go(func() {
		<-ctx.Done()
		session.connection.Close()
	})
	var silentCount atomic.Int32
	go c.killSilentHolder(ctx, &silentCount) // not awaited: a holder cannot exit while the disk hangs
	var writeMutex sync.Mutex
	send := func(request holderRequest, attachment syscall.Conn) error {
		writeMutex.Lock()
		defer writeMutex.Unlock()
		err := sendLine(session.connection, request, attachment)
		if err != nil {
			cancel(err)
		}
		return err
	}
	if err := c.bindNotifySocket(); err != nil {
		cancel(err)
		return err
	}
	if err := send(holderRequest{IsNotifySocket: true}, c.notifySocket); err != nil {
		return err
	}
	c.connected.set()
	c.requestLogCheck() // the heartbeat that asked for one may be lost
	workers.Go(func() {
		settingsOf := map[region.InstanceID]region.Generation{}
		_ = c.states.drain(ctx, func(state savedState) error {
			return send(holderRequest{Entry: state.buildEntry(state.takeSettings(settingsOf))}, nil)
		})
	})
	workers.Go(func() {
		if len(session.greeting.Entries) == 0 {
			c.resendOutputs(send)
		}
		for {
			select {
			case output := <-c.outputs:
				output.result <- send(holderRequest{LogPath: output.logPath}, output.reader)
			case <-ctx.Done():
				return
			}
		}
	})
	for {
		var line struct {
			notifyState
			holderHeartbeat
		}
		if err := session.decoder.Decode(&line); err != nil {
			cancel(err)
			return context.Cause(ctx)
		}
		silentCount.Store(0)
		if line.notifyState != (notifyState{}) {
			c.supervisor.applyNotification(line.notifyState)
		} else if !line.AreLogsSmall {
			c.requestLogCheck()
		}
	}
}

// killSilentHolder kills the holder once silentCount exceeds maxSilentCount. It counts
// intervals and not time, so a pause of the agent is none of the holder. The session still reads what the holder had sent.
func (c *holderClient) killSilentHolder(ctx context.Context, silentCount *atomic.Int32) {
	for clock.SleepUntilTick(ctx, silenceCheckInterval) {
		if silentCount.Add(1) > maxSilentCount {
			c.supervisor.config.Logger.Warn("state holder hangs; killing it")
			_ = killHolders(c.supervisor.identity) // a failure is repeated after the next interval
		}
	}
}

// resendOutputs gives a new holder the pipes that its predecessor was reading.
func (c *holderClient) resendOutputs(send func(holderRequest, syscall.Conn) error) {
	var marked map[marker][]int
	for _, state := range c.states.getLatest() {
		r := state.record
		if !r.Phase.IsOpen() || r.OutputInode == 0 {
			continue
		}
		if marked == nil {
			marked, _ = scanMarkers() // the main process remains
		}
		pids := append([]int{r.PID}, marked[c.supervisor.buildMarker(r.getGrant())]...)
		if reader := reopenOutput(pids, r.OutputInode); reader != nil {
			_ = send(holderRequest{LogPath: c.supervisor.buildRecordPaths(r).log}, reader) // a failure ends the session
			reader.Close()
		}
	}
}

func (c *holderClient) waitUntilConnected(ctx context.Context) error {
	return awaitSignal(ctx, c.connected.done)
}

// sendOutput returns once a holder copies the pipe of reader to logPath.
func (c *holderClient) sendOutput(ctx context.Context, reader *os.File, logPath string) error {
	for {
		request := outputRequest{reader, logPath, make(chan error, 1)}
		select {
		case c.outputs <- request:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		select {
		case err := <-request.result:
			if err == nil {
				return nil
			}
		case <-ctx.Done():
			return fmt.Errorf("pass the output to %s: %w", holderName, context.Cause(ctx))
		}
	}
}
