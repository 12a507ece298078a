package transport

import (
	"net"
	"net/netip"
	"slices"
)

// MayHaveAddress reports whether an interface has address, or cannot tell. A bind would succeed for any address with ip_nonlocal_bind.
func MayHaveAddress(address netip.Addr) bool {
	assigned, err := net.InterfaceAddrs()
	return err != nil || slices.ContainsFunc(assigned, func(candidate net.Addr) bool {
		network, isIP := candidate.(*net.IPNet)
		return isIP && network.IP.Equal(address.AsSlice())
	})
}
