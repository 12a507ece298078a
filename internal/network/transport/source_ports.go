package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"syscall"
	"weak"

	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sys/unix"
)

// sourcePorts keeps this process's outgoing connections off the ports that instances on its host declare.
// An instance could not bind such a port, during the connection or for a minute after it.
var sourcePorts = portTable{reserved: bitset.New(1<<16 + 1), connections: map[weak.Pointer[net.TCPConn]]uint16{}}

type portTable struct {
	mutex    sync.Mutex
	reserved *bitset.BitSet // longer than any range, as OnesBetween requires
	// allowed is nil while no reserved port is ephemeral: the kernel's choice is then safe, and lets
	// connections to different peers share a port.
	allowed []uint16
	// connections has the source port of each dialed connection, until that has been garbage collected.
	connections map[weak.Pointer[net.TCPConn]]uint16
	sweepCount  int // the size of connections at which the collected ones are removed
}

// ReservePorts excludes ports from the source ports of DialTCP, for the life of the process: an instance
// that a plan removes may still run. It resets the connections that already use one; their owners redial.
func ReservePorts(ports []uint16) {
	t := &sourcePorts
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previousCount := t.reserved.Count()
	for _, port := range ports {
		t.reserved.Set(uint(port))
	}
	if t.reserved.Count() == previousCount {
		return
	}
	if first, last, excluded := readEphemeralPorts(); t.reserved.OnesBetween(first, last+1) > 0 {
		t.allowed = nil
		for port := first; port <= last; port++ {
			if !t.reserved.Test(port) && !excluded.Test(port) {
				t.allowed = append(t.allowed, uint16(port))
			}
		}
	}
	for pointer, port := range t.connections {
		if connection := pointer.Value(); connection != nil && t.reserved.Test(uint(port)) {
			resetConnection(connection)
		}
	}
}

// resetConnection leaves no socket in TIME_WAIT.
func resetConnection(connection *net.TCPConn) {
	_ = connection.SetLinger(0) // fails only if it is closed
	connection.Close()
}

// readEphemeralPorts returns the kernel's range and the ports that the operator has excluded from it,
// or their defaults if they cannot be read. The formats are in the kernel's ip-sysctl document.
func readEphemeralPorts() (first, last uint, excluded *bitset.BitSet) {
	first, last, excluded = 32768, 60999, new(bitset.BitSet)
	content, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	_, _ = fmt.Sscan(string(content), &first, &last)
	content, _ = os.ReadFile("/proc/sys/net/ipv4/ip_local_reserved_ports")
	for item := range strings.SplitSeq(string(content), ",") {
		var low, high uint
		_, _ = fmt.Sscanf(item, "%d-%d", &low, &high) // A single port leaves high 0.
		for port := low; port <= max(low, high); port++ {
			excluded.Set(port)
		}
	}
	return first, last, excluded
}

// DialTCP connects to address from a port that is not reserved. source is optional.
func DialTCP(ctx context.Context, source netip.Addr, address netip.AddrPort) (net.Conn, error) {
	dialer := net.Dialer{Control: func(network, _ string, socket syscall.RawConn) (err error) {
		controlErr := socket.Control(func(descriptor uintptr) {
			err = sourcePorts.bindSocket(int(descriptor), network == "tcp6", source)
			applySocketOptions(ctx, int(descriptor))
		})
		return cmp.Or(controlErr, err)
	}}
	connection, err := dialer.DialContext(ctx, "tcp", address.String())
	if err == nil {
		err = sourcePorts.trackConnection(connection.(*net.TCPConn))
	}
	if err != nil {
		return nil, err
	}
	return connection, nil
}

func (t *portTable) bindSocket(descriptor int, isIPv6 bool, source netip.Addr) error {
	const maxBindCount = 1000
	t.mutex.Lock()
	allowed := t.allowed
	t.mutex.Unlock()
	bind := func(port uint16) error {
		if isIPv6 {
			return unix.Bind(descriptor, &unix.SockaddrInet6{Addr: cmp.Or(source, netip.IPv6Unspecified()).As16(), Port: int(port)})
		}
		return unix.Bind(descriptor, &unix.SockaddrInet4{Addr: cmp.Or(source, netip.IPv4Unspecified()).As4(), Port: int(port)})
	}
	var err error
	if allowed != nil {
		err = unix.EADDRINUSE
		for count := 0; count < maxBindCount && errors.Is(err, unix.EADDRINUSE); count++ {
			err = bind(allowed[rand.IntN(len(allowed))])
		}
	} else if source.IsValid() {
		// This leaves the port to connect, whose search is cheaper than that of bind.
		err = cmp.Or(unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1), bind(0))
	}
	// If a later plan declares the port, a server with SO_REUSEADDR can then bind it despite our TIME_WAIT.
	return cmp.Or(err, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
}

// trackConnection fails, and resets connection, if its port was reserved during the dial.
func (t *portTable) trackConnection(connection *net.TCPConn) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	port := connection.LocalAddr().(*net.TCPAddr).AddrPort().Port()
	if t.reserved.Test(uint(port)) {
		resetConnection(connection)
		return fmt.Errorf("dial %s: source port %d is declared by an instance", connection.RemoteAddr(), port)
	}
	t.connections[weak.Make(connection)] = port
	if len(t.connections) > t.sweepCount {
		maps.DeleteFunc(t.connections, func(pointer weak.Pointer[net.TCPConn], _ uint16) bool { return pointer.Value() == nil })
		t.sweepCount = 2 * len(t.connections)
	}
	return nil
}
