package planchange

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// peaksPerWindow bounds SyncRecord.Peaks. A size counts for up to 1/peaksPerWindow longer than the window.
const peaksPerWindow = 12

// CheckSyncState returns why lumen sync may not change the plan now. During an outage or a recovery, the scheduler
// describes what is left of the region, and the plan is the only record of what ran. It visits every machine.
func CheckSyncState(state *ledger.State) error {
	compiled, hasOutage := state.Plan(), state.FindDomainOutages()
	confirmedCount, silentCount := 0, 0
	for id := range region.MachineID(len(compiled.Machines)) {
		switch machine, domain := state.GetMachine(id), compiled.Machines[id].Domain; {
		case compiled.Machines[id].IsRemoved || machine.Registration == 0 && !machine.IsUnaccounted: // it has left, or has not joined yet
		case !machine.Status.IsConfirmed(): // a domain that stays dark must not stop the sync
			silentCount++
		case !state.IsStandby() && machine.Owner == ledger.OwnerScheduler:
			return errors.New("the region is armed; changes resume after lumen handover")
		case state.IsStandby() && hasOutage[domain] && state.IsNewlyRebooted(id):
			return fmt.Errorf("domain %s is being recovered", compiled.Domains[domain].Name)
		default:
			confirmedCount++
		}
	}
	switch {
	case confirmedCount <= silentCount || state.IsOutageSuspected():
		return errors.New("half of the machines are silent or newly rebooted")
	case !state.IsStandby() && (state.HasPauseOrStop() || state.CheckAdmittedServices() != nil):
		return errors.New("the region is recovering, paused or stopped; changes resume once it serves, or after lumen handover")
	}
	return nil
}

// ListNewMachines names the declared machines that have never registered.
func ListNewMachines(state *ledger.State) (names []string) {
	machines := state.Plan().Machines
	for id := range machines {
		if record := state.GetMachine(region.MachineID(id)); !machines[id].IsRemoved && record.Registration == 0 && !record.IsUnaccounted {
			names = append(names, machines[id].Name)
		}
	}
	return names
}

// CheckActivation is CheckSyncState for a staged change, if that is of lumen sync.
func CheckActivation(state *ledger.State, activation *ledger.PlanActivation) error {
	if activation.Event.Action != ledger.SyncAction {
		return nil
	}
	return CheckSyncState(state)
}

// JudgeSyncChange returns the record under which a change of lumen sync is made, and a Refusal if that record holds
// the change for an operator. now is the ledger time.
func JudgeSyncChange(state *ledger.State, now time.Duration, options *client.SyncChange, change *Change) (ledger.SyncRecord, error) {
	record, active, former := state.SyncRecord(), state.Plan(), findHold(state)
	if uint32(active.Revision.Version()) != change.Result.BaseVersion { // a repeat of a request that has taken effect
		return record, nil
	}
	window := convertSeconds(options.RemovalWindowSeconds)
	record.Peaks, record.Hold = addPeak(filterPeaks(state, record.Peaks, now-window), ledger.SizePeak{Time: now, Size: active.MeasureSize()}, window), ledger.RemovalHold{}
	peak := mergePeaks(record.Peaks)
	record.OverallPeak = ledger.SizePeak{Time: now, Size: mergeSizes(peak, mergePeaks(filterPeaks(state, []ledger.SizePeak{record.OverallPeak}, 0)))}
	if change.Next == nil {
		return record, nil
	}
	size, removal := change.Next.MeasureSize(), describeLargeRemoval(active, change.Next)
	if total := describeLargeDecrease(peak, size); removal == "" && total != "" {
		removal = total + ", together with the changes before it"
	}
	if removal == "" && losesMajority(record.OverallPeak.Size, size) {
		removal = describeLargeDecrease(record.OverallPeak.Size, size) + ", together with all changes since the plan was largest"
	}
	if options.IsSourceEmpty && change.Result.Diff.Instances.Removed+change.Result.Diff.Machines.Removed > 0 {
		removal = cmp.Or(removal, "all that the scheduler ran")
	}
	brokenEdges := listBrokenEdges(active, change.Next)
	switch {
	case removal != "":
		removal += formatRemovedNames(change.Result.Diff)
	case len(brokenEdges) > 0:
		removal = fmt.Sprintf("%s, a hard dependency of %s", active.GetServiceName(brokenEdges[0].To), active.GetServiceName(brokenEdges[0].From))
	default:
		return record, nil
	}
	// An approval names an ID, so it covers no removal that is much larger than the one that the operator saw, or is of other items.
	record.Hold = former
	if losses := measureLosses(active, change.Next); former.ID == 0 || describeLargeDecrease(former.Size, size) != "" || !coversLosses(former, active, losses) || !coversTargets(former, brokenEdges) {
		record.Hold = ledger.RemovalHold{ID: state.Index(), PlanVersion: active.Revision.Version(), Size: size, Scope: slices.Sorted(maps.Keys(losses))}
	}
	record.Hold.Summary = "the change removes " + removal
	if record.Hold.IsApproved {
		return record, nil
	}
	return record, Refuse("%s", describeHold(record.Hold))
}

func describeHold(hold ledger.RemovalHold) string {
	return fmt.Sprintf("%s; if that is intended, run lumen sync approve %d --reason TEXT", hold.Summary, hold.ID)
}

// findHold returns the hold of the active plan, or the zero value.
func findHold(state *ledger.State) (hold ledger.RemovalHold) {
	if recorded := state.SyncRecord().Hold; recorded.PlanVersion == state.Plan().Revision.Version() {
		return recorded
	}
	return hold
}

// filterPeaks returns a copy of the peaks since startTime, and since the last size that an operator chose or approved.
func filterPeaks(state *ledger.State, peaks []ledger.SizePeak, startTime time.Duration) []ledger.SizePeak {
	switch {
	case findHold(state).ID != 0: // a hold does not expire
		startTime = 0
	case hasApprovedDecrease(state.SyncRecord()):
		return nil
	}
	for _, version := range state.ListPlanVersions() {
		if action := version.Event.Action; action == ActionApply || action == ActionRollback {
			startTime = max(startTime, version.Event.Time)
		}
	}
	return slices.DeleteFunc(slices.Clone(peaks), func(peak ledger.SizePeak) bool { return peak.Time < startTime })
}

// hasApprovedDecrease is false after the approval of a hold whose size was within the limits, such as for one hard dependency.
func hasApprovedDecrease(record ledger.SyncRecord) bool {
	size := record.Hold.Size
	return record.Hold.IsApproved && (describeLargeDecrease(mergePeaks(record.Peaks), size) != "" || losesMajority(record.OverallPeak.Size, size))
}

// addPeak modifies peaks.
func addPeak(peaks []ledger.SizePeak, added ledger.SizePeak, window time.Duration) []ledger.SizePeak {
	period, last := max(1, window/peaksPerWindow), len(peaks)-1
	if last >= 0 && (peaks[last].Time/period == added.Time/period || peaks[last].Size == added.Size) {
		added.Size, peaks = mergeSizes(peaks[last].Size, added.Size), peaks[:last]
	}
	return append(peaks, added)
}

func mergePeaks(peaks []ledger.SizePeak) (size plan.Size) {
	for _, peak := range peaks {
		size = mergeSizes(size, peak.Size)
	}
	return size
}

func mergeSizes(a, b plan.Size) plan.Size {
	for kind := range a {
		a[kind] = max(a[kind], b[kind])
	}
	return a
}

func formatRemovedNames(diff *client.PlanDiff) string {
	var names []string
	for _, listed := range listSections(diff) {
		for _, item := range listed.Items {
			if item.Kind == client.Removed && len(names) < maxNamesInMessage {
				names = append(names, item.Name)
			}
		}
	}
	if len(names) == 0 {
		return ""
	}
	return " (such as " + formatNames(names) + ")"
}

// ApproveHold returns the record in which the hold with the given ID is approved.
func ApproveHold(state *ledger.State, id region.LedgerIndex) (ledger.SyncRecord, error) {
	record := state.SyncRecord()
	switch hold := findHold(state); {
	case hold.ID == 0:
		return record, Refuse("no change of lumen sync is held")
	case hold.ID != id:
		return record, Refuse("the held change has the ID %d, not %d: %s", hold.ID, id, hold.Summary)
	}
	record.Hold.IsApproved = true
	return record, nil
}
