package transport

import (
	"log/slog"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func expectPriority(t *testing.T, name string, source any, hasPriority bool) {
	t.Helper()
	var actual, expected [2]int
	if hasPriority {
		expected = [2]int{signalingTOS, interactivePriority}
	}
	socket, _ := source.(syscall.Conn).SyscallConn()
	err := socket.Control(func(descriptor uintptr) {
		actual[0], _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_TOS)
		actual[1], _ = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY)
	})
	if err != nil || actual != expected {
		t.Errorf("IP_TOS and SO_PRIORITY of the %s = %v with error %v, expected %v", name, actual, err, expected)
	}
}

func TestPriorityIsSetBeforeTheHandshakeAndCanBeCleared(t *testing.T) {
	listener, err := Listen(WithPriority(t.Context()), nil, netip.MustParseAddrPort("127.0.0.1:0"), slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	expectPriority(t, "listener", listener, true)
	address := listener.Addr().(*net.TCPAddr).AddrPort()
	plain, err := HostNetwork{}.Dial(t.Context(), address)
	if err != nil {
		t.Fatal(err)
	}
	defer plain.Close()
	expectPriority(t, "plain connection", plain, false)
	connection, err := DialFrames(t.Context(), address, Config{Network: HostNetwork{}})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	expectPriority(t, "new stream", connection.raw, true)
	for _, hasPriority := range []bool{false, true} {
		connection.SetPriority(hasPriority)
		expectPriority(t, "stream", connection.raw, hasPriority)
	}
}
