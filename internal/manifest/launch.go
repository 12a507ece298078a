package manifest

import (
	"net/url"
	"slices"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/manifest/input"
)

var (
	probeKinds        = []string{string(ProbeTCP), string(ProbeHTTP), string(ProbeGRPC), string(ProbeExec), string(ProbeNotify), string(ProbeRunning)}
	probeOptionKeys   = slices.Concat(networkOptionKeys, []string{"timeout", "interval", "failure_threshold", "also"})
	probeKeys         = slices.Concat(probeKinds, probeOptionKeys, []string{"from_pod", "revisions"})
	revisionProbeKeys = slices.Concat(networkKinds, probeOptionKeys)
	booleanNames      = []string{"false", "true"}
)

// parseLaunch never quotes an argument, or the name or value of a variable, in an error.
func parseLaunch(record input.Record) Launch {
	launch := Launch{
		Command:     parseCommand(record, "command"),
		StopCommand: parseCommand(record, "stop_command"),
		Env:         parseEnvironment(record.Get("env")),
		Probe:       parseProbe(record.Get("probe"), probeKeys, parsePort(record.Get("port"), 0) != 0),
		User:        record.Get("user").ParseText(),
	}
	if launch.User != "" && !IsValidUser(launch.User) {
		record.Get("user").ReportInvalid("USER or USER:GROUP, each a name or a numeric ID")
	}
	if directory := record.Get("working_directory"); directory.IsSet() {
		launch.WorkingDirectory = directory.ParseSecret()
	}
	return launch
}

// IsValidUser reports whether text has the syntax of Launch.User.
func IsValidUser(text string) bool {
	isName := func(name string) bool {
		return name != "" && !strings.ContainsFunc(name, func(r rune) bool { return r <= ' ' || r == ':' || r == '/' })
	}
	user, group, hasGroup := strings.Cut(text, ":")
	return isName(user) && (!hasGroup || isName(group))
}

func parseCommand(record input.Record, key string) []string {
	var arguments []string
	for item := range record.Get(key).ParseList() {
		if len(arguments) == 0 && item.IsDeclared() && !item.IsSet() {
			item.Reportf("the first entry of %s is empty; expected an executable", key)
		}
		arguments = append(arguments, item.ParseSecret())
	}
	return arguments
}

func parseEnvironment(mapping input.Value) map[string]string {
	var environment map[string]string
	mapping.ParseEntries(func(key, value input.Value) {
		name := key.ParseSecret()
		if name == "" || strings.Contains(name, "=") {
			key.Reportf(`a variable name in env is empty or contains "="; expected NAME: value`)
			return
		}
		if environment == nil {
			environment = map[string]string{}
		}
		environment[name] = value.ParseSecret()
	})
	return environment
}

// parseProbe accepts a mapping with timing keys alone, which adjusts the default probe.
// isTCPByDefault means that the default probe is TCP for every instance.
func parseProbe(value input.Value, keys []string, isTCPByDefault bool) Probe {
	probe := NewProbe(ProbeDefault)
	if !value.IsSet() {
		return probe
	}
	record, _ := value.ParseRecord(keys...)
	probe.Kind = selectProbeKind(record, isTCPByDefault)
	switch argument := record.Get(string(probe.Kind)); probe.Kind {
	case ProbeHTTP:
		probe.Target = argument.ParseText()
		// The path is not quoted: its query may contain a token.
		if !IsValidProbePath(probe.Target) {
			argument.Reportf(`invalid http probe; expected a URL path that begins with "/", such as /ready`)
		}
	case ProbeGRPC:
		probe.Target = argument.ParseText()
	case ProbeExec:
		probe.Command = parseCommand(record, string(ProbeExec))
		if len(probe.Command) == 0 {
			argument.Reportf("exec probe has no argument list")
		}
	case ProbeRunning:
		probe.Running = argument.ParseDuration(0)
	}
	probe.Port = parsePort(record.Get("port"), 0)
	probe.NetworkOptions = parseNetworkOptions(record, probe.Kind)
	if probe.Port != 0 && !slices.Contains(networkKinds, string(probe.Kind)) {
		record.Get("port").Reportf("probe has a port, which needs tcp, http or grpc")
	}
	probe.Timeout = parsePositiveDuration(record.Get("timeout"), probe.Timeout)
	probe.Interval = parsePositiveDuration(record.Get("interval"), probe.Interval)
	probe.FailureThreshold = record.Get("failure_threshold").ParseInteger(1, input.MaxCount, probe.FailureThreshold)
	probe.IsFromPod = record.Get("from_pod").ParseChoice(booleanNames, 0) == 1
	record.Get("revisions").ParseEntries(func(name, entry input.Value) {
		if !name.IsSet() {
			name.Reportf("a name in revisions is empty; expected REVISION: PROBE")
			return
		}
		if probe.Revisions == nil {
			probe.Revisions = map[string]Probe{}
		}
		probe.Revisions[name.ParseText()] = parseProbe(entry, revisionProbeKeys, isTCPByDefault)
	})
	return probe
}

// IsValidProbePath reports whether path can be the Target of an HTTP probe.
func IsValidProbePath(path string) bool {
	_, err := url.ParseRequestURI(path)
	return err == nil && path[0] == '/'
}

func selectProbeKind(record input.Record, isTCPByDefault bool) ProbeKind {
	selected, disabled := ProbeDefault, ProbeDefault
	for _, key := range probeKinds {
		switch kind, argument := ProbeKind(key), record.Get(key); {
		case argument.IsBlank() && (kind != ProbeTCP || !isTCPByDefault): // as null, it would select another kind
			disabled = kind
		case !argument.IsDeclared():
		case !argument.IsSet() && kind != ProbeGRPC: // "" names the whole server in gRPC health checks
			disabled = kind
		case (kind == ProbeTCP || kind == ProbeNotify) && argument.ParseChoice(booleanNames, 1) == 0:
			disabled = kind
		case selected != ProbeDefault:
			argument.Reportf("probe has both %s and %s; expected one", selected, kind)
		default:
			selected = kind
		}
	}
	if selected == ProbeDefault && disabled != ProbeDefault {
		record.Get(string(disabled)).Reportf("probe selects no check, since %s is false or empty; expected one of %s",
			disabled, strings.Join(probeKinds, ", "))
	}
	return selected
}

func parsePositiveDuration(value input.Value, fallback time.Duration) time.Duration {
	duration := value.ParseDuration(fallback)
	if duration == 0 {
		value.ReportInvalid("a duration above 0s")
	}
	return duration
}

// checkProbe validates the probe against the type and the instances of its service.
func checkProbe(value input.Value, service *Service) {
	switch kind := service.Launch.Probe.Kind; kind {
	case ProbeTCP, ProbeHTTP, ProbeGRPC:
		if index := slices.IndexFunc(service.Instances, service.lacksProbePort); index >= 0 {
			value.Reportf("%s probe needs a port, and instance %d of service %.80q has none; set port on the service or in instances_file",
				kind, index, service.Name)
		}
	case ProbeDefault:
		if service.Type == TypeExternal && len(service.Launch.Command) > 0 {
			value.Reportf("external service %.80q has a command and must declare its probe: one of %s",
				service.Name, strings.Join(probeKinds, ", "))
		}
	}
}

// lacksProbePort is false for a gated service, whose lumen wait may give a port.
func (s *Service) lacksProbePort(instance Instance) bool {
	probe := &s.Launch.Probe
	return instance.Port == 0 && probe.Port == 0 && s.Type != TypeGated && probe.Kind != ProbeDefault && probe.UsesPort()
}

// UsesPort reports whether the probe connects to a port, if the instance has one.
func (p Probe) UsesPort() bool {
	return p.Kind == ProbeDefault || p.Kind == ProbeTCP || p.Kind == ProbeHTTP || p.Kind == ProbeGRPC
}
