package ledger

import (
	"testing"

	"lumen.example/lumen.git/internal/testsupport"
)

func TestKnownRecoveryEndsControls(t *testing.T) {
	for _, test := range []struct {
		name      string
		submit    func(testLedger)
		isInForce func(testLedger) bool
	}{
		{"a fence", func(l testLedger) { l.submitControl(ActionFence, "m1") }, func(l testLedger) bool { return l.GetMachine(m1).IsFenced }},
		{"stay-off", func(l testLedger) { l.submitControl(ActionStayOff, "m1") }, func(l testLedger) bool { return l.GetMachine(m1).StaysOff }},
		{"a waiver", func(l testLedger) { l.submitDatabaseControl(ActionWaive, "region") }, func(l testLedger) bool { return l.GetWaiver(0) != NotWaived }},
		{
			"a lowered min_ready", func(l testLedger) { l.submitDatabaseControl(ActionSetMinReady, "db") },
			func(l testLedger) bool { return l.GetMinReady(l.findDatabase()) == 1 },
		},
		{"standby", func(l testLedger) { l.expectControl(Control{Action: ActionHandover, IsForced: true}, true) }, testLedger.IsStandby},
	} {
		t.Run(test.name, func(t *testing.T) {
			l := newRunningLedger(t, lifetimeRegion)
			l.suspendMachines(0, m1)
			if test.submit(l); !test.isInForce(l) {
				t.Fatalf("%s is not in force before the recovery", test.name)
			}
			l.startRecoveredLedger(l.buildRecoverySnapshot(l.State))
			testsupport.ExpectKnownIssue(t, !test.isInForce(l), "lumen recover ends "+test.name)
		})
	}
}
