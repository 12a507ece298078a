package faulttest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// drawLayeredManifest returns the services of startAtPeak with other placements and watts, and a new layer.
func drawLayeredManifest(t *testing.T, random *rand.Rand) *client.CompiledManifest {
	var services string
	for _, declaration := range []string{
		"db", "cache, depends_on: [db], warmup: 200ms", "api, depends_on: [cache, queue], max_starts: 5", "web, depends_on: [api, db]", "queue, depends_on: [db]",
	} {
		machines := make([]string, 8)
		for i := range machines {
			machines[i] = allMachines[random.IntN(len(allMachines))]
		}
		services += fmt.Sprintf("- {name: %s, start_estimate: 600ms, start_watts: %d, run_watts: 1, machines: [%s]}\n",
			declaration, 6+random.IntN(7), strings.Join(machines, ", "))
	}
	declared := loadRegion(t, 3, len(allMachines), layeredBudgetWatts, services).Manifest
	bundle, err := datadir.NewPlanFiles(plan.Compile(declared), datadir.CollectLaunches(declared)).BuildBundle()
	requireNoError(t, err)
	return &client.CompiledManifest{Plan: bundle.Plan, Launches: bundle.Launches}
}

// P1 to P6: each fault begins at a random point of a plan change, in the middle of a recovery.
func TestPlanChangesDuringFaults(t *testing.T) {
	t.Parallel()
	for seed, mode := range []child.ServiceMode{child.FakeServices, child.InlineServices} {
		runParallel(t, fmt.Sprint(mode), func(t *testing.T) {
			c, random := startAtPeak(t, 3, mode), rand.New(rand.NewPCG(*firstSeed, uint64(seed)))
			actions := []scenario.Action{
				scenario.KillLeader, scenario.PowerCut, scenario.KillAgent, scenario.Isolate, []scenario.Action{scenario.WipeFollower, scenario.RollbackFollower}[seed],
			}
			random.Shuffle(len(actions), func(i, j int) { actions[i], actions[j] = actions[j], actions[i] })
			for index, action := range actions {
				fault := scenario.Fault{Action: action, For: time.Duration(200+random.IntN(1500)) * time.Millisecond}
				if action == scenario.KillAgent || action == scenario.Isolate {
					fault.Target, fault.Machine = scenario.TargetMachine, c.FindMachine(allMachines[random.IntN(len(allMachines))])
				}
				change, outcome := client.PlanChange{Manifest: drawLayeredManifest(t, random), Reason: "test", StopRemoved: index%2 == 0}, make(chan error, 1)
				go func() {
					_, err := c.GetOperator().ChangePlan(t.Context(), change)
					outcome <- err
				}()
				time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond) // part of the workload: a change takes about that long
				c.PlayFault(fault)
				requireNoError(t, <-outcome)
			}
			result := c.ExpectRecovery()
			if count := len(c.ListEvents(history.PlanActivated)); count != len(actions) || result.InstancesReady != 40 {
				t.Errorf("%d activations and %d ready instances, expected %d and 40", count, result.InstancesReady, len(actions))
			}
		})
	}
}
