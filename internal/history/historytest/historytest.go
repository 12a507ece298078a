// Package historytest builds small regions and histories from text, for tests.
package historytest

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

const manifestPrefix = `version: 1
region: test
orchestrator:
  nodes: [{name: n1, address: 127.0.1.1}, {name: n2, address: 127.0.1.2}, {name: n3, address: 127.0.1.3}]
domains:
  - {name: site, budget_watts: 150}
  - {name: left, parent: site, budget_watts: 100}
  - {name: right, parent: site, budget_watts: 100}
machines:
  - {name: m1, address: 127.1.0.1, domain: left, idle_watts: 10}
  - {name: m2, address: 127.1.0.2, domain: right}
  - {name: m3, address: 127.1.0.3, domain: right, max_starts: 1}
`

// LoadRegion returns a region of three machines with the given comma-separated YAML services, and its
// scenario with the given comma-separated YAML faults.
func LoadRegion(t testing.TB, services, faults string) (*manifest.Manifest, *scenario.Scenario) {
	t.Helper()
	writeFile := func(text string) string {
		path := filepath.Join(t.TempDir(), "input.yaml")
		if err := os.WriteFile(path, []byte(strings.ReplaceAll(text, "\t", " ")), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	declared, err := manifest.Load(writeFile(manifestPrefix + "services: [" + services + "]\n"))
	if err != nil {
		t.Fatal(err)
	}
	actual, err := scenario.Load(writeFile("version: 1\nfaults: ["+faults+"]\n"), declared)
	if err != nil {
		t.Fatal(err)
	}
	return declared, actual
}

var kinds = map[string]history.Kind{
	"start": history.ProcessStart, "ready": history.ProcessReady, "unready": history.ProcessUnready,
	"warm": history.ProcessWarm, "exit": history.ProcessExit, "boot": history.MachineBoot, "power_off": history.MachinePowerOff,
	"prepare": history.PreparationStart, "prepared": history.PreparationExit,
	"agent_fault": history.AgentFaultBegin, "agent_return": history.AgentFaultEnd,
	"node_fault": history.NodeFaultBegin, "node_return": history.NodeFaultEnd,
	"request_budget": history.BudgetRequested, "commit_budget": history.BudgetCommitted,
	"collapse": history.CollapseBegin, "recover": history.CollapseEnd, "thermal_trip": history.ThermalTrip, "rating": history.RatingChanged,
	"domain_off": history.DomainPowerOff, "domain_on": history.DomainPowerOn,
	"trip": history.BreakerTrip, "unexpected_exit": history.UnexpectedExit,
	"register": history.RegistrationSent, "accept": history.RegistrationAccepted, "grant": history.GrantReceived,
	"report": history.ReportSent, "acknowledge": history.ReportAcknowledged, "lookup": history.LookupCompleted,
	"apply": history.EntryApplied, "suspend": history.MachineSuspended, "confirm": history.MachineConfirmed,
	"control": history.ControlApplied, "stop": history.StopReceived, "foreign_start": history.ForeignStart, "foreign_exit": history.ForeignExit,
}

// ParseEvents reads statements of the form "SECONDS KIND[+KIND...] ARGUMENT...", separated by semicolons
// or line breaks. An argument is SERVICE/INDEX, a declared name, a phase, KEY=NUMBER or else the Detail.
// The generation and the nonce default to 1.
func ParseEvents(t testing.TB, declared *manifest.Manifest, text string) []history.Event {
	t.Helper()
	var events []history.Event
	for statement := range strings.Lines(strings.ReplaceAll(text, ";", "\n")) {
		words := strings.Fields(statement)
		if len(words) == 0 {
			continue
		}
		for name := range strings.SplitSeq(words[1], "+") {
			event := history.Event{Time: ToInstant(parseNumber(t, words[0])), Kind: kinds[name], Generation: 1, Nonce: 1}
			if event.Kind == history.LookupCompleted {
				event.Lookup = &history.Lookup{SendTime: event.Time, Answered: true}
			}
			for _, argument := range words[2:] {
				if key, value, isPair := strings.Cut(argument, "="); isPair {
					setField(t, &event, key, parseNumber(t, value))
				} else {
					setName(t, &event, declared, argument)
				}
			}
			events = append(events, event)
		}
	}
	return events
}

// ToInstant converts seconds since an origin of 0.
func ToInstant(seconds float64) clock.Instant { return clock.Instant(seconds * float64(time.Second)) }

func parseNumber(t testing.TB, text string) float64 {
	number, err := strconv.ParseFloat(text, 64)
	if err != nil {
		t.Fatal(err)
	}
	return number
}

func setName(t testing.TB, event *history.Event, declared *manifest.Manifest, argument string) {
	name, index, isInstance := strings.Cut(argument, "/")
	for phase := region.PhaseIdle; phase.IsValid(); phase++ {
		if phase.String() == name {
			event.Phase = phase
			return
		}
	}
	if id := slices.IndexFunc(declared.Services, func(service manifest.Service) bool { return service.Name == name }); id >= 0 {
		event.Service = region.ServiceID(id)
		if isInstance {
			original, number := history.SplitIndex(region.InstanceIndex(parseNumber(t, index)), len(declared.Services[id].Instances))
			event.Index, event.Machine = region.NewReplacementOrdinal(original, number), declared.Services[id].Instances[original].Machine
		}
	} else if id := slices.IndexFunc(declared.Machines, func(machine manifest.Machine) bool { return machine.Name == name }); id >= 0 {
		event.Machine = region.MachineID(id)
	} else if id := slices.IndexFunc(declared.Domains, func(domain manifest.Domain) bool { return domain.Name == name }); id >= 0 {
		event.Domain = region.DomainID(id)
	} else if isInstance {
		t.Fatalf("unknown instance %q", argument)
	} else {
		event.Detail = name
	}
}

func setField(t testing.TB, event *history.Event, key string, value float64) {
	switch key {
	case "generation":
		event.Generation = region.Generation(value)
	case "node":
		event.Node = region.NodeID(value)
	case "nonce":
		event.Nonce = region.Nonce(value)
	case "sequence":
		event.Sequence = region.Sequence(value)
	case "index":
		event.LedgerIndex = region.LedgerIndex(value)
		if event.Lookup != nil {
			event.Lookup.LedgerIndex = event.LedgerIndex
		}
	case "digest":
		event.Digest = uint64(value)
	case "watts":
		event.Budget = region.Milliwatts(value) * region.Watt
	case "delay":
		event.Delay = time.Duration(ToInstant(value))
	case "sent":
		event.Lookup.SendTime = ToInstant(value)
	case "age":
		event.Lookup.Age = time.Duration(ToInstant(value))
	case "lists":
		event.Lookup.Instances = append(event.Lookup.Instances, region.InstanceIndex(value))
		event.Lookup.ReadyCount++
	case "ready_count":
		event.Lookup.ReadyCount = int(value)
	default:
		t.Fatalf("unknown key %q", key)
	}
}
