package manifest

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

func TestIDsAndFormerNamesSurviveBothWriters(t *testing.T) {
	directory := t.TempDir()
	inputtest.WriteFile(t, directory, "instances.csv", "service,machine,id\ndb,m1,\ndb,m1,007\n")
	document := strings.NewReplacer("domain: site}]", "domain: site, renamed_from: old}]",
		"machines: [m1]}]", "port: 5, machines: [m1, {machine: m1, port: 6, id: Primary}]}]\ninstances_file: instances.csv").Replace(minimalDocument)
	expected, err := Load(inputtest.WriteFile(t, directory, "region.yaml", document))
	inputtest.CheckErrors(t, err)
	inputtest.CheckEqual(t, []Instance{{0, 5}, {0, 6}, {0, 5}, {0, 5}}, expected.Services[0].Instances)
	inputtest.CheckEqual(t, map[region.InstanceIndex]string{1: "primary", 3: "007"}, expected.Services[0].InstanceIDs)
	inputtest.CheckEqual(t, map[region.MachineID]string{0: "old"}, expected.FormerMachineNames)

	var inline strings.Builder
	inputtest.CheckErrors(t, expected.WriteYAML(&inline))
	tablesPath, err := Write(filepath.Join(directory, "tables"), expected)
	inputtest.CheckErrors(t, err)
	for _, path := range []string{tablesPath, inputtest.WriteFile(t, directory, "inline.yaml", inline.String())} {
		actual, err := Load(path)
		inputtest.CheckErrors(t, err)
		inputtest.CheckEqual(t, expected, actual)
	}
}

func TestLoadRejectsInvalidIDsAndFormerNames(t *testing.T) {
	const secondMachine = ", renamed_from: old}, {name: m2, address: 127.1.0.2, domain: site, renamed_from: "
	for _, test := range []struct{ original, replacement, expected string }{
		{"[m1]", "[{machine: m1, id: a}, {machine: m1, id: A}]", `region.yaml:5: duplicate id "a" in service "db"; first declared at`},
		{"[m1]", "[{machine: m1, id: a/b}]", `region.yaml:5: invalid id "a/b"`},
		{"[m1]", "[{machine: m1, id: [a]}]", "region.yaml:5: "},
		{"[m1]", "[{id: a}]", "region.yaml:5: "},
		{"[m1]", "[{machine: m1, service: db}]", `region.yaml:5: unknown key "service"`},
		{"[m1]", "[{machine: m1, port: 65536}]", "region.yaml:5: "},
		{"domain: site}", "domain: site, renamed_from: M1}", `region.yaml:4: renamed_from "M1" names a machine that is still declared`},
		{"domain: site}", "domain: site" + secondMachine + "OLD}", `region.yaml:4: duplicate renamed_from "OLD"; machine "m1" already has it`},
		{"domain: site}", "domain: site, renamed_from: a b}", `region.yaml:4: invalid renamed_from "a b"`},
	} {
		if _, err := loadEdited(t, test.original, test.replacement); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("Load() with %q = %v, expected %q", test.replacement, err, test.expected)
		} else {
			t.Log(err)
		}
	}
}
