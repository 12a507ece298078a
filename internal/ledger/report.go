package ledger

import (
	"math"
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
	IsAtGate     bool // as in Machine
}

// AcceptsReport reports whether a report is from the current registration and has not been applied.
func (s *State) AcceptsReport(report *Report) bool {
	machine := &s.machines[report.Machine]
	return report.Registration != 0 && report.Registration == machine.Registration && report.Sequence > machine.Sequence
}

// applyReports may reorder the items of different instances: none reads what another changes.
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
		s.machines[report.Machine].IsAtGate = true
		s.claimMachineAtGate(report.Machine)
	}
	for _, item := range report.Instances {
		if int(item.Instance) < len(s.instances) {
			reported.items = append(reported.items, reportedState{item, report.Machine})
		}
	}
}

func (s *State) applyReportedState(item reportedState) {
	if s.plan.Instances[item.Instance].Machine != item.machine {
		return
	}
	if instance := s.instances[item.Instance]; item.Phase.IsObservation() {
		s.applyObservation(item.machine, item.InstanceState)
	} else if instance.Phase.IsOpen() && instance.Generation == item.Generation {
		s.setInstance(item.Instance, advanceInstance(instance, item.Phase))
	}
}

// advanceInstance returns the record of an open grant after its machine reported a phase. A grant
// never takes back a start limit or start_watts that it has released: both may be in use again.
func advanceInstance(instance Instance, reported region.Phase) Instance {
	wasStarting := instance.Phase == region.PhaseStarting
	isWarming := instance.Phase.DrawsStartWatts() && reported.DrawsStartWatts()
	switch reported {
	case region.PhaseWarming, region.PhaseRunning:
		instance.Phase, instance.Failures = region.PhaseRunning, 0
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
	case region.PhaseExited:
		if wasStarting && !instance.IsStopping() && !instance.IsPreempting() && instance.Failures < math.MaxUint16 {
			instance.Failures++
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
