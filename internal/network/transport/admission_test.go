package transport

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyPriorityAddressesGetTheLastDescriptors(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const descriptorLimit = 512
	var original unix.Rlimit
	requireSuccess(unix.Getrlimit(unix.RLIMIT_NOFILE, &original))
	requireSuccess(unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: original.Max}))
	relay := netip.MustParseAddr("127.0.0.2")
	network := PriorityNetwork{HostNetwork{}, func(source netip.Addr) bool { return source == relay }}
	listener, err := network.Listen(t.Context(), netip.MustParseAddrPort("127.0.0.1:0"))
	requireSuccess(errors.Join(err, unix.Setrlimit(unix.RLIMIT_NOFILE, &original)))
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_, _ = connection.Write([]byte{1})
			connection.Close()
		}
	}()
	expectAdmission := func(source netip.Addr, expected bool) {
		t.Helper()
		connection, err := net.DialTCP("tcp", &net.TCPAddr{IP: source.AsSlice()}, listener.Addr().(*net.TCPAddr))
		requireSuccess(err)
		defer connection.Close()
		requireSuccess(connection.SetDeadline(time.Now().Add(time.Minute)))
		if reply, err := io.ReadAll(connection); err != nil || (len(reply) > 0) != expected {
			t.Errorf("reply to %v = %v, %v; expected admission: %t", source, reply, err, expected)
		}
	}

	expectAdmission(relay.Next(), true)
	for range descriptorLimit * 3 / 4 {
		file, err := os.Open(os.DevNull)
		requireSuccess(err)
		t.Cleanup(func() { file.Close() })
	}
	expectAdmission(relay.Next(), false)
	expectAdmission(relay, true)
}
