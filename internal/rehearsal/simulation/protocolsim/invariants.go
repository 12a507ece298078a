package protocolsim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/ledger/readyset"
)

// appliedEntry is the ledger after one entry, according to the first node that applied it.
type appliedEntry struct {
	index    region.LedgerIndex
	time     clock.Instant
	snapshot []byte
	// state is restored from snapshot, so its derived counters are recomputed and not incremental.
	state *ledger.State
}

// invariantState supports the checks that read the memory of nodes and agents.
type invariantState struct {
	entries       []appliedEntry // in index order
	powerOffTimes map[region.BootID]clock.Instant
	callers       callerHistory
	// outageTime is the last time at which no ledger node ran, or 0. The next leader must doubt every machine.
	outageTime clock.Instant
}

func newInvariantState() invariantState {
	return invariantState{powerOffTimes: map[region.BootID]clock.Instant{}, callers: callerHistory{}}
}

func (v *invariantState) getLatestEntry() appliedEntry {
	if len(v.entries) == 0 {
		return appliedEntry{}
	}
	return v.entries[len(v.entries)-1]
}

func (v *invariantState) findEntry(index region.LedgerIndex) (position int, found bool) {
	return slices.BinarySearchFunc(v.entries, index, func(entry appliedEntry, index region.LedgerIndex) int { return cmp.Compare(entry.index, index) })
}

func (s *simulation) noteProcessEnd() {
	if !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.process != nil }) {
		s.invariants.outageTime = s.now
	}
}

// noteRaftDelivery forgets an outage that a message outlives, because its recipient takes it for
// contact with a leader. A real connection ends with its two processes.
func (s *simulation) noteRaftDelivery(sendTime clock.Instant) {
	if sendTime <= s.invariants.outageTime {
		s.invariants.outageTime = 0
	}
}

// checkLedger requires equal states at equal indexes.
func (s *simulation) checkLedger(n *node) {
	actual := n.getState()
	if actual.Index() == 0 {
		return
	}
	snapshot := actual.CaptureSnapshot().Encode()
	position, found := s.invariants.findEntry(actual.Index())
	if !found {
		entry := appliedEntry{actual.Index(), s.now, snapshot, requireValue(ledger.RestoreState(s.plan, snapshot))}
		if position > 0 {
			s.checkStopOrder(s.invariants.entries[position-1].state, entry.state)
			s.checkPlacementGrants(s.invariants.entries[position-1].state, entry.state)
			s.checkGrantedPreparations(s.invariants.entries[position-1].state, entry.state)
			s.checkDowntimeHolds(position, entry.state)
			s.checkAutomaticHandover(position, entry.state)
			s.checkPowerEvidence(s.invariants.entries[position-1].state, entry.state)
			s.checkGatedGrants(s.invariants.entries[position-1].state, entry.state)
			s.countReplacements(s.invariants.entries[position-1].state, entry.state)
			s.checkOpenedGates(s.invariants.entries[position-1].state, entry.state)
		}
		s.invariants.entries = slices.Insert(s.invariants.entries, position, entry)
		for _, id := range s.listEmulatedInstances() {
			s.checkOpenGrant(id)
			s.checkOpenPreparation(id)
		}
	}
	expected := s.invariants.entries[position]
	if !bytes.Equal(snapshot, expected.snapshot) {
		s.reportFailure("divergence: the state of %s at index %d differs from that of the first node at that index", n.name, actual.Index())
	} else if !s.hasEqualCounters(actual, expected.state) {
		s.reportFailure("derived state: the counters of %s at index %d differ from those that its records imply", n.name, actual.Index())
	}
}

func (s *simulation) hasEqualCounters(actual, expected *ledger.State) bool {
	for id := range region.DomainID(len(s.plan.Domains)) {
		if actual.GetDraw(id) != expected.GetDraw(id) {
			return false
		}
	}
	for index, placement := range actual.Plan().Instances {
		id := region.InstanceID(index)
		if actual.CheckStart(id) != expected.CheckStart(id) || actual.CheckGate(placement.Service) != expected.CheckGate(placement.Service) {
			return false
		}
	}
	for _, id := range actual.ListReplacements() {
		if actual.CheckStart(id) != expected.CheckStart(id) {
			return false
		}
	}
	return actual.ReadySet().Equal(expected.ReadySet())
}

func (s *simulation) hasEqualRecords(actual *readyset.View, expected *readyset.Set) bool {
	if actual.Plan().Revision != expected.Plan().Revision {
		return false
	}
	for index, placement := range expected.Plan().Instances {
		state, _ := actual.GetService(placement.Service)
		if state != nil && (actual.IsReady(region.InstanceID(index)) != expected.IsReady(region.InstanceID(index)) ||
			state.HasRecords != (expected.CountRecorded(placement.Service) > 0) ||
			state.CountReady() != expected.CountReady(placement.Service) || !slices.Equal(state.Replacements, expected.ListReadyReplacements(placement.Service))) {
			return false
		}
	}
	return true
}

// checkOpenGrant requires the latest ledger to charge a live process at least what it draws.
func (s *simulation) checkOpenGrant(id region.InstanceID) {
	latest, actual := s.invariants.getLatestEntry(), s.emulator.GetState(id)
	if !actual.Phase.IsOpen() {
		return
	}
	record := latest.state.GetInstance(id)
	if !record.Phase.IsOpen() || record.Generation != actual.Generation || latest.state.GetPlacement(id).Machine != s.emulator.GetPlacement(id).Machine ||
		actual.Phase.DrawsStartWatts() && !record.Phase.DrawsStartWatts() {
		s.reportFailure("uncharged process: %s is %s in generation %d, but the ledger at index %d holds %+v",
			s.plans.getLatest().FormatInstance(id), actual.Phase, actual.Generation, latest.index, record)
	}
}

// checkView requires a view to equal the ledger at its index, and to be no staler than it claims.
func (s *simulation) checkView(m *machine, view *readyset.View, now clock.Instant) {
	entries := s.invariants.entries
	if view.Index() == 0 {
		return
	}
	position, found := s.invariants.findEntry(view.Index())
	if !found || !s.hasEqualRecords(view, entries[position].state.ReadySet()) {
		s.reportFailure("wrong view: that of %s differs from the ledger at index %d", m.name, view.Index())
		return
	}
	if view == m.core.View() && m.core.IsConfirmed() != entries[position].state.ReadySet().IsConfirmed(m.id) {
		s.reportFailure("wrong view: %s differs from the ledger at index %d about its own confirmation", m.name, view.Index())
	}
	age, isFresh := view.GetAge(now)
	if !isFresh {
		return
	}
	proofTime := s.now.Add(-time.Duration(float64(age)/(1-maxDrift)) - time.Microsecond)
	if position+1 < len(entries) && entries[position+1].time < proofTime {
		s.reportFailure("false proof: the view of %s at index %d claims age %v, but the next entry was applied %v ago",
			m.name, view.Index(), age, s.now.Sub(entries[position+1].time))
	}
	if proofTime > s.invariants.outageTime {
		s.checkColdStart(m, entries[position].state)
	}
}

// checkLaunchView requires that a view which supports a launch is within the staleness limit.
func (s *simulation) checkLaunchView(m *machine) {
	const stalenessLimit = 5 * time.Second
	index := m.core.View().Index()
	if next, found := s.invariants.findEntry(index + 1); found && s.now.Sub(s.invariants.entries[next].time) > stalenessLimit {
		s.reportFailure("stale launch: the view of %s at index %d is more than %v behind the ledger", m.name, index, stalenessLimit)
	}
}

// checkColdStart requires that a state which was proven after an outage confirms no boot that ended before it.
func (s *simulation) checkColdStart(viewer *machine, state *ledger.State) {
	for _, m := range s.machines {
		record := state.GetMachine(m.id)
		if end, hasEnded := s.invariants.powerOffTimes[record.BootID]; hasEnded && end <= s.invariants.outageTime && record.Status.IsConfirmed() {
			s.reportFailure("old ready records: the fresh view of %s at index %d confirms a boot of %s that ended before the ledger's cold start",
				viewer.name, state.Index(), m.name)
		}
	}
}
