package discovery

import (
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"
)

func readAffinity(t *testing.T) (cores unix.CPUSet) {
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		t.Fatal(err)
	}
	return cores
}

func TestWorkersDivideTheCoresAndRestoreTheAffinity(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	allowed := readAffinity(t)
	if allowed.Count() < 2 {
		t.Skip("the test needs 2 cores")
	}
	var shares [2]unix.CPUSet
	for index := range shares {
		release := confineWorker(index, len(shares))
		shares[index] = readAffinity(t)
		if release(); readAffinity(t) != allowed {
			t.Fatalf("affinity after the release of worker %d = %v, expected %v", index, readAffinity(t), allowed)
		}
	}
	for word := range allowed {
		if shares[0][word]&shares[1][word] != 0 || shares[0][word]|shares[1][word] != allowed[word] {
			t.Fatalf("the shares %v are no partition of %v", shares, allowed)
		}
	}
}

// Each change between busy and idle replaces the descriptor.
func TestUDPServerLosesNoQueryBetweenBusyAndIdle(t *testing.T) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	connection, err := dns.Dial("udp", socket.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	store, stopped := NewStore(), make(chan error)
	go func() { stopped <- serveUDP(t.Context(), socket, newResolver(Config{Store: store})) }()
	t.Cleanup(func() { <-stopped })
	attachFreshView(t, store, 0)
	exchanger := dns.Client{Timeout: testTimeout}
	for _, pause := range []time.Duration{0, 3 * busyInterval} {
		time.Sleep(pause)
		for i := range 3 * busyQueryCount {
			reply, _, err := exchanger.ExchangeWithConn(new(dns.Msg).SetQuestion("db"+serviceSuffix, dns.TypeA), connection)
			if err != nil || len(reply.Answer) == 0 {
				t.Fatalf("query %d after a pause of %v has the reply\n%v\nwith error %v", i, pause, reply, err)
			}
		}
	}
}
