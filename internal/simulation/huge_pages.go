package simulation

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// minHugePageInstances is the size from which a region's tables exceed what the TLB maps.
	minHugePageInstances = 200_000
	// minHeapMappingBytes tells the Go heap from the runtime's other mappings.
	minHeapMappingBytes = 64 << 20
)

// requestHugePages asks the kernel to back the present heap with huge pages. A run reads its tables in
// random order, and would spend much of its time on TLB misses. A failure costs only that time.
func requestHugePages() {
	process, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := process.ProcMaps()
	for _, mapping := range mappings {
		if size := mapping.EndAddr - mapping.StartAddr; mapping.Inode == 0 && mapping.Perms.Write && size >= minHeapMappingBytes {
			for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE} {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, size, advice)
			}
		}
	}
}
