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
	"lumen.example/lumen.git/internal/manifest/podprobe"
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
	// CloseDepartedGrant is NoteCallerExit, unless the caller is identified, or a stop_command is to show the exit.
	CloseDepartedGrant(grant region.Grant)
	// NotePassedCaller takes a start behind the open gate. It closes the caller's earlier grant, if that has no tracked process.
	NotePassedCaller(caller CallerRecord)
	// ForgetCaller follows the exit of a caller that may have passed the open gate.
	ForgetCaller(caller CallerRecord)
	// MatchCallers takes the result of each change of the gated instances that count behind the open gate. It gives those
	// without an open grant the passed callers at which to probe them.
	MatchCallers(rows []region.InstanceState)
	// ClaimAddress ends the unidentified callers whose endpoint a new one has.
	ClaimAddress(caller CallerRecord)
	// ListCallerIDs returns those of the adopted records.
	ListCallerIDs() map[region.InstanceID]string
}

var _ GatedRunner = (*Supervisor)(nil)

var errCallerGone = errors.New("the caller has gone")

// CallerRecord is what an agent saves of a caller. Address and Port, if set, replace those of the plan.
type CallerRecord struct {
	Service string     `json:"service,omitempty"`
	ID      string     `json:"id"`
	Address netip.Addr `json:"address,omitzero"`
	Port    uint16     `json:"port,omitempty"`
	// HostPorts restricts the instances that the caller fits.
	HostPorts manifest.HostPorts `json:"host_ports,omitempty"`

	// These are of a pod. Probes is a podprobe.Pod.
	UID       string    `json:"uid,omitempty"`
	Cgroup    PodCgroup `json:"cgroup,omitempty"`
	OwnerKind string    `json:"owner_kind,omitempty"`
	Probes    string    `json:"probes,omitempty"`
	// Process is set if the call executes the command, and otherwise Parent, which may be a start script.
	Process Process `json:"process,omitzero"`
	Parent  Process `json:"parent,omitzero"`

	// Sandbox is of a pod without a Cgroup, and Revision of one that the policy of the third release has admitted.
	Sandbox  Sandbox `json:"sandbox,omitzero"`
	Revision string  `json:"revision,omitempty"`
}

// isSameCaller lets a notice without a UID, such as an operator's, name any pod.
func (c CallerRecord) isSameCaller(other CallerRecord) bool {
	return c.ID == other.ID && strings.EqualFold(c.Service, other.Service) && (c.UID == other.UID || c.UID == "" || other.UID == "")
}

// isUnit reports whether a caller has the ID that lumen-wait.conf gives it.
func (c CallerRecord) isUnit() bool { return c.UID == "" && strings.HasSuffix(c.ID, ".service") }

// selectProbe takes the probe of the plan, or an earlier result.
func (c CallerRecord) selectProbe(declared manifest.Probe) manifest.Probe {
	if !declared.IsFromPod {
		return declared.SelectRevision(c.Revision)
	} else if c.isUnit() {
		return manifest.NewProbe(manifest.ProbeDefault)
	} else if own, err := podprobe.Parse(c.Probes, c.Address); err == nil {
		return own
	}
	return declared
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
	isUnit        bool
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
		callerID: r.Caller.ID, isUnit: r.Caller.isUnit(), latest: latest, isTracked: isGated && r.PID != 0, isStopResumed: isGated && r.KillAt != 0,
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
	s.updateCallers(func() { s.noteCalledTarget(s.getSpecs()[grant.Instance], caller.CallerRecord) })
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
	mayHaveEnded := a != nil && !hasFired(a.stopRequested) && !a.isSystemdUnit() && !a.gated.latest.hasKernelIdentity()
	s.mutex.Unlock()
	if mayHaveEnded {
		s.NoteCallerExit(grant)
	}
}

// noteRemovedStaticPod closes the grant of an instance that Lumen can neither start nor stop, once it has left its port behind
// the open gate. It is then observed, as after a reboot, and the plan can follow it.
func (a *attempt) noteRemovedStaticPod(failure error) {
	isGateOpen := a.supervisor.config.IsGateOpen
	isOnlyProbed := a.spec.Type == manifest.TypeExternal && len(a.spec.Command) == 0 && !a.canStop()
	if isOnlyProbed && a.record.Phase.IsUnready() && errors.Is(failure, unix.ECONNREFUSED) && isGateOpen != nil && isGateOpen() {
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
	case a.record.Caller.Cgroup != "" && !a.gated.latest.isSameCaller(call.caller.CallerRecord): // the grant closes when its pod ends
	case a.record.WasReady:
		a.gated.finalPhase = region.PhaseExited
	// The ledger may have released the start_watts of an adopted grant (P2), and a join is a start (P1).
	case !call.mayJoin || a.record.Phase != region.PhaseStarting || a.gated.isTracked != (call.caller.pid != 0) || a.checkPreconditions() != nil:
		a.gated.finalPhase = region.PhaseReturned
	case call.caller.Probes != a.record.Caller.Probes || call.caller.Revision != a.record.Caller.Revision: // the attempt has its first caller's probe
		a.gated.finalPhase = region.PhaseReturned
	default:
		a.record.Caller = call.caller.CallerRecord
		a.supervisor.updateCallers(func() {
			a.gated.latest = call.caller.CallerRecord
			a.gated.latest.Service = a.spec.ServiceName
		})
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
