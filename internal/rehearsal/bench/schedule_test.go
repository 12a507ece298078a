package bench

import (
	"errors"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// P5: the checker must detect each kind of wrong or stale answer.
func TestCheckAnswerDetectsViolations(t *testing.T) {
	load := &schedule{
		plan: &plan.Plan{
			Services:  []plan.Service{{Name: "db", Instances: []region.InstanceID{0, 1, 2, 3}}, {Name: "web"}},
			Instances: []plan.Instance{{Index: 0}, {Index: 1}, {Index: 2}, {Index: 3}, {Service: 1}},
		},
		duration:       10 * time.Second,
		offsets:        []time.Duration{time.Second, 4 * time.Second, 9 * time.Second, 10 * time.Second, 0},
		serviceOffsets: [][]time.Duration{{time.Second, 4 * time.Second, 9 * time.Second}, {0}},
	}
	type instances = []region.InstanceID
	for name, test := range map[string]struct {
		offset   time.Duration
		answer   discovery.Answer
		expected error
	}{
		"current":           {7 * time.Second, discovery.Answer{ReadyCount: 2, Instances: instances{1, 0}}, nil},
		"3 s behind":        {7 * time.Second, discovery.Answer{ReadyCount: 1, Instances: instances{0}}, nil},
		"6 s behind":        {7 * time.Second, discovery.Answer{}, errStale},
		"declared age":      {0, discovery.Answer{Age: 5 * time.Second}, errStale},
		"count too high":    {7 * time.Second, discovery.Answer{ReadyCount: 3, Instances: instances{0, 1, 2}}, errWrong},
		"short list":        {7 * time.Second, discovery.Answer{ReadyCount: 2, Instances: instances{0}}, errWrong},
		"not yet ready":     {7 * time.Second, discovery.Answer{ReadyCount: 2, Instances: instances{0, 2}}, errWrong},
		"never ready":       {11 * time.Second, discovery.Answer{ReadyCount: 2, Instances: instances{0, 3}}, errWrong},
		"repeated instance": {7 * time.Second, discovery.Answer{ReadyCount: 2, Instances: instances{0, 0}}, errWrong},
		"other service":     {7 * time.Second, discovery.Answer{ReadyCount: 2, Instances: instances{0, 4}}, errWrong},
	} {
		t.Run(name, func(t *testing.T) {
			if actual := load.checkAnswer(0, test.answer, test.offset, test.offset); !errors.Is(actual, test.expected) {
				t.Errorf("checkAnswer(%+v) at %v = %v, expected %v", test.answer, test.offset, actual, test.expected)
			}
		})
	}
}

// P5
func TestCheckAnswerBoundsTheListingOfADeadMachine(t *testing.T) {
	load := newSchedule(&plan.Plan{
		Machines:  []plan.Machine{{Instances: []region.InstanceID{0}}},
		Services:  []plan.Service{{Name: "db", Instances: []region.InstanceID{0}}},
		Instances: make([]plan.Instance, 1),
	}, Config{Rate: 1, Duration: 20 * time.Second, Kill: KillMachine})
	listing := discovery.Answer{ReadyCount: 1, Instances: []region.InstanceID{0}}
	for _, test := range []struct {
		offset   time.Duration
		answer   discovery.Answer
		expected error
	}{{9 * time.Second, discovery.Answer{}, errStale}, {14 * time.Second, discovery.Answer{}, nil}, {19 * time.Second, listing, nil}, {20 * time.Second, listing, errWrong}} {
		if actual := load.checkAnswer(0, test.answer, test.offset, test.offset); !errors.Is(actual, test.expected) {
			t.Errorf("checkAnswer(%+v) at %v = %v, expected %v", test.answer, test.offset, actual, test.expected)
		}
	}
}

// P3: a count that omits records would look like their loss.
func TestReadyCountNeedsTheAcknowledgedIndexAndAllMachines(t *testing.T) {
	for _, test := range []struct {
		ledgerIndex    uint64
		confirmedCount int
		expected       bool
	}{{9, 2, true}, {8, 2, false}, {9, 1, false}} {
		progress := client.Progress{LedgerIndex: test.ledgerIndex, Machines: client.MachineCounts{Total: 2, Confirmed: test.confirmedCount}}
		if actual := countsAllRecords(&progress, 9, 0); actual != test.expected {
			t.Errorf("countsAllRecords(%+v, 9) = %t, expected %t", test, actual, test.expected)
		}
	}
}

func TestComputePercentilesUsesNearestRank(t *testing.T) {
	var latencies []time.Duration
	for i := range 200 {
		latencies = append(latencies, time.Duration(200-i)*time.Millisecond)
	}
	if actual, expected := computePercentiles(latencies).String(), "p50 100.0 ms, p99 198.0 ms, p99.9 200.0 ms, max 200.0 ms"; actual != expected {
		t.Errorf("computePercentiles(1 to 200 ms) = %s, expected %s", actual, expected)
	}
}
