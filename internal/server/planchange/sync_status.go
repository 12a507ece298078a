package planchange

import (
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/ledger"
)

// A sync is silent after silentIntervalCount of its intervals without a report, plus the time of a slow plan change.
const silentIntervalCount, silenceMargin = 2, 3 * time.Minute

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// RecordSyncReport returns the record that holds report. now is the ledger time.
func RecordSyncReport(state *ledger.State, now time.Duration, report *client.SyncReport) (ledger.SyncRecord, error) {
	record := state.SyncRecord()
	isTooLong := func(text string) bool { return len(text) > client.MaxSyncTextBytes }
	if len(report.SetAside) > client.MaxSyncItems || isTooLong(report.Problem) || slices.ContainsFunc(report.SetAside, isTooLong) {
		return record, fmt.Errorf("a report may have %d items in set_aside, and %d bytes in each text", client.MaxSyncItems, client.MaxSyncTextBytes)
	}
	record.Report = ledger.SyncReport{
		Time: now, Interval: convertSeconds(report.IntervalSeconds), Problem: report.Problem, IsDeferred: report.IsDeferred,
		SetAside: report.SetAside, SetAsideCount: report.SetAsideCount, UnplacedCount: report.UnplacedCount, PendingCount: report.PendingCount,
	}
	if report.ConfirmedVersion == uint32(state.Plan().Revision.Version()) {
		record.ConfirmationTime = now
	}
	return record, nil
}

// DescribePlan returns the age of the active plan and its drift at the ledger time now.
func DescribePlan(state *ledger.State, now time.Duration) client.PlanStatus {
	status := client.PlanStatus{Version: uint32(state.Plan().Revision.Version()), AgeSeconds: now.Seconds()}
	if versions := state.ListPlanVersions(); len(versions) > 0 {
		status.AgeSeconds = (now - versions[len(versions)-1].Event.Time).Seconds()
	}
	if state.SyncRecord().Report.Time != 0 {
		status.Sync = describeSync(state, now)
	}
	return status
}

func describeSync(state *ledger.State, now time.Duration) *client.SyncStatus {
	record, hold := state.SyncRecord(), findHold(state)
	report := &record.Report
	status := &client.SyncStatus{
		State: client.SyncCurrent, ReportAgeSeconds: (now - report.Time).Seconds(),
		Drift: client.Drift{
			Problem: report.Problem, PendingCount: report.PendingCount, SetAside: report.SetAside, SetAsideCount: report.SetAsideCount, UnplacedCount: report.UnplacedCount,
		},
	}
	addKeptMoves(&status.Drift, state)
	versions := state.ListPlanVersions()
	isUnconfirmed := len(versions) > 0 && versions[len(versions)-1].Event.Action != ledger.SyncAction && versions[len(versions)-1].Event.Time > record.ConfirmationTime
	if record.ConfirmationTime != 0 && !isUnconfirmed {
		status.ConfirmationAgeSeconds = new((now - record.ConfirmationTime).Seconds())
	}
	switch deferral := CheckSyncState(state); {
	case now-report.Time > silentIntervalCount*report.Interval+silenceMargin:
		status.State, status.Problem = client.SyncSilent, fmt.Sprintf("lumen sync has not reported for %v", (now-report.Time).Round(time.Second))
	case deferral != nil:
		status.State, status.Problem = client.SyncDeferred, deferral.Error()
	case hold.ID != 0 && !hold.IsApproved:
		status.State, status.HoldID, status.Problem = client.SyncHeld, uint64(hold.ID), describeHold(hold)
	case hold.IsApproved && report.Problem == describeHold(hold):
		status.State, status.Problem = client.SyncDeferred, "the held change is approved, and follows within one interval"
	case report.IsDeferred:
		status.State = client.SyncDeferred
	case report.Problem != "":
		status.State = client.SyncFailing
	case isUnconfirmed:
		status.State, status.Problem = client.SyncDeferred, "lumen sync has not compared this version of the plan yet"
	}
	return status
}

// addKeptMoves sets aside each gated instance that lumen move keeps away from the machine where its scheduler has it.
func addKeptMoves(drift *client.Drift, state *ledger.State) {
	var items []string
	active := state.Plan()
	for _, move := range active.Moves {
		if state.IsGated(move.Destination) {
			items = append(items, fmt.Sprintf("%s stays on %s because of lumen move; if it runs on %s, run lumen move %[1]s %[3]s", active.FormatInstance(move.Destination),
				active.Machines[active.Instances[move.Destination].Machine].Name, active.Machines[active.Instances[move.Origin].Machine].Name))
		}
	}
	PrependItems(drift, items)
}

// PrependItems adds items to those that are set aside.
func PrependItems(drift *client.Drift, items []string) {
	drift.SetAsideCount += uint32(len(items))
	items = slices.Concat(items, drift.SetAside)
	drift.SetAside = items[:min(len(items), client.MaxSyncItems)]
}
