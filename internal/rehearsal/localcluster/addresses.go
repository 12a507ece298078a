package localcluster

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/manifest"
)

// maxBlockCount limits the search for a free block. Block N begins at 127.64.N.1.
const maxBlockCount = 256

// MaxLockCount bounds the descriptors of a reservation. Further endpoints are only checked.
const MaxLockCount = 8192

// AddressOptions says which endpoints AssignAddresses replaces and reserves.
type AddressOptions struct {
	MapAll                bool // also those within 127.0.0.0/8
	ReservesInstancePorts bool
}

// AssignAddresses returns a copy of declared with loopback addresses, which it has reserved.
func AssignAddresses(declared *manifest.Manifest, options AddressOptions) (*manifest.Manifest, Reservation, error) {
	for block := 0; ; block++ {
		mapped, isKept := mapAddresses(declared, netip.AddrFrom4([4]byte{127, 64, byte(block), 1}), options.MapAll)
		reserved, failed, err := reserveEndpoints(listEndpoints(mapped, options))
		switch {
		case err == nil:
			return mapped, reserved, nil
		case !errors.Is(err, syscall.EADDRINUSE):
			return nil, nil, fmt.Errorf("%s cannot use %s: %w", failed.owner, failed.address, err)
		case isKept[failed.address.Addr()] || block == maxBlockCount-1:
			return nil, nil, fmt.Errorf("%s cannot use %s: %w; end it, or change the address in the manifest", failed.owner, failed.address, err)
		}
	}
}

// mapAddresses returns a copy of declared in which addresses outside 127.0.0.0/8, or all of them,
// are replaced by consecutive ones from next. Equal addresses stay equal, and distinct ones distinct.
func mapAddresses(declared *manifest.Manifest, next netip.Addr, mapAll bool) (_ *manifest.Manifest, isKept map[netip.Addr]bool) {
	mapped := *declared
	mapped.Machines, mapped.Orchestrator.Nodes = slices.Clone(declared.Machines), slices.Clone(declared.Orchestrator.Nodes)
	var addresses []*netip.Addr
	for index := range mapped.Machines {
		addresses = append(addresses, &mapped.Machines[index].Address)
	}
	for index := range mapped.Orchestrator.Nodes {
		addresses = append(addresses, &mapped.Orchestrator.Nodes[index].Address)
	}
	isKept = map[netip.Addr]bool{}
	for _, address := range addresses {
		isKept[*address] = !mapAll && address.Is4() && address.IsLoopback()
	}
	replacements := map[netip.Addr]netip.Addr{}
	for _, address := range addresses {
		if isKept[*address] {
			continue
		}
		for ; !replacements[*address].IsValid(); next = next.Next() {
			if !isKept[next] {
				replacements[*address] = next
			}
		}
		*address = replacements[*address]
	}
	return &mapped, isKept
}

type endpoint struct {
	owner   string
	address netip.AddrPort
}

func listEndpoints(declared *manifest.Manifest, options AddressOptions) []endpoint {
	var endpoints []endpoint
	isListed := map[netip.AddrPort]bool{}
	addPorts := func(owner string, host netip.Addr, ports ...uint16) {
		for _, port := range ports {
			if address := netip.AddrPortFrom(host, port); port != 0 && !isListed[address] {
				endpoints, isListed[address] = append(endpoints, endpoint{owner, address}), true
			}
		}
	}
	for _, machine := range declared.Machines {
		addPorts("machine "+machine.Name, machine.Address, discovery.DefaultHTTPPort, discovery.DefaultDNSPort)
	}
	for _, node := range declared.Orchestrator.Nodes {
		addPorts("ledger node "+node.Name, node.Address, node.Port, node.Port+1, node.Port+2)
	}
	for _, service := range declared.Services {
		if options.ReservesInstancePorts && !service.Type.HasOtherSupervisor() {
			for _, instance := range service.Instances {
				addPorts("service "+service.Name, declared.Machines[instance.Machine].Address, instance.Port)
			}
		}
	}
	return endpoints
}

// Reservation holds an abstract socket for each endpoint. It excludes other drills even while the
// endpoint's own process is down.
type Reservation []net.Listener

// Release frees the endpoints.
func (r Reservation) Release() {
	for _, lock := range r {
		lock.Close()
	}
}

// reserveEndpoints reserves all endpoints, or else returns the first that is not free.
func reserveEndpoints(endpoints []endpoint) (reserved Reservation, failed endpoint, err error) {
	for _, candidate := range endpoints {
		lock, err := net.Listen("unix", "@lumen/drill/"+candidate.address.String())
		holder := "drill"
		if err == nil {
			if len(reserved) < MaxLockCount {
				reserved = append(reserved, lock)
			} else {
				lock.Close()
			}
			holder, err = "program", checkBindable(candidate.address)
		}
		if errors.Is(err, syscall.EADDRINUSE) {
			err = fmt.Errorf("%w by another %s", syscall.EADDRINUSE, holder)
		}
		if err != nil {
			reserved.Release()
			return nil, candidate, err
		}
	}
	return reserved, endpoint{}, nil
}

// checkBindable exists because ledger nodes and agents retry a failed bind without limit.
func checkBindable(address netip.AddrPort) error {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	defer listener.Close()
	if address.Port() != discovery.DefaultDNSPort {
		return nil
	}
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	return socket.Close()
}
