package manifest

import (
	"net/netip"
	"os"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

var (
	// The samples are words that YAML gives a meaning of its own.
	nameGenerator = rapid.OneOf(rapid.StringMatching(`[a-zA-Z0-9_][a-z0-9-]{0,4}(\.[a-z]{1,3})?`),
		rapid.SampledFrom([]string{"null", "No", "007", "1e3", "name"}))
	textGenerator = rapid.OneOf(rapid.StringMatching(`[^\x00=]{1,8}`),
		rapid.SampledFrom([]string{"<<", "~", "*a", "a: b", "a\nb", "--flag", "\u2028\u0085\ufeff"}))
	limitGenerator = rapid.IntRange(0, input.MaxCount)
)

func drawNames(t *rapid.T, minimum, maximum int) []string {
	return rapid.SliceOfNDistinct(nameGenerator, minimum, maximum, strings.ToLower).Draw(t, "names")
}

func drawWatts(t *rapid.T, maximum region.Milliwatts) region.Milliwatts {
	return region.Milliwatts(rapid.Int64Range(0, int64(maximum)).Draw(t, "watts"))
}

func drawDependencies(t *rapid.T, serviceCount int) (dependencies []Dependency) {
	for _, id := range rapid.SliceOfN(rapid.IntRange(-1, serviceCount-1), 0, 3).Draw(t, "targets") {
		dependencies = append(dependencies, Dependency{
			Service: region.ServiceID(id), // -1 converts to OrchestratorID
			Soft:    rapid.Bool().Draw(t, "soft"), MachineScope: rapid.Bool().Draw(t, "scope"),
		})
	}
	return dependencies
}

func drawProbe(t *rapid.T) Probe {
	probe := NewProbe(ProbeKind(rapid.SampledFrom(append([]string{""}, probeKinds...)).Draw(t, "kind")))
	switch probe.Kind {
	case ProbeHTTP:
		probe.Target = "/ready?full=1"
		if rapid.Bool().Draw(t, "options") {
			startup := NewProbe(ProbeTCP)
			startup.Port, startup.IsOnce, startup.InitialDelay = 81, true, inputtest.DrawDuration(t, 0)
			probe.NetworkOptions = NetworkOptions{
				Address: netip.IPv6Loopback(), SuccessDuration: inputtest.DrawDuration(t, 0), Also: []Probe{startup},
				UsesTLS: true, IsLikeKubelet: true, Headers: map[string]string{"X-Empty": "", "X-Token": "a: {b}, #c"},
			}
		}
	case ProbeGRPC:
		probe.Target = rapid.SampledFrom([]string{"", "orders.v1"}).Draw(t, "target")
	case ProbeExec:
		probe.Command = rapid.SliceOfN(textGenerator, 1, 3).Draw(t, "exec")
	case ProbeRunning:
		probe.Running = inputtest.DrawDuration(t, 0)
	}
	if rapid.Bool().Draw(t, "timing") {
		probe.Timeout, probe.Interval, probe.FailureThreshold = inputtest.DrawDuration(t, 1), inputtest.DrawDuration(t, 1), 7
	}
	return probe
}

func drawService(t *rapid.T, machineCount int) (service Service) {
	commandGenerator := rapid.SliceOfN(textGenerator, 0, 3)
	service.Launch = Launch{
		Command: commandGenerator.Draw(t, "command"), StopCommand: commandGenerator.Draw(t, "stop_command"),
		Env: rapid.MapOfN(textGenerator, textGenerator, 0, 2).Draw(t, "env"), Probe: drawProbe(t),
		User: rapid.SampledFrom([]string{"", "postgres", "1000:50", "010"}).Draw(t, "user"), WorkingDirectory: textGenerator.Draw(t, "working_directory"),
	}
	minimumPort, lastType := uint16(1), TypeExternal
	if service.Launch.Probe.Kind == ProbeDefault {
		minimumPort, lastType = 0, TypeOneshot
	}
	for _, machine := range rapid.SliceOfN(rapid.IntRange(0, machineCount-1), 0, 5).Draw(t, "machines") {
		service.Instances = append(service.Instances, Instance{region.MachineID(machine), rapid.Uint16Range(minimumPort, 2).Draw(t, "port")})
	}
	startWatts := drawWatts(t, input.MaxWatts)
	service.Policy = Policy{
		Type:     ServiceType(rapid.IntRange(0, int(lastType)).Draw(t, "type")),
		MinReady: rapid.IntRange(1, max(1, len(service.Instances))).Draw(t, "min_ready"),
		Priority: rapid.IntRange(0, LowestPriority).Draw(t, "priority"), StartWatts: startWatts, RunWatts: drawWatts(t, startWatts),
		Warmup: inputtest.DrawDuration(t, 0), StartEstimate: inputtest.DrawDuration(t, 0), StartTimeout: inputtest.DrawDuration(t, 0),
		StopTimeout: inputtest.DrawDuration(t, 0), SoftTimeout: inputtest.DrawDuration(t, 0),
		MaxAttempts: limitGenerator.Draw(t, "max_attempts"), MaxStarts: limitGenerator.Draw(t, "max_starts"),
		MaxDependentStarts: limitGenerator.Draw(t, "max_dependent_starts"),
		MaxDependentLoad:   limitGenerator.Draw(t, "max_dependent_load"),
		StartTogether:      StartTogether(rapid.IntRange(0, int(TogetherAll)).Draw(t, "start_together")),
	}
	return service
}

func drawManifest(t *rapid.T) *Manifest {
	drawn := &Manifest{Region: nameGenerator.Draw(t, "region")}
	drawDomain := func(minimum region.DomainID) region.DomainID {
		return region.DomainID(rapid.IntRange(int(minimum), len(drawn.Domains)-1).Draw(t, "domain"))
	}
	for _, name := range drawNames(t, 1, 4) {
		drawn.Domains = append(drawn.Domains, Domain{Name: name, Parent: drawDomain(region.NoDomain), Budget: drawWatts(t, input.MaxWatts)})
	}
	address := netip.MustParseAddr(rapid.SampledFrom([]string{"127.1.0.0", "::1", "fd00::"}).Draw(t, "address"))
	for _, name := range drawNames(t, 1, 4) {
		address = address.Next()
		drawn.Machines = append(drawn.Machines, Machine{name, address, drawDomain(0), drawWatts(t, input.MaxWatts), limitGenerator.Draw(t, "max_starts"), rapid.SampledFrom([]string{"", "gpu"}).Draw(t, "pool"), rapid.IntRange(0, 2).Draw(t, "spare_slots")})
	}
	for index, name := range drawNames(t, 3, 3) {
		drawn.Orchestrator.Nodes = append(drawn.Orchestrator.Nodes, Node{name, address, uint16(DefaultNodePort + 10*index), drawDomain(region.NoDomain)})
	}
	serviceNames := drawNames(t, 0, 4)
	drawn.Orchestrator.DependsOn = drawDependencies(t, len(serviceNames))
	for _, name := range serviceNames {
		service := drawService(t, len(drawn.Machines))
		service.Name, service.DependsOn = name, drawDependencies(t, len(serviceNames))
		drawn.Services = append(drawn.Services, service)
	}
	return drawn
}

func checkRoundTrip(t rapid.TB, directory string, expected *Manifest) {
	path, err := Write(directory, expected)
	inputtest.CheckErrors(t, err)
	actual, err := Load(path)
	inputtest.CheckErrors(t, err)
	inputtest.CheckEqual(t, expected, actual)
}

func TestLoadInvertsWrite(t *testing.T) {
	directory := t.TempDir()
	rapid.Check(t, func(t *rapid.T) { checkRoundTrip(t, directory, drawManifest(t)) })
}

func FuzzLoad(f *testing.F) {
	example, err := os.ReadFile("testdata/region.yaml")
	inputtest.CheckErrors(f, err)
	f.Add(string(example))
	f.Add(strings.Replace(minimalDocument, "{name: db, machines: [m1]}", "&db {name: db}, {<<: *db, name: web}", 1))
	f.Add(`{"version": 1, "orchestrator": {"nodes": [{"name": "n", "address": "::1"}]}, "services": [{"name": "a", "env": {"A": 1.10}}]}`)
	directory, outputDirectory := f.TempDir(), f.TempDir()
	inputtest.CheckErrors(f, os.CopyFS(directory, os.DirFS("testdata")))
	f.Fuzz(func(t *testing.T, document string) {
		if loaded, err := Load(inputtest.WriteFile(t, directory, "region.yaml", document)); err != nil {
			inputtest.CheckPrintable(t, err)
		} else {
			checkRoundTrip(t, outputDirectory, loaded)
		}
	})
}
