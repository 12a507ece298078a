// Package clock provides the monotonic time that protocol logic takes as an argument.
// No decision in Lumen reads the wall clock.
package clock

import (
	"fmt"
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Instant is a reading in nanoseconds of CLOCK_BOOTTIME or of a virtual clock.
// Instants from different hosts or boots are not comparable.
type Instant int64

// Never is later than every reading. It must not be passed to Add.
const Never Instant = math.MaxInt64

// Now reads CLOCK_BOOTTIME, which unlike Go's monotonic clock advances during a system suspend.
func Now() Instant {
	var reading unix.Timespec
	// unix.ClockGettime would wake the runtime's monitor thread.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic(fmt.Sprintf("read CLOCK_BOOTTIME: %v", errno))
	}
	return Instant(reading.Nano())
}

// Add returns the instant that is duration after i.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the duration from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// Speed is the number of scenario seconds per clock second. It is 1 outside drills.
type Speed float64

// ToClock converts a duration of the manifest or scenario to clock time.
func (s Speed) ToClock(duration time.Duration) time.Duration {
	return time.Duration(math.Ceil(float64(duration) / float64(s)))
}

// ToScenario converts clock time to scenario time.
func (s Speed) ToScenario(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * float64(s))
}
