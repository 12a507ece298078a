package measure

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestBoundAllowsAReplacementAfterAnAutomaticFence(t *testing.T) {
	declared := regiontest.LoadManifest(t, regiontest.TwoMachines+`  - {name: m3, address: 127.1.0.3, domain: site}
services: [{name: db, machines: [m1], replace: after_fence}]`)
	declared.Fencing.Command = []string{"true"}
	played := scenario.NewDefault(declared)
	played.Boot[0] = time.Hour
	if bound, expected := Analyze(topology.New(declared), played).Bound, manifest.DefaultReplaceAfter+30*time.Second; bound != expected {
		t.Errorf("Bound = %v, expected %v", bound, expected)
	}
}
