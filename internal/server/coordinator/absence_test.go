package coordinator

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

func TestMachineThatDiesDuringARestartBecomesAbsent(t *testing.T) {
	l := newTestLeader(t)
	heartbeat, grant := l.buildHeartbeat(m1), region.Grant{Generation: l.state.GetInstance(0).Generation}
	heartbeat.Sequence = 1
	for _, phase := range []region.Phase{region.PhaseRunning, region.PhaseUnready, region.PhaseUnreadyTimedOut} {
		heartbeat.Instances = append(heartbeat.Instances, region.InstanceState{Grant: grant, Phase: phase})
	}
	l.ReceiveHeartbeat(l.now, heartbeat)
	l.advanceTime(40*time.Second, m2)
	l.expectStatus(m1, ledger.StatusAbsent)
}
