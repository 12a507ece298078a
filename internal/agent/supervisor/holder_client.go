package supervisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
)

const (
	// greetingTimeout is how long a starting agent waits for an existing holder before it replaces it.
	greetingTimeout    = 10 * time.Second
	holderRestartDelay = 100 * time.Millisecond
)

// A holderClient keeps a state holder running, and supplied with the newest state.
type holderClient struct {
	supervisor *Supervisor
	states     *latestQueue[savedState]
	outputs    chan outputRequest
	connected  latch // a holder has greeted this agent, so the notify socket is bound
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
	return &holderClient{supervisor: s, states: newLatestQueue[savedState](), outputs: make(chan outputRequest), connected: newLatch()}
}

func (c *holderClient) getAddress() *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: formatSocketName("holder", c.supervisor.config.Identity)}
}

// isHolder reports whether m is the marker of a state holder, which has no grant.
func (m marker) isHolder() bool { return m.grant == region.Grant{} && !m.isAuxiliary }

// dial connects to the holder, if one runs.
func (c *holderClient) dial(ctx context.Context) (*holderSession, error) {
	connection, err := net.DialUnix("unix", nil, c.getAddress())
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	session := &holderSession{connection: connection, decoder: json.NewDecoder(connection)}
	if err = checkPeerUser(connection); err == nil {
		err = session.decoder.Decode(&session.greeting)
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

// replaceHolder kills any holder of this identity, and starts one.
func (c *holderClient) replaceHolder(ctx context.Context) (*holderSession, error) {
	listener, err := net.ListenUnix("unix", c.getAddress())
	if errors.Is(err, unix.EADDRINUSE) {
		err = errors.Join(err, killHolders(c.supervisor.identity))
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
		path: selfExecutable, arguments: []string{holderName, formatSocketName("notify", c.supervisor.config.Identity)},
		environment: []string{"GOMAXPROCS=1"}, directory: "/", extraFile: listener,
	}, c.supervisor.buildMarker(region.Grant{}), output)
	if err == nil {
		_ = children.release(holder.pid) // it is reaped as an orphan
		holder.close()
	}
	return err
}

func killHolders(identity identityHash) error {
	marked, err := scanMarkers()
	for m, pids := range marked {
		if m.identity == identity && m.isHolder() {
			holders, openErr := openProcesses(pids, m.isCarriedBy)
			stopProcesses(context.Background(), holders, killAtOnce)
			closeProcesses(holders)
			err = errors.Join(err, openErr)
		}
	}
	return err
}

// run serves session, which may be nil, and then its replacements, until ctx ends.
func (c *holderClient) run(ctx context.Context, session *holderSession) {
	for delay := holderRestartDelay; ; delay = min(2*delay, maxStopRetryDelay) {
		var err error
		if session == nil {
			session, err = c.replaceHolder(ctx)
		}
		if err == nil {
			c.connected.set()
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
	var writeMutex sync.Mutex
	send := func(request holderRequest, file *os.File) error {
		writeMutex.Lock()
		defer writeMutex.Unlock()
		err := session.sendRequest(request, file)
		if err != nil {
			cancel(err)
		}
		return err
	}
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
		var state notifyState
		if err := session.decoder.Decode(&state); err != nil {
			cancel(err)
			return context.Cause(ctx)
		}
		c.supervisor.applyNotification(state)
	}
}

func (s *holderSession) sendRequest(request holderRequest, file *os.File) error {
	line, err := json.Marshal(request)
	if err != nil {
		return err
	}
	if file != nil {
		raw, err := file.SyscallConn() // Fd would make the holder's reads block
		if err != nil {
			return err
		}
		controlErr := raw.Control(func(descriptor uintptr) {
			_, _, err = s.connection.WriteMsgUnix(line[:1], unix.UnixRights(int(descriptor)), nil)
		})
		if err = errors.Join(controlErr, err); err != nil {
			return err
		}
		line = line[1:]
	}
	_, err = s.connection.Write(append(line, '\n'))
	return err
}

// resendOutputs gives a new holder the pipes that its predecessor was reading.
func (c *holderClient) resendOutputs(send func(holderRequest, *os.File) error) {
	var marked map[marker][]int
	for instance, state := range c.states.getLatest() {
		r := state.record
		if !r.Phase.IsOpen() || r.OutputInode == 0 {
			continue
		}
		if marked == nil {
			marked, _ = scanMarkers() // the main process remains
		}
		pids := append([]int{r.PID}, marked[c.supervisor.buildMarker(r.getGrant())]...)
		if reader := reopenOutput(pids, r.OutputInode); reader != nil {
			_ = send(holderRequest{LogPath: c.supervisor.buildPaths(instance).log}, reader) // a failure ends the session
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
