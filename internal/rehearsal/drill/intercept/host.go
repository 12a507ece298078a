package intercept

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

const hangPollInterval = 10 * time.Millisecond

// Fault describes what happens to the calls of a host. Its durations are clock time.
type Fault struct {
	IsDiskHung             bool          // every call that changes or syncs a file blocks
	DiskError              syscall.Errno // ENOSPC or EROFS
	SyncDelay, LaunchDelay time.Duration
}

// Host holds the active faults of one host, whose disk is a directory. It is safe for concurrent use.
type Host struct {
	// Directory is absolute and has no symbolic link. ExemptFile, within it, is not on the faulty disk.
	Directory, ExemptFile string

	mutex      sync.Mutex
	faults     []Fault
	errorCount int
}

// AddFault begins fault.
func (h *Host) AddFault(fault Fault) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.faults = append(h.faults, fault)
}

// RemoveFault undoes one AddFault with the same argument.
func (h *Host) RemoveFault(fault Fault) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index := slices.Index(h.faults, fault)
	h.faults = slices.Delete(h.faults, index, index+1)
}

// TakeErrorCount returns the number of calls that have been failed since it was last called.
func (h *Host) TakeErrorCount() (count int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	count, h.errorCount = h.errorCount, 0
	return count
}

func (h *Host) combineFaults() (combined Fault) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, fault := range h.faults {
		combined = Fault{
			combined.IsDiskHung || fault.IsDiskHung, max(combined.DiskError, fault.DiskError), // EROFS is the greater
			max(combined.SyncDelay, fault.SyncDelay), max(combined.LaunchDelay, fault.LaunchDelay),
		}
	}
	return combined
}

// playFaults delays a call, and returns the error with which it fails, or 0.
func (h *Host) playFaults(ctx context.Context, call operation) syscall.Errno {
	fault := h.combineFaults()
	if call == execute {
		clock.Sleep(ctx, fault.LaunchDelay)
		return 0
	}
	for fault.IsDiskHung && clock.Sleep(ctx, hangPollInterval) {
		fault = h.combineFaults()
	}
	if call == syncData {
		clock.Sleep(ctx, fault.SyncDelay)
	}
	needsSpace := call == writeData || call == createEntry
	if fault.DiskError == 0 || fault.DiskError == syscall.ENOSPC && !needsSpace {
		return 0
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.errorCount++
	return fault.DiskError
}
