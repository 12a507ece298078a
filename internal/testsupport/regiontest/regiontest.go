// Package regiontest builds small regions for tests.
package regiontest

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// Header is the part of a manifest that precedes its domains.
const Header = `version: 1
region: test
orchestrator:
  nodes:
    - {name: ledger-1, address: 127.0.1.1}
    - {name: ledger-2, address: 127.0.1.2}
    - {name: ledger-3, address: 127.0.1.3}
`

// TwoMachines declares m1 and m2 in one domain with ample power.
const TwoMachines = `
domains: [{name: site, budget_watts: 1000}]
machines:
  - {name: m1, address: 127.1.0.1, domain: site}
  - {name: m2, address: 127.1.0.2, domain: site}
`

// CompilePlan returns the plan of the manifest that consists of Header and body.
func CompilePlan(t testing.TB, body string) *plan.Plan {
	t.Helper()
	path := filepath.Join(t.TempDir(), "region.yaml")
	if err := os.WriteFile(path, []byte(Header+body), 0o600); err != nil {
		t.Fatal(err)
	}
	declared, err := manifest.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	return plan.Compile(declared)
}

// FindInstance returns the ID of the instance SERVICE/INDEX, which must exist.
func FindInstance(compiled *plan.Plan, name string) region.InstanceID {
	serviceName, indexText, _ := strings.Cut(name, "/")
	service, found := compiled.FindService(serviceName)
	index, err := strconv.Atoi(indexText)
	if !found || err != nil {
		panic("no instance " + name)
	}
	return compiled.Services[service].Instances[index]
}
