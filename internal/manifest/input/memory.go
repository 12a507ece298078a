package input

import (
	"bytes"
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

const (
	// These are the peak memory of reading a document for each indicator, and the addition for each
	// key, which comes with a value (journal/input-limits.md).
	bytesPerValue, bytesPerKey = 340, 170
	// minCheckedValues exempts small documents, of which a catalog has thousands, from the measurement.
	minCheckedValues = 100_000
)

// checkMemory reports an error if the tree of a document would exhaust the memory, which ends a Go process.
func (s *source) checkMemory(text []byte, valueCount int) bool {
	if valueCount < minCheckedValues {
		return true
	}
	usableBytes := MeasureUsableMemory()
	keyShare := int64(countKeys(text)) * bytesPerKey / int64(valueCount)
	limit := usableBytes / (bytesPerValue + keyShare)
	if int64(valueCount) > limit {
		s.reportf(0, "document exceeds the limit of %d values that fit in the %d MiB of memory available; "+
			"split it, or put its placements in instances_file", limit, usableBytes>>20)
	}
	return int64(valueCount) <= limit
}

// countKeys counts the keys of mappings. One after "?", or between braces, needs no colon.
func countKeys(text []byte) int {
	count, hasColon := bytes.Count(text, []byte(":"))+bytes.Count(text, []byte("? ")), false
	var openings []byte
	for _, character := range text {
		switch character {
		case ':':
			hasColon = true
		case '{', '[':
			openings, hasColon = append(openings, character), false
		case '}', ']':
			openings, hasColon = openings[:max(0, len(openings)-1)], true
		case ',':
			if !hasColon && bytes.HasSuffix(openings, []byte("{")) {
				count++
			}
			hasColon = false
		}
	}
	return count
}

// MeasureUsableMemory returns the bytes that the process may still allocate, by the host's memory
// and the limits of the process and its cgroups. It ignores a limit that it cannot read.
func MeasureUsableMemory() int64 {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return math.MaxInt64
	}
	usable := uint64(math.MaxInt64)
	applyLimit := func(limit, used uint64) { usable = min(usable, limit-min(used, limit)) }
	if memory, err := system.Meminfo(); err == nil && memory.MemAvailable != nil && memory.SwapFree != nil {
		applyLimit((*memory.MemAvailable+*memory.SwapFree)<<10, 0)
	}
	self, err := system.Self()
	if err != nil {
		return int64(usable)
	}
	status, _ := self.NewStatus()
	if limits, err := self.Limits(); err == nil {
		applyLimit(limits.AddressSpace, status.VmSize)
		applyLimit(limits.DataSize, status.VmData)
	}
	cgroups, _ := self.Cgroups()
	for _, cgroup := range cgroups {
		for _, limit := range readCgroupLimits(cgroup) {
			applyLimit(limit, status.VmRSS)
		}
	}
	return int64(usable)
}

// readCgroupLimits returns the memory limits of a cgroup and of its ancestors.
func readCgroupLimits(cgroup procfs.Cgroup) (limits []uint64) {
	mount, name := "/sys/fs/cgroup", "memory.max"
	if cgroup.HierarchyID != 0 { // version 1, where only the memory controller has this file
		mount, name = path.Join(mount, strings.Join(cgroup.Controllers, ",")), "memory.limit_in_bytes"
	}
	for directory := path.Join(mount, cgroup.Path); strings.HasPrefix(directory, mount); directory = path.Dir(directory) {
		text, _ := os.ReadFile(path.Join(directory, name))
		if limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			limits = append(limits, limit)
		}
	}
	return limits
}
