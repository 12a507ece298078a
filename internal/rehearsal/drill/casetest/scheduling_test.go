package casetest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

func TestCase3aQuorumIsGrantedInOneWave(t *testing.T) {
	t.Parallel()
	// The members share a machine, so that the grants of one wave arrive at one ledger index.
	manifest := drilltest.FormatRegion(3, 2, 20, `
- {name: mon, start_together: true, start_watts: 10, machines: [m1, m1, m1]}
- {name: other, machines: [`+strings.Repeat("m1, m2, ", 15)+`]}`)
	cluster := drilltest.Start(t, loadConfig(t, manifest, "", ""))
	cluster.ExpectRecovery()
	var indexes []region.LedgerIndex
	for _, grant := range cluster.ListEvents(history.GrantReceived) {
		if grant.Service == cluster.FindService("mon") {
			indexes = append(indexes, grant.LedgerIndex)
		}
	}
	if len(indexes) != 3 || indexes[0] != indexes[1] {
		t.Errorf("mon was granted at the ledger indexes %v, expected 3 of which the first 2 are equal", indexes)
	}
	limited := strings.Replace(manifest, "name: mon,", "name: mon, max_starts: 1,", 1)
	expectSubstrings(t, runOnManifest(t, limited, 1, "check"), "mon", "max_starts")
}

func TestCase3bGroupNeedsItsLateMember(t *testing.T) {
	runVariants(t, map[string]string{"all": "all", "quorum": "true"}, func(t *testing.T, startTogether string) {
		services := fmt.Sprintf(`
- {name: mq, start_together: %s, start_watts: 10, run_watts: 1, machines: [m1, m2, m3],
   command: [sh, -c, ": >%s/${LUMEN_INDEX}; exec sleep 600"], probe: {exec: [test, -e, %[2]s/2]}}
- {name: other, run_watts: 1, command: [sleep, "600"], machines: [%s]}`, startTogether, t.TempDir(), strings.Repeat("m1, m2, ", 5))
		config := loadConfig(t, drilltest.FormatRegion(3, 3, 30, services), "m3,60", "")
		config.Services, config.Speed = child.RealServices, 10
		cluster := drilltest.Start(t, config)
		if startTogether == "all" {
			cluster.ExpectRecovery()
		} else if result := cluster.Finish(); result.Violations > 0 {
			t.Error(result.FormatViolations())
		} else if result.InstancesReady < result.InstancesDeclared {
			expectSubstrings(t, fmt.Sprint(result.Stalls), "mq/2", "budget_watts 30")
			expectSubstrings(t, explainStall(t, cluster, "mq"), "mq/2", "budget of")
		}
	})
}

func TestCase5aSlowStartIsFlaggedAndNotStopped(t *testing.T) {
	t.Parallel()
	config := loadConfig(t, formatRegion(`
- {name: db, start_estimate: 30s, machines: [m1]}
- {name: api, depends_on: [db], machines: [m2]}
- {name: report, depends_on: [{service: db, kind: soft}], soft_timeout: 5m, machines: [m2]}`), "", "db,0,1200,0")
	config.Speed = 80
	cluster := drilltest.Start(t, config)
	waitForReason(cluster, "db", "slow")
	explanation, err := cluster.GetOperator().Explain(t.Context(), "api")
	requireNoError(t, err)
	cluster.GetProgress()
	if len(cluster.ListInstanceEvents("db/0", history.ProcessReady)) == 0 && explanation.IsCurrent {
		expectSubstrings(t, fmt.Sprint(explanation.Chain), string(client.CauseSlowStart), "db/0")
	}
	cluster.ExpectRecovery()
	expectEventCount(t, cluster, "db/0", history.ProcessStart, 1)
	expectEventCount(t, cluster, "db/0", history.ProcessExit, 0)
	expectStartAfterReady(t, cluster, "api/0", "db/0", 1)
	start := cluster.WaitForEvent("report/0", history.ProcessStart, 1).Time
	earliest := cluster.ListEvents(history.RegistrationSent)[0].Time.Add(config.Speed.ToClock(5 * time.Minute))
	if latest := cluster.WaitForEvent("db/0", history.ProcessReady, 1).Time; start < earliest || start > latest {
		t.Errorf("report/0 started at %v, expected between soft_timeout at %v and the readiness of db at %v", start, earliest, latest)
	}
}

func startHungService(t *testing.T, extraFields string) *drilltest.Cluster {
	cluster := drilltest.Start(t, loadConfig(t, limitMachineStarts(formatRegion(`
- {name: hung, machines: [m1], `+extraFields+`}
- {name: db, machines: [m2]}
- {name: web, depends_on: [db], machines: [m1]}`), 1), "", "hung,0,never,0"))
	restorePower := cluster.BeginMachineFault(scenario.PowerCut, "m2")
	cluster.WaitForEvent("hung/0", history.ProcessStart, 1)
	restorePower()
	cluster.WaitForEvent("db/0", history.ProcessReady, 1)
	return cluster
}

func TestCase5bStallNamesHungStartAndLimit(t *testing.T) {
	t.Parallel()
	cluster := startHungService(t, "type: oneshot") // a daemon would yield
	expectSubstrings(t, explainStall(t, cluster, "web"), "max_starts 1 of machine m1", "held by hung/0", "lumen stop hung/0")
	expectSubstrings(t, runWithCurrentData(t, cluster, 1, "lumen status"), "STALL: max_starts 1", "hung/0 on m1 is slow")
	expectSubstrings(t, fmt.Sprint(cluster.Finish().Stalls), "web/0", "hung/0", "max_starts of machine m1")
}

func TestCase5bRetriesOfHungStartStarveNothing(t *testing.T) {
	t.Parallel()
	cluster := startHungService(t, "start_timeout: 1m")
	cluster.WaitForEvent("web/0", history.ProcessReady, 1)
	cluster.WaitForEvent("hung/0", history.ProcessStart, 2)
	cluster.ExpectRecovery()
}

func TestCase8aStartLimitsHoldAcrossFailover(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, limitMachineStarts(drilltest.FormatRegion(3, 4, 1000, `
- {name: registry, start_estimate: 5s, max_dependent_starts: 5, machines: [m1]}
- {name: app, start_estimate: 5s, depends_on: [registry], machines: [`+strings.Repeat("m1, m2, m3, m4, ", 20)+`]}`), 2), "", ""))
	waitForReadyCount(cluster, 81)
	cutRegionPower(cluster)()
	cluster.WaitUntil(func() bool { return len(cluster.ListEvents(history.ProcessStart)) > 90 })
	leader, _ := cluster.WaitForLeader()
	restartLeader := cluster.BeginNodeFault(scenario.KillLeader, leader)
	cluster.WaitForLeader()
	restartLeader()
	cluster.ExpectRecovery()

	machineCounts := map[region.MachineID]int{}
	var dependentCount, machinePeak, dependentPeak int
	for _, event := range cluster.ListEvents(history.ProcessStart, history.ProcessReady) {
		change := 1
		if event.Kind == history.ProcessReady {
			change = -1
		}
		machineCounts[event.Machine] += change
		if event.Service == cluster.FindService("app") {
			dependentCount += change
		}
		machinePeak, dependentPeak = max(machinePeak, machineCounts[event.Machine]), max(dependentPeak, dependentCount)
	}
	if machinePeak > 2 || dependentPeak > 5 {
		t.Errorf("up to %d starts on a machine and %d of dependents, expected at most 2 and 5", machinePeak, dependentPeak)
	}
}
