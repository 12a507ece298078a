package target

import (
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestParseResolvesNamesAndReportsAmbiguity(t *testing.T) {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+`
services: [{name: DB, machines: [m1, m2]}, {name: m2, machines: [m1]}, {name: region, machines: [m1]}]`)
	for text, expected := range map[string]struct {
		text          string
		instanceCount int
	}{
		"db":          {"service/DB", 2},
		"db/1":        {"DB/1", 1},
		"M1":          {"machine/m1", 3},
		"site":        {"domain/site", 4},
		"machine/m2":  {"machine/m2", 1},
		"region/test": {"region", 4},
		"m2":          {text: `"m2" is ambiguous; write machine/m2 or service/m2`},
		"region":      {text: `"region" is ambiguous; write region/test or service/region`},
		"db/2":        {text: `"db/2" names no region, domain, machine, service or instance; the instances of DB are DB/0 to DB/1`},
		"dbb/0":       {text: `"dbb/0" names no region, domain, machine, service or instance; nearest service is "DB"`},
		"absent":      {text: `"absent" names no region, domain, machine, service or instance`},
		"":            {text: `"" names no region, domain, machine, service or instance`},
	} {
		parsed, err := Parse(compiled, text, Region, Domain, Machine, Service, Instance)
		actual, instanceCount := parsed.Format(compiled), len(slices.Collect(parsed.ListInstances(compiled)))
		if err != nil {
			actual, instanceCount = err.Error(), 0
		}
		if actual != expected.text || instanceCount != expected.instanceCount {
			t.Errorf("Parse(%q) = %s with %d instances, expected %+v", text, actual, instanceCount, expected)
		}
	}
}
