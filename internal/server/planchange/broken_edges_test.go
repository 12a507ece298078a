package planchange

import (
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestApplyBreaksEdgesByRecordedDurations(t *testing.T) {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+`
services:
  - {name: a, machines: [m1], depends_on: [{service: b, kind: soft}]}
  - {name: b, machines: [m1], depends_on: [{service: a, kind: soft}]}
  - {name: above-a, machines: [m1], depends_on: [a]}
  - {name: above-b, machines: [m1], depends_on: [b]}`)
	launches := datadir.Launches{}
	for id := range region.ServiceID(len(compiled.Services)) {
		launches[id] = manifest.Launch{Probe: manifest.NewProbe(manifest.ProbeDefault)}
	}
	active := datadir.NewPlanFiles(compiled, launches)
	bundle, err := active.BuildBundle()
	if err != nil {
		t.Fatal(err)
	}
	base := Base{State: ledger.NewState(compiled), Active: active, Cluster: &datadir.Cluster{}}
	request := &client.PlanChange{Manifest: &client.CompiledManifest{Plan: bundle.Plan, Launches: bundle.Launches}}
	if change, err := Prepare(base, request, 1); err != nil || change.Next != nil {
		t.Fatalf("without records, Prepare = %+v, %v; expected no change", change, err)
	}

	second := compiled.BrokenEdges[0].To
	slow := second + 2
	base.State.Apply(1, 1, &ledger.Batch{TermStart: ledger.TermStartCold})
	base.State.Apply(2, 1, &ledger.Batch{Durations: []ledger.StartDuration{{Service: slow, Estimate: compiled.Services[slow].StartEstimate, Mean: 5 * time.Minute}}})
	change, err := Prepare(base, request, 1)
	if err != nil || change.Next == nil {
		t.Fatalf("with a record, Prepare = %+v, %v; expected a new plan", change, err)
	}
	if expected := []plan.Edge{{From: second, To: 1 - second, Soft: true}}; !slices.Equal(change.Next.BrokenEdges, expected) {
		t.Errorf("broken edges = %v, expected %v", change.Next.BrokenEdges, expected)
	}
}
