package planchange

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const syncedMachineCount = 6

// syncedLedger is a ledger in standby with one service. m1 and m2 are in the domain rack.
type syncedLedger struct {
	*ledger.State
	t       *testing.T
	initial *plan.Plan
	active  *datadir.PlanFiles
	now     time.Duration
}

func formatSyncedMachines() string {
	body := "domains: [{name: site, budget_watts: 1000}, {name: rack, budget_watts: 1000}]\nmachines:\n"
	for index, domain := range [syncedMachineCount]string{"rack", "rack", "site", "site", "site", "site"} {
		body += fmt.Sprintf("- {name: m%d, address: 127.1.0.%[1]d, domain: %s}\n", index+1, domain)
	}
	return body
}

func (l *syncedLedger) compileRegion(service string, instanceCount int) *plan.Plan {
	return regiontest.CompilePlan(l.t, formatSyncedMachines()+fmt.Sprintf("services: [{name: %s, type: gated, machines: [%s]}]", service, strings.Repeat("m1,", instanceCount)))
}

func (l *syncedLedger) buildFiles(compiled *plan.Plan) *datadir.PlanFiles {
	launches := datadir.Launches{}
	for id := range region.ServiceID(len(compiled.Services)) {
		launches[id] = manifest.Launch{Probe: manifest.NewProbe(manifest.ProbeDefault)}
	}
	return datadir.NewPlanFiles(compiled, launches)
}

func newSyncedLedger(t *testing.T, instanceCount int) *syncedLedger {
	l := &syncedLedger{t: t}
	l.initial = l.compileRegion("web", instanceCount)
	l.State, l.active = ledger.NewState(l.initial), l.buildFiles(l.initial)
	l.applyBatch(ledger.Batch{TermStart: ledger.TermStartCold})
	for id := range region.MachineID(syncedMachineCount) {
		l.bootMachine(id, "first")
	}
	l.applyBatch(ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionHandover, IsForced: true}}})
	return l
}

func (l *syncedLedger) requireNoError(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

// applyBatch passes both the batch and the state through their encodings, as a failover to a restarted node would.
func (l *syncedLedger) applyBatch(batch ledger.Batch) {
	l.now += time.Second
	batch.Time = l.now
	decoded, err := ledger.DecodeBatch(l.Plan(), batch.Encode())
	l.requireNoError(err)
	l.requireNoError(l.Apply(l.Index()+1, 1, decoded).PlanRefusal)
	l.State, err = ledger.RestoreState(l.initial, l.CaptureSnapshot().Encode())
	l.requireNoError(err)
}

func (l *syncedLedger) bootMachine(id region.MachineID, bootID region.BootID) {
	l.applyBatch(ledger.Batch{Registrations: []ledger.Registration{{Machine: id, Previous: l.GetMachine(id).Registration, BootID: bootID, Nonce: region.Nonce(l.Index())}}})
	l.applyBatch(ledger.Batch{Confirmations: []ledger.Confirmation{{Machine: id, HeardIndex: l.Index()}}})
}

func (l *syncedLedger) commitRecord(record ledger.SyncRecord, refusal error) error {
	l.applyBatch(ledger.Batch{SyncUpdates: []ledger.SyncUpdate{{Record: record}}})
	return refusal
}

func (l *syncedLedger) changePlan(request client.PlanChange, service string, instanceCount int) error {
	return l.declarePlan(request, l.compileRegion(service, instanceCount))
}

// declarePlan does what the leader does.
func (l *syncedLedger) declarePlan(request client.PlanChange, compiled *plan.Plan) error {
	declared, err := l.buildFiles(compiled).BuildBundle()
	l.requireNoError(err)
	request.Manifest = &client.CompiledManifest{Plan: declared.Plan, Launches: declared.Launches}
	change, err := Prepare(Base{State: l.State, Active: l.active, Cluster: &datadir.Cluster{}}, &request, uint64(l.Index()))
	if err == nil && request.Sync != nil {
		err = l.commitRecord(JudgeSyncChange(l.State, l.now, request.Sync, change))
	}
	if err != nil || change.Next == nil {
		return err
	}
	l.applyBatch(ledger.Batch{PlanChunk: &ledger.PlanChunk{Revision: change.Activation.Revision, Size: len(change.Bundle), Data: change.Bundle}, PlanActivation: &change.Activation})
	l.active, err = datadir.DecodeBundle(l.AppliedPlan().GetEncoded())
	return err
}

func newSyncRequest() client.PlanChange {
	return client.PlanChange{Sync: &client.SyncChange{RemovalWindowSeconds: time.Hour.Seconds()}}
}

// expectRefusal expects no error if expected is empty.
func (l *syncedLedger) expectRefusal(err error, expected string) {
	l.t.Helper()
	if (err == nil) != (expected == "") || !strings.Contains(fmt.Sprint(err), expected) {
		l.t.Fatalf("error = %v, expected %q", err, expected)
	}
}

func (l *syncedLedger) expectSync(instanceCount int, expectedRefusal string) {
	l.t.Helper()
	l.expectRefusal(l.changePlan(newSyncRequest(), "web", instanceCount), expectedRefusal)
}

func TestSmallRemovalsOfASyncAreHeldTogether(t *testing.T) {
	l := newSyncedLedger(t, 200)
	l.expectSync(191, "")
	l.now += 50 * time.Minute
	l.expectSync(182, "")
	l.expectSync(173, "27 of 200 instances, together with the changes before it")
	l.now += 2 * time.Hour
	l.expectSync(173, "27 of 200 instances") // a hold does not expire
	l.expectSync(182, "")
	if hold := l.SyncRecord().Hold; hold.ID != 0 {
		t.Fatalf("hold after the return of the instances = %+v, expected none", hold)
	}
	l.expectSync(173, "") // the size of 200 has left the window
	if events := l.Events(); len(events) != 1 || len(l.ListPlanVersions()) != 3 {
		t.Fatalf("events = %v with %d plan versions, expected only the handover, and 3", events, len(l.ListPlanVersions()))
	}
}

func TestApprovalCoversOnlyTheRemovalThatWasShown(t *testing.T) {
	l := newSyncedLedger(t, 200)
	l.expectRefusal(l.commitRecord(ApproveHold(l.State, 1)), "no change")
	l.expectSync(150, "50 of 200 instances")
	first := l.SyncRecord().Hold.ID
	l.expectRefusal(l.commitRecord(ApproveHold(l.State, first)), "")
	l.expectSync(100, "100 of 200 instances")
	l.expectRefusal(l.commitRecord(ApproveHold(l.State, first)), "has the ID")
	second := l.SyncRecord().Hold.ID
	l.expectSync(99, fmt.Sprint("lumen sync approve ", second))
	l.expectRefusal(l.commitRecord(ApproveHold(l.State, second)), "")
	l.expectSync(98, "")
	l.expectSync(97, "")
	l.expectSync(50, "47 of 97 instances")
}

func TestSlowDeclineIsHeldAtHalfOfTheLargestSize(t *testing.T) {
	l := newSyncedLedger(t, 40)
	for _, instanceCount := range []int{33, 26, 20} {
		l.expectSync(instanceCount, "")
		l.now += 2 * time.Hour
	}
	l.expectSync(19, "21 of 40 instances, together with all changes since the plan was largest")
	l.expectRefusal(l.commitRecord(ApproveHold(l.State, l.SyncRecord().Hold.ID)), "")
	l.expectSync(19, "")
	l.expectSync(18, "")
}

// P1
func TestRemovalOfAHardDependencyIsHeld(t *testing.T) {
	l := newSyncedLedger(t, 1)
	expectSync := func(dependencies, others, expectedRefusal string) {
		t.Helper()
		body := fmt.Sprintf("services:\n- {name: web, type: gated, machines: [m1], depends_on: [%s]}\n", dependencies)
		for name := range strings.FieldsSeq("a b c d " + others) {
			body += fmt.Sprintf("- {name: %s, type: gated, machines: [m1]}\n", name)
		}
		l.expectRefusal(l.declarePlan(newSyncRequest(), regiontest.CompilePlan(t, formatSyncedMachines()+body)), expectedRefusal)
	}
	approveHold := func() { l.expectRefusal(l.commitRecord(ApproveHold(l.State, l.SyncRecord().Hold.ID)), "") }
	expectSync("db, queue, {service: cache, kind: soft}", "db queue cache", "")
	expectSync("queue, a", "queue", "removes db, a hard dependency of web")
	expectSync("db, queue", "db queue", "") // db has returned, and cache was a soft dependency
	expectSync("queue", "queue", "removes db")
	approveHold()
	expectSync("", "", "a hard dependency of web") // the approval does not cover queue
	approveHold()
	expectSync("", "", "")
}

func TestOperatorsChangeSetsTheSizeThatASyncKeeps(t *testing.T) {
	l := newSyncedLedger(t, 200)
	l.expectSync(199, "")
	l.expectRefusal(l.changePlan(client.PlanChange{AllowRemoval: true}, "web", 100), "")
	l.expectSync(99, "")
}

func TestSyncOfAnEmptyOrOtherClusterIsHeld(t *testing.T) {
	l, request := newSyncedLedger(t, 200), newSyncRequest()
	request.AllowRemoval = true
	l.expectRefusal(l.changePlan(request, "other", 200), "1 of 1 services")
	request.Sync.IsSourceEmpty = true
	l.expectRefusal(l.changePlan(request, "web", 199), "all that the scheduler ran")
}

func TestSyncIsDeferredInAnOutageAndARecovery(t *testing.T) {
	l := newSyncedLedger(t, 10)
	l.applyBatch(ledger.Batch{Suspensions: []region.MachineID{0, 1}})
	l.expectSync(11, "") // a dark rack
	l.applyBatch(ledger.Batch{Suspensions: []region.MachineID{2}})
	l.expectSync(12, "half of the machines")
	l.bootMachine(0, "second")
	l.expectSync(12, "domain rack is being recovered")
	l.applyBatch(ledger.Batch{ArmsAfterOutage: true})
	for id := range region.MachineID(syncedMachineCount) {
		l.bootMachine(id, "third")
	}
	l.expectSync(12, "the region is recovering")
	l.applyBatch(ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionHandover, IsForced: true}}})
	l.expectSync(12, "")
	l.applyBatch(ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionArm}}})
	l.expectSync(11, "the region is armed")
}

func TestPlanStatusFollowsTheReportsOfASync(t *testing.T) {
	l := newSyncedLedger(t, 200)
	expectState := func(report client.SyncReport, delay time.Duration, expected client.SyncState, isRecent bool) {
		t.Helper()
		report.IntervalSeconds = 30
		l.now += time.Hour
		l.requireNoError(l.commitRecord(RecordSyncReport(l.State, l.now, &report)))
		actual := DescribePlan(l.State, l.now+delay).Sync
		if actual.State != expected || *actual.ConfirmationAgeSeconds < time.Hour.Seconds() != isRecent {
			t.Fatalf("status = %+v, confirmed %v s ago; expected %s, confirmed within an hour: %t", actual, *actual.ConfirmationAgeSeconds, expected, isRecent)
		}
	}
	expectState(client.SyncReport{ConfirmedVersion: 1}, 0, client.SyncCurrent, true)
	expectState(client.SyncReport{ConfirmedVersion: 1}, 10*time.Minute, client.SyncSilent, true)
	expectState(client.SyncReport{Drift: client.Drift{Problem: "no connection"}}, 0, client.SyncFailing, false)
	l.expectSync(201, "")
	if status := DescribePlan(l.State, l.now+time.Minute); status.Version != 2 || status.AgeSeconds != 60 {
		t.Fatalf("status = %+v, expected version 2 and an age of 60 s", status)
	}
	l.expectSync(1, "200 of 201")
	expectState(client.SyncReport{ConfirmedVersion: 1}, 0, client.SyncHeld, false)
	l.expectRefusal(l.commitRecord(RecordSyncReport(l.State, l.now, &client.SyncReport{Drift: client.Drift{SetAside: make([]string, client.MaxSyncItems+1)}})), "100 items")
}

// SY4
func TestApprovalOfASmallRemovalKeepsThePeaks(t *testing.T) {
	l := newSyncedLedger(t, 40)
	services := fmt.Sprintf("services: [{name: web, type: gated, machines: [%s], depends_on: [db]}, {name: db, type: gated, machines: [m1]}]", strings.Repeat("m1,", 34))
	l.expectRefusal(l.declarePlan(newSyncRequest(), regiontest.CompilePlan(t, formatSyncedMachines()+services)), "")
	l.expectSync(34, "a hard dependency of web")
	l.expectRefusal(l.commitRecord(ApproveHold(l.State, l.SyncRecord().Hold.ID)), "")
	l.expectSync(34, "")
	l.expectSync(28, "12 of 40 instances")
}
