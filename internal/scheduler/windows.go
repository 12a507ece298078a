package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// windows applies the windows of services to the passes. Only a leader changes them, and it begins with the ledger's records.
//
// Invariant: a window only withholds or preempts grants. It permits none that the ledger would refuse.
type windows struct {
	attribution
	open     []*serviceWindow // by ascending key
	byKey    map[ledger.WindowKey]*serviceWindow
	removals []ledger.Window // yet to be stored

	hasPrecautions bool // see updatePrecautions
	hasOverload    bool // some window other than a precaution is confirmed

	lastReviewTime, nextReviewTime, earliestCutTime clock.Instant
}

// serviceWindow is a window with the services that it bounds.
type serviceWindow struct {
	*window
	windowTest
	windowTally
	members       []region.ServiceID
	instanceCount int           // of the members
	failedCount   int32         // of the attempts since the last review
	progressTime  clock.Instant // when it last had room, or a start on time
}

func newWindows(compiled *plan.Plan) windows {
	return windows{attribution: attribution{suspects: make([]suspect, 2*len(compiled.Services))}, byKey: map[ledger.WindowKey]*serviceWindow{}}
}

// observeWindows precedes the other changes of an entry.
func (s *Scheduler) observeWindows(now clock.Instant, changes *ledger.Changes) {
	s.lateness.followLedgerTime(now)
	if changes.TermStarted {
		s.windows.earliestCutTime = now.Add(takeoverDelay)
	}
	if changes.TermStarted || changes.InferencesChanged {
		s.loadWindows(now)
	}
	for _, record := range changes.Windows {
		s.followRecord(now, record)
	}
	if len(changes.ObservedEdges)+len(changes.DroppedEdges) > 0 {
		for _, w := range s.windows.open {
			s.setMembers(w, s.listMembers(w.WindowKey))
		}
	}
}

// followRecord keeps a follower from learning durations that the overload has stretched. A leader already has the record.
func (s *Scheduler) followRecord(now clock.Instant, record ledger.Window) {
	former := s.windows.byKey[record.WindowKey]
	if former != nil && former.Window == record || !s.IsInferenceEnabled(ledger.InferenceWindows) {
		return
	}
	if former != nil {
		s.removeWindow(former)
	}
	s.windows.removals = nil
	if record.State == ledger.WindowRemoved {
		return
	}
	if w := s.addWindow(now, record); record.State == ledger.WindowDraining && (former == nil || former.Overload.Moment != record.Overload.Moment) {
		s.forgetMembers(w)
	}
}

// loadWindows discards what has not been stored.
func (s *Scheduler) loadWindows(now clock.Instant) {
	for _, w := range slices.Clone(s.windows.open) {
		s.removeWindow(w)
	}
	s.windows.removals, s.windows.hasPrecautions = nil, false
	if !s.IsInferenceEnabled(ledger.InferenceWindows) {
		return
	}
	for _, record := range s.state.ListWindows() {
		s.addWindow(now, record)
	}
}

// inheritLimits keeps the growth that the scheduler of the former plan had not stored.
func (s *Scheduler) inheritLimits(former []*window) {
	for _, inherited := range former {
		if w := s.windows.byKey[inherited.WindowKey]; w != nil && w.Window == inherited.Window {
			w.limit, w.minLimit, w.peakLimit = inherited.limit, inherited.minLimit, inherited.peakLimit
		}
	}
}

func (s *Scheduler) addWindow(now clock.Instant, record ledger.Window) *serviceWindow {
	w := &serviceWindow{window: newWindow(record), progressTime: now}
	index, _ := slices.BinarySearchFunc(s.windows.open, w.WindowKey, (*serviceWindow).Compare)
	s.windows.open, s.windows.byKey[w.WindowKey] = slices.Insert(s.windows.open, index, w), w
	s.setMembers(w, s.listMembers(w.WindowKey))
	w.share = s.computeRunningShare(w.WindowKey)
	return w
}

func (s *Scheduler) removeWindow(w *serviceWindow) {
	s.windows.open = slices.DeleteFunc(s.windows.open, func(other *serviceWindow) bool { return other == w })
	delete(s.windows.byKey, w.WindowKey)
	s.setMembers(w, nil)
	s.windows.removals, s.needsPass = append(s.windows.removals, ledger.Window{WindowKey: w.WindowKey, Overload: w.Overload}), true
}

func (s *trackedState) setMembers(w *serviceWindow, members []region.ServiceID) {
	for _, id := range w.members {
		s.services[id].windows = slices.DeleteFunc(s.services[id].windows, func(other *serviceWindow) bool { return other == w })
	}
	w.members, w.instanceCount, w.load = members, s.countMemberInstances(members), 0
	for _, id := range members {
		s.services[id].windows = append(s.services[id].windows, w)
		w.load += s.services[id].getWindowLoad()
	}
}

func (s *Scheduler) getMoment(now clock.Instant) ledger.Moment {
	return ledger.Moment{Index: s.state.Index(), Time: s.lateness.getLedgerTime(now)}
}

// listMembers returns the services whose listSuspects has key.
func (s *trackedState) listMembers(key ledger.WindowKey) (members []region.ServiceID) {
	if key.IsOwn {
		return []region.ServiceID{key.Service}
	}
	for _, id := range s.plan.Services[key.Service].Dependents {
		if edge := s.plan.Edges[id]; !edge.Soft {
			members = append(members, edge.From)
		}
	}
	for _, edge := range s.state.ListObservedEdges() {
		if edge.Dependency == key.Service {
			members = append(members, edge.Service)
		}
	}
	slices.Sort(members)
	return slices.Compact(members)
}

func (s *trackedState) countMemberInstances(members []region.ServiceID) (instanceCount int) {
	for _, id := range members {
		instanceCount += len(s.plan.Services[id].Instances)
	}
	return instanceCount
}

// computeRunningShare returns the share of a dependency's instances that have become ready. Its capacity grows with them.
func (s *trackedState) computeRunningShare(key ledger.WindowKey) float64 {
	if key.IsOwn {
		return 1
	}
	runningCount := max(s.state.ReadySet().CountReady(key.Service)+int(s.services[key.Service].unreadyCount), s.state.GetMinReady(key.Service), 1)
	return min(1, float64(runningCount)/float64(max(1, len(s.plan.Services[key.Service].Instances))))
}

func (t *trackedService) getWindowLoad() int32 { return t.startingCount + t.replacementStartCount }

func (t *trackedService) addWindowLoad(change int32) {
	for _, w := range t.windows {
		w.load += change
	}
}

func (t *trackedService) addReplacementStarts(change int32) {
	t.replacementStartCount += change
	t.addWindowLoad(change)
}

// checkWindows rejects a start like the declared limit that a full window stands for.
func (s *trackedState) checkWindows(service region.ServiceID) ledger.Rejection {
	for _, w := range s.services[service].windows {
		switch {
		case !w.isFull():
		case w.IsOwn:
			return ledger.Rejection{Reason: ledger.ReasonServiceLimit, Service: w.Service}
		default:
			return ledger.Rejection{Reason: ledger.ReasonDependentLimit, Service: w.Service}
		}
	}
	return ledger.Rejection{}
}

// mayBeSlowed reports whether a service starts near a load that has been too much.
func (s *trackedState) mayBeSlowed(service region.ServiceID) bool {
	return slices.ContainsFunc(s.services[service].windows, func(w *serviceWindow) bool {
		return !w.isPrecaution() && w.State != ledger.WindowDraining && w.isBinding(w.load)
	})
}

func (s *trackedState) hasFullWindow(service region.ServiceID) bool {
	return s.checkWindows(service).Reason != ledger.ReasonNone
}

// checkStartLimits checks one more start of a service against the declared limits and the windows. A group needs only one
// free start in a window, which may be smaller than its quorum.
func (s *trackedState) checkStartLimits(service region.ServiceID) ledger.Rejection {
	if rejection := s.state.CheckStartLimits(service); rejection.Reason != ledger.ReasonNone {
		return rejection
	}
	return s.checkWindows(service)
}

// WindowStatus is a stored window with its present use.
type WindowStatus struct {
	ledger.Window
	Size, Load int                // the starts that it admits now, and those that run
	Members    []region.ServiceID // ascending: the services whose idle instances wait while Load has reached Size
}

// CaptureWindows returns the windows by ascending key. It omits precautions that are not full.
func (s *Scheduler) CaptureWindows() (captured []WindowStatus) {
	if !s.IsInferenceEnabled(ledger.InferenceWindows) {
		return nil
	}
	for _, record := range s.state.ListWindows() {
		status, sized := WindowStatus{Window: record, Members: s.listMembers(record.WindowKey)}, newWindow(record)
		if w := s.windows.byKey[record.WindowKey]; w != nil && w.Limit == record.Limit { // a leader's limit is ahead of its record
			sized.limit = w.limit
		}
		sized.share = s.computeRunningShare(record.WindowKey)
		status.Size = int(sized.getSize())
		for _, id := range status.Members {
			status.Load += int(s.services[id].getWindowLoad())
		}
		if !sized.isPrecaution() || status.Load >= status.Size {
			captured = append(captured, status)
		}
	}
	return captured
}
