package manifest

import (
	"testing"

	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

// LM1
func TestEntityWithOwnInstancesGetsNoReplaceFromPods(t *testing.T) {
	const header = "version: 1\ndomains: [{name: a, budget_watts: 100}]\n" +
		"machines: [{name: m1, address: 10.0.0.1, domain: a}, {name: m2, address: 10.0.0.2, domain: a}]\n"
	for entry, expected := range map[string]ReplacePolicy{
		"{name: db, command: [serve], machines: [m1]}": ReplaceNever,
		"{name: db, command: [serve]}":                 ReplaceAlways,
	} {
		imported := &Import{}
		service := imported.AddService("db", Position{})
		service.Replace, service.Placements = ReplaceAlways, []Placement{{Machine: "m2"}}
		merged, err := Merge(imported, inputtest.WriteFile(t, t.TempDir(), "base.yaml", header+"services: ["+entry+"]"))
		inputtest.CheckErrors(t, err)
		inputtest.CheckEqual(t, expected, merged.Services[0].Replace)
	}
}
