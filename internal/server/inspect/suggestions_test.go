package inspect

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const storeInDarkDomain = "\n- {name: store, min_ready: 2, machines: [m3, m4]}"

func (s situation) formatStatusAt(t *testing.T, elapsed time.Duration) string {
	t.Helper()
	return formatStatus(t, &client.Status{Progress: s.diagnoseAt(t, elapsed).GetProgress()})
}

func TestStatusShowsEveryMoveOfFirstBlocker(t *testing.T) {
	expectInOrder(t, situation{services: storeInDarkDomain, boot: "m3,never\nm4,never"}.formatStatusAt(t, 5*time.Minute),
		"that keeps store below min_ready 2", "lumen fence domain/pd-2", "lumen move store/0", "lumen move store/1")
}

func TestMovedInstanceIsNotSuggestedAgain(t *testing.T) {
	successor := plan.NewSuccessor(regiontest.CompilePlan(t, fourMachines+"services:"+storeInDarkDomain), 1)
	successor.Move(0, 0, 0)
	moved, err := successor.Build()
	if err != nil {
		t.Fatal(err)
	}
	l := scriptedLedger{ledger.NewState(moved)}
	l.applyBatch(ledger.Batch{TermStart: ledger.TermStartCold})
	l.registerMachine(0, "first")
	l.registerMachine(1, "first")
	l.expectStatus(t, "lumen move store/1 m2")
}

func TestStrandedPowerIsAStallAsSoonAsItsMachineIs(t *testing.T) {
	stranded := situation{boot: "m4,never", services: stack + `
- {name: db, depends_on: [dns], start_watts: 60, machines: [m3]}
- {name: dns, start_estimate: 100s, machines: [m3]}
- {name: old, run_watts: 60, machines: [m4, m1]}`}
	expectInOrder(t, stranded.formatStatusAt(t, 150*time.Second),
		"STALLED", "nothing became ready", "STALL: silent machines hold 60 W", "lumen fence machine/m4", "STALL: machine m4", "lumen fence machine/m4")
}

func TestStatusShowsAnOrderOnce(t *testing.T) {
	held := situation{services: stack + "\n- {name: db, machines: [m2]}", controlTime: 10 * time.Second, controls: []ledger.Control{{Action: ledger.ActionPause}}}
	if text := held.formatStatusAt(t, 2*time.Minute); strings.Count(text, "lumen resume") != 1 {
		t.Errorf("expected lumen resume once in:\n%s", text)
	}
}

func TestDeadMachineIsNotTheCauseIfLiveInstancesSuffice(t *testing.T) {
	crashing := situation{boot: "m4,never", durations: "db,0,5,always", services: stack + "\n- {name: db, machines: [m3, m4]}"}
	expectInOrder(t, formatExplanation(t, crashing.diagnoseAt(t, 10*time.Minute), "web"), "Root cause: STALL: db/0 on m3 has failed")
}
