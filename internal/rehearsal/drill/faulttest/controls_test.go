package faulttest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// P1 to P6: each control meets a fault in the middle of a recovery.
func TestControlsDuringFaults(t *testing.T) {
	t.Parallel()
	for seed, mode := range []child.ServiceMode{child.FakeServices, child.InlineServices} {
		runParallel(t, fmt.Sprint(mode), func(t *testing.T) {
			c, random := startAtPeak(t, 3, mode), rand.New(rand.NewPCG(*firstSeed, uint64(seed)))
			faults := []scenario.Action{scenario.KillLeader, scenario.PauseLeader, scenario.IsolateLeader, scenario.KillAgent, scenario.PauseAgent, scenario.PowerCut}
			random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
			for index, control := range []client.Control{
				{Action: client.ActionRetry, Target: "region", Force: true},
				{Action: client.ActionStop, Target: "db"},
				{Action: client.ActionPause, Target: "region"},
				{Action: client.ActionStop, Target: "pd-1", Force: true},
				{Action: client.ActionStart, Target: "region"},
				{Action: client.ActionResume, Target: "region"},
			} {
				fault := scenario.Fault{Action: faults[index], For: time.Duration(200+random.IntN(1500)) * time.Millisecond}
				if fault.Action == scenario.KillAgent || fault.Action == scenario.PauseAgent || fault.Action == scenario.PowerCut {
					fault.Target, fault.Machine = scenario.TargetMachine, c.FindMachine(allMachines[random.IntN(len(allMachines))])
				}
				c.PlayFault(fault)
				control.Reason = "test"
				_, err := c.GetOperator().SubmitControl(t.Context(), control)
				requireNoError(t, err)
				time.Sleep(fault.For / 2) // part of the workload: the next fault overlaps this one
			}
			c.ExpectRecovery()
			list, err := c.GetOperator().ListEvents(t.Context(), 0)
			requireNoError(t, err)
			// The starts that startAtPeak holds may become overdue, and yield.
			list.Events = slices.DeleteFunc(list.Events, func(event client.Event) bool { return event.Action == ledger.PreemptionAction })
			if stopCount := len(c.ListEvents(history.StopReceived)); len(list.Events) != len(faults) || stopCount == 0 {
				t.Errorf("%d stops and the events %+v, expected some stops and each of %d controls once", stopCount, list.Events, len(faults))
			}
		})
	}
}
