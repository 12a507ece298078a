package faulttest

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// formatPlacement returns a machines list with instancesPerMachine entries for each machine.
func formatPlacement(instancesPerMachine int) string {
	return "[" + strings.Repeat(strings.Join(allMachines, ", ")+", ", instancesPerMachine) + "]"
}

func (c cluster) listServiceEvents(service string, kind history.Kind) (events []history.Event) {
	for _, event := range c.ListEvents(kind) {
		if event.Service == c.FindService(service) {
			events = append(events, event)
		}
	}
	return events
}

// waitForServiceEvent waits until service has had count events of kind, and returns the last of them.
func (c cluster) waitForServiceEvent(service string, kind history.Kind, count int) history.Event {
	c.t.Helper()
	c.WaitUntil(func() bool { return len(c.listServiceEvents(service, kind)) >= count })
	return c.listServiceEvents(service, kind)[count-1]
}

func (c cluster) expectExitBeforeFirstReady(service string) {
	c.t.Helper()
	if exit, ready := c.waitForServiceEvent(service, history.ProcessExit, 1), c.waitForServiceEvent(service, history.ProcessReady, 1); ready.Time < exit.Time {
		c.t.Errorf("an instance of %s was ready %v before the fault, expected the fault in mid-start", service, exit.Time.Sub(ready.Time))
	}
}

// The quorum needs the whole budget, and small starts compete for the watts that the lost member releases.
func TestQuorumGroupFinishesAfterMemberExitsInMidStart(t *testing.T) {
	t.Parallel()
	config := loadRegion(t, 3, len(allMachines), 20, `
- {name: mon, priority: 0, start_together: true, start_watts: 10, start_estimate: 3s, machines: [m4, m5, m6]}
- {name: small, start_estimate: 500ms, machines: `+formatPlacement(5)+"}")
	config.HeldServices = []region.ServiceID{0}
	c := startCluster(t, config)
	member := c.waitForServiceEvent("mon", history.ProcessStart, 2)
	c.SignalProcess(c.GetFakePID(c.FindInstance(fmt.Sprintf("mon/%d", member.Index))), syscall.SIGKILL)
	c.waitForServiceEvent("mon", history.ProcessExit, 1)
	c.ReleaseStarts()
	c.ExpectRecovery()
	c.expectExitBeforeFirstReady("mon")
}

// The machine stays dead until the other two instances are ready, which needs its share of the limit.
func TestDeadMachineReleasesStartLimit(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]string{
		"max_starts":           "max_starts: 1",
		"max_dependent_starts": "depends_on: [registry]",
		"quorum_group":         "start_together: true, max_starts: 2",
	} {
		runParallel(t, name, func(t *testing.T) {
			config := loadRegion(t, 3, len(allMachines), 100, `
- {name: registry, max_dependent_starts: 1, start_estimate: 100ms, machines: [m1]}
- {name: db, start_estimate: 3s, machines: [m4, m5, m6], `+limit+"}")
			config.HeldServices = []region.ServiceID{1}
			c := startCluster(t, config)
			bootMachine := c.cutMachinePower(allMachines[c.waitForServiceEvent("db", history.ProcessStart, 1).Machine])
			cutTime := clock.Now()
			c.waitForServiceEvent("db", history.ProcessExit, 1)
			c.ReleaseStarts()
			c.waitForServiceEvent("db", history.ProcessReady, 2)
			t.Logf("the last instance started %v after the power cut", c.waitForServiceEvent("db", history.ProcessStart, 3).Time.Sub(cutTime))
			bootMachine()
			c.ExpectRecovery()
			c.expectExitBeforeFirstReady("db")
		})
	}
}

// The large start needs the whole budget, which the staggered small starts never leave free by themselves.
func TestLargeStartOvertakesManySmallOnes(t *testing.T) {
	t.Parallel()
	config := loadRegion(t, 3, len(allMachines), 10, `
- {name: gate, start_estimate: 500ms, machines: [m1]}
- {name: large, priority: 1, depends_on: [gate], start_watts: 10, start_estimate: 500ms, machines: [m1]}
- {name: small, start_estimate: 500ms, machines: `+formatPlacement(20)+"}")
	config.Services = child.InlineServices
	for _, starts := range config.Scenario.Starts {
		for index := range starts {
			starts[index].Duration += time.Duration(index%7) * 70 * time.Millisecond
		}
	}
	c := startCluster(t, config)
	c.ExpectRecovery()
	large, small := c.WaitForEvent("large/0", history.ProcessStart, 1), c.listServiceEvents("small", history.ProcessStart)
	if first, last := small[0].Time, small[len(small)-1].Time; large.Time < first || large.Time > last {
		t.Errorf("large/0 started %v after the first small start, expected between 0 and %v", large.Time.Sub(first), last.Sub(first))
	}
}

// The hung service could fill the budget three times, before the unrelated one becomes eligible.
func TestHungLargeServiceStallsNothingUnrelated(t *testing.T) {
	t.Parallel()
	config := loadRegion(t, 3, len(allMachines), 100, `
- {name: hung, start_watts: 5, start_estimate: 500ms, machines: `+formatPlacement(10)+`}
- {name: gate, start_estimate: 3s, machines: [m1]}
- {name: web, depends_on: [gate], start_watts: 10, start_estimate: 200ms, machines: `+formatPlacement(2)+"}")
	config.Services = child.InlineServices
	for id, starts := range config.Scenario.Starts {
		if config.Manifest.Services[id].Name == "hung" {
			for index := range starts {
				starts[index].Duration = scenario.Never
			}
		}
	}
	c := startCluster(t, config)
	lastReady := c.waitForServiceEvent("web", history.ProcessReady, 2*len(allMachines))
	c.ExpectRecovery()
	if hungCount := c.countStartsInProgress(lastReady.Time); hungCount == 0 {
		t.Error("no start of hung was in progress when web became ready")
	}
}
