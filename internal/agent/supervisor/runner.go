// Package supervisor launches, probes, adopts and stops the instances of one machine.
package supervisor

import (
	"context"
	"log/slog"
	"net/netip"

	"lumen.example/lumen.git/internal/agent/instancedir"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// Spec is all that is needed to run one instance.
type Spec struct {
	ServiceName string
	Service     region.ServiceID
	Index       region.InstanceIndex
	Port        uint16
	Peers       string // the value of LUMEN_PEERS; empty unless the service has start_together
	// With InheritsDirectory, an earlier release used the directory that is named after DirectoryOwner.
	InheritsDirectory bool
	DirectoryOwner    region.InstanceID
	// Directory has the UID of the instance. A saved record names its directory instead.
	Directory instancedir.Request `json:"-"`
	manifest.Policy
	manifest.Launch

	DependencyNames  []string // of the services that a shutdown stops after this one
	HasChangedLaunch bool     // an earlier plan had another Launch
	IsRemoved        bool     `json:"-"` // from the active plan
}

// Config describes one machine to its Runner.
type Config struct {
	// Identity is unique to this machine of this cluster and survives the loss of Directory. It
	// separates the locks and processes of agents that share a kernel.
	Identity     string
	Directory    string // holds the runner's state, and each instance's log and data directory
	BootID       region.BootID
	Machine      region.MachineID
	MachineName  string
	Address      netip.Addr
	DiscoveryURL string
	Specs        map[region.InstanceID]Spec
	// DataDirectories is needed for Specs with UIDs. Open sets its Path and Logger.
	DataDirectories instancedir.Config
	// AgentDirectory, if set, is the parent of Directory and holds the agent's keys. A service with its
	// own user makes it searchable, and its other entries private.
	AgentDirectory string
	// Report receives each phase change after PhaseStarting, in order for each instance. It may
	// be called from any goroutine, also before the OpenFunc returns, and does not block.
	Report func(region.InstanceState)
	// IsLaunchBlocked is called as the last step before an instance starts, because a launch can wait long
	// for the disk. If it is set and returns true, the grant is returned. It is called again if the
	// execve has not begun within permitDuration, and never once it has.
	IsLaunchBlocked func(region.Grant) bool
	// AwaitLaunch, if set, comes before that return. It blocks for a bounded time, and reports whether to call IsLaunchBlocked again.
	AwaitLaunch func(context.Context, region.Grant) bool
	// IsGateOpen, if set, reports whether the normal scheduler may have restarted an external instance.
	IsGateOpen func() bool
	// GetStopStatus, if set, is called before an external instance's stop_command is repeated.
	GetStopStatus func(region.Grant) StopStatus
	// RecordStart, if set, is called between the first of those calls and the execve.
	RecordStart func(region.Grant)
	Logger      *slog.Logger
	// BaseGeneration is that of the plan of Specs. A closed grant below it without a spec is of a reclaimed instance.
	BaseGeneration region.Generation
}

// Runner runs instances. It owns their probes and their warmup, start and stop timers.
type Runner interface {
	Inspector
	// Launch starts one attempt and returns without waiting. A failed launch reports PhaseExited.
	Launch(grant region.Grant)
	// AdoptExternal takes the open grants of external instances that the ledger has kept and the
	// inventory lacks. It launches none: each is probed, or reported as PhaseReturned if it cannot
	// be running. It is called once, also without such grants, before the first Launch.
	AdoptExternal(grants []region.Grant)
	// SetSpecs replaces Config.Specs for later launches. It keeps every instance, and affects no attempt.
	SetSpecs(specs map[region.InstanceID]Spec)
	// Stop ends the attempt of grant, if that still runs, and returns without waiting.
	Stop(grant region.Grant)
	// Preempt is Stop, except that it spares an attempt that has been ready, and sends no SIGKILL without a start_timeout.
	Preempt(grant region.Grant)
	// AdvisePreemption sends one SIGTERM to a daemon that has neither been ready nor extended its timeout. If that then
	// exits before it is ready, it reports PhaseReturned.
	AdvisePreemption(grant region.Grant)
	// Observe replaces the set of instances that are probed without an attempt. They are never
	// signaled, and report PhaseObserved or PhaseUnobserved with generation 0.
	Observe(instances []region.InstanceID)
	// Recheck examines every instance again. Its result is closed once those that have exited or fail
	// a probe have been reported.
	Recheck() <-chan struct{}
	// RecheckConfirmed is Recheck for a machine that is not suspended. It does not wait for a slow probe
	// whose instance can still be withdrawn within its bound.
	RecheckConfirmed() <-chan struct{}
	// Close ends supervision and leaves the instances running.
	Close() error
}

// OpenFunc opens a Runner. The inventory has the newest known grant of each instance that an
// earlier agent process launched in this boot. It omits no grant with a live process.
type OpenFunc func(Config) (runner Runner, inventory []region.InstanceState, err error)
