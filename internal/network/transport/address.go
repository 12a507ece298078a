package transport

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// MayHaveAddress reports whether an interface has address, or cannot tell. A bind would succeed for any address with ip_nonlocal_bind.
func MayHaveAddress(address netip.Addr) bool {
	if address.Is6() && !address.Is4In6() {
		if table, err := os.ReadFile("/proc/net/if_inet6"); err == nil {
			return hasUsableAddress(string(table), address)
		}
	}
	assigned, err := net.InterfaceAddrs()
	return err != nil || slices.ContainsFunc(assigned, func(candidate net.Addr) bool {
		network, isIP := candidate.(*net.IPNet)
		return isIP && network.IP.Equal(address.AsSlice())
	})
}

// hasUsableAddress reads the table of /proc/net/if_inet6. No socket can bind an address until duplicate address
// detection has passed, unless that is optimistic.
func hasUsableAddress(table string, address netip.Addr) bool {
	for line := range strings.Lines(table) {
		var candidate []byte
		var index, prefixLength, scope, flags uint
		_, err := fmt.Sscanf(line, "%x %x %x %x %x", &candidate, &index, &prefixLength, &scope, &flags)
		isPending := flags&(unix.IFA_F_TENTATIVE|unix.IFA_F_OPTIMISTIC) == unix.IFA_F_TENTATIVE
		if err == nil && slices.Equal(candidate, address.AsSlice()) && !isPending && flags&unix.IFA_F_DADFAILED == 0 {
			return true
		}
	}
	return false
}
