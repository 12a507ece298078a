package daemon

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
)

const (
	// maxAgentProcessors bounds the collector's threads and the allocator's caches, which grow with the processors.
	maxAgentProcessors = 4
	// An agent uses all of them above busyCPUShare of one core, and a single one below idleCPUShare. With a second processor
	// idle, each runnable goroutine wakes a thread that only looks for work (journal/back-pressure.md).
	busyCPUShare, idleCPUShare = 0.3, 0.1

	// Go's 100 percent would double the memory of an agent with a large plan (journal/agent-memory.md). With a small one,
	// minGCPercent alone would cause a collection for each launch.
	minGCPercent, maxGCPercent = 10, 100
	minGarbageBytes            = 3 << 20

	// startupTime keeps maxGCPercent while the plan is decoded. The decoder bounds its own garbage, and 25 further
	// collections of a growing heap would double the CPU time of a start (journal/full-fleet.md).
	startupTime = 10 * time.Second

	tuningInterval = time.Second
)

// tuneRuntime adapts GOMAXPROCS and GOGC to the agent's load and heap until ctx ends. The environment's GOMAXPROCS is
// an upper bound, and its GOGC is kept.
func tuneRuntime(ctx context.Context) {
	maxProcessors, keepsGCPercent := runtime.GOMAXPROCS(0), os.Getenv("GOGC") != ""
	if os.Getenv("GOMAXPROCS") == "" {
		maxProcessors = min(maxProcessors, maxAgentProcessors)
	}
	processorCount, gcPercent, startupEnd := maxProcessors, maxGCPercent, clock.Now().Add(startupTime)
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for appliedPercent := 0; ; {
		runtime.GOMAXPROCS(processorCount) // only a change stops the world
		if !keepsGCPercent && gcPercent != appliedPercent {
			debug.SetGCPercent(gcPercent)
			appliedPercent = gcPercent
		}
		beginTime, beginCPUTime := clock.Now(), clock.ReadCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)
		if !clock.SleepUntilTick(ctx, tuningInterval) {
			return
		}
		cpuShare := float64(clock.ReadCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)-beginCPUTime) / float64(clock.Now().Sub(beginTime))
		processorCount = chooseProcessorCount(processorCount, maxProcessors, cpuShare)
		if beginTime >= startupEnd {
			metrics.Read(liveHeap)
			gcPercent = chooseGCPercent(liveHeap[0].Value.Uint64())
		}
	}
}

func chooseProcessorCount(currentCount, maxCount int, cpuShare float64) int {
	switch {
	case cpuShare > busyCPUShare:
		return maxCount
	case cpuShare < idleCPUShare:
		return 1
	default:
		return currentCount
	}
}

// chooseGCPercent returns a multiple of minGCPercent, so that it rarely changes.
func chooseGCPercent(liveBytes uint64) int {
	percent := int(100 * minGarbageBytes / max(liveBytes, 1))
	return min(max(percent-percent%minGCPercent, minGCPercent), maxGCPercent)
}
