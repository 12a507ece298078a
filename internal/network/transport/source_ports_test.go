package transport

import (
	"errors"
	"net"
	"testing"
)

// A plan change can declare a port that a stream already uses.
func TestB7ReservedPortIsFreedAtOnce(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dial := func() net.Conn {
		connection, err := HostNetwork{}.Dial(t.Context(), listener.Addr().(*net.TCPAddr).AddrPort())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { connection.Close() })
		return connection
	}
	affected, other := dial(), dial()
	ReservePorts([]uint16{affected.LocalAddr().(*net.TCPAddr).AddrPort().Port()})
	if _, err := affected.Write([]byte{0}); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Write() on the reserved port = %v, expected net.ErrClosed", err)
	}
	for _, connection := range []net.Conn{other, dial()} {
		if _, err := connection.Write([]byte{0}); err != nil {
			t.Errorf("Write() on another port = %v", err)
		}
	}
}
