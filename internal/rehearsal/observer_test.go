package rehearsal

import (
	"io"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/history/historytest"
)

const cacheService = `{name: cache, machines: [m2, m2, m2], min_ready: 1, start_watts: 55, warmup: 20s}`

// observeEvents returns the result of a run and the domains that tripped.
func observeEvents(t testing.TB, config Config, events []history.Event) (Result, []region.DomainID) {
	t.Helper()
	observer := NewObserver(config)
	var tripped []region.DomainID
	for _, event := range events {
		tripped = append(tripped, observer.Observe(event)...)
	}
	result, err := observer.Finish(events[len(events)-1].Time)
	if err != nil {
		t.Fatal(err)
	}
	return result, tripped
}

// P2.
func TestBreakerTrips(t *testing.T) {
	const site, right = 0, 2
	declared, _ := historytest.LoadRegion(t, cacheService, "")
	for _, test := range []struct {
		name, events string
		expected     []region.DomainID
	}{
		{"after the warmup", "1 start+ready+warm cache/0; 1 start cache/1", nil},
		{"within the warmup", "1 start+ready cache/0; 1 start cache/1", []region.DomainID{right}},
		{"once per overload", "1 start cache/0; 1 start cache/1; 1 start cache/2", []region.DomainID{right, site}},
		{"again after a reset", "1 start cache/0; 1 start+exit cache/1; 1 start cache/2", []region.DomainID{right, right}},
		{"duplicate process", "1 start+start cache/0", []region.DomainID{right}},
		{"highest budget", "1 commit_budget right watts=110; 2 commit_budget right watts=5; 99 start cache/0; 99 start cache/1", nil},
	} {
		if _, actual := observeEvents(t, Config{Manifest: declared}, historytest.ParseEvents(t, declared, test.events)); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: tripped %v, expected %v", test.name, actual, test.expected)
		}
	}
}

func TestBrokenPromiseHasNoServingSeconds(t *testing.T) {
	declared, _ := historytest.LoadRegion(t, cacheService, "")
	events := historytest.ParseEvents(t, declared, "1 start+ready cache/0; 2 start+ready cache/1; 3 start+ready cache/2")
	result, _ := observeEvents(t, Config{Manifest: declared}, events)
	var text strings.Builder
	if err := result.WriteText(&text); err != nil || !result.HasFindings() {
		t.Fatalf("WriteText() = %v and HasFindings() = %t, expected nil and true", err, result.HasFindings())
	}
	for _, expected := range []string{"serving_seconds         none (the run broke a promise)", "complete_seconds        3.000", "P2 budget at 2.000 s, event 3", "P2 breaker_trip"} {
		if !strings.Contains(text.String(), expected) {
			t.Errorf("text lacks %q:\n%s", expected, &text)
		}
	}
}

func TestTraceDatesLateWarmRecordByItsWarmup(t *testing.T) {
	declared, _ := historytest.LoadRegion(t, cacheService, "")
	var trace strings.Builder
	config := Config{Manifest: declared, Origin: historytest.ToInstant(100), Speed: 10, Detail: history.DetailProtocol, Trace: &trace}
	result, _ := observeEvents(t, config, historytest.ParseEvents(t, declared,
		"100 boot+register+accept m2; 100.0042 grant+start cache/0; 101 ready cache/0; 103.1 grant+start cache/1; 103.4 warm cache/0"))
	const expected = `seconds,event,service,index,machine,generation
0.042,start,cache,0,m2,1
10.000,ready,cache,0,m2,1
30.000,warm,cache,0,m2,1
31.000,start,cache,1,m2,1
`
	if trace.String() != expected || result.Violations != 0 {
		t.Errorf("trace =\n%s%sexpected no violation and\n%s", &trace, result.FormatViolations(), expected)
	}
}

func BenchmarkObserveAllocations(b *testing.B) {
	declared, _ := historytest.LoadRegion(b, cacheService+`, {name: app, machines: [m1], depends_on: [cache]}`, "")
	observer := NewObserver(Config{Manifest: declared, Trace: io.Discard, History: io.Discard})
	events := historytest.ParseEvents(b, declared, "1 start+ready+warm cache/0; 1 start+ready+exit app/0; 1 exit cache/0")
	b.ReportAllocs()
	for b.Loop() {
		for index := range events {
			events[index].Generation++
			observer.Observe(events[index])
		}
	}
}
