package transport

import (
	"errors"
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

// SubscribeToAddresses returns a file whose reads complete, also with an error, after each change of the host's addresses.
func SubscribeToAddresses() (*os.File, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	// The least buffer keeps a burst of changes from queueing.
	err = errors.Join(unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, 0),
		unix.Bind(descriptor, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR}))
	if err != nil {
		unix.Close(descriptor)
		return nil, fmt.Errorf("subscribe to the changes of addresses: %w", err)
	}
	return os.NewFile(uintptr(descriptor), "address changes"), nil
}
