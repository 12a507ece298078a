package supervisor

import (
	"os"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/agent/fork"
)

// The agent's unit gives it real-time classes for CPU and I/O, a negative nice value and a negative OOM score (journal/agent-protection.md).
//
// Invariant: no command but the state holder begins with a priority above the kernel's default. A lower one is inherited.

// getProtection returns what this process has inherited.
var getProtection = sync.OnceValue(func() fork.Protection {
	const priorityOfNiceZero = 20
	const ioPriorityOfProcess, ioClassShift, ioClassRealTime = 1, 13, 1 // from linux/ioprio.h
	// None of these fails for the caller itself.
	policy, _, _ := unix.RawSyscall(unix.SYS_SCHED_GETSCHEDULER, 0, 0, 0)
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
	ioPriority, _, _ := unix.RawSyscall(unix.SYS_IOPRIO_GET, ioPriorityOfProcess, 0, 0)
	oomScore, _ := os.ReadFile("/proc/self/oom_score_adj")
	return fork.Protection{
		IsRealTime: policy == unix.SCHED_RR || policy == unix.SCHED_FIFO, HasNegativeNice: priority > priorityOfNiceZero,
		HasRealTimeIO: ioPriority>>ioClassShift == ioClassRealTime, HasNegativeOOMScore: strings.HasPrefix(string(oomScore), "-"),
	}
})

// IsRealTime reports whether this process has inherited a real-time CPU policy. Call it before a change of that policy.
func IsRealTime() bool { return getProtection().IsRealTime }

// getDroppedProtection returns what the process of c must not inherit. The state holder has no CPU budget for the output that it copies.
func (c *command) getDroppedProtection() fork.Protection {
	if c.keepsProtection {
		return fork.Protection{IsRealTime: IsRealTime()}
	}
	return getProtection()
}

// lockMemory keeps the code and the used pages of a process with a negative nice value in memory. An execve ends the lock.
func lockMemory() error {
	if !getProtection().HasNegativeNice {
		return nil
	}
	if err := unix.Mlockall(unix.MCL_CURRENT | unix.MCL_FUTURE | unix.MCL_ONFAULT); err != nil {
		return os.NewSyscallError("mlockall", err)
	}
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	mappings, err := self.ProcMaps()
	go func() { // a launch need not wait for the disk to deliver the code that has not run yet
		for _, mapping := range mappings {
			if mapping.Inode != 0 {
				_, _, _ = unix.Syscall(unix.SYS_MLOCK, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, 0) // a failure leaves them to a fault
			}
		}
	}()
	return err
}
