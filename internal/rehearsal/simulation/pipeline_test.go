package simulation

import (
	"reflect"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/testsupport"
)

// The region is large enough to fill chunks of events, and of a follower's entries.
func TestRunWithFullPipelineChunksIsDeterministic(t *testing.T) {
	testsupport.SkipIfShort(t)
	config := newGeneratedConfig(t, workload.Options{Machines: 400, Instances: 8000})
	clear(config.Scenario.Boot)
	config.Scenario.Faults = []scenario.Fault{{At: 15 * time.Minute, Action: scenario.KillLeader, For: time.Minute}}
	first := runTraced(t, config)
	if first.HasFindings() || first.Ledger.Entries < 2*followerChunkSize {
		t.Fatalf("%d entries, expected at least %d and no finding:\n%s", first.Ledger.Entries, 2*followerChunkSize, formatResult(first.Result))
	}
	if !reflect.DeepEqual(first, runTraced(t, config)) {
		t.Error("one seed gave two different runs")
	}
}
