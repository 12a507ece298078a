package faulttest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/server/inspect"
	"lumen.example/lumen.git/internal/testsupport"
)

// These tests are named after the rows of journal/ledger-health.md.

const (
	// db and job run in the domain pd-1 of drilltest.FormatRegion, and m2 is in pd-2.
	healthServices = "- {name: db, start_estimate: 100ms, machines: [m1]}\n- {name: job, start_estimate: 100ms, machines: [m3]}"
	lookupMachine  = "m2"
	oddDomain      = region.DomainID(1)
)

// startIdleCluster returns when db is in answers and job is stopped. The test may play the given faults.
func startIdleCluster(t *testing.T, manifest string, playable ...scenario.Fault) cluster {
	testsupport.SkipIfShort(t)
	config := drilltest.LoadConfig(t, map[string]string{"region.yaml": manifest})
	config.Services, config.EmptyLedger, config.PlayableFaults = child.InlineServices, true, playable
	c := startCluster(t, config)
	c.waitForProgress(func(progress *client.Progress) bool { return isQuiescent(progress) && progress.Instances.Ready == 2 })
	c.submitControl(client.ActionStop, "job")
	c.waitForProgress(func(progress *client.Progress) bool { return progress.Instances.Ready == 1 })
	c.waitForAnswer("db")
	return c
}

func formatHealthRegion(nodeCount, machineCount int) string {
	return drilltest.FormatRegion(nodeCount, machineCount, 1000, healthServices)
}

func (c cluster) submitControl(action client.Action, target string) {
	c.t.Helper()
	c.WaitUntil(func() bool { return c.GetStatus().Leader != "" })
	ctx, cancel := context.WithTimeout(c.t.Context(), drilltest.Timeout)
	defer cancel()
	_, err := c.GetOperator().SubmitControl(ctx, client.Control{Action: action, Target: target, Reason: "a test"})
	requireNoError(c.t, err)
}

func (c cluster) waitForAnswer(service string) {
	c.t.Helper()
	c.WaitUntil(func() bool {
		lookup, _ := c.LookUpService(lookupMachine, service, time.Second)
		return lookup.ReadyCount == 1
	})
}

// expectJobStart needs a commit, a grant, a report and a fresh view.
func (c cluster) expectJobStart(faultTime clock.Instant) {
	c.t.Helper()
	c.submitControl(client.ActionStart, "job")
	start := c.WaitForEvent("job/0", history.ProcessStart, 2)
	c.t.Logf("job started %v after the fault", start.Time.Sub(faultTime).Round(time.Millisecond))
	c.waitForAnswer("job")
}

func (c cluster) waitForOtherLeader(previous region.NodeID) (leader region.NodeID) {
	c.t.Helper()
	c.WaitUntil(func() bool {
		leader, _ = c.WaitForLeader()
		return leader != previous
	})
	return leader
}

func (c cluster) waitForProblem(substring string) {
	c.t.Helper()
	c.WaitUntil(func() bool {
		return slices.ContainsFunc(c.GetStatus().Nodes, func(node client.NodeStatus) bool { return strings.Contains(node.Problem, substring) })
	})
}

func TestA1LeaderWithHungDiskIsReplacedAndMachinesFollow(t *testing.T) {
	t.Parallel()
	c := startIdleCluster(t, formatHealthRegion(3, 6), scenario.Fault{Action: scenario.HangDisk, Target: scenario.TargetLeader})
	hung, faultTime := c.listNodes()[0], clock.Now()
	resumeDisk := c.BeginNodeFault(scenario.HangDisk, hung)
	c.expectJobStart(faultTime)
	c.waitForOtherLeader(hung)
	c.waitForProblem("slow disk: " + c.getRaftDirectory(hung))
	c.waitForProgress(isQuiescent)
	resumeDisk()
	c.ExpectRecovery()
}

func TestA2LeaderCutOffFromMachinesHandsOverOnce(t *testing.T) {
	t.Parallel()
	for name, target := range map[string]scenario.Target{"all": scenario.TargetNone, "one_hall": scenario.TargetDomain} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startIdleCluster(t, formatHealthRegion(3, 6))
			cut, faultTime := c.listNodes()[0], clock.Now()
			c.PlayFault(scenario.Fault{Action: scenario.CutLeader, Target: target, Domain: oddDomain, For: scenario.Never})
			c.waitForEventAfter(faultTime, history.NodeFaultBegin)
			c.expectJobStart(faultTime)
			c.waitForOtherLeader(cut)
			time.Sleep(8 * time.Second) // longer than a leader needs to decide on a transfer
			if transferCount := c.countLogLines("leader transfers its office"); transferCount != 1 {
				t.Errorf("%d transfers, expected 1", transferCount)
			}
			c.ExpectRecovery()
		})
	}
}

func (c cluster) countLogLines(substring string) (count int) {
	for _, node := range c.GetLayout().Cluster.Nodes {
		content, err := os.ReadFile(filepath.Join(c.getNodeDirectory(node.ID), drill.LogFile))
		requireNoError(c.t, err)
		count += strings.Count(string(content), substring)
	}
	return count
}

// P5: the followers wake up to the dead leader's buffered heartbeats.
func TestA5MachineThatDiedWhileFollowersWerePausedIsNeverListed(t *testing.T) {
	t.Parallel()
	c := startIdleCluster(t, formatHealthRegion(3, 6))
	nodes := c.listNodes()
	resumeFollowers := c.BeginNodeFault(scenario.PauseLeader, nodes[1:]...)
	time.Sleep(200 * time.Millisecond) // several heartbeat intervals
	c.BeginFault(scenario.PowerCut, nodes[:1], []region.MachineID{c.FindMachine("m1")})
	time.Sleep(coordinator.DefaultMachineTimeout + stalenessLimit)
	resumeFollowers()
	c.WaitUntil(func() bool {
		if lookup, _ := c.LookUpService(lookupMachine, "db", 0); lookup.ReadyCount > 0 {
			t.Fatalf("lookup = %+v, expected no instance of the dead machine", lookup)
		}
		progress := c.GetStatus().Progress
		return progress != nil && progress.Machines.Suspended == 1
	})
}

func TestA8LedgerElectsAndGrantsWithSlowSyncs(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		target       scenario.Target
		delay        time.Duration
		expectedDisk string
	}{
		"nodes_800ms":      {scenario.TargetAllNodes, 800 * time.Millisecond, "/raft takes"},
		"nodes_5s":         {scenario.TargetAllNodes, 5 * time.Second, "/raft takes"},
		"witnesses_1500ms": {scenario.TargetDomain, 1500 * time.Millisecond, "slow disk: witness m"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fault := scenario.Fault{Action: scenario.SlowDisk, Target: test.target, Domain: siteDomain, Delay: test.delay, For: scenario.Never}
			c := startIdleCluster(t, formatHealthRegion(3, 6), fault)
			leader, faultTime := c.listNodes()[0], clock.Now()
			c.PlayFault(fault)
			c.BeginNodeFault(scenario.KillLeader, leader)
			c.expectSlowDiskAdvice(test.expectedDisk)
			c.expectJobStart(faultTime)
			c.ExpectRecovery()
		})
	}
}

// expectSlowDiskAdvice waits for a status that names disk. If that has no leader, it must not blame the power.
func (c cluster) expectSlowDiskAdvice(disk string) {
	c.t.Helper()
	var text strings.Builder
	c.WaitUntil(func() bool {
		text.Reset()
		requireNoError(c.t, inspect.WriteStatus(&text, c.GetStatus()))
		return strings.Contains(text.String(), disk)
	})
	if strings.Contains(text.String(), "Power on") {
		c.t.Errorf("expected no advice to power on a host in:\n%s", &text)
	}
}

func (c cluster) checkWitnesses() client.Check {
	c.t.Helper()
	leader, _ := c.WaitForLeader()
	list, _ := c.GetOperator().CheckRegion(c.t.Context(), c.GetLayout().Cluster.Nodes[leader-1].Name)
	for _, check := range list.Checks {
		if check.Name == "witnesses" {
			return check
		}
	}
	return client.Check{}
}

func TestA9LedgerSurvivesTheLossOfAHallWithOneOfFiveNodes(t *testing.T) {
	t.Parallel()
	var nodes, machines strings.Builder
	for index := range 5 {
		fmt.Fprintf(&nodes, "  - {name: ledger-%d, address: 127.0.1.%[1]d, domain: hall-%d}\n", index+1, 1+index/2)
	}
	for index := range 9 { // the third hall is first among the machines and the domains
		fmt.Fprintf(&machines, "- {name: m%d, address: 127.1.0.%[1]d, domain: hall-%d}\n", 9-index, 3-index/3)
	}
	c := startIdleCluster(t, "version: 1\nregion: test\norchestrator:\n  nodes:\n"+nodes.String()+
		"domains: [{name: hall-3, budget_watts: 1000}, {name: hall-2, budget_watts: 1000}, {name: hall-1, budget_watts: 1000}]\n"+
		"machines:\n"+machines.String()+"services:\n"+healthServices)
	check, faultTime := c.checkWitnesses(), clock.Now()
	c.PlayFault(scenario.Fault{Action: scenario.PowerCut, Target: scenario.TargetDomain, Domain: 0, For: scenario.Never})
	c.expectJobStart(faultTime)
	if check.Result != client.CheckPassed {
		t.Errorf("check before the fault = %+v, expected it to pass", check)
	}
}

func TestA9WitnessesWithFullOrHungDisksAreReplaced(t *testing.T) {
	t.Parallel()
	for _, action := range []scenario.Action{scenario.FillDisk, scenario.HangDisk} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			c := startIdleCluster(t, formatHealthRegion(3, 9), scenario.Fault{Action: action, Target: scenario.TargetDomain, Domain: siteDomain})
			var failed []string
			for _, witness := range c.GetLayout().Cluster.Witnesses[:5] {
				if witness.Name != lookupMachine && witness.Name != "m3" && len(failed) < 3 {
					failed = append(failed, witness.Name)
				}
			}
			defer c.BeginMachineFault(action, failed...)()
			c.WaitUntil(func() bool {
				check := c.checkWitnesses()
				return check.Result == client.CheckPassed && !slices.ContainsFunc(failed, func(name string) bool { return strings.Contains(check.Summary, name) })
			})
			c.BeginNodeFault(scenario.KillLeader, c.listNodes()[0])
			c.expectJobStart(clock.Now())
		})
	}
}

// P5
func TestA10AgentsRefuseAnOnlyNodeWhoseDiskWasRolledBack(t *testing.T) {
	t.Parallel()
	c := startIdleCluster(t, formatHealthRegion(1, 3))
	store, backup := filepath.Join(c.getRaftDirectory(1), "store"), filepath.Join(t.TempDir(), "store")
	restartNode := c.BeginNodeFault(scenario.KillLeader, 1)
	requireNoError(t, os.CopyFS(backup, os.DirFS(store)))
	restartNode()
	c.expectJobStart(clock.Now())
	restartNode = c.BeginNodeFault(scenario.KillLeader, 1)
	requireNoError(t, errors.Join(os.RemoveAll(store), os.CopyFS(store, os.DirFS(backup))))
	restartNode()
	c.WaitUntil(func() bool {
		lookup, _ := c.LookUpService(lookupMachine, "job", 0)
		return !lookup.Answered
	})
	c.waitForProblem("the ledger has lost entries")
}

// P3, P5
func TestA10DamagedEndOfTheOnlyLogIsNamed(t *testing.T) {
	t.Parallel()
	c := startIdleCluster(t, formatHealthRegion(1, 3))
	c.submitControl(client.ActionPause, "region")
	restartNode := c.BeginNodeFault(scenario.KillLeader, 1)
	logDirectory := filepath.Join(c.getRaftDirectory(1), "store", "log")
	paths, err := filepath.Glob(filepath.Join(logDirectory, "*.log"))
	requireNoError(t, err)
	content, err := os.ReadFile(slices.Max(paths))
	requireNoError(t, err)
	content[len(content)/2] ^= 1
	requireNoError(t, os.WriteFile(slices.Max(paths), content, 0o600))
	restartNode()
	c.waitWithoutLeader(func(node client.NodeStatus) bool { return strings.Contains(node.Problem, logDirectory) })
	c.WaitUntil(func() bool {
		lookup, _ := c.LookUpService(lookupMachine, "db", 0)
		return !lookup.Answered
	})
}
