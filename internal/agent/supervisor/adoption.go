package supervisor

import (
	"maps"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

const (
	// tickDuration is the unit of the start time in /proc/PID/stat (USER_HZ is 100).
	tickDuration = 10 * time.Millisecond
	// exitingFlag is PF_EXITING in the flags of /proc/PID/stat.
	exitingFlag = 0x4
	// notifyGracePeriod is the least time that an adopted instance gets to repeat a READY=1 that it
	// sent while no agent was listening.
	notifyGracePeriod = 10 * time.Second
)

// recoverAttempts rebuilds the newest attempt of each instance, in order of instance, from the
// records and one scan for markers. The attempts are not yet supervised.
func (s *Supervisor) recoverAttempts() ([]*attempt, error) {
	marked, err := scanMarkers()
	if err != nil {
		return nil, err
	}
	records, err := s.loadRecords()
	if err != nil {
		return nil, err
	}
	for m := range marked {
		if m == s.buildMarker(m.grant) && m.grant.Generation > records[m.grant.Instance].Generation {
			records[m.grant.Instance] = s.newAdoptedRecord(m.grant)
		}
	}
	for m, pids := range marked {
		r := records[m.grant.Instance]
		isCurrent := !m.isAuxiliary && r.getGrant() == m.grant && r.Phase.IsOpen()
		if m.identity == s.identity && m.boot == s.boot && !isCurrent {
			leftovers, err := openProcesses(pids, m.isCarriedBy)
			if err != nil {
				return nil, err
			}
			signalProcesses(leftovers, unix.SIGKILL)
			closeProcesses(leftovers)
		}
	}

	var attempts []*attempt
	for _, instance := range slices.Sorted(maps.Keys(records)) {
		a := s.newAttempt(records[instance])
		if a.record.Phase.IsOpen() {
			if err := a.adopt(marked[a.tree.marker]); err != nil {
				for _, adopted := range attempts {
					adopted.tree.release()
				}
				return nil, err
			}
		}
		attempts = append(attempts, a)
	}
	return attempts, nil
}

// newAdoptedRecord describes a grant whose history is lost. The instance may have been ready, so
// it has no start_timeout, and its warmup may have only just begun.
func (s *Supervisor) newAdoptedRecord(grant region.Grant) record {
	r := s.newRecord(grant, region.PhaseAdopted)
	r.WarmAt = clock.Now().Add(s.getSpecs()[grant.Instance].Warmup)
	return r
}

// adopt opens the main process and sets the phase for the inventory. The pids carry the marker.
func (a *attempt) adopt(pids []int) (err error) {
	r := &a.record
	if r.PID == 0 {
		stat, err := findMainProcess(pids)
		if err != nil {
			return err
		}
		if stat.PID != 0 {
			r.PID, r.StartTicks = stat.PID, stat.Starttime
			r.StartedAt = clock.Instant(time.Duration(stat.Starttime+1) * tickDuration)
		}
	}
	if r.PID != 0 {
		if a.tree.main, err = openProcess(r.PID, a.isRecordedProcess); err != nil {
			return err
		}
	}

	isOneshot := a.spec.Type == manifest.TypeOneshot
	switch {
	case isOneshot && a.spec.StartTimeout > 0: // it still runs, so it was never ready
		r.TimeoutAt = r.StartedAt.Add(a.spec.StartTimeout)
	case a.spec.Probe.Kind == manifest.ProbeNotify && r.TimeoutAt != 0:
		r.TimeoutAt = max(r.TimeoutAt, clock.Now().Add(notifyGracePeriod))
	}
	if a.tree.main == nil && !a.isExternal() {
		// The inventory must not call a dead instance ready, nor close a grant with descendants.
		switch {
		case len(pids) == 0 && isOneshot && r.KillAt == 0 && a.hasSavedSuccess():
			r.Phase = region.PhaseCompleted
		case len(pids) == 0:
			r.Phase = region.PhaseExited
		case r.Phase != region.PhaseStarting && !isOneshot:
			r.Phase = r.computePhase(false)
		}
	}
	a.saveRecord()
	return nil
}

// isRecordedProcess detects a reused PID. It does not require the marker, which a process can reset.
func (a *attempt) isRecordedProcess(pid int) (bool, error) {
	stat, err := readStat(pid)
	if err != nil || stat.Starttime != a.record.StartTicks || stat.Session != pid {
		return false, err
	}
	m, err := readMarker(pid)
	return m == a.tree.marker || m == marker{}, err
}

// findMainProcess returns the oldest session leader among pids that is not known to be a
// descendant, or the zero value. It skips exiting processes: one may be the previous agent, killed
// while it carried the marker.
func findMainProcess(pids []int) (procfs.ProcStat, error) {
	var oldest procfs.ProcStat
	for _, pid := range pids {
		stat, err := readStat(pid)
		if err != nil && !isGone(err) {
			return oldest, err
		}
		isCandidate := err == nil && stat.Session == pid && stat.Flags&exitingFlag == 0 && !hasOtherMainPID(pid)
		if isCandidate && (oldest.PID == 0 || stat.Starttime < oldest.Starttime) {
			oldest = stat
		}
	}
	return oldest, nil
}
