package report

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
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
		if report.HasFindings() || len(report.Verdict.Limitations) != limitationCount || *report.ServingSeconds != 35 || len(report.Services) != 2 ||
			len(report.Actions) != 1 || report.Actions[0].Seconds != 33 {
			t.Errorf("expected %d limitations; the actions are %+v:\n%s", limitationCount, report.Actions, report.FormatSummary())
		}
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
	log := newTestLog(regiontest.CompilePlan(t, chainRegion)).recoverChain()
	log.reportPhase(time.Second, 1, region.PhaseExited)
	withoutApp, _, _ := strings.Cut(chainRegion, "- {name: app")
	log.activatePlan(t, withoutApp)
	log.activatePlan(t, withoutApp+"- {name: new, machines: [m1]}")
	if actual := log.Plan().FormatInstance(1); actual != "new/0" {
		t.Fatalf("ID 1 is %s, expected new/0", actual)
	}
	if report := log.buildReport(t); report.ServicesUnserved != 1 {
		t.Errorf("%d services are unserved, expected new:\n%s", report.ServicesUnserved, report.FormatSummary())
	}
}
