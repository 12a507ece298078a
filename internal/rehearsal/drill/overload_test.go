package drill_test

import (
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"lumen.example/lumen.git/internal/agent/relay"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// The delays of the failover depend on the host's load, so they are only logged.
func TestLeaderKillUnderLoadLeavesAgentsOnRelays(t *testing.T) {
	const machineCount, layerCount = 300, 12
	machines := make([]string, machineCount)
	for index := range machines {
		machines[index] = fmt.Sprint("m", index+1)
	}
	services := fmt.Sprintf("- {name: s0, start_estimate: 500ms, machines: [%s]}\n", strings.Join(machines, ","))
	for layer := 1; layer < layerCount; layer++ {
		services += fmt.Sprintf("- {name: s%d, start_estimate: 500ms, depends_on: [s%d], machines: [%s]}\n", layer, layer-1, strings.Join(machines, ","))
	}
	config := drilltest.LoadConfig(t, map[string]string{"region.yaml": drilltest.FormatRegion(3, machineCount, 1000, services)})
	config.Services, config.AgentsPerProcess, config.EmptyLedger = child.InlineServices, machineCount/3, true
	config.HeldServices = []region.ServiceID{layerCount - 3} // on a slow host, the kill would otherwise follow the last grant
	cluster := drilltest.Start(t, config)
	cluster.WaitUntil(func() bool { return cluster.GetProgress().InstancesReady > machineCount })
	leader, _ := cluster.WaitForLeader()
	var before agentConnections
	cluster.WaitUntil(func() bool {
		before = listAgentConnections(t, cluster)
		return len(before.toBestRelay) == machineCount
	})
	cluster.BeginNodeFault(scenario.KillLeader, leader)
	cluster.ReleaseStarts()
	for _, machine := range machines {
		if _, statusCode := cluster.LookUpService(machine, "s0", 30*time.Second); statusCode != http.StatusOK {
			t.Errorf("a lookup on %s during the failover has status %d, expected 200", machine, statusCode)
		}
	}
	cluster.ExpectRecovery()
	statistics, after := cluster.GetStatistics(), listAgentConnections(t, cluster)
	t.Logf("%+v", statistics)
	if statistics.GrantResumption.Count != 1 {
		t.Errorf("grants resumed %d times, expected once", statistics.GrantResumption.Count)
	}
	if !maps.Equal(before.toBestRelay, after.toBestRelay) {
		t.Errorf("the agents' connections to their relays changed: %d before and %d after", len(before.toBestRelay), len(after.toBestRelay))
	}
	// After a longer outage an agent rightly checks whether only the relays have lost the ledger.
	isOutageShort := max(statistics.GrantResumption.Maximum, statistics.Acknowledgement.Maximum) < 2000
	for inode := range after.direct {
		if isOutageShort && !before.direct[inode] {
			t.Fatal("an agent that is no relay candidate connected to a ledger node after the leader was killed")
		}
	}
	cluster.WaitUntil(func() bool { return len(listAgentConnections(t, cluster).direct) == 0 })
}

// agentConnections holds the inodes of established sockets. direct omits those of relay candidates.
type agentConnections struct{ toBestRelay, direct map[uint64]bool }

func listAgentConnections(t *testing.T, cluster *drilltest.Cluster) agentConnections {
	const established = 1
	proc, _ := procfs.NewDefaultFS()
	var sockets procfs.NetTCP
	for range 3 { // a listing can skip sockets while others open and close
		listed, err := proc.NetTCP()
		if err != nil {
			t.Fatal(err)
		}
		sockets = append(sockets, listed...)
	}
	compiled, found := cluster.GetPlan(), agentConnections{map[uint64]bool{}, map[uint64]bool{}}
	for _, socket := range sockets {
		id := slices.IndexFunc(compiled.Machines, func(machine plan.Machine) bool { return socket.LocalAddr.Equal(machine.Address.AsSlice()) })
		if id < 0 || socket.St != established {
			continue
		}
		peer, candidates := netip.AddrPortFrom(netip.MustParseAddr(socket.RemAddr.String()), uint16(socket.RemPort)), compiled.GetRelayGroup(region.MachineID(id)).Candidates
		if peer == relay.GetEndpoint(compiled, candidates[0]) {
			found.toBestRelay[socket.Inode] = true
		}
		for _, node := range cluster.GetLayout().Cluster.Nodes {
			if peer == node.AgentEndpoint && !slices.Contains(candidates, region.MachineID(id)) {
				found.direct[socket.Inode] = true
			}
		}
	}
	return found
}
