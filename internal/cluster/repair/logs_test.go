package repair

import (
	"errors"
	"testing"

	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestEntriesAreLackingUnlessAnIntactLogIsAsLong(t *testing.T) {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+"services: [{name: a, machines: [m1]}]")
	state := ledger.NewState(compiled)
	state.Apply(5, 1, &ledger.Batch{TermStart: ledger.TermStartCold})
	damaged := consensus.StoredLog{Snapshot: consensus.Restored{Index: 5}, Damage: errors.New("damaged")}
	for _, intact := range []consensus.Restored{{Index: 4}, {Index: 5}} {
		recovery := Recovery{plan: compiled, lostState: state, logs: []consensus.StoredLog{damaged, {Snapshot: intact}}}
		if actual, expected := recovery.lacksEntries(), intact.Index < 5; actual != expected {
			t.Errorf("with an intact log up to index %d, lacksEntries() = %t, expected %t", intact.Index, actual, expected)
		}
	}
}
