package drill_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/testsupport"
)

const pairServices = `
- {name: db, start_estimate: 100ms, probe: {tcp: true, interval: 100ms, failure_threshold: 1}, port: 5000, machines: [m1]}
- {name: api, start_estimate: 100ms, depends_on: [db], machines: [m2]}`

func loadPair(t *testing.T, faults string) drill.Config {
	testsupport.SkipIfShort(t)
	config := drilltest.LoadConfig(t, map[string]string{
		"region.yaml":   drilltest.FormatRegion(3, 4, 100, pairServices),
		"next.yaml":     drilltest.FormatRegion(3, 4, 100, pairServices+"\n- {name: web, start_estimate: 100ms, depends_on: [api], machines: [m1]}"),
		"scenario.yaml": "version: 1\nfaults: [" + faults + "]",
	})
	config.EmptyLedger = true
	return config
}

func TestDependentIsNotReadyWhileItsDependencyIsGone(t *testing.T) {
	t.Parallel()
	for _, mode := range []child.ServiceMode{child.FakeServices, child.InlineServices} {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			config := loadPair(t, "")
			hang := scenario.Fault{Action: scenario.HangInstance, Target: scenario.TargetService, For: scenario.Never}
			config.Services, config.PlayableFaults, config.HeldServices = mode, []scenario.Fault{hang}, []region.ServiceID{1}
			cluster := drilltest.Start(t, config)
			cluster.WaitForEvent("api/0", history.ProcessStart, 1)
			cluster.PlayFault(hang)
			cluster.WaitForEvent("db/0", history.ProcessUnready, 1)
			cluster.ReleaseStarts()
			cluster.WaitUntil(func() bool {
				isUnready := func(event history.Event) bool { return event.Phase == region.PhaseUnready }
				return slices.ContainsFunc(cluster.ListInstanceEvents("db/0", history.ReportSent), isUnready)
			})
			cluster.PlayFault(scenario.Fault{Action: scenario.KillInstance, Target: scenario.TargetInstance})
			cluster.ExpectRecovery()
			dbReady, apiReady := cluster.WaitForEvent("db/0", history.ProcessReady, 2), cluster.WaitForEvent("api/0", history.ProcessReady, 1)
			if apiReady.Time < dbReady.Time {
				t.Errorf("api/0 was ready %v before db/0 returned", dbReady.Time.Sub(apiReady.Time))
			}
		})
	}
}

// P1 to P6. Each fault begins before the first grant, so db/0 starts late exactly if the fault had its effect.
func TestDegradationDelaysTheFirstStart(t *testing.T) {
	t.Parallel()
	const minDelay = 3 * time.Second
	for name, fault := range map[string]string{
		"hung ledger disks":      "action: hang_disk, nodes: all",
		"full ledger disks":      "action: fill_disk, nodes: all",
		"read-only ledger disks": "action: read_only_disk, nodes: all",
		"slow ledger disks":      "action: slow_disk, nodes: all, delay: 1s",
		"slow launch":            "action: slow_launch, machine: m1, delay: 3s",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := drilltest.Start(t, loadPair(t, fmt.Sprintf("{at: 0s, %s, for: 4s}", fault)))
			cluster.ExpectRecovery()
			begin := cluster.ListEvents(history.NodeFaultBegin, history.AgentFaultBegin)[0]
			if delay := cluster.WaitForEvent("db/0", history.ProcessStart, 1).Time.Sub(begin.Time); delay < minDelay {
				t.Errorf("db/0 started %v after the fault began, expected at least %v", delay, minDelay)
			}
		})
	}
}

// P1 to P6
func TestScenarioPlaysEveryDegradation(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadPair(t, `
 {at: 0s, action: slow_disk, domain: pd-2, delay: 200ms, for: 2s}, {at: 0s, action: cut_leader, domain: pd-1, for: 2s},
 {at: 1s, action: hang_disk, machine: m1, for: 2s}, {at: 2s, action: fill_disk, nodes: follower, for: 1s},
 {at: 2s, action: apply, manifest: next.yaml}, {at: 3s, action: fill_disk, machine: m2, for: 1s},
 {at: 4s, action: read_only_disk, machine: m1, for: 1s}, {at: 4s, action: kill_instance, service: db},
 {at: 5s, action: kill_agent, machine: m1, for: 100ms}, {at: 5s, action: hang_disk, nodes: leader, for: 2s},
 {at: 6s, action: cut_leader, for: 1s}`))
	result := cluster.ExpectRecovery()
	if endCount := len(cluster.ListEvents(history.NodeFaultEnd, history.AgentFaultEnd)); endCount != 10 || result.InstancesReady != 3 {
		t.Errorf("%d faults of hosts ended and %d instances are ready, expected 10 and 3", endCount, result.InstancesReady)
	}
}
