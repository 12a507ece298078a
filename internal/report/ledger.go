package report

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lumen/internal/column"
	"lumen/internal/history"
	"lumen/internal/recording"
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
	if newest := collection.Newest; newest.Recovery == recoveryIndex {
		endIndex, r.duration = newest.LedgerIndex, time.Duration(newest.ElapsedSeconds*float64(time.Second))
	}

	audit := newLedgerAudit(recoveryIndex)
	lastIndex, problems := recording.Merge(segments, endIndex, audit.checkStep)
	if audit.plan == nil || audit.err != nil {
		return nil, fmt.Errorf("read the recording of recovery %d: %w", recoveryIndex, errors.Join(append(problems, audit.err)...))
	}
	if lastIndex < endIndex {
		r.duration = 0
		audit.limitations = append(audit.limitations, fmt.Sprintf("The record ends at ledger index %d, and the ledger has reached %d.", lastIndex, endIndex))
	}
	// A problem does not matter if the other nodes have every entry.
	if len(audit.limitations) > 0 || endIndex == 0 {
		audit.limitations = append(audit.limitations, column.Map(problems, error.Error)...)
	}
	if len(audit.limitations) > 0 || !collection.HasLeader {
		audit.limitations = append(audit.limitations, column.Map(collection.Problems, error.Error)...)
	}

	latest := newProjection(audit.plan)
	r.manifest, r.header, r.checked = latest.manifest, audit.header, audit.finishPeriod()
	r.replayEvents = func(observe func(*history.Event)) error {
		events := newTranslator(latest, recoveryIndex, observe)
		recording.Merge(segments, endIndex, func(step recording.Step) { events.translateEntry(step.Entry) })
		return nil
	}
	report, err := r.buildReport()
	if err != nil {
		return nil, err
	}
	report.Recovery, report.Actions, report.Incidents = recoveryIndex, audit.actions, append(report.Incidents, audit.elections.listIncidents()...)
	slices.SortStableFunc(report.Incidents, func(a, b Incident) int { return cmp.Compare(a.Seconds, b.Seconds) })
	if endIndex != 0 {
		report.Created, report.ElapsedSeconds = time.Now().UTC().Truncate(time.Second), collection.Newest.ElapsedSeconds
	}
	report.Verdict.addLimitations(audit.limitations)
	return report, nil
}
