package report

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func (l *testLog) activatePlan(t *testing.T, body string) {
	successor := plan.NewSuccessor(l.Plan(), 1)
	successor.ReclaimRows(l.Generation(), l.BuildUnusedFilter())
	successor.Declare(regiontest.CompilePlan(t, body), false)
	next, err := successor.Build()
	requireNoError(t, err)
	bundle := plan.Bundle{Revision: next.Revision, Plan: next.Encode()}.Encode()
	l.applyBatch(0, ledger.Batch{PlanChunk: &ledger.PlanChunk{Revision: next.Revision, Size: len(bundle), Data: bundle}})
	l.applyBatch(time.Second, ledger.Batch{PlanActivation: &ledger.PlanActivation{Revision: next.Revision, Event: ledger.Event{Action: "apply"}}})
}

// Under the second plan, the earlier grant of app would break P1, and with raised watts P2.
func TestEachGrantIsCheckedAgainstItsOwnPlan(t *testing.T) {
	const second = regiontest.TwoMachines + `services:
- {name: cache, machines: [m1], start_watts: 500}
- {name: app, machines: [m2], start_watts: 500, run_watts: 50, depends_on: [cache]}
`
	for limitationCount, body := range []string{second, strings.Replace(second, "500, run_watts: 50", "900, run_watts: 900", 1)} {
		log := newTestLog(regiontest.CompilePlan(t, chainRegion)).recoverChain()
		log.activatePlan(t, body)
		cache := regiontest.FindInstance(log.Plan(), "cache/0")
		log.grantInstances(0, cache)
		log.reportPhase(2*time.Second, cache, region.PhaseRunning)

		report := log.buildReport(t)
		if report.HasFindings() || len(report.Verdict.Limitations) != limitationCount || *report.ServingSeconds != 32 || len(report.Services) != 2 ||
			len(report.Actions) != 1 || report.Actions[0].Seconds != 33 {
			t.Errorf("expected %d limitations; the actions are %+v:\n%s", limitationCount, report.Actions, report.FormatSummary())
		}
	}
}

func TestPlanChangeDuringARecoveryIsMeasuredAgainstTheNewPlan(t *testing.T) {
	log := newBootedLog(t, chainRegion, 0, 1)
	log.startInstance(0, 20*time.Second, 0)
	log.grantInstances(0, 1)
	log.activatePlan(t, strings.NewReplacer("db", "cache", "600", "300").Replace(chainRegion))
	log.reportPhase(time.Second, 1, region.PhaseRunning)
	log.startInstance(0, 2*time.Second, regiontest.FindInstance(log.Plan(), "cache/0"))
	report := log.buildReport(t)
	expectSummary(t, report, false, "serving_seconds         24.000")
	if services := report.Services; len(services) != 2 || services[0].Name != "app" || services[1].Name != "cache" {
		t.Errorf("the services are %+v, expected app and cache", services)
	}
}

func TestGrantsAreCheckedAfterTheRemovalOfAMachine(t *testing.T) {
	log := newTestLog(regiontest.CompilePlan(t, chainRegion)).recoverChain()
	log.activatePlan(t, strings.Replace(regiontest.TwoMachines, "- {name: m1", "# ", 1)+"services: [{name: cache, machines: [m2]}]")
	log.grantInstances(0, regiontest.FindInstance(log.Plan(), "cache/0"))
	if report := log.buildReport(t); report.Verdict.Violations > 0 {
		t.Error(report.FormatSummary())
	}
}

func TestStartOfAFormerInstanceDoesNotCountForTheHolderOfItsID(t *testing.T) {
	const pending = "- {name: pending, machines: [m2]}\n" // keeps the recovery from ending
	log := newTestLog(regiontest.CompilePlan(t, chainRegion+pending)).recoverChain()
	log.reportPhase(time.Second, 1, region.PhaseExited)
	withoutApp, _, _ := strings.Cut(chainRegion, "- {name: app")
	log.activatePlan(t, withoutApp+pending)
	log.activatePlan(t, withoutApp+pending+"- {name: new, machines: [m1]}")
	if actual := log.Plan().FormatInstance(1); actual != "new/0" {
		t.Fatalf("ID 1 is %s, expected new/0", actual)
	}
	report := log.buildReport(t)
	if service := report.Services[2]; service.Name != "new" || service.FirstStartSeconds != nil {
		t.Errorf("the last service is %+v, expected new without a start", service)
	}
	if report.ServicesUnserved != 2 {
		t.Errorf("%d services are unserved, expected new and pending:\n%s", report.ServicesUnserved, report.FormatSummary())
	}
}

func TestPlanChangeAfterTheEndOfARecoveryKeepsItsMeasures(t *testing.T) {
	log := newTestLog(regiontest.CompilePlan(t, chainRegion)).recoverChain()
	log.activatePlan(t, strings.Replace(chainRegion, "services:", "  - {name: m3, address: 127.1.0.3, domain: site}\nservices:", 1)+
		"- {name: added, machines: [m3, m3], min_ready: 2}")
	log.bootMachine(time.Second, 2)
	log.applyBatch(0, ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionSetMinReady, Target: target.Target{Kind: target.Service, ID: 2}, MinReady: 1}}})
	log.startInstance(0, time.Minute, regiontest.FindInstance(log.Plan(), "added/0"))
	report := log.buildReport(t)
	expectSummary(t, report, false, "serving_seconds         32.000", "!was stalled")
	if len(report.Actions) != 2 {
		t.Errorf("the actions are %+v, expected apply and set_min_ready", report.Actions)
	}
}

func TestPlanChangeThatRepairsAServiceIsPartOfTheRecovery(t *testing.T) {
	log := newBootedLog(t, chainRegion, 0)
	log.startInstance(0, time.Second, 0)
	log.applyBatch(2*time.Hour, ledger.Batch{})
	log.activatePlan(t, strings.Replace(chainRegion, "[m2]", "[m1]", 1))
	log.startInstance(0, time.Second, regiontest.FindInstance(log.Plan(), "app/0"))
	expectSummary(t, log.buildReport(t), false, "serving_seconds         7203.000")
}

func TestPlanChangeKeepsTheServingTimeOfTheStatus(t *testing.T) {
	const body = regiontest.TwoMachines + "services: [{name: db, min_ready: 1, machines: [m1, m2]}]"
	for startableCount, machines := range map[int]string{1: "[m1]", 3: "[m1, m2, m2]"} {
		log := newBootedLog(t, body, 0, 1)
		log.startInstance(0, 10*time.Second, 0)
		log.startInstance(0, 10*time.Second, 1)
		log.activatePlan(t, strings.Replace(body, "[m1, m2]", machines, 1))
		if startableCount == 3 {
			log.startInstance(0, time.Minute, 2)
		}
		recorder, state := recordBatches(t, newNodeConfig(t), log.initialPlan, log.batches, 0, 1)
		if elapsed, _ := recorder.FindServingTime(state, startableCount, 0.99); elapsed != 20*time.Second {
			t.Errorf("after a change to machines %s, FindServingTime() = %v, expected 20s", machines, elapsed)
		}
	}
}
