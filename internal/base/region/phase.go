package region

// Grant is a committed authorization to start one instance.
type Grant struct {
	Instance   InstanceID
	Generation Generation
}

// InstanceState is the phase that one grant has reached on its machine.
type InstanceState struct {
	Grant
	Phase Phase
}

// Phase is a step in the life cycle of a grant.
type Phase uint8

// The numeric values are part of the wire and disk formats.
const (
	// PhaseIdle means that the instance has no open grant.
	PhaseIdle Phase = iota
	// PhaseStarting means granted and not yet ready. It draws start_watts.
	PhaseStarting
	// PhaseWarming means ready within its warmup. It draws start_watts.
	PhaseWarming
	// PhaseWarmingUnready means that probes fail within the warmup. It draws start_watts.
	PhaseWarmingUnready
	// PhaseRunning means ready after the warmup. It draws run_watts.
	PhaseRunning
	// PhaseUnready means that probes fail after the warmup. It draws run_watts.
	PhaseUnready
	// PhaseAdopted means that a restarted agent found the process alive and cannot tell whether it
	// is ready. The ledger keeps the phase that it has recorded.
	PhaseAdopted
	// PhaseCompleted means that a oneshot exited with status 0. It is ready until the next boot.
	PhaseCompleted
	// PhaseExited means that the process and its descendants ended, or that the launch failed.
	// Before readiness this is a failed attempt.
	PhaseExited
	// PhaseReturned means that the agent did not launch the grant, or has ended the start for an advisory preemption. It is no failed attempt.
	PhaseReturned
	// PhaseExitedAfterReady is how an agent reports the exit of an instance whose attempt had succeeded.
	// The report may replace that of the readiness, and the ledger must still count no failed attempt.
	PhaseExitedAfterReady
	// PhaseObserved means that an instance passes its probe without a grant, on a machine that has
	// been handed over.
	PhaseObserved
	// PhaseUnobserved is how an agent reports that such an instance fails its probe.
	PhaseUnobserved
	// PhaseExitedEarly is how an agent reports an exit soon after first readiness. It is a failed attempt.
	PhaseExitedEarly
	// PhaseUnreadyTimedOut is no step: in a report, it asks the ledger to stop an instance whose
	// unready_timeout has passed.
	PhaseUnreadyTimedOut
)

var phaseNames = [...]string{
	"idle", "starting", "warming", "warming_unready", "running", "unready", "adopted", "completed", "exited", "returned",
	"exited_after_ready", "observed", "unobserved", "exited_early", "unready_timed_out",
}

// IsValid reports whether p is a declared phase.
func (p Phase) IsValid() bool { return int(p) < len(phaseNames) }

// IsOpen reports whether the grant is open, so that a process may exist.
func (p Phase) IsOpen() bool { return p >= PhaseStarting && p <= PhaseAdopted }

// IsReady reports whether the phase carries a ready record.
func (p Phase) IsReady() bool {
	return p == PhaseWarming || p == PhaseRunning || p == PhaseCompleted || p == PhaseObserved
}

// IsUnready reports whether the instance was ready under its open grant, and now fails its probes.
func (p Phase) IsUnready() bool { return p == PhaseWarmingUnready || p == PhaseUnready }

// IsPastFirstReadiness reports whether the grant is open, and its instance is or has been ready.
func (p Phase) IsPastFirstReadiness() bool { return p >= PhaseWarming && p <= PhaseUnready }

// IsObservation reports whether the phase is a probe result that belongs to no grant.
func (p Phase) IsObservation() bool { return p == PhaseObserved || p == PhaseUnobserved }

// DrawsStartWatts reports whether the phase is charged start_watts.
func (p Phase) DrawsStartWatts() bool { return p >= PhaseStarting && p <= PhaseWarmingUnready }

// String returns the name of the phase, or "invalid".
func (p Phase) String() string {
	if !p.IsValid() {
		return "invalid"
	}
	return phaseNames[p]
}
