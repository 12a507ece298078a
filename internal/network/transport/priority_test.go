package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestPriorityIsSetAndClearedOnTheSocket(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	connection, err := DialFrames(t.Context(), listener.Addr().(*net.TCPAddr).AddrPort(), Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	socket, _ := connection.raw.(*net.TCPConn).SyscallConn()
	for _, expected := range [][2]int{{signalingTOS, interactivePriority}, {}} {
		connection.SetPriority(expected != [2]int{})
		var actual [2]int
		err := socket.Control(func(descriptor uintptr) {
			actual[0], _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_TOS)
			actual[1], _ = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY)
		})
		if err != nil || actual != expected {
			t.Errorf("IP_TOS and SO_PRIORITY = %v with error %v, expected %v", actual, err, expected)
		}
	}
}
