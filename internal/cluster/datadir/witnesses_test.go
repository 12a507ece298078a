package datadir

import (
	"net/netip"
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

func TestWitnessesAreSpreadAndAvoidLedgerMachinesAndUsedPorts(t *testing.T) {
	// Two machines in each of three domains. The ledger node shares the address of machine 0.
	compiled := &plan.Plan{Instances: []plan.Instance{{Machine: 2, Port: firstWitnessPort}}}
	for domain := range region.DomainID(3) {
		compiled.Domains = append(compiled.Domains, plan.Domain{Parent: region.NoDomain, Path: []region.DomainID{domain}})
		for host := range byte(2) {
			machine := manifest.Machine{Domain: domain, Address: netip.AddrFrom4([4]byte{127, 0, byte(domain), host + 1})}
			compiled.Machines = append(compiled.Machines, plan.Machine{Machine: machine})
		}
	}
	compiled.Machines[2].Instances = []region.InstanceID{0}
	witnesses, err := chooseWitnesses([]Node{{RaftEndpoint: netip.AddrPortFrom(compiled.Machines[0].Address, 7400), Domain: compiled.Domains[0].Name}}, compiled)
	requireNoError(t, err)

	var actual []region.MachineID
	for _, witness := range witnesses {
		actual = append(actual, witness.Machine)
	}
	if expected := []region.MachineID{2, 4, 1, 3, 5, 0}; !slices.Equal(actual, expected) {
		t.Errorf("witness machines = %v, expected %v", actual, expected)
	}
	if port := witnesses[0].Endpoint.Port(); port != firstWitnessPort+1 {
		t.Errorf("witness port of machine 2 = %d, expected %d", port, firstWitnessPort+1)
	}
	for candidateCount, expected := range []int{0, 1, 1, 3, 3, 5, 5} {
		cluster := Cluster{Witnesses: witnesses[:candidateCount]}
		if count := len(cluster.buildInitialState().Witnesses); count != expected {
			t.Errorf("%d candidates give %d witnesses, expected %d", candidateCount, count, expected)
		}
	}
}
