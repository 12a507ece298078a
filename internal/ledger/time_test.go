package ledger

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

func TestRecoveryStartMovesOnlyAfterAnOutageWithAReboot(t *testing.T) {
	compiled := plan.Compile(&manifest.Manifest{
		Domains: []manifest.Domain{{Name: "site", Parent: region.NoDomain}}, Machines: []manifest.Machine{{Name: "m0"}, {Name: "m1"}},
	})
	state := NewState(compiled)
	// Each entry takes a second, and passes through both encodings.
	applyBatch := func(batch Batch) Moment {
		batch.Time = state.Time() + time.Second
		decoded, err := DecodeBatch(compiled, batch.Encode())
		if err == nil {
			state.Apply(state.Index()+1, 1, decoded)
			state, err = RestoreState(compiled, state.CaptureSnapshot().Encode())
		}
		if err != nil {
			t.Fatal(err)
		}
		return Moment{state.Index(), time.Duration(state.Index()) * time.Second}
	}
	bootMachine := func(machine region.MachineID, bootID region.BootID) {
		applyBatch(Batch{Registrations: []Registration{
			{Machine: machine, Previous: state.GetMachine(machine).Registration, BootID: bootID, Nonce: region.Nonce(state.Index())},
		}})
		applyBatch(Batch{Confirmations: []Confirmation{{machine, state.Index()}}})
	}
	expectStart := func(situation string, expected Moment) {
		t.Helper()
		if actual := state.RecoveryStart(); actual != expected {
			t.Fatalf("after %s: RecoveryStart() = %v, expected %v", situation, actual, expected)
		}
	}

	first := applyBatch(Batch{TermStart: TermStartCold})
	bootMachine(0, "a")
	applyBatch(Batch{TermStart: TermStartCold})
	applyBatch(Batch{Confirmations: []Confirmation{{0, state.Index()}}})
	bootMachine(1, "a")
	expectStart("a lost quorum and a late first boot", first)
	applyBatch(Batch{Suspensions: []region.MachineID{0}})
	bootMachine(0, "b")
	expectStart("the reboot of one machine", first)

	second := applyBatch(Batch{TermStart: TermStartCold})
	bootMachine(0, "c")
	expectStart("a power cut", second)

	third := applyBatch(Batch{Suspensions: []region.MachineID{0}})
	bootMachine(0, "d")
	expectStart("a power cut that the ledger nodes survived", third)
}
