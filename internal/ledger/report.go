package ledger

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// Report holds the state of each instance that changed on a machine since the last sequence
// number that its agent saw acknowledged. A report therefore replaces all earlier ones.
type Report struct {
	Machine      region.MachineID
	Registration region.LedgerIndex
	Sequence     region.Sequence
	Instances    []region.InstanceState
	IsAtGate     bool     // as in Machine
	Callers      *Callers // nil if they have not changed
}

// AcceptsReport reports whether a report is from the current registration and has not been applied.
func (s *State) AcceptsReport(report *Report) bool {
	machine := &s.machines[report.Machine]
	return report.Registration != 0 && report.Registration == machine.Registration && report.Sequence > machine.Sequence
}

// applyReports may reorder the items of different instances, in the same way on every node.
func (s *State) applyReports(reports []Report) {
	reported := reportedStatesPool.Get().(*reportedStates)
	defer reportedStatesPool.Put(reported)
	for i := range reports {
		s.acceptReport(&reports[i], reported)
	}
	for chunk := range slices.Chunk(reported.drainByInstance(len(s.instances)), instancesPerPrefetch) {
		s.prefetchReported(chunk)
		for _, item := range chunk {
			s.applyReportedState(item)
		}
	}
}

func (s *State) acceptReport(report *Report, reported *reportedStates) {
	if !s.AcceptsReport(report) {
		return
	}
	s.machines[report.Machine].Sequence = report.Sequence
	s.changes.Reports = append(s.changes.Reports, report.Machine)
	if report.IsAtGate {
		s.setAtGate(report.Machine, true)
		s.claimMachineAtGate(report.Machine)
	}
	if report.Callers != nil {
		s.setCallers(report.Machine, *report.Callers)
	}
	for _, item := range report.Instances {
		if int(item.Instance) < len(s.instances) {
			reported.items = append(reported.items, reportedState{item, report.Machine})
		} else if item.Instance.IsPreparation() {
			s.applyPreparationReport(report.Machine, item)
		} else if s.HasReplacement(item.Instance) {
			s.applyReportedState(reportedState{item, report.Machine})
		}
	}
}

func (s *State) applyReportedState(item reportedState) {
	if s.GetPlacement(item.Instance).Machine != item.machine {
		return
	}
	switch instance := s.GetInstance(item.Instance); {
	case item.Phase.IsObservation():
		s.applyObservation(item.machine, item.InstanceState)
	case !instance.Phase.IsOpen() || instance.Generation != item.Generation:
	case item.Phase == region.PhaseUnreadyTimedOut:
		s.applyRestartRequest(item.Instance)
	default:
		s.applyPhase(item.Instance, instance, item.Phase)
	}
}

// applyPhase sets the record of id to what instance, an open grant, becomes after a reported phase.
func (s *State) applyPhase(id region.InstanceID, instance Instance, reported region.Phase) {
	if s.isVersion1Entry && reported.IsReady() {
		instance.Failures = 0
	}
	if reported == region.PhaseExitedEarly {
		s.changes.EarlyExits = append(s.changes.EarlyExits, region.Grant{Instance: id, Generation: instance.Generation})
	}
	s.setInstance(id, advanceInstance(instance, reported))
}

// advanceInstance returns the record of an open grant after its machine reported a phase. A grant
// never takes back a start limit or start_watts that it has released: both may be in use again.
func advanceInstance(instance Instance, reported region.Phase) Instance {
	wasStarting := instance.Phase == region.PhaseStarting
	isWarming := instance.Phase.DrawsStartWatts() && reported.DrawsStartWatts()
	switch reported {
	case region.PhaseWarming, region.PhaseRunning:
		instance.Phase = region.PhaseRunning
		if isWarming {
			instance.Phase = region.PhaseWarming
		}
	case region.PhaseWarmingUnready, region.PhaseUnready:
		if wasStarting {
			break
		}
		instance.Phase = region.PhaseUnready
		if isWarming {
			instance.Phase = region.PhaseWarmingUnready
		}
	case region.PhaseCompleted:
		instance.Phase, instance.Failures = region.PhaseCompleted, 0
	case region.PhaseExited, region.PhaseExitedEarly:
		if wasStarting || reported == region.PhaseExitedEarly {
			instance.countFailure()
		}
		instance.Phase = region.PhaseIdle
	case region.PhaseExitedAfterReady:
		instance.Phase, instance.Failures = region.PhaseIdle, 0
	case region.PhaseReturned:
		instance.Phase = region.PhaseIdle
	}
	if instance.Phase != region.PhaseStarting {
		instance.Hold &^= HoldPreempting
	}
	if !instance.Phase.IsOpen() {
		instance.Hold &^= HoldStopping
	}
	return instance
}
