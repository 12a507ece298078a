package agent

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/feed"
)

type recheckRunner struct {
	supervisor.Runner
	checked chan struct{}
}

func (r recheckRunner) RecheckConfirmed() <-chan struct{} { return r.checked }

// G7. The machine is still confirmed, as when the leader has stalled.
func TestHeartbeatAfterALongPauseAwaitsTheRecheck(t *testing.T) {
	for pause, expected := range map[time.Duration]bool{feed.MachineTimeout - time.Second: true, 2 * feed.MachineTimeout: false} {
		a, runner := newTestAgent(t), recheckRunner{checked: make(chan struct{})}
		a.now = a.now.Add(time.Second)
		a.expectLaunches(a.buildUpdate(5), 5)
		watch := pauseWatch{lastPass: a.now}
		sendsHeartbeat := func(delay time.Duration) bool {
			a.now = a.now.Add(delay)
			watch.checkForPause(a.now, a.Core, runner)
			request := a.Flush(a.now).Request
			return request != nil && len(request.Heartbeats) > 0
		}
		if actual := sendsHeartbeat(pause); actual != expected {
			t.Errorf("heartbeat after a pause of %v = %t, expected %t", pause, actual, expected)
		}
		close(runner.checked)
		if !sendsHeartbeat(feed.HeartbeatInterval) {
			t.Errorf("no heartbeat after a pause of %v and the recheck", pause)
		}
	}
}
