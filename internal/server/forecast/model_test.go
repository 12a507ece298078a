package forecast

import (
	"math"
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

func TestShardsGiveTheSameQueues(t *testing.T) {
	declared, _, err := workload.Generate(workload.Options{Machines: 2500, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	compiled := plan.Compile(declared)
	input, shards := newColdStartInput(compiled), compiled.SplitServices()
	split, whole := newModel(input, shards).queues, newModel(input, [][]region.ServiceID{compiled.Order}).queues
	if len(shards) < 2 || split.startableCount != whole.startableCount {
		t.Fatalf("%d shards have %d startable instances, expected several with %d", len(shards), split.startableCount, whole.startableCount)
	}
	listLoads := func(q *queues) []load {
		machines := column.Map(q.machines, func(waiting machineLoad) load { return load{count: float64(waiting.count), work: waiting.seconds} })
		return slices.Concat(machines, q.dependencies, column.Map(q.drainDomains(), func(drain domainDrain) load { return drain.total }))
	}
	expectedLoads := listLoads(whole)
	for index, actual := range listLoads(split) {
		if expected := expectedLoads[index]; actual.count != expected.count || math.Abs(actual.work-expected.work) > 1e-9*expected.work {
			t.Fatalf("load %d is %+v, expected %+v", index, actual, expected)
		}
	}
}
