package inspect

import (
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/ledger"
)

func TestMissingAndUnplannedCallersAreNamed(t *testing.T) {
	diagnosis := situation{services: `
- {name: db, type: gated, start_estimate: 1h, machines: [m1]}
- {name: web, type: gated, depends_on: [db], machines: [m2]}
- {name: mail, type: gated, start_watts: 2000, machines: [m2]}`}.diagnoseAt(t, time.Minute)
	expectInOrder(t, formatExplanation(t, diagnosis, "web"), "Root cause: db is starting")

	state := diagnosis.state
	machine := state.GetMachine(1)
	state.Apply(state.Index()+1, state.Term(), &ledger.Batch{Reports: []ledger.Report{{
		Machine: 1, Registration: machine.Registration, Sequence: machine.Sequence + 1,
		Callers: &ledger.Callers{Unplanned: []ledger.UnplannedCaller{{Service: "db", ID: "db-7"}, {Service: "db", ID: "db-8"}, {Service: "new", ID: "new-0"}}},
	}}})
	diagnosis = Diagnose(diagnosis.capture)
	expectInOrder(t, formatExplanation(t, diagnosis, "mail"), "no lumen wait asks for the gated mail/0 on m2")
	expectInOrder(t, formatExplanation(t, diagnosis, "db"), "db-7 waits on m2 to start db", "only replace: always adds one, 1 more like it")
	expectInOrder(t, formatStatus(t, &client.Status{Progress: diagnosis.GetProgress()}), "db-7 waits on m2", "new-0 waits on m2 to start new; the plan has no such service")
}
