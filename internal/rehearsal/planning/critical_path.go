package planning

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/measure"
)

// CriticalPath is the chain of instances that ends at settled_seconds, or else at the last
// ready event. Each one's readiness let the next one start.
type CriticalPath struct {
	Total TimeSplit `json:"total"`
	Steps []Step    `json:"steps"`
}

// Step is the time from the readiness of the previous step, or from power-on, to that of Instance.
type Step struct {
	Instance     string  `json:"instance"`
	Machine      string  `json:"machine"`
	ReadySeconds float64 `json:"ready_seconds"`
	TimeSplit
	Constraint string `json:"constraint,omitempty"` // the budget or start limit of the longest wait
	// RepairSeconds is the time of the action that ended its wait for an operator.
	RepairSeconds float64 `json:"repair_seconds,omitzero"`
}

// TimeSplit divides a time into its causes, in seconds.
type TimeSplit struct {
	Boot float64 `json:"boot_seconds"`
	// Dependencies has the starts of all steps but the last, and the waits for a soft_timeout.
	Dependencies float64 `json:"dependencies_seconds"`
	Power        float64 `json:"power_seconds"`
	StartLimits  float64 `json:"start_limits_seconds"`
	Starting     float64 `json:"starting_seconds"`
	// Operator has the waits that an operator's action ended: backoffs, hung starts, and power that no start would free.
	Operator float64 `json:"operator_seconds"`
	// Ledger has the times in which a cluster's ledger had no leader, and the step made no progress.
	Ledger float64 `json:"ledger_seconds,omitzero"`
	// Other has latency, faults, and waits in which no budget or start limit was near full.
	Other float64 `json:"other_seconds"`
}

type causeKind uint8

const (
	causeOther causeKind = iota
	causeBoot
	causeDependencies
	causeStarting
	causeOperator
	causeLedger
	causeBudget
	causeMachineLimit
	causeServiceLimit
	causeDependentLimit
	causeKindCount
)

// cause is what some time on the path was spent on.
type cause struct {
	kind    causeKind
	subject uint32 // from causeBudget on, the ID of the domain, machine or service
}

// pathStep is a Step with IDs.
type pathStep struct {
	instance region.InstanceID
	machine  region.MachineID
	// The instance waits from eligibleTime to startTime, which is that of its first attempt.
	eligibleTime, startTime, readyTime time.Duration
	lastStartTime                      time.Duration // of its successful attempt
	repairTime                         time.Duration // of the operator's action that this attempt followed, or 0
	endsWithLowering                   bool          // readyTime is when an operator lowered min_ready to the count that it had reached
	durations                          map[cause]time.Duration
	waivedTargets                      []region.ServiceID // soft dependencies that were not ready at the start
}

// pathTracer reads an eventLog backward.
type pathTracer struct {
	*eventLog
	remaining []logEntry
	isOpen    []bool // by service, after the remaining entries
}

// tracePath returns the steps that lead to the last ready event up to end. Only the boot has a duration yet.
func (l *eventLog) tracePath(end time.Duration) (steps []*pathStep) {
	t := pathTracer{eventLog: l, remaining: l.entries}
	for id := range l.plan.Services {
		t.isOpen = append(t.isOpen, l.isGateOpen(region.ServiceID(id)))
	}
	entry := t.rewindTo(func(entry logEntry) bool { return entry.kind == history.ProcessReady && entry.time <= end })
	for entry.kind == history.ProcessReady {
		step := &pathStep{instance: region.InstanceID(entry.subject), readyTime: entry.time, endsWithLowering: entry.isLowering}
		step.machine = l.getPlacement(step.instance).Machine
		entry = t.rewindStep(step)
		step.eligibleTime = entry.time
		step.durations = map[cause]time.Duration{}
		if entry.kind != history.ProcessReady {
			step.durations[cause{kind: causeBoot}] = entry.time
		}
		steps = append(steps, step)
	}
	slices.Reverse(steps)
	return steps
}

// rewindTo removes entries up to the last one that matches, and returns it, or the zero entry.
func (t *pathTracer) rewindTo(matches func(logEntry) bool) logEntry {
	for index, entry := range slices.Backward(t.remaining) {
		t.remaining = t.remaining[:index]
		if entry.togglesGate {
			service := t.getPlacement(region.InstanceID(entry.subject)).Service
			t.isOpen[service] = !t.isOpen[service]
		}
		if matches(entry) {
			return entry
		}
	}
	return logEntry{}
}

// rewindStep sets the start time of step, and returns the boot or ready event that made it eligible.
func (t *pathTracer) rewindStep(step *pathStep) logEntry {
	isOwnStart := func(entry logEntry) bool {
		return entry.kind == history.ProcessStart && region.InstanceID(entry.subject) == step.instance
	}
	step.startTime = t.rewindTo(isOwnStart).time
	step.lastStartTime = step.startTime
	service := t.plan.GetService(step.instance.Original())
	machines := map[region.MachineID]bool{step.machine: true}
	if service.StartTogether != manifest.TogetherNone {
		for _, member := range service.Instances {
			machines[t.plan.Instances[member].Machine] = true
		}
	}
	// After a waiver, the other soft dependencies did not decide the start time.
	step.waivedTargets = listUnreadySoftTargets(t.plan, service, t.isOpen)
	edges := map[region.ServiceID][]plan.Edge{}
	for _, id := range service.Dependencies {
		if edge := t.plan.Edges[id]; !edge.Soft || len(step.waivedTargets) == 0 {
			edges[edge.To] = append(edges[edge.To], edge)
		}
	}
	return t.rewindTo(func(entry logEntry) bool {
		if isOwnStart(entry) {
			step.startTime = entry.time
		}
		if entry.kind != history.ProcessReady {
			return entry.kind == history.MachineBoot && machines[region.MachineID(entry.subject)]
		}
		placement := t.getPlacement(region.InstanceID(entry.subject))
		return slices.ContainsFunc(edges[placement.Service], func(edge plan.Edge) bool {
			return edge.MachineScope && machines[placement.Machine] && !entry.isLowering || !edge.MachineScope && entry.togglesGate
		})
	})
}

func listUnreadySoftTargets(compiled *plan.Plan, service *plan.Service, isOpen []bool) (targets []region.ServiceID) {
	for _, id := range service.Dependencies {
		if edge := compiled.Edges[id]; edge.Soft && !edge.MachineScope && !isOpen[edge.To] {
			targets = append(targets, edge.To)
		}
	}
	return targets
}

func describePath(compiled *plan.Plan, steps []*pathStep) *CriticalPath {
	path := &CriticalPath{Total: splitTime(sumDurations(steps)), Steps: []Step{}}
	for _, step := range steps {
		described := Step{
			Instance: compiled.FormatInstance(step.instance), Machine: compiled.Machines[step.machine].Name,
			ReadySeconds: measure.ToSeconds(step.readyTime), TimeSplit: splitTime(step.durations),
		}
		if described.Operator > 0 {
			described.RepairSeconds = measure.ToSeconds(step.repairTime)
		}
		if constraints := sortConstraints(step.durations); len(constraints) > 0 {
			described.Constraint = describeConstraint(compiled, constraints[0])
		}
		path.Steps = append(path.Steps, described)
	}
	return path
}

func sumDurations(steps []*pathStep) map[cause]time.Duration {
	totals := map[cause]time.Duration{}
	for _, step := range steps {
		for spentOn, duration := range step.durations {
			totals[spentOn] += duration
		}
	}
	return totals
}

func splitTime(durations map[cause]time.Duration) TimeSplit {
	var sums [causeKindCount]time.Duration
	for spentOn, duration := range durations {
		sums[spentOn.kind] += duration
	}
	return TimeSplit{
		Boot: measure.ToSeconds(sums[causeBoot]), Dependencies: measure.ToSeconds(sums[causeDependencies]), Power: measure.ToSeconds(sums[causeBudget]),
		StartLimits: measure.ToSeconds(sums[causeMachineLimit] + sums[causeServiceLimit] + sums[causeDependentLimit]),
		Starting:    measure.ToSeconds(sums[causeStarting]), Operator: measure.ToSeconds(sums[causeOperator]), Other: measure.ToSeconds(sums[causeOther]),
		Ledger: measure.ToSeconds(sums[causeLedger]),
	}
}
