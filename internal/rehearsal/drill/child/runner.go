package child

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/drill/fake"
	"lumen.example/lumen.git/internal/rehearsal/drill/ipc"
)

// openRunner is the supervisor.OpenFunc of a drill's agents.
func (l *link) openRunner(config supervisor.Config) (supervisor.Runner, []region.InstanceState, error) {
	config.Identity = FormatIdentity(l.runtimeDirectory, config.Machine)
	switch l.settings.Services {
	case InlineServices:
		return l.openInlineRunner(config)
	case RealServices:
		return l.openRealRunner(config)
	default:
		return l.openFakeRunner(config)
	}
}

// adaptSpec converts the durations of spec to clock time, except the timeout of a single probe. For fake
// services it replaces the command.
func (l *link) adaptSpec(compiled *plan.Plan, machine region.MachineID, instance region.InstanceID, spec *supervisor.Spec) {
	for _, duration := range []*time.Duration{&spec.Warmup, &spec.StartTimeout, &spec.StopTimeout, &spec.Prepare.Timeout, &spec.Probe.Running, &spec.Probe.Interval} {
		*duration = l.settings.Speed.ToClock(*duration)
	}
	if l.settings.IsUntimed {
		spec.Warmup, spec.StartTimeout, spec.Prepare.Timeout = 0, 0, 0
	}
	if l.settings.Services != FakeServices {
		return
	}
	command := fake.Command{
		Name: compiled.FormatInstance(instance), Instance: instance, Service: spec.Service, IsOneshot: spec.Type == manifest.TypeOneshot,
		AgentAddress: compiled.Machines[machine].Address.As4(), DiscoveryPort: discovery.DefaultHTTPPort,
		IsModelled: l.settings.IsModelled, Lookups: l.settings.Lookups[spec.Service],
	}
	for _, id := range compiled.Services[spec.Service].Dependencies {
		if edge := compiled.Edges[id]; !edge.Soft && compiled.Services[edge.To].Type != manifest.TypeOneshot {
			command.Dependencies = append(command.Dependencies, fake.Dependency{Service: edge.To, Name: compiled.Services[edge.To].Name})
		}
	}
	probe := manifest.NewProbe(manifest.ProbeNotify)
	if l.mayFailProbes(instance, spec.Service) && spec.Type != manifest.TypeOneshot { // only a repeated probe finds a hang
		probe = spec.Probe
		probe.Kind, probe.Command = manifest.ProbeExec, command.BuildProbeArguments(l.settings.Executable)
	}
	spec.Launch = manifest.Launch{
		Command: command.BuildArguments(l.settings.Executable), Probe: probe,
		Env: fake.BuildEnvironment(l.runtimeDirectory, l.settings.SingleThreadedFakes),
	}
	if spec.Prepare.IsDeclared && !instance.IsReplacement() {
		command.Name, command.Instance, command.Dependencies = command.Name+"(prepare)", instance.PreparationID(), nil
		spec.PrepareCommand = command.BuildArguments(l.settings.Executable)
	}
	if spec.Type.HasOtherSupervisor() {
		spec.Type = manifest.TypeDaemon // a drill has no other supervisor
	}
}

func (l *link) mayFailProbes(instance region.InstanceID, service region.ServiceID) bool {
	return l.table.GetInstance(instance).IsFaultTarget || l.table.Services[service].MayFailProbes
}

// openFakeRunner returns the production supervisor, whose commands adaptSpec has replaced by fakes.
func (l *link) openFakeRunner(config supervisor.Config) (supervisor.Runner, []region.InstanceState, error) {
	report := config.Report
	config.Report = func(state region.InstanceState) {
		if state.Phase == region.PhaseExited || state.Phase == region.PhaseReturned { // a fake cannot record its death by a signal
			l.pipe.Send(ipc.Header{Kind: ipc.KindReportedExit, State: state}, nil)
		}
		report(state)
	}
	runner, inventory, err := supervisor.Open(config)
	if err != nil {
		return nil, nil, err
	}
	l.recordVanishedProcesses(config, inventory, ipc.KindReportedExit)
	return &placingRunner{runner.(*supervisor.Supervisor), l.newPlacer(config)}, inventory, nil
}

// recordVanishedProcesses sends the exit of each process that the drill holds to be live and that a
// new agent has not found.
func (l *link) recordVanishedProcesses(config supervisor.Config, inventory []region.InstanceState, kind ipc.Kind) {
	for _, instance := range l.listHosted(config) {
		state, spec := l.table.GetHostedState(instance, config.Machine), config.Specs[instance]
		isAdopted := func(found region.InstanceState) bool { return found.Grant == state.Grant && found.Phase.IsOpen() }
		if state.Phase.IsOpen() && !spec.Type.HasOtherSupervisor() && !slices.ContainsFunc(inventory, isAdopted) {
			state.Phase = region.PhaseExited
			l.pipe.Send(ipc.Header{Kind: kind, State: state}, nil)
		}
	}
}

// realRunner is the production supervisor. Real commands record nothing, so it records what it does.
type realRunner struct {
	*placingRunner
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
	return realRunner{&placingRunner{runner.(*supervisor.Supervisor), l.newPlacer(config)}, l}, inventory, nil
}

func (r realRunner) Launch(grant region.Grant) {
	r.placeInstance(grant.Instance)
	r.link.recordState(region.InstanceState{Grant: grant, Phase: region.PhaseStarting})
	r.Supervisor.Launch(grant)
}

func (l *link) recordState(state region.InstanceState) {
	l.pipe.Send(ipc.Header{Kind: ipc.KindPhase, State: state}, nil)
}
