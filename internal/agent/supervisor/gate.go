package supervisor

import (
	"errors"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

// maxForkDelay is the time after which a gate check is too old for the fork that follows it. With a
// tick, it is within the 500 ms between the greatest age of a fresh view and the staleness limit.
const maxForkDelay = 400 * time.Millisecond

var errGateClosed = errors.New("no fresh view shows the hard dependencies ready")

func (a *attempt) isGateClosed() bool {
	return a.supervisor.config.IsGateClosed != nil && a.supervisor.config.IsGateClosed(a.grant)
}

// passGate is the last step before the instance starts.
func (a *attempt) passGate() error {
	if a.gateCheckTime = clock.Now(); a.isGateClosed() {
		return errGateClosed
	}
	if recordStart := a.supervisor.config.RecordStart; recordStart != nil {
		recordStart(a.grant)
	}
	return nil
}

// hasForkedLate reports whether a pause separated passGate from the fork, and the gate has closed. It
// takes the fork's time from the kernel, so a pause after a timely fork does not count.
func (a *attempt) hasForkedLate() bool {
	forkTime := clock.Instant(time.Duration(a.record.StartTicks) * tickDuration)
	return forkTime.Sub(a.gateCheckTime) > maxForkDelay && a.isGateClosed()
}
