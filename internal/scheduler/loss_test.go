package scheduler

import (
	"testing"
	"time"
)

func TestInstanceOfAMachineInARebootLoopIsReplaced(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services:
  - {name: web, replace: always, machines: [m1]}
  - {name: single, replace: after_fence, machines: [m1]}`)
	for range 3 {
		l.expectReplacements()
		l.suspendMachines(0)
		l.advanceTime(10 * time.Second)
		l.bootMachine(0)
	}
	l.expectReplacements("web/20000000 m2 starting")
}
