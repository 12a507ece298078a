package scheduler

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestSoftTimeoutDoesNotRunDuringAStop(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, softClient)
	l.applyControl(ledger.ActionStop, target.Region, 0)
	l.advanceTime(time.Minute)
	l.applyControl(ledger.ActionStart, target.Region, 0)
	l.expectStarting(startCounts{"base": 1})
	l.advanceTime(20 * time.Second)
	l.expectStarting(startCounts{"base": 1, "client": 1})
}

const localProxy = fiveMachines + `services:
- {name: proxy, max_attempts: 1, machines: [m1, m2, m3]}
- {name: app, depends_on: [{service: proxy, kind: soft, scope: machine}], soft_timeout: 20s, machines: [m1, m2, m3]}`

func TestRebootedMachineWaitsForItsOwnSoftDependency(t *testing.T) {
	for _, isMachineDead := range []bool{true, false} {
		l := newTestLeader(t, PolicyDefault, localProxy)
		l.expectStarting(startCounts{"proxy": 3})
		l.reportInstance(regiontest.FindInstance(l.plan, "proxy/2"), region.PhaseExited)
		if isMachineDead {
			l.suspendMachines(2)
		}
		l.reportStarts("proxy", region.PhaseRunning)
		l.advanceTime(time.Minute)
		l.reportStarts("app", region.PhaseRunning)
		l.bootMachine(0)
		l.expectStarting(startCounts{"proxy": 1})
		l.advanceTime(20 * time.Second)
		l.expectStarting(startCounts{"proxy": 1, "app": 1})
	}
}

func TestChainSharesTheClockOfALocalSoftDependency(t *testing.T) {
	const manifestBody = fiveMachines + `services:
- {name: proxy, max_attempts: 1, machines: [m1, m2, m3]}
- {name: first, depends_on: [{service: proxy, kind: soft, scope: machine}], soft_timeout: 20s, machines: [m1]}
- {name: second, depends_on: [first, {service: proxy, kind: soft, scope: machine}], soft_timeout: 20s, machines: [m1]}`
	l := newTestLeader(t, PolicyDefault, manifestBody)
	l.expectStarting(startCounts{"proxy": 3})
	l.reportInstance(regiontest.FindInstance(l.plan, "proxy/0"), region.PhaseExited)
	l.reportStarts("proxy", region.PhaseRunning)
	l.advanceTime(10 * time.Second)
	l.changePlan(manifestBody)
	l.advanceTime(7 * time.Second)
	l.expectStarting(startCounts{"first": 1})
	l.reportStarts("first", region.PhaseRunning)
	l.expectStarting(startCounts{"second": 1})
}

func TestFailoverDoesNotEndTheWaitForATimelySoftDependency(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services:
- {name: storage, start_estimate: 5m, machines: [m1]}
- {name: cache, depends_on: [storage], machines: [m2]}
- {name: first, depends_on: [{service: cache, kind: soft}], soft_timeout: 20s, machines: [m3]}
- {name: second, depends_on: [first, {service: cache, kind: soft}], soft_timeout: 20s, machines: [m4]}`)
	l.advanceTime(20 * time.Second)
	l.expectStarting(startCounts{"storage": 1, "first": 1})
	l.reportStarts("first", region.PhaseRunning)
	l.reportStarts("storage", region.PhaseRunning)
	l.applyBatch(ledger.Batch{TermStart: ledger.TermStartWarm})
	l.advanceTime(2 * time.Second)
	for id := range region.MachineID(len(l.plan.Machines)) {
		l.applyBatch(ledger.Batch{Confirmations: []ledger.Confirmation{{Machine: id, HeardIndex: l.state.Index()}}})
	}
	l.expectStarting(startCounts{"cache": 1})
}

func TestTimeoutOnOneMachineReleasesNoOther(t *testing.T) {
	const manifestBody = fiveMachines + `services:
- {name: proxy, start_estimate: 1h, machines: [m1, m2]}
- {name: app, depends_on: [{service: proxy, kind: soft, scope: machine}], soft_timeout: 30s, machines: [m1, m2]}`
	l := newTestLeader(t, PolicyDefault, manifestBody)
	l.advanceTime(20 * time.Second)
	l.bootMachine(1)
	l.advanceTime(10 * time.Second)
	l.expectStarting(startCounts{"proxy": 2, "app": 1})
	l.changePlan(manifestBody)
	l.expectStarting(startCounts{"proxy": 2, "app": 1})
	restored, err := ledger.RestoreState(l.plan, l.state.CaptureSnapshot().Encode())
	if err != nil || !restored.IsWaivedOn(0, 0) || restored.IsWaivedOn(0, 1) {
		t.Errorf("the snapshot does not limit the waiver to m1; error: %v", err)
	}
	l.advanceTime(14 * time.Second)
	l.expectStarting(startCounts{"proxy": 2, "app": 2})
}

func TestLocalTimeoutIsRepeatedAfterItsWaiverHasEnded(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services:
- {name: proxy, start_estimate: 1h, machines: [m1, m2]}
- {name: job, type: oneshot, max_starts: 1, depends_on: [{service: proxy, kind: soft, scope: machine}], soft_timeout: 10s, machines: [m1, m2]}`)
	l.advanceTime(10 * time.Second)
	l.expectStarting(startCounts{"proxy": 2, "job": 1})
	l.reportStarts("job", region.PhaseCompleted)
	l.expectStarting(startCounts{"proxy": 2, "job": 1})
}
