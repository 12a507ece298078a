package drill_test

import (
	"testing"

	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

func TestFaultOfSharedAgentStopsOnlyItsMachine(t *testing.T) {
	for _, action := range []scenario.Action{scenario.KillAgent, scenario.PauseAgent, scenario.Isolate, scenario.PowerCut} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			config := drilltest.LoadConfig(t, map[string]string{"region.yaml": drilltest.FormatRegion(1, 4, 100, `
- {name: db, start_estimate: 1s, machines: [m2]}
- {name: app, start_estimate: 10ms, machines: [m1, m3], depends_on: [db]}`)})
			config.Services, config.AgentsPerProcess, config.EmptyLedger = child.InlineServices, 3, true
			cluster := drilltest.Start(t, config)
			releaseDatabase := cluster.BeginMachineFault(scenario.KillAgent, "m2")
			cluster.WaitUntil(func() bool { return len(cluster.ListEvents(history.RegistrationAccepted)) >= 3 })
			if first, third := cluster.GetAgentPID(0), cluster.GetAgentPID(2); first != third || first == cluster.GetAgentPID(3) {
				t.Errorf("m1 and m3 have the PIDs %d and %d, expected one that m4 does not have", first, third)
			}
			endFault := cluster.BeginMachineFault(action, "m1")
			releaseDatabase()
			cluster.WaitForEvent("app/1", history.ProcessReady, 1)
			if starts := cluster.ListInstanceEvents("app/0", history.ProcessStart); len(starts) > 0 {
				t.Errorf("app/0 started during the fault of its machine: %v", starts)
			}
			endFault()
			cluster.ExpectRecovery()
			if statistics := cluster.GetStatistics(); statistics.ElectionCount == 0 || statistics.Registration.Count < 4 || len(statistics.Nodes) != 1 {
				t.Errorf("GetStatistics() = %+v, expected an election, 4 registrations and 1 node", statistics)
			}
		})
	}
}
