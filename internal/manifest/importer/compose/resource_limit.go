package compose

import (
	"fmt"
	"runtime/metrics"
	"syscall"
	"time"

	"lumen.example/lumen.git/internal/manifest/input"
)

// compose-go has no limits of its own. Its cost is exponential in variables that repeat each other,
// and quadratic or worse in port ranges and chains of extends.
const (
	maxLoadBytes   = 512 << 20
	maxLoadCPUTime = 20 * time.Second
	// Each declared service adds these to the limits: about three times the cost of a typical one.
	loadBytesPerService   = 128 << 10
	loadCPUTimePerService = 5 * time.Millisecond
)

const usagePollInterval = 10 * time.Millisecond

type resourceUsage struct {
	heapBytes int64
	cpuTime   time.Duration
}

func computeLoadLimit(serviceCount int) resourceUsage {
	return resourceUsage{
		min(maxLoadBytes+int64(serviceCount)*loadBytesPerService, input.MeasureUsableMemory()),
		maxLoadCPUTime + time.Duration(serviceCount)*loadCPUTimePerService,
	}
}

func measureUsage() resourceUsage {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(heap)
	var times syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &times) // fails only for invalid arguments
	return resourceUsage{int64(heap[0].Value.Uint64()), time.Duration(times.Utime.Nano() + times.Stime.Nano())}
}

// runWithinLimit returns the result of load, or an error once the process's usage has grown by limit.
// It cannot stop load, so the process must then exit.
func runWithinLimit(limit resourceUsage, path string, load func() error) error {
	initial, result := measureUsage(), make(chan error, 1)
	go func() { result <- load() }()
	for ticks := time.Tick(usagePollInterval); ; {
		select {
		case err := <-result:
			return err
		case <-ticks:
		}
		if current := measureUsage(); current.heapBytes-initial.heapBytes > limit.heapBytes || current.cpuTime-initial.cpuTime > limit.cpuTime {
			return fmt.Errorf("%s: reading the project exceeds the limit of %d MiB or %v of CPU time; check its variables, port ranges and chains of extends",
				path, limit.heapBytes>>20, limit.cpuTime)
		}
	}
}
