package probe

import (
	"net"
	"os"
	"testing"
)

func TestListUDPListenersFindsABoundSocket(t *testing.T) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	endpoint := socket.LocalAddr().(*net.UDPAddr).AddrPort()
	if inodes := ListUDPListeners(endpoint); !HoldsSocket(os.Getpid(), inodes) {
		t.Errorf("ListUDPListeners(%v) = %v, expected the socket of this process", endpoint, inodes)
	}
}
