package report

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server/recording"
)

// ListRecoveries returns the ledger indexes at which the recorded recoveries began, in order.
func ListRecoveries(collection *recording.Collection) []uint64 {
	recoveries := column.Map(collection.Segments, func(segment recording.Segment) uint64 { return segment.Recovery })
	slices.Sort(recoveries)
	return slices.Compact(recoveries)
}

// BuildFromRecording describes the recovery that began at recoveryIndex, or with 0 the latest.
func BuildFromRecording(collection *recording.Collection, recoveryIndex uint64) (*Report, error) {
	recoveries := ListRecoveries(collection)
	if len(recoveries) == 0 {
		return nil, errors.Join(append([]error{errors.New("no recovery has been recorded yet")}, collection.Problems...)...)
	}
	recoveryIndex = cmp.Or(recoveryIndex, max(collection.Newest.Recovery, slices.Max(recoveries)))
	if !slices.Contains(recoveries, recoveryIndex) {
		return nil, fmt.Errorf("recovery %d is not recorded; the recorded ones are %v", recoveryIndex, recoveries)
	}
	segments := slices.DeleteFunc(slices.Clone(collection.Segments), func(segment recording.Segment) bool { return segment.Recovery != recoveryIndex })
	r, endIndex := run{kind: KindLedger}, uint64(0)
	isLatest, lacksLeader := recoveryIndex >= max(collection.Newest.Recovery, slices.Max(recoveries)), false
	if newest := collection.Newest; newest.Recovery == recoveryIndex {
		endIndex, r.duration, lacksLeader = newest.LedgerIndex, convertSeconds(newest.ElapsedSeconds), !collection.HasLeader
	}

	// The audit runs beside the analysis, which needs only the last plan and the plan changes from a first pass.
	var auditor sync.WaitGroup
	defer auditor.Wait()
	audit := newLedgerAudit(recoveryIndex)
	auditor.Go(func() { recording.Merge(segments, endIndex, audit.checkStep) })
	var lastPlan *plan.Plan
	lastTime := collection.LeaderTimes[recoveryIndex]
	source := recordedRecovery{index: recoveryIndex, segments: segments, endIndex: endIndex, lowestMinReadies: map[string]int{}}
	lastIndex, problems := recording.Merge(segments, endIndex, func(step recording.Step) {
		if lastPlan != nil && step.Plan.Revision != lastPlan.Revision {
			source.formerPlans = append(source.formerPlans, formerPlan{lastPlan.Revision, r.convertLedgerTime(time.Duration(step.Time))})
		}
		if step.Checkpoint != nil {
			lastPlan, r.header = step.Plan, buildHeader(step)
		}
		lastTime = max(lastTime, time.Duration(step.Time))
		r.notePause(step)
		for _, changed := range step.MinReadies {
			name, count := step.Plan.Services[changed.Service].Name, int(changed.Count)
			source.lowestMinReadies[name] = min(count, cmp.Or(source.lowestMinReadies[name], count))
		}
	})
	wrapProblems := func(err error) error {
		return fmt.Errorf("read the recording of recovery %d: %w", recoveryIndex, errors.Join(append(problems, err)...))
	}
	if lastPlan == nil {
		return nil, wrapProblems(errors.New("it has no checkpoint"))
	}
	// Without a leader, the absence of entries says nothing about the instances.
	if endIndex == 0 && isLatest || lastIndex < endIndex || lacksLeader {
		r.duration = r.convertLedgerTime(lastTime)
	}
	r.waitForAudit = func() *ledgerAudit {
		auditor.Wait()
		return audit
	}
	report, events, err := source.buildReport(r, lastPlan)
	if err == nil {
		report, err = source.selectReport(r, report)
	}
	auditor.Wait()
	if err != nil || audit.err != nil {
		return nil, wrapProblems(cmp.Or(err, audit.err))
	}

	if lastIndex < endIndex {
		audit.limitations = append(audit.limitations, fmt.Sprintf("The record ends at ledger index %d, and the ledger has reached %d.", lastIndex, endIndex))
	}
	// A problem does not matter if the other nodes have every entry.
	if len(audit.limitations) > 0 || endIndex == 0 {
		audit.limitations = append(audit.limitations, column.Map(problems, error.Error)...)
	}
	if len(audit.limitations) > 0 || !collection.HasLeader {
		audit.limitations = append(audit.limitations, column.Map(collection.Problems, error.Error)...)
	}

	report.Recovery, report.Incidents = recoveryIndex, append(report.Incidents, audit.elections.listIncidents()...)
	if isLatest {
		report.LaterOutage = events.findOutage(report.ServicesUnserved)
	}
	if lacksLeader {
		report.markLeaderless()
		audit.limitations = append(audit.limitations, "No ledger node leads, so another node may have later entries.")
	}
	report.Verdict.Limitations = audit.limitations
	report.SetVerdict(KindLedger, audit.finishPeriod())
	if endIndex != 0 {
		report.Created, report.ElapsedSeconds = time.Now().UTC().Truncate(time.Second), collection.Newest.ElapsedSeconds
	}
	return report, nil
}
