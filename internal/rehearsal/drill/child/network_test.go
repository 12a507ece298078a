package child

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"time"
)

const silenceDuration = 100 * time.Millisecond

func failOnError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// isolateConnection returns both ends of a connection whose first end has become isolated.
func isolateConnection(t *testing.T) (network partitionedNetwork, inside, outside net.Conn) {
	network = partitionedNetwork{isIsolated: new(atomic.Bool)}
	listener, err := network.Listen(t.Context(), netip.MustParseAddrPort("127.0.0.1:0"))
	failOnError(t, err)
	outside, err = net.Dial("tcp", listener.Addr().String())
	failOnError(t, err)
	inside, err = listener.Accept()
	failOnError(t, err)
	network.isIsolated.Store(true)
	t.Cleanup(func() {
		network.isIsolated.Store(false)
		_ = errors.Join(listener.Close(), inside.Close(), outside.Close())
	})
	return network, inside, outside
}

func expectSilence(t *testing.T, connection net.Conn) {
	t.Helper()
	failOnError(t, connection.SetReadDeadline(time.Now().Add(silenceDuration)))
	if count, err := connection.Read(make([]byte, 2)); count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Read() during a partition = %d, %v; expected a timeout", count, err)
	}
	failOnError(t, connection.SetReadDeadline(time.Time{}))
}

func expectContent(t *testing.T, connection net.Conn, expected string) {
	t.Helper()
	if actual, err := io.ReadAll(connection); string(actual) != expected || err != nil {
		t.Errorf("ReadAll() after a partition = %q, %v; expected %q", actual, err, expected)
	}
}

func TestPartitionHoldsDataAndCloseInBothDirections(t *testing.T) {
	for _, isSenderIsolated := range []bool{false, true} {
		network, receiver, sender := isolateConnection(t)
		if isSenderIsolated {
			receiver, sender = sender, receiver
		}
		go func() {
			_, _ = sender.Write([]byte("held"))
			sender.Close()
		}()
		expectSilence(t, receiver)
		network.isIsolated.Store(false)
		expectContent(t, receiver, "held")
	}
}

func TestCloseDuringPartitionIsLocalUntilHealing(t *testing.T) {
	network, inside, outside := isolateConnection(t)
	failOnError(t, inside.Close())
	if _, err := inside.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Read() after Close() = %v, expected net.ErrClosed", err)
	}
	expectSilence(t, outside)
	network.isIsolated.Store(false)
	expectContent(t, outside, "")
}

func TestDialDuringPartitionTimesOut(t *testing.T) {
	network, inside, _ := isolateConnection(t)
	ctx, cancel := context.WithTimeout(t.Context(), silenceDuration)
	defer cancel()
	if _, err := network.Dial(ctx, inside.LocalAddr().(*net.TCPAddr).AddrPort()); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Dial() during a partition = %v, expected a timeout", err)
	}
}
