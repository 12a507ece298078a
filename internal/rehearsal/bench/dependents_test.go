package bench

import (
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

// P1: the checker must detect a launch that precedes the record which opens its gate.
func TestLaunchesCountFromTheRecordThatOpensTheGate(t *testing.T) {
	config := Config{Region: workload.Options{Machines: 20, Seed: 1}, DependentCount: 3, Rate: 1000, Duration: time.Minute}
	declared, err := generateRegion(config)
	if err != nil {
		t.Fatal(err)
	}
	w := &worker{schedule: newSchedule(plan.Compile(declared), config), startTime: 1}
	dependent, dependency := region.InstanceID(len(w.plan.Instances)-1), declared.Services[len(declared.Services)-1].DependsOn[0].Service
	offset, _ := w.getGateOffset(dependent)
	if actual, expected := w.countReady(dependency, offset-1), declared.Services[dependency].MinReady-1; actual != expected {
		t.Errorf("ready count just before the gate opens = %d, expected %d", actual, expected)
	}
	w.noteLaunch(w.startTime.Add(offset-1), dependent)
	w.noteLaunch(w.startTime.Add(offset+time.Second), dependent)
	if w.samples.EarlyLaunchCount != 1 || !slices.Equal(w.samples.Launches, []time.Duration{time.Second}) {
		t.Errorf("%d early launches and the latencies %v, expected 1 and [1s]", w.samples.EarlyLaunchCount, w.samples.Launches)
	}
}
