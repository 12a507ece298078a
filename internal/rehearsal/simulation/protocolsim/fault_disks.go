package protocolsim

import (
	"errors"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus/storage"
)

var errInterruptedWrite = errors.New("the node crashed during this write")

// interruptWrite crashes the node in its next write within duration. The store's writes are atomic,
// so a torn one is either complete or absent after the restart.
func (s *simulation) interruptWrite(target *host, duration time.Duration) {
	disk := target.node.disk
	disk.WriteError = errInterruptedWrite
	s.scheduleFaultStep(duration, func() { disk.WriteError = nil })
}

func (s *simulation) wipeDisk(target *host, duration time.Duration) {
	s.replaceDisk(target.node, new(storage.Memory), duration)
}

func (s *simulation) rollBackDisk(target *host, duration time.Duration) {
	backups := target.node.backups
	s.replaceDisk(target.node, drawOne(s.random, backups[max(0, len(backups)-drawOne(s.random, 2, 100)):]...), duration)
}

// rollBackBareMajority builds the case that needs the wide quorum. A minority misses the entries of
// duration. It returns as target forgets those entries and their other holders crash.
func (s *simulation) rollBackBareMajority(target *host, duration time.Duration) {
	others := slices.DeleteFunc(drawPermutation(s.random, s.nodes), func(other *node) bool { return other == target.node })
	lagging, holders, backup := others[:len(others)/2], others[len(others)/2:], target.node.disk.Clone()
	for _, other := range lagging {
		s.isolateHost(other.host, duration)
	}
	s.scheduleFaultStep(duration, func() {
		s.replaceDisk(target.node, backup, time.Millisecond)
		for _, other := range holders {
			drawOne(s.random, s.killProcess, s.isolateHost)(other.host, s.drawFaultDuration())
		}
	})
}

// replaceDisk restarts the node from a copy of backup, unless the old nodes would then be no minority.
// A dead minority counts as old: it may hold the only other copies of the newest entries.
func (s *simulation) replaceDisk(target *node, backup *storage.Memory, downtime time.Duration) {
	oldCount := 1
	for _, other := range s.nodes {
		other.hasOldDisk = other.hasOldDisk && !s.hasCaughtUp(other)
		if other.hasOldDisk && other != target {
			oldCount++
		}
	}
	if s.settings.hasDeadMinority || 2*oldCount > len(s.nodes) {
		return
	}
	s.writeTrace("%s gets an old disk", target.name)
	s.result.Counts["old disk"]++
	s.killProcess(target.host, downtime)
	target.forgottenTerm = max(target.forgottenTerm, region.Term(target.disk.Load().HardState.GetTerm()))
	target.disk, target.hasOldDisk = backup.Clone(), true
}

// hasCaughtUp reports whether n has applied a term above all that it forgot, and no node is still in one of those.
func (s *simulation) hasCaughtUp(n *node) bool {
	return n.process != nil && n.getState().Term() > n.forgottenTerm && !slices.ContainsFunc(s.nodes, func(other *node) bool {
		return other.process != nil && other.core.GetStatus().Term <= n.forgottenTerm
	})
}
