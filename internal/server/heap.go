package server

import (
	"os"
	"runtime/debug"
)

// gcPercent replaces Go's 100, which would double a node's memory. Most of its heap is tables without
// pointers, so a collection is cheap (journal/write-path.md).
const gcPercent = 25

// planChangeGCPercent applies while the leader holds two plans, two states and two schedulers.
const planChangeGCPercent = 10

// limitHeapGrowth affects the whole process. GOGC overrides it.
func limitHeapGrowth(percent int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}

// releaseFormerPlan follows an activation, whose garbage an idle node would hold for minutes.
func (p *process) releaseFormerPlan() {
	p.diagnoses.mutex.Lock()
	p.diagnoses.latest = datedDiagnosis{}
	p.diagnoses.mutex.Unlock()
	debug.FreeOSMemory()
}
