package server

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/ledger/readyset"
)

// ledgerSource is the feed.Source of a ledger node. Followers keep it too, and serve the
// views of relays from it.
type ledgerSource struct {
	polling
	view                *readyset.View
	state               *ledger.State
	baseIndex           region.LedgerIndex   // changes up to here are not known one by one
	assignmentIndexes   []region.LedgerIndex // by machine: its last change after baseIndex
	reportIndexes       []region.LedgerIndex // by machine: its last report after baseIndex
	quorumTime          clock.Instant        // when this node last showed that it leads
	changedRecords      bitset.BitSet        // by instance: the view lacks a change of its ready record
	changedReplacements []region.InstanceID  // likewise
}

func newLedgerSource(state *ledger.State) *ledgerSource {
	view := readyset.NewMirror(state.ReadySet(), state.Index())
	view.NoteColdStart(state.TermIndex()) // a snapshot does not say how its term began
	return &ledgerSource{
		view:  view,
		state: state,
		// A view at index 0 has no assignment yet, not even an empty one.
		baseIndex:         max(1, state.Index()),
		assignmentIndexes: make([]region.LedgerIndex, len(state.Plan().Machines)),
		reportIndexes:     make([]region.LedgerIndex, len(state.Plan().Machines)),
	}
}

// observe takes the changes of one entry. With mayDefer, an entry that changes no assignment reaches
// the view only with a later advanceView. Relays then ask from few distinct indexes, and share their deltas.
func (s *ledgerSource) observe(changes *ledger.Changes, mayDefer bool) {
	for _, id := range changes.Records {
		s.changedRecords.Set(uint(id))
	}
	s.changedReplacements = append(s.changedReplacements, changes.Replacements...)
	for _, machine := range changes.Reports {
		s.reportIndexes[machine] = s.state.Index()
	}
	if changes.PlanChanged {
		s.followPlan()
		for _, machine := range changes.Reused.Machines { // a relay still holds the assignment of the former machine
			s.assignmentIndexes[machine] = s.state.Index()
		}
	} else if !mayDefer || changes.TermStarted || len(changes.Assignments)+len(changes.Confirmations)+len(changes.MinReadies) > 0 {
		s.advanceView(changes.Confirmations)
		for _, id := range changes.MinReadies {
			s.view.MirrorMinReady(s.state.ReadySet(), id)
		}
	}
	s.noteBoots(changes.Assignments)
	for _, machine := range changes.Assignments {
		s.assignmentIndexes[machine] = s.state.Index()
	}
}

// advanceView brings the view to the ledger's index. It visits the records in the order of their IDs, which is that of memory.
func (s *ledgerSource) advanceView(confirmations []region.MachineID) {
	var records []region.InstanceID
	for id := range s.changedRecords.EachSet() {
		records = append(records, region.InstanceID(id))
	}
	s.changedRecords.ClearAll()
	s.view.Mirror(s.state.ReadySet(), s.state.Index(), records, confirmations)
	s.view.MirrorReplacements(s.state.ReadySet(), s.changedReplacements)
	s.changedReplacements = nil
}

func (s *ledgerSource) CommitIndex() region.LedgerIndex { return s.state.Index() }

func (s *ledgerSource) GetAcknowledgement(id region.MachineID, fromIndex region.LedgerIndex) (protocol.Acknowledgement, bool) {
	if fromIndex >= s.reportIndexes[id] {
		return protocol.Acknowledgement{}, false
	}
	machine := s.state.GetMachine(id)
	return protocol.Acknowledgement{Machine: id, Registration: machine.Registration, Sequence: machine.Sequence}, true
}

func (s *ledgerSource) View() *readyset.View { return s.view }

func (s *ledgerSource) TermIndex() region.LedgerIndex { return s.state.TermIndex() }

// GetLeaderSilence rests on confirmed reads, because a node whose consensus is blocked never learns that it was deposed.
func (s *ledgerSource) GetLeaderSilence(now clock.Instant) (time.Duration, bool) {
	const usualReadAge = 5 * readInterval
	return max(0, now.Sub(s.quorumTime)-usualReadAge), true
}

func (s *ledgerSource) GetNodeSilence(clock.Instant) time.Duration { return 0 }

func (s *ledgerSource) GetAssignment(id region.MachineID, fromIndex region.LedgerIndex) (protocol.Assignment, bool) {
	if fromIndex >= max(s.baseIndex, s.assignmentIndexes[id]) {
		return protocol.Assignment{}, false
	}
	machine := s.state.GetMachine(id)
	assignment := protocol.Assignment{
		Machine: id, IsConfirmed: machine.Status.IsConfirmed(), Registration: machine.Registration, Nonce: machine.Nonce, Sequence: machine.Sequence,
		Stops: s.state.ListStops(id), Preemptions: s.state.ListPreemptions(id), Advisories: s.state.ListAdvisoryPreemptions(id),
		Owner: machine.Owner, IsFenced: machine.IsFenced,
		Replacements: s.state.ListHostedReplacements(id),
	}
	if machine.Sequence > 0 && s.state.CountMachineStarts(id) == 0 {
		return assignment, true
	}
	// A machine's records are scattered. In a loop without branches their cache misses overlap.
	hosted, records := s.state.ListHosted(id), make([]ledger.Instance, 0, 128)
	for _, instance := range hosted {
		records = append(records, s.state.GetInstance(instance))
	}
	assignment.Grants = slices.Grow(assignment.Grants, s.state.CountMachineStarts(id))
	for position, instance := range hosted {
		record := &records[position]
		needsAdoption := machine.Sequence == 0 && record.Phase.IsOpen() && s.state.Plan().GetService(instance.Original()).Type.HasOtherSupervisor()
		grant := region.Grant{Instance: instance, Generation: record.Generation}
		if s.state.IsPreparing(instance) {
			assignment.Grants = append(assignment.Grants, s.state.GetPreparationGrant(instance))
		}
		if record.Phase == region.PhaseStarting && record.IsHeldAfterDowntime() {
			assignment.Held = append(assignment.Held, instance)
		}
		if record.Phase == region.PhaseStarting || needsAdoption {
			assignment.Grants = append(assignment.Grants, grant)
		} else if record.Phase == region.PhaseCompleted && machine.Sequence == 0 {
			assignment.Completions = append(assignment.Completions, region.InstanceState{Grant: grant, Phase: record.Phase})
		}
	}
	return assignment, true
}
