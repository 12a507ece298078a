package drill_test

import (
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"lumen/internal/drill/child"
	"lumen/internal/drill/drilltest"
	"lumen/internal/scenario"
)

// The delays of the failover are logged and not asserted, because they depend on the host's load.
func TestLeaderKillUnderLoadLeavesAgentsOnRelays(t *testing.T) {
	if runtime.NumCPU() < 8 {
		t.Skip("300 agents need 8 cores: on 2 busy ones the run takes 150 s")
	}
	const machineCount, layerCount = 300, 6
	machines := make([]string, machineCount)
	for index := range machines {
		machines[index] = fmt.Sprint("m", index+1)
	}
	services := fmt.Sprintf("- {name: s0, start_estimate: 500ms, machines: [%s]}\n", strings.Join(machines, ","))
	for layer := 1; layer < layerCount; layer++ {
		services += fmt.Sprintf("- {name: s%d, start_estimate: 500ms, depends_on: [s%d], machines: [%s]}\n", layer, layer-1, strings.Join(machines, ","))
	}
	config := drilltest.LoadConfig(t, map[string]string{"region.yaml": drilltest.FormatRegion(3, machineCount, 100, services)})
	config.Services, config.AgentsPerProcess, config.EmptyLedger = child.InlineServices, machineCount/3, true
	cluster := drilltest.Start(t, config)
	cluster.WaitUntil(func() bool { return cluster.GetProgress().InstancesReady > machineCount })
	leader, _ := cluster.WaitForLeader()
	cluster.BeginNodeFault(scenario.KillLeader, leader)
	cluster.ExpectRecovery()
	statistics := cluster.GetStatistics()
	if t.Logf("%+v", statistics); statistics.GrantResumption.Count != 1 {
		t.Errorf("grants resumed %d times, expected once", statistics.GrantResumption.Count)
	}
	cluster.WaitUntil(func() bool {
		candidateCount, otherCount := countLedgerConnections(t, cluster)
		return candidateCount > 0 && otherCount == 0
	})
}

// countLedgerConnections counts the established connections from relay candidates and from other machines to ledger nodes.
func countLedgerConnections(t *testing.T, cluster *drilltest.Cluster) (candidateCount, otherCount int) {
	const established = 1
	proc, _ := procfs.NewDefaultFS()
	sockets, err := proc.NetTCP()
	if err != nil {
		t.Fatal(err)
	}
	connectionCounts := map[netip.Addr]int{}
	for _, socket := range sockets {
		for _, node := range cluster.GetLayout().Cluster.Nodes {
			if socket.St == established && socket.RemAddr.Equal(node.AgentEndpoint.Addr().AsSlice()) {
				connectionCounts[netip.MustParseAddr(socket.LocalAddr.String())]++
			}
		}
	}
	for _, machine := range cluster.GetPlan().Machines {
		if id := cluster.FindMachine(machine.Name); slices.Contains(cluster.GetPlan().GetRelayGroup(id).Candidates, id) {
			candidateCount += connectionCounts[machine.Address]
		} else {
			otherCount += connectionCounts[machine.Address]
		}
	}
	return candidateCount, otherCount
}
