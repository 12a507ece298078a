package ledger

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/testsupport"
)

func TestKnownRetirementInTheLastMinuteIsNotHeld(t *testing.T) {
	l := newStandbyLedger(t)
	l.reportDown("db/0")
	l.passTime(30 * time.Second)
	l.rebootRegion(time.Minute)
	testsupport.ExpectKnownIssue(t, !l.getRecord("db/0").HasGrantHold(), "a recovery starts an instance that went down 30 s before the outage")
}

func TestKnownOutageEndsTheStopOfAPartitionedMachine(t *testing.T) {
	l := newRunningLedger(t, lifetimeRegion)
	l.submitControl(ActionStop, "db/2")
	l.beginColdTerm()
	l.rebootMachines(0, 1, 3, 4)
	testsupport.ExpectKnownIssue(t, !l.getRecord("db/2").IsHeld(), "the stop of db/2 has ended, although m3 is only silent")
}
