package datadir

import (
	"net/netip"
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// buildThreeHalls returns a region with a node in each of three domains, and machineCount machines in the first.
func buildThreeHalls(t *testing.T, machineCount int) (*Cluster, *plan.Plan) {
	cluster, compiled := &Cluster{}, &plan.Plan{}
	for id, name := range []string{"hall-a", "hall-b", "hall-c"} {
		compiled.Domains = append(compiled.Domains, plan.Domain{Name: name, Parent: region.NoDomain, Path: []region.DomainID{region.DomainID(id)}})
		endpoint := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, byte(id + 1)}), 7400)
		cluster.Nodes = append(cluster.Nodes, Node{ID: region.NodeID(id + 1), RaftEndpoint: endpoint, Domain: name})
	}
	addMachines(compiled, 0, machineCount)
	var err error
	cluster.Witnesses, err = chooseWitnesses(cluster.Nodes, compiled)
	requireNoError(t, err)
	return cluster, compiled
}

func addMachines(compiled *plan.Plan, domain region.DomainID, count int) {
	for range count {
		address := netip.AddrFrom4([4]byte{127, 0, 1, byte(len(compiled.Machines) + 1)})
		compiled.Machines = append(compiled.Machines, plan.Machine{Machine: manifest.Machine{Domain: domain, Address: address}})
	}
}

func TestMachineWithANewAddressStaysAWitnessCandidate(t *testing.T) {
	cluster, compiled := buildThreeHalls(t, 3)
	compiled.Machines[1].Address = netip.MustParseAddr("127.0.2.2")
	witnesses, err := cluster.RenewWitnesses(compiled)
	if err != nil || len(witnesses) != 3 || witnesses[2].Endpoint.String() != "127.0.2.2:7420" {
		t.Errorf("RenewWitnesses = %v, %v; expected 3 candidates, the last at the new address", witnesses, err)
	}
}

func TestWitnessCandidatesMoveIntoAddedDomains(t *testing.T) {
	for addedCount, expected := range map[int]int{0: 0, 3: 3, 20: maxWitnesses} {
		cluster, compiled := buildThreeHalls(t, 20)
		addMachines(compiled, 1, addedCount)
		witnesses, err := cluster.RenewWitnesses(compiled)
		requireNoError(t, err)
		cluster.Witnesses = witnesses
		if repeated, _ := cluster.RenewWitnesses(compiled); !slices.Equal(repeated, witnesses) || len(witnesses) != maxWitnessCandidates {
			t.Errorf("addedCount %d: the candidates %v became %v, expected the same %d", addedCount, witnesses, repeated, maxWitnessCandidates)
		}
		if actual := len(slices.DeleteFunc(witnesses, func(witness consensus.Witness) bool { return witness.Machine < 20 })); actual != expected {
			t.Errorf("addedCount %d: %d candidates are outside hall-a, expected %d", addedCount, actual, expected)
		}
	}
}

func TestNodeDomainsFollowTheAppliedManifest(t *testing.T) {
	cluster, compiled := buildThreeHalls(t, 1)
	members := cluster.GetInitialMembership().Members
	compiled.Domains[0].IsRemoved, compiled.Machines[0].Domain = true, 3
	compiled.Domains = append(compiled.Domains, plan.Domain{Name: "hall-north", Parent: region.NoDomain, Path: []region.DomainID{3}})
	if domain := FindNodeDomain(compiled, members[0].RaftEndpoint.Addr(), cluster.Nodes); domain != region.NoDomain {
		t.Errorf("FindNodeDomain = %d, expected none for a removed domain", domain)
	}
	for _, endpoint := range []string{"127.0.0.1:7400", "127.0.0.4:7400"} {
		members[0].RaftEndpoint = netip.MustParseAddrPort(endpoint)
		declared, launches := &manifest.Manifest{Domains: []manifest.Domain{{Name: "hall-north"}}}, Launches{}
		declared.Orchestrator.Nodes = []manifest.Node{{Address: members[0].RaftEndpoint.Addr()}}
		launches.addNodeDomains(declared)
		if actual := cluster.ReplaceNodes(members, launches).FindWitnessDomains(compiled, members)[0]; actual != "hall-north" {
			t.Errorf("node at %s: the witness is limited by %q, expected hall-north", endpoint, actual)
		}
	}
}
