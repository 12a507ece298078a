package faulttest

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

func isQuiescent(progress *client.Progress) bool {
	return progress.Machines.Confirmed == progress.Machines.Total && progress.Instances.Starting == 0
}

// P2, P5: the paused leader has missed a budget change that forbids every start, and wakes up to
// buffered ready reports and a buffered request for a proof.
func TestResumedLeaderGrantsNothingAndProvesNothing(t *testing.T) {
	t.Parallel()
	c := holdAtPeak(t, 3, child.InlineServices)
	leader, stream, _ := c.callLeader("m1", protocol.Request{})
	resumeLeader := c.BeginNodeFault(scenario.PauseLeader, leader)
	pauseTime := clock.Now()
	c.ReleaseStarts()
	budgetChange := c.setSiteBudget(region.Watt)
	c.waitForProgress(isQuiescent)

	probe := stream.sendRequest(protocol.Request{})
	resumeLeader()
	reply := stream.receiveReply(probe)
	if proofTime := probe.SendTime.Add(-reply.ProofAge); reply.HasProof && proofTime > pauseTime && reply.Delta.Index < budgetChange.LedgerIndex {
		t.Errorf("node %d proved index %d current %v after its pause began, although entry %d was committed",
			leader, reply.Delta.Index, proofTime.Sub(pauseTime), budgetChange.LedgerIndex)
	}
	c.waitForCatchUp(leader)
	c.waitForProgress(isQuiescent)
	if events := c.listEventsAfter(probe.SendTime, history.GrantReceived, history.ProcessStart); len(events) > 0 {
		t.Errorf("event after the leader resumed = %+v, expected no grant or start", events[0])
	}
	c.setSiteBudget(layeredBudgetWatts * region.Watt)
	c.ExpectRecovery()
	c.expectMidRecovery(pauseTime)
}

// P2, P3: the budget admits one start. The grant of the paused agent keeps it across a failover and a suspension.
func TestAgentPausedBetweenGrantAndLaunchKeepsItsWattsAcrossFailover(t *testing.T) {
	t.Parallel()
	c := startCluster(t, loadRegion(t, 3, len(allMachines), 10, `
- {name: first, priority: 0, start_watts: 10, start_estimate: 500ms, machines: [m6]}
- {name: second, priority: 4, start_watts: 9, start_estimate: 500ms, machines: [m1, m2]}`))
	bootMachines := c.cutMachinePower(allMachines...)
	holdTime := c.setSiteBudget(region.Watt).Time
	bootMachines()
	for _, machine := range allMachines {
		c.waitForMachineEvent(holdTime, machine, history.RegistrationAccepted)
	}
	c.waitForProgress(isQuiescent)
	time.Sleep(2 * time.Second) // a rebooted machine gets no grant until every other one has sent a heartbeat

	resumeAgent := c.BeginMachineFault(scenario.PauseAgent, "m6")
	c.setSiteBudget(10 * region.Watt)
	c.WaitUntil(func() bool { return len(c.fetchAssignment("m6").Grants) == 1 })
	grant := c.fetchAssignment("m6").Grants[0]
	c.BeginNodeFault(scenario.KillLeader, c.listNodes()[0])
	c.waitForProgress(func(progress *client.Progress) bool {
		return progress.Machines.Suspended == 1 && progress.Machines.Confirmed == len(allMachines)-1
	})
	c.setSiteBudget(10 * region.Watt) // the new leader has scheduled at least once when this commits
	if draw, starts := c.getSitePower().DrawWatts, c.listEventsAfter(holdTime, history.ProcessStart); draw != 10 || len(starts) > 0 {
		t.Errorf("%v watts are charged and %d processes started during the pause, expected 10 and 0", draw, len(starts))
	}

	resumeAgent()
	c.ExpectRecovery()
	starts := c.listEventsAfter(holdTime, history.ProcessStart)
	if len(starts) != 3 || starts[0].Service != c.FindService("first") || starts[0].Generation != grant.Generation {
		t.Errorf("starts = %+v, expected 3, beginning with first/0 in generation %d", starts, grant.Generation)
	}
}

// P5: the request waits in the paused agent's socket, behind which the view still lists db/0.
func TestResumedAgentServesNoStaleAnswer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, loadRegion(t, 3, len(allMachines), 10, "- {name: db, start_estimate: 100ms, machines: [m5]}"))
	c.WaitForEvent("db/0", history.ProcessReady, 1)
	c.WaitUntil(func() bool {
		lookup, _ := c.LookUpService("m6", "db", time.Second)
		return lookup.ReadyCount == 1
	})
	resumeAgent := c.BeginMachineFault(scenario.PauseAgent, "m6")
	bootMachine := c.cutMachinePower("m5")
	c.waitForProgress(func(progress *client.Progress) bool {
		return progress.Machines.Suspended >= 2 && progress.Instances.Ready == 0
	})
	time.Sleep(stalenessLimit)

	connection, err := net.Dial("tcp", netip.AddrPortFrom(c.GetPlan().Machines[c.FindMachine("m6")].Address, discovery.DefaultHTTPPort).String())
	requireNoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "GET /v1/services/db?wait=0s HTTP/1.1\r\nHost: %s\r\n\r\n", connection.RemoteAddr())
	requireNoError(t, err)
	resumeAgent()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable {
		var answer struct{ Instances []any }
		requireNoError(t, json.NewDecoder(response.Body).Decode(&answer))
		if response.StatusCode != http.StatusOK || len(answer.Instances) > 0 {
			t.Errorf("status %d with instances %v, expected 503, or 200 from a new view without db/0", response.StatusCode, answer.Instances)
		}
	}
	bootMachine()
	c.ExpectRecovery()
}
