package probe

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strconv"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
)

const (
	// sampleInterval is how often a probe that has outlasted its timeout is inspected.
	sampleInterval = 200 * time.Millisecond
	// maxCPUWait bounds a probe on a machine that gives it no CPU time at all.
	maxCPUWait = 2 * time.Minute
)

// AwaitExecTimeout returns when an exec probe has used its timeout, or ctx ends. The time that the probe
// waits for a CPU does not count: a cold start saturates the cores, and killing probes that are merely queued
// wastes their work, so that none ever finishes. listProcesses returns the probe's present processes.
func AwaitExecTimeout(ctx context.Context, timeout time.Duration, listProcesses func() []int) {
	if !clock.Sleep(ctx, timeout) {
		return
	}
	deadline := clock.Now().Add(maxCPUWait)
	var sleepTime time.Duration
	for sampleCount := 0; clock.Now() < deadline; sampleCount++ {
		cpuTime, isRunnable := sampleProcesses(listProcesses())
		if !isRunnable {
			sleepTime += sampleInterval
		}
		if !isRunnable && sampleCount == 0 || cpuTime+sleepTime >= timeout || !clock.Sleep(ctx, sampleInterval) {
			return
		}
	}
}

// sampleProcesses returns the CPU time of the processes and of their reaped children, and whether a thread is runnable.
func sampleProcesses(pids []int) (cpuTime time.Duration, isRunnable bool) {
	const tickDuration = 10 * time.Millisecond // USER_HZ is 100
	for _, pid := range pids {
		stat, err := readStat(pid)
		if err != nil {
			continue // it has exited
		}
		cpuTime += time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime) * tickDuration
		threads, _ := procfs.AllThreads(pid)
		isRunnable = isRunnable || slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
			stat, err := thread.Stat()
			return err == nil && stat.State == "R"
		})
	}
	return cpuTime, isRunnable
}

// CheckNotStopped fails if a signal has stopped the process. The kernel still accepts its connections.
func CheckNotStopped(pid int) error {
	if isStopped(pid) {
		return errors.New("a signal has stopped the main process")
	}
	return nil
}

// isStopped reads /proc only for a process that this one has not started. That takes 20 times as long.
func isStopped(pid int) bool {
	var event unix.Siginfo
	// With WNOHANG it cannot block, so it need not wake the runtime's monitor thread.
	_, _, errno := unix.RawSyscall6(unix.SYS_WAITID, unix.P_PID, uintptr(pid), uintptr(unsafe.Pointer(&event)), unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT, 0, 0)
	if errno != 0 {
		return readProcessState(pid) == 'T'
	}
	return event.Signo != 0
}

// readProcessState returns the third field of /proc/PID/stat, or 0. Unlike readStat, it makes little garbage.
func readProcessState(pid int) byte {
	descriptor, err := unix.Open("/proc/"+strconv.Itoa(pid)+"/stat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(descriptor)
	var prefix [64]byte // "PID (NAME) STATE", where NAME has at most 15 bytes of any value
	_, _ = unix.Read(descriptor, prefix[:len(prefix)-len(") ")])
	return prefix[bytes.LastIndexByte(prefix[:], ')')+len(") ")]
}

func readStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}
