// Package drill rehearses a cold start on one host, with every ledger node and agent as its own
// process. docs/drill.md describes what it does, and journal/drill-event-transport.md why.
package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify"
	"lumen.example/lumen.git/internal/scheduler"
)

// The range of Config.Speed.
const (
	minSpeed clock.Speed = 0.01
	maxSpeed clock.Speed = 1_000_000
)

// Config describes one drill. Only Manifest is required.
type Config struct {
	Manifest *manifest.Manifest
	Scenario *scenario.Scenario
	Speed    clock.Speed // 0 means 1
	Policy   scheduler.Policy
	// DisabledInferences is as in scheduler.Config.
	DisabledInferences ledger.Inferences
	Services           child.ServiceMode // "" means child.FakeServices
	// SingleThreadedFakes makes a fake take 1 PID instead of about 4. It is off because it relies on
	// details of the Go runtime; turn it on for a region that the PID limit refuses
	// (journal/drill-fake-processes.md).
	SingleThreadedFakes bool
	// AgentsPerProcess above 1 needs inline instances. 0 means 1, or 1,000 for inline instances in a
	// region that the host's limits would otherwise refuse.
	AgentsPerProcess int
	AgentOptions     agent.Options
	// TwoAgentThreads gives each shared process a second thread in the timed run, which shortens the
	// tail of launch and lookup latency. It is off because it takes 30% more CPU time; turn it on
	// unless the agents saturate the host (journal/launch-latency.md).
	TwoAgentThreads bool
	// Directory receives the cluster and is kept. Without it the cluster is temporary.
	Directory string
	// Executable runs the ledger nodes, agents and fakes. The default is that of this process.
	Executable string
	// EmptyLedger starts from new disks instead of those of a running region whose power was cut.
	EmptyLedger bool
	// KeepsChecking leaves the checker running after Wait, for GetVerdict.
	KeepsChecking bool
	// MapAllAddresses moves addresses inside 127.0.0.0/8 to a free block too.
	MapAllAddresses bool
	// LedgerManifest makes a deliberately wrong run: the cluster obeys it, while the checker and the
	// breakers use Manifest. Both must declare the same machines and instances.
	LedgerManifest *manifest.Manifest
	// PlayableFaults has the actions and targets that a test will pass to PlayFault. It is needed for
	// faults of disks, launches and instances, for which a drill prepares at power-on.
	PlayableFaults []scenario.Fault
	// RunsFenceCommand runs the manifest's fence agent, as real services do, instead of answering for it.
	RunsFenceCommand bool
	// HeldServices finish no fake or inline start until ReleaseStarts, so that a test's fault cannot come late.
	HeldServices []region.ServiceID

	Trace, History io.Writer
	// The callbacks are called from the drill's goroutines, and must not call the Drill. Recorder
	// receives the events of the history.
	Recorder       history.Recorder
	ReportProgress func(line string) // each call replaces the previous line
	ReportAction   func(line string) // a fault, or another step of the drill
}

// normalize applies the defaults and validates the values.
func (c *Config) normalize() error {
	c.Speed, c.Services = cmp.Or(c.Speed, 1), cmp.Or(c.Services, child.FakeServices)
	c.LedgerManifest = cmp.Or(c.LedgerManifest, c.Manifest)
	if c.Scenario == nil {
		c.Scenario = scenario.NewDefault(c.Manifest)
	}
	for _, report := range []*func(string){&c.ReportProgress, &c.ReportAction} {
		if *report == nil {
			*report = func(string) {}
		}
	}
	if isInRange := c.Speed >= minSpeed && c.Speed <= maxSpeed; !isInRange {
		return fmt.Errorf("speed %v is outside the range %v to %.0f", c.Speed, minSpeed, maxSpeed)
	}
	if !slices.Contains([]child.ServiceMode{child.FakeServices, child.InlineServices, child.RealServices}, c.Services) {
		return fmt.Errorf("services mode %q is not one of fake, inline and real", c.Services)
	}
	isInline := c.Services == child.InlineServices
	if c.AgentsPerProcess < 0 || c.AgentsPerProcess > 1 && !isInline {
		return fmt.Errorf("--agents-per-process is %d; it must not be negative, and a value above 1 needs --services inline", c.AgentsPerProcess)
	}
	if c.AgentsPerProcess == 0 && isInline && checkLimits(*c, readHostLimits()) != nil {
		c.AgentsPerProcess = defaultAgentsPerProcess
	}
	for _, fault := range c.listPossibleFaults() {
		if c.AgentsPerProcess > 1 && fault.Action.AffectsSystemCalls() && !fault.HasNodeTarget() {
			return fmt.Errorf("%s: action %s on machines needs --agents-per-process 1, not %d", fault.Position, fault.Action, c.AgentsPerProcess)
		}
	}
	return nil
}

// Start creates a cluster, brings its disks to the state after a power cut, and returns when the
// power is back. ctx bounds only this call. The caller must call Close.
func Start(ctx context.Context, config Config) (*Drill, error) {
	if err := config.normalize(); err != nil {
		return nil, err
	}
	var cluster cluster
	err := cluster.create(ctx, config)
	if err == nil && !config.EmptyLedger {
		err = runFirstStart(ctx, &cluster, config)
	}
	if err == nil {
		err = cluster.saveNodeDisks()
	}
	var d *Drill
	if err == nil {
		d, err = powerOn(&cluster, config, false)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.close())
	}
	return d, nil
}

// Wait returns the result once the faults have been played and the region has recovered or stalled.
// The cluster keeps running, unmeasured. If ctx ends first, the trace and the history are complete
// up to then. Call it at most once.
func (d *Drill) Wait(ctx context.Context) (rehearsal.Result, error) {
	err := d.awaitEnd(ctx)
	if err == nil {
		d.awaitLedger(ctx)
	}
	result, finishErr := d.finish()
	return result, errors.Join(err, finishErr)
}

// GetVerdict returns the checker's report on the events that were recorded before the call.
func (d *Drill) GetVerdict() verify.Report {
	d.execute(d.monitor.flush)
	return d.monitor.getVerdict()
}

// Close kills every process of the drill and removes its temporary files. It is the last call.
func (d *Drill) Close() error { return errors.Join(d.powerOff(), d.cluster.close()) }
