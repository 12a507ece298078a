package coordinator

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestLaunchBacklogDelaysOnlyTheBulkStartsOfItsMachine(t *testing.T) {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+`services: [{name: small, machines: [m1]}, {name: bulk, machines: [m1, m2, m2]}]`)
	l := &testLeader{t: t, Coordinator: New(0, ledger.NewState(compiled), NewConfig())}
	l.startTerm(ledger.TermStartCold)
	l.bootMachine(m1, "first")
	l.bootMachine(m2, "first")
	sendHeartbeats := func(hasBacklog bool) {
		for range 5 {
			request := protocol.Request{Heartbeats: []protocol.Heartbeat{*l.buildHeartbeat(m2), *l.buildHeartbeat(m1)}}
			request.Heartbeats[1].HasLaunchBacklog = hasBacklog
			decoded, err := protocol.DecodeRequest(request.Encode(), compiled)
			if err != nil {
				t.Fatal(err)
			}
			for index := range decoded.Heartbeats {
				l.ReceiveHeartbeat(l.now, &decoded.Heartbeats[index])
			}
			l.advanceTime(100 * time.Millisecond)
		}
	}
	expectGranted := func(expected map[string]bool) {
		t.Helper()
		for name, isExpected := range expected {
			if actual := l.state.GetInstance(regiontest.FindInstance(compiled, name)).Phase == region.PhaseStarting; actual != isExpected {
				t.Errorf("%s is granted: %t, expected %t", name, actual, isExpected)
			}
		}
	}
	sendHeartbeats(true)
	expectGranted(map[string]bool{"small/0": true, "bulk/0": false, "bulk/1": true, "bulk/2": true})
	sendHeartbeats(false)
	expectGranted(map[string]bool{"bulk/0": true})
}
