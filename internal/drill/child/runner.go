package child

import (
	"fmt"
	"os"
	"slices"
	"time"

	"lumen/internal/discovery"
	"lumen/internal/drill/fake"
	"lumen/internal/drill/ipc"
	"lumen/internal/manifest"
	"lumen/internal/region"
	"lumen/internal/supervisor"
)

// openRunner is the supervisor.OpenFunc of a drill's agents.
func (l *link) openRunner(config supervisor.Config) (supervisor.Runner, []region.InstanceState, error) {
	config.Identity = FormatIdentity(l.runtimeDirectory, config.Machine)
	scaled := make(map[region.InstanceID]supervisor.Spec, len(config.Specs))
	for instance, spec := range config.Specs {
		scaled[instance] = l.scaleSpec(spec)
	}
	config.Specs = scaled
	switch l.settings.Services {
	case InlineServices:
		return l.openInlineRunner(config)
	case RealServices:
		return l.openRealRunner(config)
	default:
		return l.openFakeRunner(config)
	}
}

// scaleSpec converts the durations of spec to clock time, except the timeout of a single probe.
// Without root, it also makes the instance run as the drill's user.
func (l *link) scaleSpec(spec supervisor.Spec) supervisor.Spec {
	for _, duration := range []*time.Duration{&spec.Warmup, &spec.StartTimeout, &spec.StopTimeout, &spec.Probe.Running, &spec.Probe.Interval} {
		*duration = l.settings.Speed.ToClock(*duration)
	}
	if os.Geteuid() != 0 {
		spec.User = ""
	}
	if l.settings.IsUntimed {
		spec.Warmup, spec.StartTimeout = 0, 0
	}
	return spec
}

// openFakeRunner returns the production supervisor, with every command replaced by a fake.
func (l *link) openFakeRunner(config supervisor.Config) (supervisor.Runner, []region.InstanceState, error) {
	environment := fake.BuildEnvironment(l.runtimeDirectory, l.settings.SingleThreadedFakes)
	for instance, spec := range config.Specs {
		command := fake.Command{
			Name: fmt.Sprintf("%s/%d", spec.ServiceName, spec.Index), Instance: instance, Service: spec.Service,
			IsOneshot: spec.Type == manifest.TypeOneshot, Dependencies: l.settings.Dependencies[spec.Service],
			AgentAddress: config.Address.As4(), DiscoveryPort: discovery.DefaultHTTPPort,
		}
		spec.Launch = manifest.Launch{
			Command: command.BuildArguments(l.settings.Executable), Env: environment, Probe: manifest.NewProbe(manifest.ProbeNotify),
		}
		if spec.Type == manifest.TypeExternal {
			spec.Type = manifest.TypeDaemon // a drill has no other supervisor
		}
		config.Specs[instance] = spec
	}
	report := config.Report
	config.Report = func(state region.InstanceState) {
		if state.Phase == region.PhaseExited { // a fake cannot record its death by a signal
			l.pipe.Send(ipc.Header{Kind: ipc.KindReportedExit, State: state}, nil)
		}
		report(state)
	}
	runner, inventory, err := supervisor.Open(config)
	if err == nil {
		l.recordVanishedProcesses(config, inventory, ipc.KindReportedExit)
	}
	return runner, inventory, err
}

// recordVanishedProcesses sends the exit of each process that the drill holds to be live and that a
// new agent has not found.
func (l *link) recordVanishedProcesses(config supervisor.Config, inventory []region.InstanceState, kind ipc.Kind) {
	for instance, spec := range config.Specs {
		state := l.table.GetState(instance)
		isAdopted := func(found region.InstanceState) bool { return found.Grant == state.Grant && found.Phase.IsOpen() }
		if state.Phase.IsOpen() && spec.Type != manifest.TypeExternal && !slices.ContainsFunc(inventory, isAdopted) {
			state.Phase = region.PhaseExited
			l.pipe.Send(ipc.Header{Kind: kind, State: state}, nil)
		}
	}
}

// realRunner is the production supervisor. Real commands record nothing, so it records what it does.
type realRunner struct {
	*supervisor.Supervisor
	link *link
}

func (l *link) openRealRunner(config supervisor.Config) (supervisor.Runner, []region.InstanceState, error) {
	report := config.Report
	config.Report = func(state region.InstanceState) {
		l.recordState(state)
		report(state)
	}
	runner, inventory, err := supervisor.Open(config)
	if err != nil {
		return nil, nil, err
	}
	for _, state := range inventory { // the previous agent may have saved a phase and not recorded it
		if state.Phase != region.PhaseStarting {
			l.recordState(state)
		}
	}
	l.recordVanishedProcesses(config, inventory, ipc.KindPhase)
	return realRunner{runner.(*supervisor.Supervisor), l}, inventory, nil
}

func (r realRunner) Launch(grant region.Grant) {
	r.link.recordState(region.InstanceState{Grant: grant, Phase: region.PhaseStarting})
	r.Supervisor.Launch(grant)
}

func (l *link) recordState(state region.InstanceState) {
	l.pipe.Send(ipc.Header{Kind: ipc.KindPhase, State: state}, nil)
}
