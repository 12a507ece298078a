package child

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"lumen/internal/clock"
)

// collectGarbageEarly starts each collection halfway to the runtime's heap goal, until ctx ends, so that
// few agents must assist it. A real agent's heap is a small part of this one, whose assists would delay
// every agent of the process (journal/launch-latency.md). The goal still bounds an overloaded process.
func collectGarbageEarly(ctx context.Context) {
	const gcPercent, minGrowthBytes, checkInterval = 150, 16 << 20, 100 * time.Millisecond
	debug.SetGCPercent(gcPercent)
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	for previousBytes := uint64(0); clock.Sleep(ctx, checkInterval); {
		metrics.Read(samples)
		liveBytes, allocatedBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		if allocatedBytes-previousBytes > max(liveBytes*gcPercent/100/2, minGrowthBytes) {
			previousBytes = allocatedBytes
			go runtime.GC() // it yields after each swept span, so in a busy process it returns very late
		}
	}
}
