package supervisor

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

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
	// sent while no state holder was listening.
	notifyGracePeriod = 10 * time.Second
)

// recoverAttempts rebuilds the newest attempt of each instance, in order of instance, from one scan
// for markers and the saved states. The attempts are not yet supervised. session is nil if no holder answers.
func (s *Supervisor) recoverAttempts() (_ []*attempt, session *holderSession, _ error) {
	// The scan is first, so that the greeting has all that a process which it missed has said.
	marked, err := scanMarkers()
	if err != nil {
		return nil, nil, err
	}
	if resumeHolders(marked, s.identity) {
		s.holder.socketName = findOwnSocket(s.holder.socketName)
	}
	var greeting holderGreeting
	session, err = s.holder.dial(context.Background())
	if err == nil {
		greeting = session.greeting
	}
	attempts, err := s.restoreAttempts(marked, greeting)
	if err != nil && session != nil {
		session.connection.Close()
		s.holder.closeNotifySocket()
	}
	return attempts, session, err
}

func (s *Supervisor) restoreAttempts(marked map[marker][]int, greeting holderGreeting) ([]*attempt, error) {
	states, err := s.loadStates(greeting.Entries)
	if err != nil {
		return nil, err
	}
	s.hasCompleteRecords = states[completenessID].isHeld
	delete(states, completenessID)
	s.addMarkedGrants(states, marked)
	if err := s.addUnmarkedGrants(states, marked); err != nil {
		return nil, err
	}
	for m, pids := range marked {
		r := states[m.grant.Instance].record
		isCurrent := !m.isAuxiliary && r.getGrant() == m.grant && r.Phase.IsOpen()
		if m.identity == s.identity && m.boot == s.boot && !isCurrent && !m.isHolder() {
			leftovers, err := identifyMembers(pids, m.isCarriedBy)
			if err != nil {
				return nil, err
			}
			for _, leftover := range leftovers {
				leftover.sendSignals(unix.SIGKILL)
			}
		}
	}

	s.deleteReclaimedStates(states)
	s.assignLegacyDirectories(states, marked)
	var attempts []*attempt
	notifications := map[region.InstanceID]notifyState{}
	for _, notification := range greeting.Notifications {
		notifications[notification.Grant.Instance] = notification
	}
	for _, instance := range slices.Sorted(maps.Keys(states)) {
		state := states[instance]
		if state.spec == nil && state.record.Phase.IsOpen() {
			state.spec = s.readSettings(state.record)
		}
		a := s.restoreAttempt(state)
		a.applyNotification(state.record.Notification)
		if !state.isHeld && a.spec.Probe.Kind == manifest.ProbeNotify {
			a.applyNotification(readNotificationFile(a.paths.getNotification()))
		}
		a.applyNotification(notifications[instance])
		if state.record.ReadyAt != 0 && state.record.Phase.IsOpen() {
			s.firstReadyTimes[a.grant] = state.record.ReadyAt
		}
		a.isRestoredClosed = !a.record.Phase.IsOpen()
		if !a.isRestoredClosed {
			if err := a.adopt(marked[a.tree.marker], state.spec != nil); err != nil {
				for _, adopted := range attempts {
					adopted.tree.release()
				}
				return nil, err
			}
			if state.spec == nil {
				state.spec = a.readFormerIdentity()
			}
			if state.spec != nil && (a.record.Phase.IsOpen() || a.record.Phase == region.PhaseCompleted) {
				s.adoptedSpecs[a.grant] = *state.spec
			}
		}
		attempts = append(attempts, a)
	}
	return attempts, nil
}

// GetAdoptedSpecs returns the saved settings of the grants that Open found running or newly completed.
func (s *Supervisor) GetAdoptedSpecs() map[region.Grant]Spec { return s.adoptedSpecs }

// newAdoptedRecord describes a grant whose history is lost. The instance may have been ready, so
// it has no start_timeout, and its warmup may have only just begun.
func (s *Supervisor) newAdoptedRecord(grant region.Grant) record {
	r := s.newRecord(grant, region.PhaseAdopted)
	r.WarmAt = clock.Now().Add(s.getSpecs()[grant.Instance].Warmup)
	return r
}

// adopt opens the main process and sets the phase for the inventory. The pids carry the marker.
func (a *attempt) adopt(pids []int, hasSavedSpec bool) (err error) {
	r := &a.record
	if r.PID == 0 {
		stat, err := findMainProcess(pids)
		if err != nil {
			return err
		}
		if stat.PID != 0 {
			r.PID, r.StartTicks, a.gated.isTracked = stat.PID, stat.Starttime, a.spec.Type == manifest.TypeGated
			r.StartedAt = convertStartTicks(stat.Starttime)
		}
	}
	if r.PID != 0 {
		if a.tree.main, err = openProcess(r.PID, a.isRecordedProcess); err != nil {
			return err
		}
	}

	if !a.hasSpec && a.tree.main == nil { // it may be external; the agent must fetch the plan that declares it
		return nil
	}
	switch {
	case a.tree.main == nil: // a daemon that did run loses only the count of one failure
		a.hasNotRun = r.IsLaunchPending && r.KillAt == 0 && a.spec.Type == manifest.TypeDaemon
	case hasSignalInMask(r.PID, "SigBlk", unix.SIGTERM) && a.isAgentFork(): // it unblocks signals before it requests a permit
		a.tree.main.sendSignal(unix.SIGKILL)
		a.hasNotRun = true
	case a.isAgentFork(), hasExecuted(r.PID) && r.Phase == region.PhaseAdopted && !hasCompletedExec(r.PID):
		r.IsLaunchPending = true
	case a.spec.Type == manifest.TypeExternal && r.Phase != region.PhaseStarting && !isWrapper(r.PID): // the daemonized service
		a.tree.release()
		r.PID, r.StartTicks = 0, 0
	}
	if !hasSavedSpec {
		a.discardLaterSettings()
	}
	a.isStopAdopted = r.KillAt != 0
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
		case len(pids) == 0 && (a.wasLaunchAbandoned() || r.isPreempted()):
			r.Phase = region.PhaseReturned
		case len(pids) == 0:
			r.Phase = region.PhaseExited
		case r.Phase != region.PhaseStarting && !isOneshot:
			r.Phase = r.computePhase(false)
		}
	}
	if !r.Address.IsValid() { // an earlier release has saved the record
		r.Address = a.supervisor.config.Address
	}
	if r.Phase.IsReady() && !isOneshot && (a.isInAnnouncedStop() || a.hasFormerAddress()) {
		r.Phase = r.computePhase(false)
	}
	a.noteInterruptedProbe()
	a.queueRecord()
	return nil
}

// isAgentFork reports whether the main process is still the fork of an agent. A daemonized descendant
// has not executed either, and passes for the main process if the record of the launch is lost.
func (a *attempt) isAgentFork() bool {
	pid := a.record.PID
	return !hasExecuted(pid) && !isHidden(pid) && (a.record.Phase == region.PhaseStarting || readMainPID(pid) == pid || hasOwnExecutable(pid))
}

func hasOwnExecutable(pid int) bool {
	own, ownErr := os.Readlink(selfExecutable)
	other, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
	return ownErr == nil && err == nil && strings.TrimSuffix(other, " (deleted)") == own
}

// convertStartTicks rounds the start time of a process up.
func convertStartTicks(ticks uint64) clock.Instant {
	return clock.Instant(time.Duration(ticks+1) * tickDuration)
}

// canSupervise is false for a closed grant, and for one with neither settings nor a process.
func (a *attempt) canSupervise() bool {
	return a.record.Phase.IsOpen() && (a.hasSpec || a.tree.main != nil)
}

// isRecordedProcess detects a reused PID. It does not require the marker, which a process can reset.
func (a *attempt) isRecordedProcess(pid int) (bool, error) {
	stat, err := readStat(pid)
	if err != nil && isHidden(pid) {
		return isHiddenMainProcess(pid, a.tree.marker), nil
	}
	if err != nil || stat.Starttime != a.record.StartTicks || stat.Session != pid && !a.gated.isTracked {
		return false, err
	}
	m, err := readMarker(pid)
	return m == a.tree.marker || m == marker{}, err
}

// findMainProcess returns the oldest session leader among pids that is not known to be a
// descendant, or the zero value. It skips exiting processes: one may be a child that the
// previous agent never permitted to run.
func findMainProcess(pids []int) (processStat, error) {
	var oldest processStat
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
