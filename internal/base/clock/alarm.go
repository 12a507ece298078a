package clock

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An Alarm is a kernel timer for the deadline of an event loop. A timer of the Go runtime wakes its monitor thread too,
// and still wakes the process at a deadline that has been postponed (journal/idle-agent.md). It is not safe for concurrent use.
type Alarm struct {
	file     *os.File
	timer    syscall.RawConn
	deadline Instant
}

// NewAlarm returns an alarm without a deadline. It calls notify, which must not block, from another goroutine.
func NewAlarm(notify func()) (*Alarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &Alarm{file: os.NewFile(uintptr(descriptor), "alarm"), deadline: Never}
	a.timer, _ = a.file.SyscallConn()                        // fails only for nil
	go a.timer.Read(func(descriptor uintptr) (isDone bool) { //nolint:errcheck // Close ends it
		var expiryCount uint64
		if _, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount)); errno == 0 {
			notify()
		}
		return false
	})
	return a, nil
}

// SetDeadline replaces the deadline. One that is not after now causes a notification, also if it has caused one before.
func (a *Alarm) SetDeadline(now, deadline Instant) {
	if deadline == a.deadline && deadline > now {
		return
	}
	a.deadline = deadline
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(deadline), 1))} // 0 would disarm it
	_ = a.timer.Control(func(descriptor uintptr) {                                  // neither call fails before Close
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// Close releases the timer.
func (a *Alarm) Close() { a.file.Close() }
