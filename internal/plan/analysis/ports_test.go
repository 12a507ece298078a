package analysis

import (
	"testing"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

func TestTwoServicesProbedThroughOnePortAreRefused(t *testing.T) {
	for _, testCase := range []struct {
		ports     [2]plan.Ports
		isRefused bool
	}{
		{[2]plan.Ports{{9090}, {5000, 9090}}, true},
		{[2]plan.Ports{{5000, 9090}, {5001, 9090}}, true},
		{[2]plan.Ports{{5000, 9090}, {5000, 9091}}, false},
	} {
		declared, _ := generateRegion(t, workload.Options{Machines: 200})
		for index, ports := range testCase.ports {
			service := &declared.Services[index]
			service.Type, service.Instances = manifest.TypeDaemon, []manifest.Instance{{Port: ports[0]}}
			service.Launch.Probe = manifest.Probe{Kind: manifest.ProbeTCP, Port: ports[1]}
		}
		conflicts := FindPortConflicts(declared, plan.Compile(declared))
		if err := conflicts.CheckProbes(); len(conflicts) == 0 || (err != nil) != testCase.isRefused {
			t.Errorf("ports %v: conflicts = %v, error = %v; expected isRefused=%t", testCase.ports, conflicts, err, testCase.isRefused)
		}
	}
}
