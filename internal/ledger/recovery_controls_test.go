package ledger

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// registerMachines gives m1 the inventory. The first rebootedCount machines have a new boot and a closed gate, and the others an open one.
func (l testLedger) registerMachines(rebootedCount int, inventory ...region.InstanceState) {
	var batch Batch
	for id := range l.machines {
		registration := Registration{Machine: region.MachineID(id), BootID: "first", Nonce: 1, HasPassedGate: true}
		if id < rebootedCount {
			registration.BootID, registration.HasPassedGate = "second", false
		}
		if id == 0 {
			registration.Inventory = inventory
		}
		batch.Registrations = append(batch.Registrations, registration)
	}
	l.applyBatch(batch)
	l.hearAllMachines()
	l.applyBatch(Batch{ArmsAfterOutage: true})
	l.restart(l.plan)
}

// P3
func TestRecoveryKeepsStandbyUnlessMachinesShowItsEnd(t *testing.T) {
	laterGrant := region.InstanceState{Grant: region.Grant{Instance: 0, Generation: 5}, Phase: region.PhaseRunning}
	completed, replacement := laterGrant, laterGrant
	completed.Phase, replacement.Instance = region.PhaseCompleted, region.NewReplacementID(1, 1)
	for name, test := range map[string]struct {
		isBackupOlder, repeatsHandover bool
		rebootedCount                  int
		inventory                      []region.InstanceState
		expectedOwner                  Owner // of m1
		expectsStandby                 bool
	}{
		"no change":                    {expectedOwner: OwnerScheduler, expectsStandby: true},
		"one reboot":                   {rebootedCount: 1, expectedOwner: OwnerScheduler, expectsStandby: true},
		"an outage":                    {rebootedCount: 5, expectedOwner: OwnerUndecided},
		"a lost arm":                   {rebootedCount: 1, inventory: []region.InstanceState{laterGrant}, expectedOwner: OwnerUndecided},
		"a lost arm and a completion":  {rebootedCount: 1, inventory: []region.InstanceState{completed}, expectedOwner: OwnerUndecided},
		"a lost arm and a replacement": {rebootedCount: 1, inventory: []region.InstanceState{replacement}, expectedOwner: OwnerUndecided},
		"a lost arm, then a handover":  {repeatsHandover: true, rebootedCount: 1, inventory: []region.InstanceState{laterGrant}, expectedOwner: OwnerScheduler, expectsStandby: true},
		"a lost handover":              {isBackupOlder: true, inventory: []region.InstanceState{laterGrant}, expectedOwner: OwnerScheduler, expectsStandby: true},
	} {
		t.Run(name, func(t *testing.T) {
			l := newRunningLedger(t, lifetimeRegion)
			handover := Control{Action: ActionHandover, IsForced: true}
			if !test.isBackupOlder {
				l.expectControl(handover, true)
			}
			l.startRecoveredLedger(l.buildRecoverySnapshot(l.State).KeepStandby(l.plan, l.State, []region.MachineID{m2}))
			if test.repeatsHandover {
				l.expectControl(handover, true)
			}
			l.registerMachines(test.rebootedCount, test.inventory...)
			if l.IsStandby() != test.expectsStandby || l.machines[m1].Owner != test.expectedOwner {
				t.Errorf("IsStandby() = %t and the owner of m1 is %d, expected %t and %d", l.IsStandby(), l.machines[m1].Owner, test.expectsStandby, test.expectedOwner)
			}
		})
	}
}

func TestKnownLostArmLeavesAMachineWithoutGrantsToItsScheduler(t *testing.T) {
	l := newRunningLedger(t, lifetimeRegion)
	l.expectControl(Control{Action: ActionHandover, IsForced: true}, true)
	backup, err := RestoreState(l.plan, l.CaptureSnapshot().Encode())
	if err != nil {
		t.Fatal(err)
	}
	l.submitControl(ActionArm, "region")
	l.startRecoveredLedger(l.buildRecoverySnapshot(backup).KeepStandby(l.plan, backup, []region.MachineID{m2}))
	l.registerMachines(1)
	testsupport.ExpectKnownIssue(t, l.machines[m1].Owner == OwnerScheduler, "the gate of m1 can open although the region was armed")
}

func TestGateThatWasOpenAtAnArmShowsNoLaterHandover(t *testing.T) {
	l := newRunningLedger(t, lifetimeRegion)
	l.expectControl(Control{Action: ActionHandover, IsForced: true}, true)
	l.submitControl(ActionArm, "region")
	if l.buildRecoverySnapshot(l.State).KeepStandby(l.plan, l.State, []region.MachineID{m1}).BeginsInStandby() {
		t.Error("BeginsInStandby() = true, expected false")
	}
}

// P3: the fence has permitted a replacement or a move. A later grant shows that it had ended.
func TestRecoveryStopsTheGrantsThatAFenceHasClosed(t *testing.T) {
	for laterGenerations, expected := range []string{"db/0", ""} {
		l := newRunningLedger(t, regiontest.TwoMachines+`services: [{name: db, machines: [m1]}]`)
		l.startInstance("db/0")
		running := l.buildState("db/0", region.PhaseRunning)
		running.Generation += region.Generation(laterGenerations)
		l.suspendMachines(0, m1)
		l.submitControl(ActionFence, "m1")
		l.startRecoveredLedger(l.buildRecoverySnapshot(l.State))
		l.registerAfterRecovery(running)
		l.expectStops(expected)
	}
}

// Each of these permits starts, and the sources may be backups from before its end.
func TestRecoveryEndsControlsThatPermitStarts(t *testing.T) {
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
	} {
		l := newRunningLedger(t, lifetimeRegion)
		l.suspendMachines(0, m1)
		test.submit(l)
		wasInForce := test.isInForce(l)
		if l.startRecoveredLedger(l.buildRecoverySnapshot(l.State)); !wasInForce || test.isInForce(l) {
			t.Errorf("%s is in force before the recovery: %t, and after it: %t; expected only before", test.name, wasInForce, test.isInForce(l))
		}
	}
}
