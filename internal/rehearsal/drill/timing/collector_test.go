package timing

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

func TestCollectorSummarizesRun(t *testing.T) {
	collector := NewCollector(&plan.Plan{
		Machines: make([]plan.Machine, 2), Instances: make([]plan.Instance, 3), Edges: []plan.Edge{{From: 1, To: 0}},
		Services: []plan.Service{
			{Policy: manifest.Policy{MinReady: 1}, Instances: []region.InstanceID{0}},
			{Instances: []region.InstanceID{1, 2}, Dependencies: []plan.EdgeID{0}},
		},
	})
	for index, event := range []history.Event{ // one a second
		{Kind: history.MachineBoot},
		{Kind: history.RegistrationAccepted, LedgerIndex: 5},
		{Kind: history.GrantReceived, LedgerIndex: 6},
		{Kind: history.ProcessReady},
		{Kind: history.ReportSent, Phase: region.PhaseWarming, Sequence: 1},
		{Kind: history.ReportSent, Phase: region.PhaseRunning, Sequence: 2},
		{Kind: history.ReportAcknowledged, Sequence: 2},
		{Kind: history.EntryApplied, LedgerIndex: 8},
		{Kind: history.NodeFaultBegin, Detail: "kill_leader"},
		{Kind: history.GrantReceived, LedgerIndex: 9}, // possibly of the killed leader
		{Kind: history.GrantReceived, LedgerIndex: 12},
		{Kind: history.ProcessStart, Service: 1},
		{Kind: history.LookupCompleted, Machine: 1, Lookup: &history.Lookup{SendTime: clock.Never}}, // not registered
		{Kind: history.RegistrationAccepted, Machine: 1, LedgerIndex: 13},
		{Kind: history.ProcessStart, Machine: 1, Service: 1, Index: 1}, // delayed by its machine
		{Kind: history.LookupCompleted, Detail: "stale_view", Lookup: &history.Lookup{SendTime: clock.Never}},
		{Kind: history.MachineSuspended, LedgerIndex: 2}, // replayed
		{Kind: history.MachineSuspended, Node: 1, LedgerIndex: 14},
		{Kind: history.MachineSuspended, Node: 2, LedgerIndex: 14},
		{Kind: history.EntryApplied, Node: 1, LedgerIndex: 15},
		{Kind: history.EntryApplied, Node: 2, LedgerIndex: 15},
		{Kind: history.GrantReceived, LedgerIndex: 15},
		{Kind: history.ProcessStart},
	} {
		event.Time = clock.Instant(time.Duration(index+1) * time.Second)
		collector.Observe(event)
	}
	buildSingle := func(delay float64) Distribution { return Distribution{1, delay, delay, delay, delay} }
	expected := Summary{
		ReadySpanSeconds: 4, Acknowledgement: buildSingle(2000), Registration: buildSingle(1000), CommitToLaunch: buildSingle(3000),
		DependencyToLaunch: buildSingle(8000), DependencyToFirstLaunch: buildSingle(8000), GrantResumption: buildSingle(2000),
		HealthySuspensionCount: 1, LookupCount: 1, FailedLookupCount: 1, FailedLookups: map[string]int{"stale_view": 1},
	}
	if difference := cmp.Diff(expected, collector.Summarize()); difference != "" {
		t.Errorf("Summarize() (-expected +actual):\n%s", difference)
	}
}
