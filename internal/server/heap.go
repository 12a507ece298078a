package server

import (
	"os"
	"runtime/debug"
	"time"
)

// gcPercent replaces Go's 100, which would double a node's memory. Most of its heap is tables without
// pointers, so a collection is cheap (journal/write-path.md).
const gcPercent = 25

// limitHeapGrowth affects the whole process. GOGC overrides it.
func limitHeapGrowth() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}

// releaseFormerPlan follows an activation, whose garbage an idle node would hold for minutes.
func releaseFormerPlan(diagnoses *diagnosisCache) {
	diagnoses.clear()
	debug.FreeOSMemory()
	const writingTime = 2 * time.Second // of the snapshot and the recording's checkpoint
	time.AfterFunc(writingTime, debug.FreeOSMemory)
}
