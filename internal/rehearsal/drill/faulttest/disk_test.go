package faulttest

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

var storePatterns = map[string]string{"log": "log/*.sst", "snapshot": "snapshot-*"}

func (c cluster) getRaftDirectory(node region.NodeID) string {
	return (&datadir.Directory{Path: c.getNodeDirectory(node)}).GetRaftDirectory()
}

// fillNodeDisk leaves room for the node's last message in its emptied drill.LogFile.
func (c cluster) fillNodeDisk(node region.NodeID) {
	requireNoError(c.t, os.Truncate(filepath.Join(c.getNodeDirectory(node), drill.LogFile), 0))
	c.LimitFileSize(c.GetNodePID(node), 1024)
}

func (c cluster) failNodeSyncs(node region.NodeID) { c.FailSyncs(c.GetNodePID(node)) }

// P3: the node names the path and the cause, the others finish the recovery, and it rejoins after the repair.
func TestNodeWithFailingDiskStopsAndOthersContinue(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		injectFault   func(cluster, region.NodeID)
		nodeIndex     int
		expectedCause string
	}{
		"full_leader":          {cluster.fillNodeDisk, 0, "file too large"},
		"full_follower":        {cluster.fillNodeDisk, 1, "file too large"},
		"failed_sync_leader":   {cluster.failNodeSyncs, 0, "input/output error"},
		"failed_sync_follower": {cluster.failNodeSyncs, 1, "input/output error"},
	} {
		runParallel(t, name, func(t *testing.T) {
			c := holdAtPeak(t, 3, child.InlineServices)
			node, faultTime := c.listNodes()[test.nodeIndex], clock.Now()
			test.injectFault(c, node)
			c.WaitUntil(func() bool {
				c.setSiteBudget(layeredBudgetWatts * region.Watt) // held starts cause no write
				return len(c.ListEvents(history.UnexpectedExit)) > 0
			})
			exit := c.waitForEventAfter(faultTime, history.UnexpectedExit)
			c.ReleaseStarts()
			if exit.Node != node || strings.Contains(exit.Detail, "panic") ||
				!strings.Contains(exit.Detail, test.expectedCause) || !strings.Contains(exit.Detail, c.getRaftDirectory(node)) {
				t.Errorf("node %d exited with %q, expected node %d to name its store and %q", exit.Node, exit.Detail, node, test.expectedCause)
			}
			if result := c.Finish(); result.Violations != 1 || result.InstancesReady != result.InstancesDeclared {
				t.Fatalf("%d of %d instances are ready, expected all, and no finding but the exit:\n%s",
					result.InstancesReady, result.InstancesDeclared, result.FormatViolations())
			}
			c.BeginNodeFault(scenario.PowerCut, node)()
			c.waitForCatchUp(node)
			c.expectMidRecovery(exit.Time)
		})
	}
}

// corruptStore inverts one byte of each file of a stopped node's store that matches pattern.
func (c cluster) corruptStore(node region.NodeID, pattern string) (fileNames []string) {
	const byteOffset = 20 // in the first block of a table; the initial snapshot is shorter
	paths, err := filepath.Glob(filepath.Join(c.getRaftDirectory(node), "store", pattern))
	if err != nil || len(paths) == 0 {
		c.t.Fatalf("no file of node %d matches %s: %v", node, pattern, err)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(c.t, err)
		if len(content) > 0 { // the power cut may have left an empty file
			content[min(byteOffset, len(content)-1)] ^= 0xff
			requireNoError(c.t, os.WriteFile(path, content, 0o600))
			fileNames = append(fileNames, filepath.Base(path))
		}
	}
	return fileNames
}

// P3
func TestNodeWithCorruptStoreRejoinsUnattended(t *testing.T) {
	t.Parallel()
	for name, pattern := range storePatterns {
		runParallel(t, name, func(t *testing.T) {
			c := startAtPeak(t, 3, child.InlineServices)
			c.setSiteBudget(recordedBudgetWatts * region.Watt)
			nodes := c.listNodes()
			bootNodes, bootMachines := c.BeginNodeFault(scenario.PowerCut, nodes...), c.cutMachinePower(allMachines...)
			c.corruptStore(nodes[0], pattern)
			bootNodes()
			bootMachines()
			c.ExpectRecovery()
			c.expectRecordedBudget()
			c.waitForCatchUp(nodes[0])
			_, err := os.Stat(filepath.Join(c.getRaftDirectory(nodes[0]), "damaged-1", "damage.txt"))
			requireNoError(t, err)
		})
	}
}

// P3: no new cluster forms.
func TestAllNodesCorruptNameTheirFilesAndStartNothing(t *testing.T) {
	t.Parallel()
	for name, pattern := range storePatterns {
		runParallel(t, name, func(t *testing.T) {
			c := startAtPeak(t, 3, child.InlineServices)
			nodes, fileNames := c.listNodes(), map[region.NodeID][]string{}
			bootNodes, bootMachines := c.BeginNodeFault(scenario.PowerCut, nodes...), c.cutMachinePower(allMachines...)
			for _, node := range nodes {
				fileNames[node] = c.corruptStore(node, pattern)
			}
			powerTime := clock.Now()
			bootNodes()
			bootMachines()
			for _, node := range nodes {
				c.waitWithoutLeader(func(status client.NodeStatus) bool {
					return strings.Contains(status.Problem, c.getRaftDirectory(node)) &&
						slices.ContainsFunc(fileNames[node], func(name string) bool { return strings.Contains(status.Problem, name) })
				})
			}
			deadline := clock.Now().Add(3 * maxElectionTimeout)
			c.waitWithoutLeader(func(client.NodeStatus) bool { return clock.Now() > deadline })
			if events := c.listEventsAfter(powerTime, history.EntryApplied, history.ProcessStart, history.UnexpectedExit); len(events) > 0 {
				t.Errorf("event after the boot = %+v, expected no entry, start or exit", events[0])
			}
		})
	}
}

// P3: the agent can write no record of its processes, and its successor still adopts them.
func TestAgentWithFullDiskLaunchesWithoutDuplicates(t *testing.T) {
	t.Parallel()
	c := holdAtPeak(t, 3, child.FakeServices)
	c.LimitFileSize(c.GetAgentPID(c.FindMachine("m1")), 0)
	faultTime := clock.Now()
	c.ReleaseStarts()
	c.waitForMachineEvent(faultTime, "m1", history.GrantReceived)
	c.WaitForEvent("web/0", history.ProcessStart, 1)
	c.BeginMachineFault(scenario.KillAgent, "m1")()
	result := c.ExpectRecovery()
	if actual := len(c.ListEvents(history.ProcessStart)); actual != result.InstancesReady {
		t.Errorf("%d starts, expected one for each of the %d instances", actual, result.InstancesReady)
	}
	c.expectMidRecovery(faultTime)
}
