package faulttest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// recordedBudgetWatts is in no manifest, so only a ledger that kept the record can have it.
const recordedBudgetWatts = layeredBudgetWatts - 3

func (c cluster) expectRecordedBudget() {
	c.t.Helper()
	if actual := c.getSitePower().BudgetWatts; actual != recordedBudgetWatts {
		c.t.Errorf("budget of the site = %v watts, expected the acknowledged %d", actual, recordedBudgetWatts)
	}
}

// waitWithoutLeader waits until condition holds for some node, and fails if a node leads before.
func (c cluster) waitWithoutLeader(condition func(client.NodeStatus) bool) {
	c.t.Helper()
	c.WaitUntil(func() bool {
		status := c.GetStatus()
		if status.Leader != "" {
			c.t.Fatalf("%s leads, expected no leader", status.Leader)
		}
		return slices.ContainsFunc(status.Nodes, condition)
	})
}

// P3, P6: the dead minority includes the last leader, and never returns.
func TestColdBootWithMinorityOfNodesDead(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range nodeCounts {
		runParallel(t, fmt.Sprintf("%d_nodes", nodeCount), func(t *testing.T) {
			c := holdAtPeak(t, nodeCount, child.InlineServices)
			c.setSiteBudget(recordedBudgetWatts * region.Watt)
			nodes, cutTime := c.listNodes(), clock.Now()
			bootNodes, bootMachines := c.BeginNodeFault(scenario.PowerCut, nodes...), c.cutMachinePower(allMachines...)
			c.BeginNodeFault(scenario.PowerCut, nodes[:nodeCount/2]...)
			c.ReleaseStarts()
			powerTime := clock.Now()
			bootNodes()
			bootMachines()
			t.Logf("first start %v after power returned", c.waitForEventAfter(powerTime, history.ProcessStart).Time.Sub(powerTime))
			c.ExpectRecovery()
			c.expectRecordedBudget()
			c.expectMidRecovery(cutTime)
		})
	}
}

// P3: a bare majority holds the newest records. One holder is rolled back, and with the nodes that
// lag it forms a majority that must wait for the other holders. The checker compares every node's entries.
func TestColdBootWithRolledBackDiskLosesNoRecord(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		nodeCount        int
		rebootedMachines []string
	}{"3_nodes": {3, allMachines}, "5_nodes": {5, allMachines}, "3_nodes_machines_keep_power": {3, nil}} {
		runParallel(t, name, func(t *testing.T) {
			c := startAtPeak(t, test.nodeCount, child.InlineServices)
			nodes, minority := c.listNodes(), test.nodeCount/2
			lastHolders, rolledBack, lagging := nodes[:minority], nodes[minority], nodes[minority+1:]
			bootLagging := c.BeginNodeFault(scenario.PowerCut, lagging...)
			budgetChange := c.setSiteBudget(recordedBudgetWatts * region.Watt)
			ready := c.waitForEventAfter(budgetChange.Time, history.ProcessReady)
			c.waitForMachineEvent(ready.Time, allMachines[ready.Machine], history.ReportAcknowledged)

			bootLastHolders := c.BeginNodeFault(scenario.PowerCut, lastHolders...)
			bootRolledBack := c.BeginNodeFault(scenario.RollbackFollower, rolledBack)
			c.cutMachinePower(test.rebootedMachines...)()
			bootLagging()
			bootRolledBack()
			c.waitWithoutLeader(func(node client.NodeStatus) bool {
				if node.CommitIndex >= uint64(budgetChange.LedgerIndex) {
					t.Fatalf("%s has commit index %d, expected it to lack entry %d", node.Name, node.CommitIndex, budgetChange.LedgerIndex)
				}
				return strings.Contains(node.Problem, "needs a log that reaches index")
			})

			bootLastHolders()
			result := c.ExpectRecovery()
			c.expectRecordedBudget()
			c.waitForCatchUp(rolledBack)
			if actual := len(c.ListEvents(history.ProcessStart)); test.rebootedMachines == nil && actual != result.InstancesReady {
				t.Errorf("%d starts, expected one for each of the %d instances", actual, result.InstancesReady)
			}
		})
	}
}
