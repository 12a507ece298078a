package probe

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/column"
)

// SocketInode identifies a socket within one boot.
type SocketInode uint64

// ListListeners returns the TCP sockets that would accept a connection to endpoint.
func ListListeners(ctx context.Context, endpoint netip.AddrPort) []SocketInode {
	inodes, _ := ListSharedListeners(ctx, endpoint)
	return inodes
}

// ListSharedListeners also returns the most sockets that are bound to one address, which exceeds 1 only with SO_REUSEPORT.
func ListSharedListeners(ctx context.Context, endpoint netip.AddrPort) (inodes []SocketInode, sharingCount int) {
	if isRefused(ctx, endpoint) {
		return nil, 0
	}
	return listSockets(endpoint, unix.BPF_TCP_LISTEN, procfs.FS.NetTCP, procfs.FS.NetTCP6)
}

// ListUDPListeners is ListListeners for the UDP sockets that are bound and not connected.
func ListUDPListeners(endpoint netip.AddrPort) []SocketInode {
	inodes, _ := listSockets(endpoint, unix.BPF_TCP_CLOSE, procfs.FS.NetUDP, procfs.FS.NetUDP6)
	return inodes
}

func listSockets[Table procfs.NetTCP | procfs.NetUDP](endpoint netip.AddrPort, state uint64, readIPv4, readIPv6 func(procfs.FS) (Table, error)) (inodes []SocketInode, sharingCount int) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, 0
	}
	counts := map[netip.Addr]int{}
	ipv4Sockets, _ := readIPv4(files)
	ipv6Sockets, _ := readIPv6(files) // The kernel may lack IPv6.
	for _, socket := range slices.Concat(ipv4Sockets, ipv6Sockets) {
		address, _ := netip.AddrFromSlice(socket.LocalAddr)
		matches := address.Unmap() == endpoint.Addr() || address.IsUnspecified() && (address.Is6() || endpoint.Addr().Is4())
		if socket.St == state && socket.LocalPort == uint64(endpoint.Port()) && matches {
			counts[address]++
			inodes, sharingCount = append(inodes, SocketInode(socket.Inode)), max(sharingCount, counts[address])
		}
	}
	return inodes, sharingCount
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
	socket, _ := FindHeldSocket([]int{pid}, inodes)
	return socket.Inode != 0
}

// HeldSocket is one descriptor of a socket.
type HeldSocket struct {
	Inode SocketInode
	path  string
}

// IsOpen reports whether the process still has the descriptor. It takes one system call.
func (s HeldSocket) IsOpen() bool {
	target, _ := os.Readlink(s.path)
	return target == formatSocketTarget(s.Inode)
}

func formatSocketTarget(inode SocketInode) string { return fmt.Sprintf("socket:[%d]", inode) }

// FindHeldSocket returns the zero value if none of pids has one of the sockets, and also an error if it may not inspect one of them.
func FindHeldSocket(pids []int, inodes []SocketInode) (_ HeldSocket, permissionErr error) {
	targets := column.Map(inodes, formatSocketTarget)
	for _, pid := range pids {
		directory := fmt.Sprintf("/proc/%d/fd/", pid)
		entries, err := os.ReadDir(directory)
		if errors.Is(err, fs.ErrPermission) {
			permissionErr = err
		}
		for _, entry := range entries {
			target, err := os.Readlink(directory + entry.Name())
			if index := slices.Index(targets, target); index >= 0 {
				return HeldSocket{inodes[index], directory + entry.Name()}, nil
			} else if errors.Is(err, fs.ErrPermission) {
				permissionErr = err
			}
		}
	}
	return HeldSocket{}, permissionErr
}
