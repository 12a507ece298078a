package ledger

import (
	"testing"
	"time"
)

func TestRebootLoop(t *testing.T) {
	for name, testCase := range map[string]struct {
		afterSecondReboot func(testLedger)
		expected          int
	}{
		"three reboots":   {func(testLedger) {}, 3},
		"a ready boot":    {func(l testLedger) { l.startInstance("db/0") }, 0},
		"a long boot":     {func(l testLedger) { l.applyBatch(Batch{Time: l.Time() + time.Hour}) }, 0},
		"a pause":         {func(l testLedger) { l.submitControl(ActionPause, "region") }, 0},
		"an outage":       {func(l testLedger) { l.beginColdTerm(); l.rebootMachines(1, 2, 3, 4) }, 0},
		"a stop":          {func(l testLedger) { l.submitControl(ActionStop, "db") }, 0},
		"an agent's exit": {func(l testLedger) { l.registerAgent(m1, l.machines[m1].BootID) }, 3},
	} {
		t.Run(name, func(t *testing.T) {
			l := newRunningLedger(t, lifetimeRegion)
			l.rebootMachines(m1, m1)
			if l.IsInRebootLoop(m1) {
				t.Error("IsInRebootLoop(m1) = true after two reboots")
			}
			testCase.afterSecondReboot(l)
			l.restart(l.plan)
			l.rebootMachines(m1)
			if actual := l.CountInterruptedBoots(m1); actual != testCase.expected {
				t.Errorf("CountInterruptedBoots(m1) = %d, expected %d", actual, testCase.expected)
			}
		})
	}
}

func TestMachineTakesNoReplacementUntilItsRebootLoopEnds(t *testing.T) {
	l := newRunningLedger(t, lifetimeRegion+"  - {name: web, machines: [m5], replace: always}")
	web := l.buildState("web/0", 0).Instance
	l.rebootMachines(m1, m1, m1)
	if l.CanHost(m1, web) {
		t.Error("CanHost(m1) = true in a reboot loop")
	}
	l.applyBatch(Batch{Time: l.Time() + time.Hour})
	if !l.CanHost(m1, web) {
		t.Error("CanHost(m1) = false after a boot of an hour")
	}
}
