package server

import (
	"time"

	"lumen/internal/clock"
	"lumen/internal/ledger"
	"lumen/internal/manifest"
	"lumen/internal/protocol"
	"lumen/internal/readyset"
	"lumen/internal/region"
)

// ledgerSource is the feed.Source of a ledger node. Followers keep it too, so that a new leader
// sends deltas and not the whole ready set.
type ledgerSource struct {
	view              *readyset.View
	state             *ledger.State
	baseIndex         region.LedgerIndex   // changes up to here are not known one by one
	assignmentIndexes []region.LedgerIndex // by machine: its last change after baseIndex
}

func newLedgerSource(state *ledger.State) *ledgerSource {
	return &ledgerSource{
		view:  readyset.NewMirror(state.ReadySet(), state.Index()),
		state: state,
		// A view at index 0 has no assignment yet, not even an empty one.
		baseIndex:         max(1, state.Index()),
		assignmentIndexes: make([]region.LedgerIndex, len(state.Plan().Machines)),
	}
}

func (s *ledgerSource) observe(changes *ledger.Changes) {
	s.view.Mirror(s.state.ReadySet(), s.state.Index(), changes.Records, changes.Confirmations)
	for _, machine := range changes.Assignments {
		s.assignmentIndexes[machine] = s.state.Index()
	}
}

func (s *ledgerSource) View() *readyset.View { return s.view }

func (s *ledgerSource) TermIndex() region.LedgerIndex { return s.state.TermIndex() }

func (s *ledgerSource) GetLeaderSilence(clock.Instant) (time.Duration, bool) { return 0, true }

func (s *ledgerSource) GetAssignment(id region.MachineID, fromIndex region.LedgerIndex) (protocol.Assignment, bool) {
	if fromIndex >= max(s.baseIndex, s.assignmentIndexes[id]) {
		return protocol.Assignment{}, false
	}
	machine := s.state.GetMachine(id)
	assignment := protocol.Assignment{
		Machine: id, IsConfirmed: machine.Status.IsConfirmed(), Registration: machine.Registration, Nonce: machine.Nonce, Sequence: machine.Sequence,
		Stops: s.state.ListStops(id), Owner: machine.Owner, IsFenced: machine.IsFenced,
	}
	for _, instance := range s.state.Plan().Machines[id].Instances {
		if machine.Sequence > 0 && len(assignment.Grants) == s.state.CountMachineStarts(id) {
			break
		}
		record := s.state.GetInstance(instance)
		needsAdoption := machine.Sequence == 0 && record.Phase.IsOpen() && s.state.Plan().GetService(instance).Type == manifest.TypeExternal
		grant := region.Grant{Instance: instance, Generation: record.Generation}
		if record.Phase == region.PhaseStarting || needsAdoption {
			assignment.Grants = append(assignment.Grants, grant)
		} else if record.Phase == region.PhaseCompleted && machine.Sequence == 0 {
			assignment.Completions = append(assignment.Completions, region.InstanceState{Grant: grant, Phase: record.Phase})
		}
	}
	return assignment, true
}
