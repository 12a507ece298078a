package agent

import (
	"testing"
	"time"
)

func TestNextBootReportsALongLossOfContact(t *testing.T) {
	a, p := newTestAgent(t), &process{Config: Config{Directory: t.TempDir(), BootID: "boot"}}
	expectMarker := func(delay time.Duration, expected bool) {
		t.Helper()
		a.now = a.now.Add(delay)
		p.followContact(a.now, a.Core)
		p.plans.disk.addAndWait(func() {})
		if actual := (&process{Config: p.Config}).loadLostContact(); actual != expected {
			t.Errorf("loadLostContact at %v = %t, expected %t", a.now.Sub(0), actual, expected)
		}
	}
	expectMarker(time.Minute, false) // the wait for the ledger in a cold start
	a.expectLaunches(a.buildUpdate(1), 1)
	expectMarker(0, false)
	expectMarker(14*time.Second, false)
	expectMarker(2*time.Second, true)
	a.expectLaunches(a.buildUpdate(1))
	expectMarker(0, false)
}
