package drill_test

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

func TestScenarioPlaysEveryAction(t *testing.T) {
	t.Parallel()
	for _, mode := range []child.ServiceMode{child.FakeServices, child.InlineServices} {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			config := loadChain(t, `
 {at: 0s, action: kill_leader, for: 500ms}, {at: 0s, action: set_budget, domain: site, budget_watts: 13, for: 9s},
 {at: 2s, action: pause_leader, for: 1200ms}, {at: 2500ms, action: kill_agent, machine: m1, for: 1s},
 {at: 3s, action: pause_agent, machine: m2, for: 1s}, {at: 4s, action: isolate, domain: pd-1, for: 500ms},
 {at: 4s, action: wipe_follower, for: 100ms}, {at: 5s, action: isolate_leader, for: 1200ms},
 {at: 6s, action: power_cut, domain: pd-2, for: 200ms}, {at: 7s, action: rollback_follower, for: 100ms},
 {at: 8s, action: kill_majority, for: 300ms}, {at: 9s, action: power_cut, for: 100ms}`)
			config.Services = mode
			cluster := drilltest.Start(t, config)
			cluster.ExpectRecovery()
			actual := map[string]int{}
			for _, event := range cluster.ListEvents(history.NodeFaultEnd, history.AgentFaultEnd) {
				actual[event.Detail]++
			}
			actual["set_budget"] = len(cluster.ListEvents(history.BudgetCommitted))
			// On a slow host kill_majority may find a follower down already, and so kill one node fewer.
			actual["kill_majority"] = min(actual["kill_majority"], 1)
			expected := map[string]int{
				"kill_leader": 1, "pause_leader": 1, "isolate_leader": 1, "kill_majority": 1, "wipe_follower": 1, "rollback_follower": 1,
				"power_cut": 3, "kill_agent": 1, "pause_agent": 1, "isolate": 2, "set_budget": 2,
			}
			if !maps.Equal(actual, expected) {
				t.Errorf("ended faults = %v, expected %v", actual, expected)
			}
		})
	}
}

func startEmptyChain(t *testing.T) *drilltest.Cluster {
	config := loadChain(t, "")
	config.EmptyLedger = true
	cluster := drilltest.Start(t, config)
	cluster.WaitForEvent("api/0", history.ProcessStart, 1)
	return cluster
}

func TestSilencedLeaderIsReplacedAndSilencedAgentIsSuspended(t *testing.T) {
	t.Parallel()
	for nodeAction, agentAction := range map[scenario.Action]scenario.Action{scenario.IsolateLeader: scenario.Isolate, scenario.PauseLeader: scenario.PauseAgent} {
		t.Run(string(nodeAction), func(t *testing.T) {
			t.Parallel()
			cluster := startEmptyChain(t)
			leader, _ := cluster.WaitForLeader()
			endNodeFault, endAgentFault := cluster.BeginNodeFault(nodeAction, leader), cluster.BeginMachineFault(agentAction, "m1")
			faultTime := cluster.ListEvents(history.AgentFaultBegin)[0].Time
			cluster.WaitUntil(func() bool {
				return slices.ContainsFunc(cluster.ListEvents(history.MachineSuspended), func(event history.Event) bool {
					return event.Machine == 0 && event.Time > faultTime
				})
			})
			if successor, _ := cluster.WaitForLeader(); successor == leader {
				t.Errorf("ledger node %d still leads during %s", leader, nodeAction)
			}
			endNodeFault()
			endAgentFault()
			cluster.ExpectRecovery()
		})
	}
}

// P3
func TestFollowerWithDamagedDiskCatchesUp(t *testing.T) {
	t.Parallel()
	cluster := startEmptyChain(t)
	_, followers := cluster.WaitForLeader()
	follower := followers[0]
	var disks []map[string]string
	for _, action := range []scenario.Action{scenario.KillLeader, scenario.RollbackFollower, scenario.WipeFollower} {
		restartNode := cluster.BeginNodeFault(action, follower)
		disks = append(disks, readNodeDisk(t, cluster, follower))
		restartNode()
		cluster.WaitUntil(func() bool {
			status := cluster.GetStatus()
			return status.Progress != nil &&
				!slices.ContainsFunc(status.Nodes, func(node client.NodeStatus) bool { return node.CommitIndex < status.Progress.LedgerIndex })
		})
	}
	if current, old, wiped := disks[0], disks[1], disks[2]; len(old) == 0 || maps.Equal(old, current) || len(wiped) > 0 {
		t.Errorf("the current, rolled-back and wiped disks have %d, %d and %d files; expected the second to differ and the third to be empty",
			len(current), len(old), len(wiped))
	}
	cluster.ExpectRecovery()
}

func readNodeDisk(t *testing.T, cluster *drilltest.Cluster, node region.NodeID) map[string]string {
	layout, contents := cluster.GetLayout(), map[string]string{}
	directory := datadir.Directory{Path: layout.GetNodeDirectory(layout.Cluster.Nodes[node-1].Name)}
	err := filepath.WalkDir(directory.GetRaftDirectory(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		contents[path] = string(content)
		return err
	})
	if err != nil && !os.IsNotExist(err) {
		t.Fatal(err)
	}
	return contents
}
