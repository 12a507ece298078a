package transport

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// StartConnect returns a nonblocking socket that is connecting to endpoint from a port that is not reserved. It is for
// short connections that DialTCP would make several times as costly: ReservePorts does not reset them.
func StartConnect(endpoint netip.AddrPort) (descriptor int, err error) {
	family, address := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Addr: endpoint.Addr().As16(), Port: int(endpoint.Port())})
	if unmapped := endpoint.Addr().Unmap(); unmapped.Is4() {
		family, address = unix.AF_INET, &unix.SockaddrInet4{Addr: unmapped.As4(), Port: int(endpoint.Port())}
	}
	if descriptor, err = unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
		return -1, os.NewSyscallError("socket", err)
	}
	if err = os.NewSyscallError("bind", sourcePorts.bindSocket(descriptor, family == unix.AF_INET6, netip.Addr{})); err == nil {
		err = os.NewSyscallError("connect", unix.Connect(descriptor, address))
	}
	if err != nil && !errors.Is(err, unix.EINPROGRESS) {
		unix.Close(descriptor)
		return -1, err
	}
	return descriptor, nil
}

// FinishConnect returns the result of StartConnect, or EAGAIN during the handshake. It does not block.
func FinishConnect(descriptor int, endpoint netip.AddrPort) error {
	events := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}
	if _, _ = unix.Poll(events, 0); events[0].Revents == 0 { // only an empty result can be interrupted
		return unix.EAGAIN
	}
	if events[0].Revents&unix.POLLERR != 0 {
		errno, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_ERROR) // cannot fail on a socket
		// These follow a complete handshake, and this process may merely be late.
		if errno := unix.Errno(errno); errno != unix.ECONNRESET && errno != unix.EPIPE {
			return os.NewSyscallError("connect", errno)
		}
	}
	var source netip.AddrPort
	switch address, _ := unix.Getsockname(descriptor); address := address.(type) {
	case *unix.SockaddrInet4:
		source = netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *unix.SockaddrInet6:
		source = netip.AddrPortFrom(netip.AddrFrom16(address.Addr), uint16(address.Port))
	}
	if source.Port() == endpoint.Port() && source.Addr() == endpoint.Addr().Unmap() {
		return fmt.Errorf("the socket has connected to itself: %w", unix.ECONNREFUSED)
	}
	return nil
}
