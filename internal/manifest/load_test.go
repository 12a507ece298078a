package manifest

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

const minimalDocument = `version: 1
orchestrator: {nodes: [{name: n1, address: 127.0.1.1}]}
domains: [{name: site, budget_watts: 100}]
machines: [{name: m1, address: 127.1.0.1, domain: site}]
services: [{name: db, machines: [m1]}]
`

// loadEdited loads minimalDocument with the first occurrence of original replaced.
func loadEdited(t *testing.T, original, replacement string) (*Manifest, error) {
	return Load(inputtest.WriteFile(t, t.TempDir(), "region.yaml", strings.Replace(minimalDocument, original, replacement, 1)))
}

func TestLoadReadsEveryField(t *testing.T) {
	actual, err := Load("testdata/region.yaml")
	inputtest.CheckErrors(t, err)
	address, defaultLaunch, disks := netip.MustParseAddr, Launch{Probe: NewProbe(ProbeDefault)}, NewPolicy()
	disks.Type, disks.StartWatts, disks.RunWatts = TypeOneshot, 12_000, 12_000
	inputtest.CheckEqual(t, &Manifest{
		Region: "luvara-1",
		Orchestrator: Orchestrator{
			Nodes: []Node{
				{"ledger-1", address("127.1.0.1"), 7400, region.NoDomain},
				{"ledger-2", address("127.1.0.1"), 7500, region.NoDomain},
				{"ledger-3", address("fd00::3"), 7400, 0},
			},
			DependsOn: []Dependency{{Service: 1, Soft: true}},
		},
		Domains: []Domain{{Name: "pd-001", Parent: 1, Budget: 45_000_500}, {Name: "site", Parent: region.NoDomain, Budget: 12e9}},
		Machines: []Machine{
			{"m1", address("127.1.0.1"), 0, 1005, 8, "", DefaultSpareSlots}, {"m2", address("127.1.0.2"), 0, 110_500, 8, "", DefaultSpareSlots},
			{"m3", address("127.1.0.3"), 1, 1_250_250, 0, "", DefaultSpareSlots}, {"m4", address("fd00::4"), 1, 95_000, 0, "", DefaultSpareSlots},
		},
		Services: []Service{
			{
				Name: "Orders-DB",
				Policy: Policy{
					Type: TypeExternal, MinReady: 3, StartWatts: 40_000, RunWatts: 6000, Warmup: time.Minute,
					StartEstimate: 45 * time.Second, StartTimeout: 10 * time.Minute, StopTimeout: 150 * time.Second,
					MaxAttempts: 5, MaxStarts: 4, MaxDependentStarts: 100, StartTogether: TogetherAll,
				},
				Launch: Launch{
					Command:     []string{"/usr/bin/orders-db", "0755", "1.10", "~", "no", "", "${LUMEN_ADDRESS}:${LUMEN_PORT}"},
					StopCommand: []string{"/usr/bin/orders-db", "--stop"},
					Env:         map[string]string{"UMASK": "0022", "EMPTY": ""},
					Probe:       Probe{Kind: ProbeHTTP, Target: "/ready", Timeout: time.Second, Interval: 10 * time.Second, FailureThreshold: 2},
				},
				DependsOn: []Dependency{{Service: 1}, {Service: 2, Soft: true, MachineScope: true}, {Service: OrchestratorID}},
				Instances: []Instance{{0, 5432}, {0, 5432}, {1, 5432}, {2, 5433}},
			},
			{Name: "dns", Policy: NewPolicy(), Launch: defaultLaunch, Instances: []Instance{{2, 53}, {3, 0}}},
			{Name: "disks", Policy: disks, Launch: defaultLaunch},
		},
	}, actual)
	inputtest.CheckEqual(t, "testdata/region.yaml:20", actual.Services[0].DependsOn[1].Position.String())
}

func TestLoadResolvesMinReady(t *testing.T) {
	for _, test := range []struct {
		field                   string
		instanceCount, expected int
	}{
		{"min_ready: null", 4, 2}, {"min_ready: null", 5, 3}, {"start_together: true", 4, 3}, {"start_together: all", 0, 1},
		{"min_ready: 7%", 100, 7}, {"min_ready: 67%", 3, 3}, {"min_ready: 66.6%", 3, 2}, {"min_ready: 0%", 3, 1},
		{"min_ready: 100%", 0, 1}, {"min_ready: 3", 0, 3},
	} {
		loaded, err := loadEdited(t, "[m1]", "["+strings.Repeat("m1,", test.instanceCount)+"], "+test.field)
		inputtest.CheckErrors(t, err)
		if actual := loaded.Services[0].MinReady; actual != test.expected {
			t.Errorf("MinReady with %q and %d instances = %d, expected %d", test.field, test.instanceCount, actual, test.expected)
		}
	}
}

func TestLoadRejectsInvalidServiceFieldsWithoutQuotingSecrets(t *testing.T) {
	for fields, expected := range map[string]string{
		"min_redy: 1":                            `unknown key "min_redy"; nearest valid key is "min_ready"`,
		"min_ready: 2":                           "min_ready 2 exceeds the instance count 1",
		"min_ready: 0":                           `invalid min_ready "0"`,
		"min_ready: 101%":                        "expected a percentage",
		"priority: 5":                            "from 0 to 4",
		"start_watts: 2, run_watts: 3":           "start_watts 2 is below run_watts 3",
		"warmup: 30":                             "expected a duration with a unit",
		"warmup: -1s":                            `invalid warmup "-1s"`,
		"port: 65536":                            `invalid port "65536"`,
		"type: deamon":                           `nearest valid value is "daemon"`,
		"depends_on: db":                         "depends_on must be a list",
		"depends_on: [orchestator]":              `nearest declared service is "orchestrator"`,
		"depends_on: [{kind: soft}]":             "missing value for service",
		"depends_on: [{service: db, kind: sof}]": `nearest valid value is "soft"`,
		"probe: {tcp: true}":                     "tcp probe needs a port",
		`probe: {grpc: ""}`:                      "grpc probe needs a port",
		"probe: {http: ready}, port: 1":          "invalid http probe",
		"probe: {tcp: false}":                    "probe selects no check",
		"probe: {notify: true, running: 1s}":     "probe has both notify and running",
		"probe: {interval: 0s}":                  "a duration above 0s",
		"probe: {exec: []}":                      "exec probe has no argument list",
		"type: external, command: [SECRET]":      "must declare its probe",
		"command: run SECRET":                    "command must be a list",
		`command: ["", SECRET]`:                  "the first entry of command is empty",
		"command: [run, {SECRET: SECRET}]":       "each entry of command must be a string",
		`command: [run, "SECRET\0"]`:             "contains a NUL character",
		"command: [run, *SECRET]":                "invalid YAML: alias of an undefined anchor",
		"command: [run, !SECRET x]":              "has a YAML tag",
		`user: "app:"`:                           "expected USER or USER:GROUP",
		"env: [A=SECRET]":                        "env must be a mapping",
		"env: {A=SECRET}":                        `contains "="`,
		"env: {A:SECRET}":                        "each entry of env must be a string",
		"env: {A: SECRET, A: SECRET}":            "duplicate key in env",
	} {
		_, err := loadEdited(t, "name: db", "name: db, "+fields)
		inputtest.CheckErrors(t, err, expected)
		if message := err.Error(); strings.Contains(message, "SECRET") || !strings.Contains(message, "region.yaml:5: ") {
			t.Errorf("error for %q = %s, expected line 5 and no secret", fields, message)
		}
	}
}

// MA10
func TestProbeKindWithoutAValueIsRefused(t *testing.T) {
	for _, kind := range probeKinds {
		port := "80"
		if kind == string(ProbeTCP) {
			port = "0"
		}
		_, err := loadEdited(t, "name: db", "name: db, port: "+port+", probe: {"+kind+": }")
		inputtest.CheckErrors(t, err, "region.yaml:5: probe selects no check, since "+kind+" is false or empty")
	}
	for probe, expected := range map[string]ProbeKind{"": ProbeDefault, "{http: null}": ProbeDefault, "{tcp: }": ProbeDefault, "{http: , tcp: true}": ProbeTCP} {
		loaded, err := loadEdited(t, "name: db", "name: db, port: 80, probe: "+probe)
		inputtest.CheckErrors(t, err)
		inputtest.CheckEqual(t, expected, loaded.Services[0].Launch.Probe.Kind)
	}
}

func TestNullProbeKindInJSONSelectsTheDefault(t *testing.T) {
	loaded, err := Load(inputtest.WriteFile(t, t.TempDir(), "region.json",
		`{"version": 1, "orchestrator": {"nodes": [{"name": "n1", "address": "127.0.1.1"}]}, "services": [{"name": "db", "probe": {"http": null}}]}`))
	inputtest.CheckErrors(t, err)
	inputtest.CheckEqual(t, ProbeDefault, loaded.Services[0].Launch.Probe.Kind)
}

func TestLoadRejectsInvalidTopology(t *testing.T) {
	domainChain := "100, parent: d0}"
	for level := range MaxDomainDepth {
		domainChain += fmt.Sprintf(", {name: d%d, parent: d%d, budget_watts: 1}", level, level+1)
	}
	domainChain += fmt.Sprintf(", {name: d%d, budget_watts: 1}", MaxDomainDepth)
	for _, test := range []struct{ original, replacement, expected string }{
		{"127.0.1.1", "ledger.example", "host names are not allowed"},
		{"127.1.0.1", "0.0.0.0", "expected a unicast address"},
		{"nodes: [", "nodes: [{name: n2, address: 127.0.1.2}, ", ":2: orchestrator has 2 nodes"},
		{"nodes: [", "nodes: [{name: n2, address: 127.0.1.1}, {name: n3, address: 127.0.1.3}, ", "duplicate address and port 127.0.1.1:7400"},
		{"orchestrator:", "#", "missing value for orchestrator"},
		{", budget_watts: 100", "", ":3: missing value for budget_watts"},
		{"100}", "100, parent: row}, {name: row, parent: SITE, budget_watts: 1}", `cycle: "site" -> "row" -> "site"`},
		{"100}", domainChain, "exceeds the nesting limit of 64"},
		{"domain: site", "domain: sight", `:4: unknown domain "sight"; nearest declared domain is "site"`},
		{"site}]", "site}, {name: M1, address: 127.1.0.2, domain: site}]", `duplicate machine name "M1"`},
		{"site}]", `site}, {name: m2, address: "::ffff:127.1.0.1", domain: site}]`, `duplicate address 127.1.0.1; machine "m1"`},
		{"name: db", "name: Orchestrator", "is reserved"},
		{"name: db", "name: ../db", `invalid name "../db"`},
		{"[m1]", "[" + strings.Repeat("m1,", 1001) + "], start_watts: 1e12", "above the limit of 1e+15"},
		// An unreadable file causes no further errors about what it would have declared.
		{"machines: [{", "machines_file: absent.csv #", "absent.csv: cannot read file: no such file"},
		{"[m1]}]", "[m1], min_ready: 2}]\ninstances_file: absent.csv", "absent.csv: cannot read file"},
	} {
		_, err := loadEdited(t, test.original, test.replacement)
		inputtest.CheckErrors(t, err, test.expected)
	}
}

func TestLoadListsErrorsOfEveryFileAndCountsTheRest(t *testing.T) {
	directory := t.TempDir()
	inputtest.WriteFile(t, directory, "instances.csv",
		"service,machine,port\n"+strings.Repeat("dv,m1,\n", 500)+strings.Repeat("db,m1,http\n", 500))
	_, err := Load(inputtest.WriteFile(t, directory, "region.yaml", minimalDocument+"instances_file: instances.csv\nregion: a b\nregoin: a"))
	inputtest.CheckErrors(t, err, slices.Concat(
		slices.Repeat([]string{`unknown service "dv"; nearest declared service is "db"`}, 3),
		slices.Repeat([]string{"invalid port"}, input.MaxErrorsPerFile-3),
		[]string{"region.yaml:7: invalid region", "region.yaml:8: unknown key", "and 900 more, 1002 errors in total"},
	)...)
}
