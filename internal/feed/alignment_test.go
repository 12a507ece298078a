package feed

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

func TestHeartbeatsOfUnrelatedClocksArriveInBursts(t *testing.T) {
	var p Publisher
	p.AlignHeartbeats(987_654_321)
	for offset := -time.Hour; offset < time.Hour; offset += 77_777 * time.Millisecond {
		s := Subscription{config: SubscriptionConfig{HeartbeatInterval: time.Second}, lastProbeTime: clock.Instant(2 * time.Hour)}
		s.burstPhase = p.convertBurstPhase(&Subscriber{clock: &senderClock{offset: offset}})
		sendTime := s.getHeartbeatTime()
		phase, interval := sendTime.Add(offset).Sub(0)%BurstInterval, sendTime.Sub(s.lastProbeTime)
		if phase != p.burstPhase || interval <= 0 || interval > 1125*time.Millisecond {
			t.Fatalf("with clock offset %v the heartbeat arrives at phase %v after %v, expected %v within 1.125s", offset, phase, interval, p.burstPhase)
		}
	}
}
