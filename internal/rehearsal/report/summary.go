package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/planning"
)

const (
	// maxSummaryItems bounds the sentences of each kind. The tables have the rest.
	maxSummaryItems = 3
	// minSummaryShare is the share of the critical path below which the summary omits a cause.
	minSummaryShare = 0.05
)

// EndedStall is a wait on the critical path that only an operator's action ended.
type EndedStall struct {
	Instance      string  `json:"instance"`
	WaitedSeconds float64 `json:"waited_seconds"`
	Action        Action  `json:"action"`
}

// listEndedStalls returns the longest first.
func listEndedStalls(path *planning.CriticalPath, actions []Action) []EndedStall {
	stalls := []EndedStall{}
	for _, step := range path.Steps {
		index := slices.IndexFunc(actions, func(action Action) bool { return action.Seconds >= step.RepairSeconds })
		if step.Operator > 0 && index >= 0 {
			stalls = append(stalls, EndedStall{step.Instance, step.Operator, actions[index]})
		}
	}
	slices.SortStableFunc(stalls, func(a, b EndedStall) int { return cmp.Compare(b.WaitedSeconds, a.WaitedSeconds) })
	return stalls
}

// composeSummary says which promise was broken, why the recovery took as long as it did, and what is still down.
func (r *Report) composeSummary() []string {
	return slices.Concat([]string{}, r.describeViolations(), r.describePresent(), r.describeDuration(), r.describeOverloads(), r.describeInferences(), r.describeLowering(), r.describeRemainder())
}

func (r *Report) describeOverloads() (sentences []string) {
	if trips := r.BreakerTrips; len(trips) > 0 {
		sentences = append(sentences, fmt.Sprintf("Breaker trips: %d, the first in %s after %s.", len(trips), trips[0].Domain, formatSeconds(trips[0].Seconds)))
	}
	if len(r.Collapses) > 0 {
		getDuration := func(collapse measure.Collapse) float64 {
			return *cmp.Or(collapse.EndSeconds, &r.EndSeconds) - collapse.BeginSeconds
		}
		longest := slices.MaxFunc(r.Collapses, func(a, b measure.Collapse) int { return cmp.Compare(getDuration(a), getDuration(b)) })
		sentences = append(sentences, fmt.Sprintf("Collapses: %d, the longest of %s for %s.", len(r.Collapses), longest.Service, formatSeconds(getDuration(longest))))
	}
	if r.PreemptionCount+r.ShedCount > 0 {
		sentences = append(sentences, fmt.Sprintf("Of %s, %d were preempted and %d shed.", terminal.FormatQuantity(r.AttemptCount, "attempt"), r.PreemptionCount, r.ShedCount))
	}
	return sentences
}

func (r *Report) describeLowering() []string {
	var targets []string
	for _, action := range r.Actions {
		if action.Action == "set_min_ready" && !slices.Contains(targets, action.Target) {
			targets = append(targets, action.Target)
		}
	}
	if len(targets) == 0 {
		return nil
	}
	basis := "the declared values"
	if r.Recovery != 0 {
		basis = "each value from the time at which it was set"
	}
	return []string{fmt.Sprintf("An operator lowered min_ready for %s, such as %s. The measures use %s.", terminal.FormatQuantity(len(targets), "service"), targets[0], basis)}
}

func (r *Report) describeViolations() (sentences []string) {
	for _, promise := range r.Verdict.Promises {
		for _, violation := range r.Verdict.FirstViolations {
			if violation.Promise == promise.Promise {
				sentences = append(sentences, fmt.Sprintf("%s (%s) was broken after %s: %s.", promise.Promise, promise.Title, formatSeconds(violation.Seconds), violation.Message))
				break
			}
		}
	}
	return sentences
}

func (r *Report) describeDuration() (sentences []string) {
	steps := r.CriticalPath.Steps
	if len(steps) == 0 {
		return []string{"No instance became ready."}
	}
	last := steps[len(steps)-1]
	sentences = append(sentences, fmt.Sprintf("The chain of starts that ended with %s took %s%s.", last.Instance, formatSeconds(last.ReadySeconds), describeSplit(r.CriticalPath.Total, last.ReadySeconds)))
	for _, stall := range r.EndedStalls[:min(len(r.EndedStalls), maxSummaryItems)] {
		sentences = append(sentences, fmt.Sprintf("%s waited for %s in all, and was stalled until %s ran %s %s.",
			stall.Instance, formatSeconds(stall.WaitedSeconds), stall.Action.Actor, stall.Action.Action, stall.Action.Target))
	}
	getWait := func(step planning.Step) float64 { return step.Power + step.StartLimits }
	queued := slices.MaxFunc(steps, func(a, b planning.Step) int { return cmp.Compare(getWait(a), getWait(b)) })
	if queued.Constraint != "" && getWait(queued) >= minSummaryShare*last.ReadySeconds {
		sentences = append(sentences, fmt.Sprintf("%s waited %s, mostly for %s.", queued.Instance, formatSeconds(getWait(queued)), queued.Constraint))
	}
	for _, incident := range r.Incidents {
		if incident.Description == ledgerOutage && incident.Seconds <= last.ReadySeconds {
			return append(sentences, fmt.Sprintf("The ledger had an outage, which ended after %s.", formatSeconds(incident.Seconds)))
		}
	}
	return sentences
}

// describeSplit lists the main parts of totalSeconds, the largest first.
func describeSplit(split planning.TimeSplit, totalSeconds float64) string {
	type part struct {
		seconds float64
		label   string
	}
	parts := []part{
		{split.Operator, "waiting for an operator"}, {split.Ledger, "without a ledger quorum"}, {split.Boot, "waiting for a machine to boot"}, {split.Power, "waiting for power"},
		{split.StartLimits, "waiting for start limits"}, {split.Dependencies + split.Starting, "in starts and soft timeouts"}, {split.Other, "in faults and other waits"},
	}
	slices.SortStableFunc(parts, func(a, b part) int { return cmp.Compare(b.seconds, a.seconds) })
	var text strings.Builder
	separator := ": "
	for _, part := range parts {
		if part.seconds > minSummaryShare*totalSeconds {
			fmt.Fprintf(&text, "%s%s %s", separator, formatSeconds(part.seconds), part.label)
			separator = ", "
		}
	}
	return text.String()
}

func (r *Report) describeRemainder() (sentences []string) {
	for _, root := range r.RootCauses[:min(len(r.RootCauses), maxSummaryItems)] {
		sentences = append(sentences, fmt.Sprintf("Still down: %s, because of %s (%s).", terminal.FormatQuantity(len(root.Unserved), "service"), root.Service, root.Cause))
	}
	if count := len(r.RootCauses) - maxSummaryItems; count > 0 {
		sentences = append(sentences, fmt.Sprintf("Further root causes: %d.", count))
	}
	if count := r.InstancesDeclared - r.InstancesReady; count > 0 {
		sentences = append(sentences, fmt.Sprintf("Not ready: %d of %d instances.", count, r.InstancesDeclared))
	}
	if count := len(r.MachinesDown); count > 0 {
		sentences = append(sentences, fmt.Sprintf("Still down: %d of %d machines, such as %s.", count, r.MachinesDeclared, r.MachinesDown[0]))
	}
	return sentences
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

func formatSeconds(seconds float64) string {
	return convertSeconds(seconds).Round(time.Second).String()
}
