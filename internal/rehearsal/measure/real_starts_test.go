package measure

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/history/historytest"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

func TestRealStartIsStartableAndNotShortenedBySpeed(t *testing.T) {
	declared, played := historytest.LoadRegion(t, `{name: db, machines: [m1], start_timeout: 20s}`, "")
	tracker := NewTracker(topology.New(declared), played.WithRealStarts(), 0, 10)
	tracker.Observe(&historytest.ParseEvents(t, declared, "0 start db/0")[0])
	if count, wait := tracker.GetProgress().InstancesStartable, tracker.GetStallDeadline().Sub(0); count != 1 || wait < 150*time.Second {
		t.Errorf("%d instances are startable, and the stall deadline is after %v of clock time; expected 1 and at least 150s", count, wait)
	}
}
