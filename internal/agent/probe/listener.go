package probe

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// SocketInode identifies a socket within one boot.
type SocketInode uint64

// ListListeners returns the TCP sockets that would accept a connection to endpoint.
func ListListeners(ctx context.Context, endpoint netip.AddrPort) []SocketInode {
	if isRefused(ctx, endpoint) {
		return nil
	}
	return listSockets(endpoint, unix.BPF_TCP_LISTEN, procfs.FS.NetTCP, procfs.FS.NetTCP6)
}

// ListUDPListeners is ListListeners for the UDP sockets that are bound and not connected.
func ListUDPListeners(endpoint netip.AddrPort) []SocketInode {
	return listSockets(endpoint, unix.BPF_TCP_CLOSE, procfs.FS.NetUDP, procfs.FS.NetUDP6)
}

func listSockets[Table procfs.NetTCP | procfs.NetUDP](endpoint netip.AddrPort, state uint64, readIPv4, readIPv6 func(procfs.FS) (Table, error)) (inodes []SocketInode) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	ipv4Sockets, _ := readIPv4(files)
	ipv6Sockets, _ := readIPv6(files) // The kernel may lack IPv6.
	for _, socket := range slices.Concat(ipv4Sockets, ipv6Sockets) {
		address, _ := netip.AddrFromSlice(socket.LocalAddr)
		matches := address.Unmap() == endpoint.Addr() || address.IsUnspecified() && (address.Is6() || endpoint.Addr().Is4())
		if socket.St == state && socket.LocalPort == uint64(endpoint.Port()) && matches {
			inodes = append(inodes, SocketInode(socket.Inode))
		}
	}
	return inodes
}

// isRefused proves that nothing listens on endpoint, without a read of the host's whole socket table.
func isRefused(ctx context.Context, endpoint netip.AddrPort) bool {
	return errors.Is(CheckTCP(ctx, endpoint, 100*time.Millisecond), unix.ECONNREFUSED)
}

// DescribeOwner names a process that holds the socket. It reads the descriptors of every process.
func DescribeOwner(inode SocketInode) string {
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if HoldsSocket(process.PID, []SocketInode{inode}) {
			name, _ := process.Comm()
			return fmt.Sprintf("process %d (%s)", process.PID, name)
		}
	}
	return "a process that the agent may not inspect"
}

// HoldsSocket reports whether pid has a descriptor of one of the sockets. It is false if the descriptors are unreadable.
func HoldsSocket(pid int, inodes []SocketInode) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	targets, _ := process.FileDescriptorTargets()
	return slices.ContainsFunc(inodes, func(inode SocketInode) bool { return slices.Contains(targets, fmt.Sprintf("socket:[%d]", inode)) })
}
