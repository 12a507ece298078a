// Package hugepage asks Linux to keep a large heap in 2 MiB pages. Scattered accesses to arrays of
// millions of instances otherwise spend most of their time in page table walks (journal/write-path.md).
package hugepage

import (
	"context"
	"reflect"
	"time"

	"lumen.example/lumen.git/internal/base/clock"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	pageBytes = 2 << 20
	// A smaller heap would gain little, and grow.
	minHeapBytes  = 128 << 20
	checkInterval = 2 * time.Second
)

// AdviseHeap covers the heap, and what it grows by, until ctx ends. It then returns nil. The advice
// changes no result, so its errors are ignored: a host may have huge pages turned off.
func AdviseHeap(ctx context.Context) error {
	heapAddress := reflect.ValueOf(make(chan bool)).Pointer() // channels are always on the heap
	for advisedEnd := uintptr(0); ; {
		if first, end := findMapping(heapAddress); end-first >= minHeapBytes && end > advisedEnd {
			first, advisedEnd = max(first, advisedEnd), end
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, first, end-first, unix.MADV_HUGEPAGE)
			// One call would stop at the first page that it cannot convert.
			for page := first; page < end; page += pageBytes {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, pageBytes, unix.MADV_COLLAPSE)
			}
		}
		if !clock.Sleep(ctx, checkInterval) {
			return nil
		}
	}
}

// findMapping returns the run of adjacent writable mappings that contains address.
func findMapping(address uintptr) (first, end uintptr) {
	self, _ := procfs.Self()
	mappings, _ := self.ProcMaps()
	for _, mapping := range mappings {
		switch {
		case !mapping.Perms.Write:
		case mapping.StartAddr == end:
			end = mapping.EndAddr
		case mapping.StartAddr <= address:
			first, end = mapping.StartAddr, mapping.EndAddr
		}
	}
	return first, end
}
