package supervisor

import (
	"fmt"
	"os"
	"time"
)

// monitorTimerSlack also delays the runtime's reaction to a blocking system call, by up to twice as much.
const monitorTimerSlack = 500 * time.Microsecond

// slowMonitorThread lengthens the sleeps of the Go runtime's monitor thread, which polls every 20 µs while any goroutine
// runs (journal/launch-cost.md). It is the second thread of a process. Without CAP_SYS_NICE nothing changes.
func slowMonitorThread() {
	if threadIDs, _ := listNumericEntries("/proc/self/task"); len(threadIDs) > 1 { // in the order of their creation
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/timerslack_ns", threadIDs[1]), fmt.Append(nil, monitorTimerSlack.Nanoseconds()), 0)
	}
}
