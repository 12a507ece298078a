package child

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"lumen/internal/clock"
)

// collectGarbageEarly starts a collection whenever the heap has doubled, until ctx ends. The runtime's own
// goal is then far away, so it makes no agent assist. A real agent's heap is a thousandth of this
// one, whose assists would delay every agent of the process by up to a second (journal/launch-latency.md).
func collectGarbageEarly(ctx context.Context) {
	const runtimeGCPercent, minHeapBytes, checkInterval = 800, 16 << 20, 100 * time.Millisecond
	debug.SetGCPercent(runtimeGCPercent)
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for clock.Sleep(ctx, checkInterval) {
		metrics.Read(samples)
		if liveBytes, heapBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(); heapBytes > 2*liveBytes+minHeapBytes {
			runtime.GC()
		}
	}
}
