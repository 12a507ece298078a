package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/planning"
	"lumen.example/lumen.git/internal/rehearsal/verify"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
	"lumen.example/lumen.git/internal/server/recording"
)

// ledgerAudit checks a recording in periods. Each has one plan and no gap, and adopts the state at its beginning.
type ledgerAudit struct {
	recoveryIndex uint64
	header        history.Header
	plan          *plan.Plan
	checker       *verify.Checker
	events        *translator

	total       verify.Report // of the finished periods
	limitations []string
	actions     []Action
	elections   incidentLog
	outages     []planning.LedgerOutage // each from the last entry before it
	lastIndex   uint64
	lastSeconds float64
	err         error
}

func newLedgerAudit(recoveryIndex uint64) *ledgerAudit {
	return &ledgerAudit{
		recoveryIndex: recoveryIndex, actions: []Action{},
		total: verify.Report{ViolationsByRule: map[string]int{}, FirstViolations: []verify.Violation{}},
	}
}

func (a *ledgerAudit) convertTime(ledgerTime int64) time.Duration {
	return a.header.Speed.ToScenario(clock.Instant(ledgerTime).Sub(a.header.Origin))
}

func (a *ledgerAudit) checkStep(step recording.Step) {
	if step.Plan != a.plan || step.FollowsGap {
		a.beginPeriod(step)
	}
	a.events.translateEntry(step)
	for _, event := range step.Events {
		if event.Index > a.lastIndex {
			a.actions = append(a.actions, Action{measure.ToSeconds(a.convertTime(event.Time)), event.Action, event.Target, event.Actor, event.Reason, event.Effect})
		}
	}
	// Only a leader that follows a gap in leadership suspends machines in its first entry.
	if step.BeginsTerm && slices.Contains(step.MachineStatuses, byte(ledger.StatusSuspended)) {
		a.elections.addIncident(a.convertTime(step.Time), ledgerOutage, "the ledger")
		a.outages = append(a.outages, planning.LedgerOutage{Begin: convertSeconds(a.lastSeconds), End: a.convertTime(step.Time)})
	} else if step.BeginsTerm {
		a.elections.addIncident(a.convertTime(step.Time), "a leader took office", "the ledger")
	}
	a.lastIndex, a.lastSeconds = step.Index, measure.ToSeconds(a.convertTime(step.Time))
}

// buildHeader takes a checkpoint.
func buildHeader(step recording.Step) history.Header {
	return history.Header{Origin: clock.Instant(step.Checkpoint.RecoveryTime), Speed: clock.Speed(step.Checkpoint.Speed)}
}

func (a *ledgerAudit) beginPeriod(step recording.Step) {
	a.finishPeriod()
	a.plan, a.header = step.Plan, buildHeader(step)
	seconds := measure.ToSeconds(a.convertTime(step.Time))
	if step.FollowsGap {
		a.limitations = append(a.limitations, fmt.Sprintf(
			"The record lacks the entries from %.1f s to %.1f s. Their grants are not checked, and are dated at the end of the gap.", a.lastSeconds, seconds))
	}
	period := newProjection(step.Plan)
	period.removeSoftEdges()
	if step.Checkpoint.HasFormerCharges {
		a.limitations = append(a.limitations, fmt.Sprintf(
			"Budgets are not checked under plan version %d, from %.1f s: running instances keep the watts or domains of an earlier plan.", step.Plan.Revision.Version(), seconds))
		period.removeWatts()
	}
	a.checker = verify.NewChecker(topology.New(period.manifest), a.header)
	a.events = newTranslator(period, a.recoveryIndex, func(event *history.Event) {
		if event.Detail == adoptedDetail {
			a.err = cmp.Or(a.err, a.checker.Adopt(event))
		} else {
			a.err = cmp.Or(a.err, a.checker.Observe(event))
		}
	})
}

// finishPeriod returns the verdict on all periods.
func (a *ledgerAudit) finishPeriod() verify.Report {
	if a.checker != nil {
		period := a.checker.Finish()
		a.total.EventsChecked += period.EventsChecked
		a.total.Violations += period.Violations
		a.total.FirstViolations = append(a.total.FirstViolations, period.FirstViolations...)
		for rule, count := range period.ViolationsByRule {
			a.total.ViolationsByRule[rule] += count
		}
	}
	return a.total
}
