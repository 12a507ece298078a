package ledger

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

func TestSecondElectionDoesNotHideAnOutage(t *testing.T) {
	l := newRunningLedger(t, lifetimeRegion)
	l.submitDatabaseControl(ActionSetMinReady, "db")
	l.beginColdTerm()
	l.beginColdTerm()
	if l.rebootMachines(0); l.GetMinReady(l.findDatabase()) != 3 {
		t.Fatalf("min_ready = %d, expected the declared 3", l.GetMinReady(l.findDatabase()))
	}
}

func TestLateRegistrationsAreNoEvidenceOfALaterOutage(t *testing.T) {
	l := newRunningLedger(t, lifetimeRegion)
	l.beginColdTerm()
	l.rebootMachines(4)
	l.submitControl(ActionStop, "db")
	l.rebootMachines(4)
	l.rebootMachines(0, 1, 2, 3)
	l.expectStopHolds("db/0 db/1 db/2")
}

func TestStagedPowerCycleEndsTheStopOfADeadMachine(t *testing.T) {
	l := newRunningLedger(t, lifetimeRegion)
	l.submitControl(ActionStop, "region")
	l.suspendMachines(0, 0)
	l.rebootMachines(1)
	l.rebootMachines(3)
	l.expectStopHolds("db/0 db/2")
	l.rebootMachines(4)
	l.expectStopHolds("db/2")
	l.suspendMachines(0, 2)
	l.submitControl(ActionFence, "m3")
	l.expectStopHolds("")
}

func TestAddedInstanceHasTheDateOfTheStopThatHoldsIt(t *testing.T) {
	l := newRunningLedger(t, lifetimeRegion)
	l.submitControl(ActionStop, "db")
	l.beginColdTerm()
	l.expectActivation(l.stageManifest(strings.Replace(lifetimeRegion, "m2, m3]", "m2, m3, m5]", 1)), "")
	l.expectStopHolds("db/0 db/1 db/2 db/3")
	l.rebootMachines(4)
	l.expectStopHolds("db/0 db/1 db/2")
}

func TestInstanceOnANewMachineIsNotHeld(t *testing.T) {
	l := newRunningLedger(t, lifetimeRegion)
	l.submitControl(ActionStop, "site")
	l.expectActivation(l.stageManifest(strings.NewReplacer("m2, m3]", "m2, m3, m6]", "services:", "  - {name: m6, address: 127.1.0.6, domain: site}\nservices:").Replace(lifetimeRegion)), "")
	l.expectStopHolds("app/0 db/0 db/1 db/2")
}

func TestPowerCutAfterAPartialOutageEndsALoweredMinReady(t *testing.T) {
	for _, electionCount := range []int{1, 2} {
		l := newRunningLedger(t, lifetimeRegion)
		l.beginColdTerm()
		l.confirmMachine(0, l.index)
		l.confirmMachine(1, l.index)
		l.submitDatabaseControl(ActionSetMinReady, "db")
		for range electionCount {
			l.beginColdTerm()
		}
		if l.rebootMachines(0, 1, 2, 3, 4); l.GetMinReady(l.findDatabase()) != 3 {
			t.Errorf("after %d elections min_ready = %d, expected the declared 3", electionCount, l.GetMinReady(l.findDatabase()))
		}
	}
}

func TestRestartOfTheLedgerAfterAPartialOutageEndsNoControl(t *testing.T) {
	for _, restartCount := range []int{1, 2} {
		l := newRunningLedger(t, lifetimeRegion)
		restartLedger := func() {
			l.beginColdTerm()
			l.restart(l.plan)
			l.confirmMachine(0, l.index)
			l.confirmMachine(1, l.index)
		}
		restartLedger()
		outageIndex := l.termIndex
		l.submitDatabaseControl(ActionWaive, "app")
		l.submitDatabaseControl(ActionSetMinReady, "db")
		for range restartCount {
			restartLedger()
		}
		l.rebootMachines(4)
		if minReady := l.GetMinReady(l.findDatabase()); minReady != 1 || len(l.recentWaivers) != 1 || l.RecoveryStart().Index != outageIndex {
			t.Errorf("after %d restarts min_ready = %d, waivers = %v and the recovery begins at %d; expected 1, one waiver and %d",
				restartCount, minReady, l.recentWaivers, l.RecoveryStart().Index, outageIndex)
		}
	}
}

func TestControlsOutlastALedgerRestartUntilASurvivorReboots(t *testing.T) {
	for _, hasPowerCut := range []bool{false, true} {
		l := newRunningLedger(t, lifetimeRegion)
		confirmSurvivors := func() {
			l.confirmMachine(0, l.index)
			l.confirmMachine(1, l.index)
		}
		requireControls := func(situation string, isExpected bool) {
			t.Helper()
			isLowered, isWaived := l.GetMinReady(l.findDatabase()) == 1, slices.Contains(l.waivers, WaivedByOperator)
			if isLowered != isExpected || isWaived != isExpected {
				t.Fatalf("%s: isLowered = %t and isWaived = %t, expected %t", situation, isLowered, isWaived, isExpected)
			}
		}
		l.beginColdTerm()
		confirmSurvivors()
		l.submitDatabaseControl(ActionWaive, "app")
		l.submitDatabaseControl(ActionSetMinReady, "db")
		l.beginColdTerm()
		l.rebootMachines(4)
		requireControls("before the survivors are heard", true)
		l.restart(l.plan)
		if hasPowerCut {
			l.rebootMachines(0, 1)
		} else {
			confirmSurvivors()
		}
		l.rebootMachines(2, 3)
		requireControls("after all machines have returned", !hasPowerCut)
	}
}

func TestOutageEndsAStopOnASilentMachineOnlyIfItHasReachedTheOrder(t *testing.T) {
	for name, test := range map[string]struct{ stopped, expected string }{
		"an instance":               {"db/2", "db/2"},
		"a machine":                 {"m3", "db/2"},
		"a service":                 {"db", ""},
		"the region":                {"region", ""},
		"an instance in the region": {"region db/2", ""},
	} {
		t.Run(name, func(t *testing.T) {
			l := newRunningLedger(t, lifetimeRegion)
			for stopped := range strings.FieldsSeq(test.stopped) {
				l.submitControl(ActionStop, stopped)
			}
			l.beginColdTerm()
			l.rebootMachines(0, 1, 3, 4)
			l.expectStopHolds(test.expected)
			l.submitControl(ActionFence, "m3")
			l.expectStopHolds("")
		})
	}
}

func TestLateRebootEndsTheRestOfItsOrder(t *testing.T) {
	l := newRunningLedger(t, strings.Replace(lifetimeRegion, "[m1, m2, m3], min_ready: 3", "[m1, m2]", 1))
	l.submitControl(ActionStop, "db")
	l.beginColdTerm()
	l.rebootMachines(2, 3, 4)
	l.expectStopHolds("db/0 db/1")
	l.rebootMachines(0)
	l.expectStopHolds("")
	l.submitControl(ActionStop, "app")
	if actual := l.stopRecords.reachedIndexes; len(actual) > 0 {
		t.Errorf("reachedIndexes = %v, expected none without a held instance of such an order", actual)
	}
}

func TestSharedFeedEndsAStopOnASilentMachine(t *testing.T) {
	l := newRunningLedger(t, strings.Replace(lifetimeRegion, "budget_watts:", "shared_feed: true, budget_watts:", 1))
	l.submitControl(ActionStop, "db/2")
	l.beginColdTerm()
	l.rebootMachines(0, 1, 3, 4)
	l.expectStopHolds("db/2")
	l.applyBatch(Batch{PowerEvidence: PowerEvidence{FeedOutages: []region.DomainID{0}}})
	l.expectStopHolds("")
}

func TestEndedStopOfTheRegionDoesNotEndALaterStopOnASilentMachine(t *testing.T) {
	l := newRunningLedger(t, lifetimeRegion)
	l.submitControl(ActionStop, "region")
	for outage, expected := range []string{"", "db/2"} {
		l.beginColdTerm()
		l.rebootMachines(0, 1, 3, 4)
		l.expectStopHolds(expected)
		if outage == 0 {
			l.submitControl(ActionStop, "db/2")
			l.applyBatch(Batch{Time: l.Time() + time.Hour})
		}
	}
}
