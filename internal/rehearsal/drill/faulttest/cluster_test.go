package faulttest

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

const (
	// defaultParallelism exceeds the core count of a small host, because a drill mostly waits.
	defaultParallelism = "6"
	siteDomain         = region.DomainID(0)
	layeredBudgetWatts = 100
)

var (
	nodeCounts  = []int{3, 5}
	allMachines = []string{"m1", "m2", "m3", "m4", "m5", "m6"}
)

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", defaultParallelism); err != nil {
		panic(err)
	}
	m.Run()
}

// cluster is a running drill with the assertions of this package.
type cluster struct {
	*drilltest.Cluster
	t *testing.T
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func runParallel(t *testing.T, name string, test func(t *testing.T)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		test(t)
	})
}

func loadRegion(t *testing.T, nodeCount, machineCount, budgetWatts int, services string) drill.Config {
	config := drilltest.LoadConfig(t, map[string]string{"region.yaml": drilltest.FormatRegion(nodeCount, machineCount, budgetWatts, services)})
	config.Scenario = scenario.NewDefault(config.Manifest)
	return config
}

func startCluster(t *testing.T, config drill.Config) cluster {
	return cluster{drilltest.Start(t, config), t}
}

// startAtPeak returns when the second of four layers begins to start. The budget admits about half a layer at a time.
func startAtPeak(t *testing.T, nodeCount int, mode child.ServiceMode) cluster {
	c := holdAtPeak(t, nodeCount, mode)
	c.ReleaseStarts()
	return c
}

// holdAtPeak is startAtPeak, but the second layer keeps starting until ReleaseStarts, however late the test's fault is.
func holdAtPeak(t *testing.T, nodeCount int, mode child.ServiceMode) cluster {
	const cacheService = region.ServiceID(1)
	config := loadRegion(t, nodeCount, len(allMachines), layeredBudgetWatts, fmt.Sprintf(`
- {name: db, %[1]s}
- {name: cache, depends_on: [db], warmup: 200ms, %[1]s}
- {name: api, depends_on: [cache], max_starts: 5, %[1]s}
- {name: web, depends_on: [api, db], %[1]s}
- {name: indexer, priority: 0, start_estimate: 6s, machines: [m6]}`,
		"start_estimate: 600ms, start_watts: 10, run_watts: 1, machines: "+formatPlacement(2)))
	config.Services, config.HeldServices = mode, []region.ServiceID{cacheService}
	c := startCluster(t, config)
	c.WaitForLeader() // so that no fault waits for the operator client's handshakes
	c.WaitForEvent("cache/0", history.ProcessStart, 1)
	return c
}

func (c cluster) listEventsAfter(moment clock.Instant, kinds ...history.Kind) []history.Event {
	return slices.DeleteFunc(c.ListEvents(kinds...), func(event history.Event) bool { return event.Time < moment })
}

// waitForEventAfter returns the first event of one of kinds after moment.
func (c cluster) waitForEventAfter(moment clock.Instant, kinds ...history.Kind) history.Event {
	c.t.Helper()
	c.WaitUntil(func() bool { return len(c.listEventsAfter(moment, kinds...)) > 0 })
	return c.listEventsAfter(moment, kinds...)[0]
}

func (c cluster) waitForMachineEvent(moment clock.Instant, machine string, kind history.Kind) {
	c.t.Helper()
	c.WaitUntil(func() bool {
		return slices.ContainsFunc(c.listEventsAfter(moment, kind), func(event history.Event) bool { return event.Machine == c.FindMachine(machine) })
	})
}

// countStartsInProgress returns the number of processes that had started and were not yet ready at moment.
func (c cluster) countStartsInProgress(moment clock.Instant) int {
	starting := map[[2]int]bool{}
	for _, event := range c.ListEvents(history.ProcessStart, history.ProcessReady, history.ProcessExit) {
		if event.Time > moment {
			break
		}
		if instance := [2]int{int(event.Service), int(event.Index)}; event.Kind == history.ProcessStart {
			starting[instance] = true
		} else {
			delete(starting, instance)
		}
	}
	return len(starting)
}

// expectMidRecovery requires that starts were in progress at faultTime and others followed.
func (c cluster) expectMidRecovery(faultTime clock.Instant) {
	c.t.Helper()
	startingCount, laterCount := c.countStartsInProgress(faultTime), len(c.listEventsAfter(faultTime, history.ProcessStart))
	c.t.Logf("%d starts were in progress at the fault, and %d followed", startingCount, laterCount)
	if startingCount == 0 || laterCount == 0 {
		c.t.Error("the fault missed the recovery")
	}
	if !slices.ContainsFunc(c.listEventsAfter(faultTime, history.LookupCompleted), func(event history.Event) bool { return event.Lookup.Answered }) {
		c.t.Error("no lookup was answered after the fault")
	}
}

// waitForProgress returns the first progress of a leader that satisfies condition.
func (c cluster) waitForProgress(condition func(*client.Progress) bool) (progress *client.Progress) {
	c.t.Helper()
	c.WaitUntil(func() bool {
		progress = c.GetStatus().Progress
		return progress != nil && condition(progress)
	})
	return progress
}

func (c cluster) getSitePower() client.DomainPower {
	domains := c.waitForProgress(func(*client.Progress) bool { return true }).Domains
	return domains[slices.IndexFunc(domains, func(domain client.DomainPower) bool { return domain.Name == "site" })]
}

// setSiteBudget returns when the change has been acknowledged.
func (c cluster) setSiteBudget(budget region.Milliwatts) history.Event {
	c.t.Helper()
	requestTime := clock.Now()
	c.PlayFault(scenario.Fault{Action: scenario.SetBudget, Target: scenario.TargetDomain, Domain: siteDomain, Budget: budget, For: scenario.Never})
	return c.waitForEventAfter(requestTime, history.BudgetCommitted)
}

// waitForCatchUp waits until node has committed all that the leader has now.
func (c cluster) waitForCatchUp(node region.NodeID) {
	c.t.Helper()
	ledgerIndex := c.waitForProgress(func(*client.Progress) bool { return true }).LedgerIndex
	c.WaitUntil(func() bool { return c.GetStatus().Nodes[node-1].CommitIndex >= ledgerIndex })
}

// listNodes returns all ledger nodes, the leader first.
func (c cluster) listNodes() []region.NodeID {
	leader, followers := c.WaitForLeader()
	return append([]region.NodeID{leader}, followers...)
}

func (c cluster) getNodeDirectory(node region.NodeID) string {
	return c.GetLayout().GetNodeDirectory(c.GetLayout().Cluster.Nodes[node-1].Name)
}

// cutMachinePower cuts the power of machines. restorePower returns when they have booted.
func (c cluster) cutMachinePower(machines ...string) (restorePower func()) {
	endFault := c.BeginMachineFault(scenario.PowerCut, machines...)
	return func() {
		powerTime := clock.Now()
		endFault()
		for _, machine := range machines {
			c.waitForMachineEvent(powerTime, machine, history.MachineBoot)
		}
	}
}
