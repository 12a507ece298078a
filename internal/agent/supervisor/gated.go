package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// GatedRunner is a Runner that can give a grant to a process that waits in lumen wait.
type GatedRunner interface {
	// LaunchForCaller is Launch for a gated instance. It returns the grant if the caller has gone.
	LaunchForCaller(grant region.Grant, caller *Caller)
	// RepeatCall takes a new call with the ID of an open grant. With mayJoin, the caller is released under a grant that was
	// never ready. Otherwise the grant closes. While the grant's own process is alive, a call of another has no effect.
	RepeatCall(grant region.Grant, caller *Caller, mayJoin bool)
	// NoteCallerExit closes a grant that has no tracked process.
	NoteCallerExit(grant region.Grant)
	// CloseDepartedGrant is NoteCallerExit, unless the caller's pod still exists, or its unit or a stop_command is to show the exit.
	CloseDepartedGrant(grant region.Grant)
	// NotePassedCaller takes a start behind the open gate. It closes the caller's earlier grant, if that has no tracked process.
	NotePassedCaller(caller CallerRecord)
	// ForgetCaller follows the exit of a caller that may have passed the open gate.
	ForgetCaller(caller CallerRecord)
	// MatchCallers takes the result of each change of the gated instances that count behind the open gate. It gives those
	// without an open grant the passed callers at which to probe them.
	MatchCallers(rows []region.InstanceState)
	// ClaimAddress stops the probes of earlier callers at the address of a new one.
	ClaimAddress(caller CallerRecord)
	// ListCallerIDs returns those of the adopted records.
	ListCallerIDs() map[region.InstanceID]string
}

var _ GatedRunner = (*Supervisor)(nil)

var errCallerGone = errors.New("the caller has gone")

// CallerRecord is what an agent saves of a caller. Address and Port, if set, replace those of the plan.
type CallerRecord struct {
	Service  string     `json:"service,omitempty"`
	ID       string     `json:"id"`
	Address  netip.Addr `json:"address,omitzero"`
	Port     uint16     `json:"port,omitempty"`
	Sandbox  Sandbox    `json:"sandbox,omitzero"`
	Revision string     `json:"revision,omitempty"`
	// HostPorts restricts the instances that the caller fits.
	HostPorts manifest.HostPorts `json:"host_ports,omitempty"`
	// PodCgroup is the result of FindPodCgroup.
	PodCgroup string `json:"pod_cgroup,omitempty"`
}

func (c CallerRecord) isSameCaller(other CallerRecord) bool {
	return c.ID == other.ID && strings.EqualFold(c.Service, other.Service)
}

// Caller is a process that waits in lumen wait.
type Caller struct {
	CallerRecord
	// Release lets it start. It succeeds at most once.
	Release func() error

	pid        int // 0 unless the process is tracked
	startTicks uint64
}

// TrackProcess has the caller's process, which will execute the instance's command, treated as the main process of a daemon.
// It removes a marker that the process has inherited from a supervisor that Lumen started.
func (c *Caller) TrackProcess(pid int) error {
	stat, err := readStat(pid)
	if err != nil {
		return fmt.Errorf("the process is outside the agent's PID namespace, or has exited: %w", err)
	}
	inherited, err := readMarker(pid)
	resources := markerResources[:]
	if inherited != (marker{}) {
		resources = append([]int{unix.RLIMIT_RTTIME}, resources...)
	}
	for _, resource := range resources {
		if err == nil {
			err = unix.Prlimit(pid, resource, &unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}, nil)
		}
	}
	if err != nil {
		return fmt.Errorf("set the resource limits of PID %d: %w", pid, err)
	}
	c.pid, c.startTicks = pid, stat.Starttime
	return nil
}

// gatedState is the part of an attempt that only a gated instance uses.
type gatedState struct {
	caller        *Caller // nil if the attempt was adopted
	callerID      string
	latest        CallerRecord // guarded by the supervisor's mutex
	isShadowed    bool         // of an observation; see findShadowedRows
	isStopResumed bool         // an earlier agent began the stop
	isTracked     bool         // it has a main process; constant once the attempt runs
	repeats       chan repeatedCall
	exited        latch
	restarted     latch // the caller has passed the open gate again
	// finalPhase, if set, closes the grant without a signal or a stop_command, since only a caller is left of it.
	finalPhase region.Phase
	// hasLostReadiness is set while an observation fails after it has passed. The supervisor's mutex guards it.
	hasLostReadiness bool
}

type repeatedCall struct {
	caller  *Caller
	mayJoin bool
}

func newGatedState(r record, spec Spec) gatedState {
	isGated, latest := spec.Type == manifest.TypeGated, r.Caller
	latest.Service = spec.ServiceName
	return gatedState{
		callerID: r.Caller.ID, latest: latest, isTracked: isGated && r.PID != 0, isStopResumed: isGated && r.KillAt != 0,
		repeats: make(chan repeatedCall, 1), exited: newLatch(), restarted: newLatch(),
	}
}

// LaunchForCaller implements GatedRunner.
func (s *Supervisor) LaunchForCaller(grant region.Grant, caller *Caller) {
	r := s.newRecord(grant, region.PhaseStarting)
	r.Caller, r.PID, r.StartTicks = caller.CallerRecord, caller.pid, caller.startTicks
	a := s.newAttempt(r)
	a.gated.caller = caller
	s.launchAttempt(a)
}

// RepeatCall implements GatedRunner. It replaces a call that the attempt has not taken.
func (s *Supervisor) RepeatCall(grant region.Grant, caller *Caller, mayJoin bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if a := s.attempts[grant.Instance]; a != nil && a.grant == grant {
		select {
		case <-a.gated.repeats:
		default:
		}
		a.gated.repeats <- repeatedCall{caller, mayJoin}
	}
}

// NoteCallerExit implements GatedRunner.
func (s *Supervisor) NoteCallerExit(grant region.Grant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if a := s.attempts[grant.Instance]; a != nil && a.grant == grant && !a.gated.isTracked {
		a.gated.exited.set()
	}
}

// CloseDepartedGrant implements GatedRunner.
func (s *Supervisor) CloseDepartedGrant(grant region.Grant) {
	s.mutex.Lock()
	a := s.attempts[grant.Instance]
	mayHaveEnded := a != nil && !hasFired(a.stopRequested) && !a.isSystemdUnit() && !a.gated.latest.Sandbox.isPresent()
	s.mutex.Unlock()
	if mayHaveEnded {
		s.NoteCallerExit(grant)
	}
}

// noteDeletedPod closes the grant of a deleted pod, for whose instance a successor may wait. Behind an open gate, transferRow does that.
func (a *attempt) noteDeletedPod() {
	isGateOpen := a.supervisor.config.IsGateOpen
	if isGateOpen != nil && !isGateOpen() && a.isExternal() && !a.record.Phase.IsReady() && a.record.Caller.Sandbox.isRemoved() {
		a.gated.exited.set()
	}
}

// releaseCaller is launch for a gated instance.
func (a *attempt) releaseCaller(ctx context.Context) (err error) {
	a.tree.isChild = false
	if a.gated.isTracked {
		a.tree.main, err = openProcess(a.record.PID, a.isRecordedProcess)
		if a.tree.main == nil {
			return cmp.Or(err, errCallerGone)
		}
	}
	err = a.saveIntent(ctx)
	if err == nil {
		err = a.awaitPreconditions(ctx)
	}
	if err == nil {
		a.recordStart()
		err = a.sendRelease(a.gated.caller)
	}
	if err != nil {
		a.tree.release()
	}
	return err
}

func (a *attempt) sendRelease(caller *Caller) error {
	if a.gated.isTracked && (!a.tree.isMainAlive() || markMainProcess(caller.pid, a.tree.marker) != nil) || caller.Release() != nil {
		return errCallerGone
	}
	return nil
}

// handleRepeatedCall sets finalPhase, unless the grant stays open. No probe may be running.
func (a *attempt) handleRepeatedCall(call repeatedCall) {
	select {
	case <-a.gated.exited.done: // the notice came first
		a.gated.finalPhase = region.PhaseExited
		return
	default:
	}
	switch {
	case a.gated.isTracked && (call.caller.pid != a.record.PID || call.caller.startTicks != a.record.StartTicks):
	case a.record.WasReady:
		a.gated.finalPhase = region.PhaseExited
	// The ledger may have released the start_watts of an adopted grant (P2), and a join is a start (P1).
	case !call.mayJoin || a.record.Phase != region.PhaseStarting || a.gated.isTracked != (call.caller.pid != 0) || a.checkPreconditions() != nil:
		a.gated.finalPhase = region.PhaseReturned
	case call.caller.Revision != a.record.Caller.Revision: // the attempt has the probe of its first caller's revision
		a.gated.finalPhase = region.PhaseReturned
	default:
		a.record.Caller = call.caller.CallerRecord
		a.supervisor.mutex.Lock()
		a.gated.latest.Address, a.gated.latest.Port, a.gated.latest.Sandbox = call.caller.Address, call.caller.Port, call.caller.Sandbox
		a.gated.latest.HostPorts = call.caller.HostPorts
		a.supervisor.mutex.Unlock()
		a.startTimers()
		a.saveRecord()
		if a.sendRelease(call.caller) != nil {
			a.gated.finalPhase = region.PhaseReturned
		}
	}
}

// closeEndedGrant reports whether the caller's supervisor has shown that the attempt is over.
func (a *attempt) closeEndedGrant() bool {
	if a.gated.finalPhase == region.PhaseIdle {
		return false
	}
	a.noteExit("its supervisor reported the exit, or called lumen wait again")
	a.setPhase(a.gated.finalPhase)
	return true
}
