package agent

import (
	"testing"

	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

type adoptingRunner struct {
	supervisor.Runner
	specs map[region.Grant]supervisor.Spec
}

func (r adoptingRunner) GetAdoptedSpecs() map[region.Grant]supervisor.Spec { return r.specs }

func TestAdoptedGrantMustMatchThePlan(t *testing.T) {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+`
services:
  - {name: db, port: 5000, machines: [m1]}
  - {name: web, port: 6000, machines: [m2]}
`)
	compiled.BaseGeneration = region.Epoch(1).GetBaseGeneration() + 2
	for name, test := range map[string]struct {
		id          region.InstanceID
		epoch       region.Epoch
		service     string
		port        uint16
		hasConflict bool
	}{
		"same instance":                  {0, 0, "db", 5000, false},
		"its preparation":                {region.InstanceID(0).PreparationID(), 0, "db", 5000, false},
		"another service":                {0, 0, "web", 5000, true},
		"another port":                   {0, 0, "db", 5001, true},
		"another ID":                     {1, 0, "db", 5000, true},
		"reclaimed in this epoch":        {1, 1, "db", 5000, false},
		"replacement":                    {region.NewReplacementID(1, 1), 0, "web", 6000, false},
		"replacement of another service": {region.NewReplacementID(1, 1), 0, "cache", 6000, true},
	} {
		grant := region.Grant{Instance: test.id, Generation: test.epoch.GetBaseGeneration() + 1}
		runner := adoptingRunner{specs: map[region.Grant]supervisor.Spec{grant: {ServiceName: test.service, Port: test.port}}}
		if err := new(process).checkAdoptedInstances(&datadir.PlanFiles{Plan: compiled}, runner); (err != nil) != test.hasConflict {
			t.Errorf("%s: error = %v, expected a conflict: %t", name, err, test.hasConflict)
		}
	}
}
