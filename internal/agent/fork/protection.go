package fork

import (
	"cmp"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// Protection lists what a parent has above the kernel's defaults. Its child gives those up before it requests a permit.
type Protection struct {
	IsRealTime, HasNegativeNice, HasRealTimeIO, HasNegativeOOMScore bool
}

const (
	// Package syscall lacks these.
	futexWait, futexWake, schedNormal, ioPriorityOfProcess, atWorkingDirectory = 0, 1, 0, 1, ^uintptr(99)

	defaultTimerSlackNanoseconds = 50_000
	// notStarted is the first value of Program.usesMemory. It is no child's PID.
	notStarted = 1
)

// addOOMScoreReset needs the parent's user, and no open descriptor above ControlDescriptor.
func (p *Program) addOOMScoreReset() {
	p.addCall(stagePriority, syscall.SYS_OPENAT, atWorkingDirectory, pinAddress(p, &[]byte("/proc/self/oom_score_adj\x00")[0]), syscall.O_WRONLY|syscall.O_CLOEXEC)
	p.addCall(stagePriority, syscall.SYS_WRITE, ControlDescriptor+1, pinAddress(p, new(byte('0'))), 1)
}

// addPriorityReset needs no privilege.
func (p *Program) addPriorityReset(protection Protection) {
	if protection.HasRealTimeIO {
		p.addCall(stagePriority, syscall.SYS_IOPRIO_SET, ioPriorityOfProcess, 0, 0)
	}
	if protection.HasNegativeNice {
		p.addCall(stagePriority, syscall.SYS_SETPRIORITY, syscall.PRIO_PROCESS, 0, 0)
	}
	if protection.IsRealTime {
		p.addCall(stagePriority, syscall.SYS_SCHED_SETSCHEDULER, 0, schedNormal, pinAddress(p, new(int32)))
		// From Linux 6.11 a real-time thread has no timer slack to pass on.
		p.addLoop(0, syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, cmp.Or(getTimerSlack(), defaultTimerSlackNanoseconds))
	}
}

// addStartSignal must add the first step of a program for vfork.
func (p *Program) addStartSignal() {
	p.usesVfork = true
	p.addLoop(0, syscall.SYS_FUTEX, pinAddress(p, &p.usesMemory), futexWake, 1)
}

// vfork returns as clone does, once the child runs. Only the child of a vfork has an OOM score of its own while it shares
// its parent's memory (journal/agent-protection.md). Another thread waits in that call, and holds no processor meanwhile.
func (p *Program) vfork() (pid int) {
	results := make(chan int, 1)
	go func() {
		results <- p.clone(syscall.CLONE_VFORK | syscall.CLONE_CHILD_SETTID)
		_, _, _ = syscall.RawSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&p.usesMemory)), futexWake, 1) // there may have been no child
	}()
	for {
		switch pid := atomic.LoadInt32(&p.usesMemory); pid {
		case notStarted:
			_, _, _ = syscall.Syscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&p.usesMemory)), futexWait, notStarted, 0, 0, 0) // the loop checks the result
		case 0:
			return <-results
		default:
			return int(pid)
		}
	}
}

// cloneBlocking is cloneAndInterpret for a call that the scheduler must know to block.
//
//go:nosplit
//go:norace
func cloneBlocking(flags uintptr, program *Program) int {
	enterSystemCall()
	pid := cloneAndInterpret(flags, program)
	exitSystemCall()
	return pid
}

//go:linkname enterSystemCall runtime.entersyscall
func enterSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()
