package drilltest

import (
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"
)

const slotPollInterval = 100 * time.Millisecond

// slotHolders has the tests of this process that hold a slot.
var slotHolders sync.Map

// acquireSlot waits until the host has CPU time for another drill, and reserves it until t ends. A drill
// takes about half a core, and go test runs several packages at once, so -parallel does not limit their sum.
// On a saturated host, the heartbeats and elections that a test does not disturb miss their timeouts too.
func acquireSlot(t testing.TB) {
	t.Helper()
	if _, isHolder := slotHolders.LoadOrStore(t, true); isHolder {
		return // waiting for a second slot could deadlock
	}
	slotCount := runtime.GOMAXPROCS(0) + 1
	for {
		for index := range slotCount {
			reservation, err := net.Listen("unix", fmt.Sprint("@lumen-test-drill-", index))
			if errors.Is(err, syscall.EADDRINUSE) {
				continue
			}
			failOnError(t, err)
			t.Cleanup(func() { reservation.Close() })
			return
		}
		time.Sleep(slotPollInterval)
	}
}
