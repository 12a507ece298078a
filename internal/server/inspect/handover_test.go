package inspect

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

func TestStatusSaysWhatTheAutomaticHandoverWaitsFor(t *testing.T) {
	l := newScriptedLedger(t)
	l.Plan().HandoverAfter = time.Minute
	l.expectStatus(t, "the automatic handover waits: service db is below min_ready")
	l.applyControl(ledger.Control{Action: ledger.ActionHandover, IsForced: true})
	l.applyControl(ledger.NewBudgetControl(0, 40*region.Watt))
	l.registerMachine(0, "second")
	l.expectStatus(t, "such as m1, stays closed until domain site")
	l.applyControl(ledger.NewBudgetControl(0, 50*region.Watt))
	l.applyBatch(ledger.Batch{Gates: ledger.GateCommands{Openings: []region.MachineID{0}}})
	l.expectStatus(t, "50 W are charged for what the normal scheduler may be starting")
}
