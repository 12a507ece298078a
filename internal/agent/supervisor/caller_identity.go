package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/agent/probe"
	"lumen.example/lumen.git/internal/base/clock"
)

// A caller is identified if something other than its probe shows its end: the cgroup of its pod, its process, or the
// ExecStopPost= of its unit. The methods of Supervisor in this file need the mutex, unless they say otherwise.

const callerPollInterval = time.Second

var errCallerEnded = errors.New("its pod or process has ended, so another program answers its probe")

// Process identifies a process of the agent's PID namespace within one boot. The zero value means unknown.
type Process struct {
	PID        int    `json:"pid"`
	StartTicks uint64 `json:"start_ticks"`
}

func (p Process) hasExited() bool {
	stat, err := readStat(p.PID)
	if err != nil { // hidepid may hide it
		return errors.Is(unix.Kill(p.PID, 0), unix.ESRCH)
	}
	if stat.Starttime == p.StartTicks && stat.State == "Z" { // its first thread may have exited alone
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.PID)) // a reaped process has none
		return len(threads) <= 1
	}
	return stat.Starttime != p.StartTicks
}

// A scriptListener shows that the script which ran lumen wait has become the server, as in "lumen wait && exec server".
// The end of both is that of the caller. Neither proves that it exists: the process may instead be a supervisor, and the socket a daemon's.
type scriptListener struct {
	CallerID string            `json:"caller_id"`
	Script   Process           `json:"script"`
	Endpoint netip.AddrPort    `json:"endpoint"`
	Inode    probe.SocketInode `json:"inode"`
}

func (l scriptListener) belongsTo(caller CallerRecord) bool {
	return l.CallerID == caller.ID && l.Script == caller.Parent
}

func (s *Supervisor) findScriptListener(caller CallerRecord) (scriptListener, bool) {
	index := slices.IndexFunc(s.bindings.scriptListeners, func(listener scriptListener) bool { return listener.belongsTo(caller) })
	if index < 0 {
		return scriptListener{}, false
	}
	return s.bindings.scriptListeners[index], true
}

// hasKernelIdentity reports whether the kernel shows at any time whether the caller exists.
func (c CallerRecord) hasKernelIdentity() bool {
	return c.Cgroup != "" || c.Process.PID != 0 || c.Sandbox.Path != ""
}

func (c CallerRecord) isIdentified() bool { return c.hasKernelIdentity() || c.isUnit() }

// hasVisibleEnd reports whether hasEnded can become true.
func (s *Supervisor) hasVisibleEnd(caller CallerRecord) bool {
	_, isScript := s.findScriptListener(caller)
	return caller.hasKernelIdentity() || isScript
}

// hasEnded does not take an empty cgroup for an end: without a pause process, a pod has none between two containers.
func (s *Supervisor) hasEnded(caller CallerRecord) bool {
	switch listener, isScript := s.findScriptListener(caller); {
	case caller.Cgroup != "":
		_, err := os.Stat(string(caller.Cgroup))
		return errors.Is(err, fs.ErrNotExist)
	case caller.Process.PID != 0:
		return caller.Process.hasExited()
	case isScript:
		return listener.Script.hasExited() && !slices.Contains(probe.ListListeners(context.Background(), listener.Endpoint), listener.Inode)
	default:
		return caller.Sandbox.isRemoved()
	}
}

// listGrantedAttempts returns those whose grant only the end of their caller closes.
func (s *Supervisor) listGrantedAttempts() (attempts []*attempt) {
	for _, a := range s.attempts {
		if a.gated.latest.ID != "" && !a.gated.isTracked && !a.isRestoredClosed && !hasFired(a.finished) {
			attempts = append(attempts, a)
		}
	}
	return attempts
}

// listCallers may repeat one.
func (s *Supervisor) listCallers() []CallerRecord {
	callers := slices.Clone(s.bindings.passed)
	for _, a := range s.listGrantedAttempts() {
		callers = append(callers, a.gated.latest)
	}
	return callers
}

// endCallers forgets the callers for which hasEnded is true, and closes their grants.
func (s *Supervisor) endCallers(hasEnded func(CallerRecord) bool) {
	s.bindings.passed = slices.DeleteFunc(s.bindings.passed, hasEnded)
	for _, a := range s.listGrantedAttempts() {
		if hasEnded(a.gated.latest) {
			a.gated.exited.set()
		}
	}
}

func (s *Supervisor) removeEndedCallers() {
	s.endCallers(s.hasEnded)
	s.bindings.scriptListeners = slices.DeleteFunc(s.bindings.scriptListeners, func(listener scriptListener) bool {
		return !slices.ContainsFunc(s.listCallers(), listener.belongsTo)
	})
}

// startWatchingCallers polls only while a caller's end can be seen, so that other agents stay idle.
func (s *Supervisor) startWatchingCallers() {
	if s.bindings.isWatching || s.ctx.Err() != nil || !slices.ContainsFunc(s.listCallers(), s.hasVisibleEnd) {
		return
	}
	s.bindings.isWatching = true
	s.goroutines.Go(func() {
		for hasEnded := false; !hasEnded && clock.SleepUntilTick(s.ctx, callerPollInterval); {
			s.mutex.Lock()
			callers := s.listCallers()
			hasEnded = slices.ContainsFunc(callers, s.hasEnded) || !slices.ContainsFunc(callers, s.hasVisibleEnd)
			s.mutex.Unlock()
		}
		s.updateCallers(func() { s.bindings.isWatching = false })
	})
}

// checkCaller follows a successful probe. It fails if the caller cannot have answered. It takes the mutex.
func (g *portGuard) checkCaller(ctx context.Context, a *attempt) error {
	s, caller := a.supervisor, a.record.Caller
	if caller.ID == "" {
		return nil
	}
	s.mutex.Lock()
	hasEnded, hasVisibleEnd := s.hasEnded(caller) || hasFired(a.gated.exited), s.hasVisibleEnd(caller)
	s.mutex.Unlock()
	switch {
	case hasEnded:
		return errCallerEnded
	case caller.Cgroup != "":
		return g.checkPodListeners(ctx, a)
	case !hasVisibleEnd && caller.Parent.PID != 0 && !caller.Parent.hasExited():
		a.noteScriptListener(ctx)
	}
	return nil
}

// noteScriptListener takes the mutex.
func (a *attempt) noteScriptListener(ctx context.Context) {
	s, caller, endpoint := a.supervisor, a.record.Caller, a.getProbeEndpoint()
	if socket, _ := probe.FindHeldSocket([]int{caller.Parent.PID}, probe.ListListeners(ctx, endpoint)); socket.Inode != 0 {
		s.updateCallers(func() {
			s.bindings.scriptListeners = append(s.bindings.scriptListeners, scriptListener{caller.ID, caller.Parent, endpoint, socket.Inode})
			s.noteCalledTarget(a.spec, caller)
		})
	}
}
