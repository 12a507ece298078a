package localcluster

import (
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/testsupport"
)

func declareMachines(addresses ...string) *manifest.Manifest {
	return &manifest.Manifest{Machines: column.Map(addresses, func(address string) manifest.Machine {
		return manifest.Machine{Name: "m", Address: netip.MustParseAddr(address)}
	})}
}

func TestMapAddressesKeepsOnlyIPv4Loopback(t *testing.T) {
	declared := declareMachines("192.0.2.1", "127.64.0.2", "::1", "2001:db8::1")
	declared.Orchestrator.Nodes = []manifest.Node{{Address: declared.Machines[0].Address}}
	mapped, _ := mapAddresses(declared, netip.MustParseAddr("127.64.0.1"), false)
	actual := column.Map(mapped.Machines, func(machine manifest.Machine) string { return machine.Address.String() })
	actual = append(actual, mapped.Orchestrator.Nodes[0].Address.String(), declared.Machines[0].Address.String())
	if expected := []string{"127.64.0.1", "127.64.0.2", "127.64.0.3", "127.64.0.4", "127.64.0.1", "192.0.2.1"}; !slices.Equal(actual, expected) {
		t.Errorf("addresses of the machines, the node and the original first machine = %v, expected %v", actual, expected)
	}
}

func TestAssignAddressesNamesClash(t *testing.T) {
	block := testsupport.NewLoopbackBlock(t)
	declared := declareMachines(block.GetAddress(1).String())
	expectClash := func(expected string) {
		t.Helper()
		if _, _, err := AssignAddresses(declared, AddressOptions{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("AssignAddresses() = %v, expected %q", err, expected)
		}
	}
	_, reserved, err := AssignAddresses(declared, AddressOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer reserved.Release()
	expectClash(":7480: address already in use by another drill")

	declared = declareMachines(block.GetAddress(2).String())
	socket, err := net.ListenPacket("udp", block.GetEndpoint(2, discovery.DefaultDNSPort).String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	expectClash(":7453: address already in use by another program")
}
