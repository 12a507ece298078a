package measure

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// Measures is the outcome of a run. Times are scenario seconds; Reasons says why one is nil.
type Measures struct {
	ServingSeconds   *float64 `json:"serving_seconds"`
	SettledSeconds   *float64 `json:"settled_seconds"`
	Priority0Seconds *float64 `json:"priority0_seconds"`
	CompleteSeconds  *float64 `json:"complete_seconds"`
	Bounds
	// Reasons explains, by JSON key, each time that is nil or whose condition does not hold at the end.
	Reasons            map[string]string `json:"reasons"`
	ServicesUnserved   int               `json:"services_unserved"`
	RootCauses         []RootCause       `json:"root_causes"`
	InstancesReady     int               `json:"instances_ready"`
	InstancesStartable int               `json:"instances_startable"`
	InstancesDeclared  int               `json:"instances_declared"`
	ReplacementsReady  int               `json:"replacements_ready"`
	Stalls             []Stall           `json:"stalls"`
	LeftOut            []LeftOut         `json:"left_out"`
	Totals
	Observed        []ObservedEdge `json:"observed"`
	SuspectedCycles [][]string     `json:"suspected_cycles"`
}

// RootCause is a service whose own condition leaves services below min_ready.
type RootCause struct {
	Service  string   `json:"service"`
	Cause    string   `json:"cause"`
	Unserved []string `json:"unserved"` // each unserved service is listed under one root cause
}

// Stall is a service with startable instances that still wait at the end of the run.
type Stall struct {
	Service       string `json:"service"`
	InstanceCount int    `json:"instance_count"`
	FirstInstance string `json:"first_instance"`
	Cause         string `json:"cause"` // of FirstInstance
}

// Finish returns the measures of a run that ends at now.
func (t *Tracker) Finish(now clock.Instant) Measures {
	t.now = max(t.now, t.toScenarioTime(now))
	result := Measures{
		Bounds:           t.getBounds(),
		Totals:           t.totals,
		Reasons:          map[string]string{},
		ServicesUnserved: len(t.services) - t.progress.ServicesReady,
		InstancesReady:   t.progress.InstancesReady, InstancesStartable: t.analysis.StartableCount, InstancesDeclared: t.layout.CountRows(),
		ReplacementsReady: t.countReadyReplacements(),
		Stalls:            []Stall{}, LeftOut: []LeftOut{},
	}
	for key, bound := range map[string]*float64{"tight_bound_seconds": result.TightBoundSeconds, "priority0_bound_seconds": result.Priority0BoundSeconds} {
		if bound == nil {
			result.Reasons[key] = "the budgets cannot hold the run_watts of the required instances"
		}
	}
	if t.reachableServices.totalCount == 0 {
		result.Bounds = Bounds{}
		for _, key := range []string{"bound_seconds", "tight_bound_seconds", "priority0_bound_seconds"} {
			result.Reasons[key] = "there are no services that can start"
		}
	}
	result.Observed, result.SuspectedCycles = t.listObservations()
	t.resolveTimes(&result)
	t.hasEnded = t.IsComplete() || now >= t.GetStallDeadline()
	t.candidate = 0 // list instances in index order, wherever the last search stopped
	if t.pendingInstances > 0 || t.hasDueReplacement() {
		t.claims = t.sumClaims()
		if t.hasEnded {
			result.Stalls, result.LeftOut = t.listStalls(), t.listLeftOut()
		}
	}
	result.RootCauses = t.listRootCauses()
	return result
}

// ToSeconds rounds duration to whole milliseconds, as every result does.
func ToSeconds(duration time.Duration) float64 {
	return float64(duration.Round(time.Millisecond).Milliseconds()) / 1000
}

func (t *Tracker) listStalls() []Stall {
	stalls, draws, waitingMembers := []Stall{}, t.computeDraws(), t.findWaitingMembers()
	for _, service := range t.layout.Order {
		stall := Stall{Service: t.layout.Services[service].Name}
		hasCause := false
		for id, found := range t.listBlockers(service) {
			if found.kind == blockerAbandoned || t.findOrder(id) != "" {
				continue
			}
			stall.InstanceCount++
			if stall.InstanceCount == 1 {
				stall.FirstInstance, stall.Cause = t.layout.FormatInstance(id), t.describeBlocker(t.explainBlocker(id, found))
				hasCause = found.kind != blockerNone
			}
			if !hasCause { // running members may wait for one that has no power
				if cause := cmp.Or(t.describeFullMachine(id), t.describePowerShortage(id, draws, waitingMembers)); cause != "" {
					stall.FirstInstance, stall.Cause, hasCause = t.layout.FormatInstance(id), cause, true
				}
			}
		}
		if stall.InstanceCount > 0 {
			stalls = append(stalls, stall)
		} else if stall, isStalled := t.findReplacementStall(service); isStalled {
			stalls = append(stalls, stall)
		}
	}
	return stalls
}

func (t *Tracker) isUnserved(id region.ServiceID) bool {
	return t.services[id].readyCount < t.layout.Services[id].MinReady || t.services[id].isCollapsed
}

// listRootCauses groups the unserved services by root cause, the largest group first.
func (t *Tracker) listRootCauses() []RootCause {
	causes := []RootCause{}
	causeIndexes := map[region.ServiceID]int{}
	var findCause func(id region.ServiceID) int
	findCause = func(id region.ServiceID) int {
		index, known := causeIndexes[id]
		if known {
			return index
		}
		if dependency, found := t.findUnmetDependency(id); found && !t.layout.Refused[id] && !t.services[id].isCollapsed {
			index = findCause(dependency)
		} else {
			index = len(causes)
			causes = append(causes, RootCause{Service: t.layout.Services[id].Name, Cause: t.describeRootCause(id)})
		}
		causeIndexes[id] = index
		return index
	}
	for id := range region.ServiceID(len(t.services)) {
		if t.isUnserved(id) {
			index := findCause(id)
			causes[index].Unserved = append(causes[index].Unserved, t.layout.Services[id].Name)
		}
	}
	slices.SortStableFunc(causes, func(a, b RootCause) int { return cmp.Compare(len(b.Unserved), len(a.Unserved)) })
	return causes
}

// findUnmetDependency returns a hard dependency that keeps instances of a service from starting.
func (t *Tracker) findUnmetDependency(service region.ServiceID) (region.ServiceID, bool) {
	for _, edge := range t.layout.Hard[service] {
		if t.layout.Excluded[edge.Service] || !edge.MachineScope && t.isUnserved(edge.Service) {
			return edge.Service, true
		}
		for id, end := t.layout.GetInstanceRange(service); edge.MachineScope && id < end; id++ {
			if machine := t.layout.MachineOf[id]; !t.instances[id].ready && !t.isLost(machine) && !t.isLocallyReady(edge.Service, machine) {
				return edge.Service, true
			}
		}
	}
	return 0, false
}

func (t *Tracker) isLocallyReady(service region.ServiceID, machine region.MachineID) bool {
	return !slices.ContainsFunc(t.layout.ListLocalInstances(service, machine), func(id region.InstanceID) bool { return !t.instances[id].ready })
}

func (t *Tracker) describeRootCause(serviceID region.ServiceID) string {
	service := &t.layout.Services[serviceID]
	switch {
	case t.declaredGraph.Refused[serviceID]:
		return "refused: it is on a cycle of hard dependencies"
	case t.layout.Refused[serviceID]:
		return "it is on a cycle of hard dependencies, some of which are undeclared"
	case t.services[serviceID].isCollapsed:
		return "it has collapsed under the starts of its dependents"
	}
	for id, end := t.layout.GetInstanceRange(serviceID); id < end; id++ {
		if !t.instances[id].ready {
			return fmt.Sprintf("%d of %d instances are ready and min_ready is %d; %s: %s", t.services[serviceID].readyCount,
				len(service.Instances), service.MinReady, t.layout.FormatInstance(id), t.describeUnreadyInstance(id)+t.describeMissingReplacement(id))
		}
	}
	return "it declares no instances"
}

func (t *Tracker) describeUnreadyInstance(id region.InstanceID) string {
	serviceID, machine, start := t.layout.ServiceOf[id], t.layout.MachineOf[id], t.getStart(id)
	service, shared := &t.layout.Services[serviceID], t.findServiceBlocker(serviceID)
	switch {
	case t.actual.Boot[machine] == never:
		return fmt.Sprintf("machine %s never boots", t.layout.Machines[machine].Name)
	case t.isLost(machine):
		return fmt.Sprintf("machine %s has a permanent fault", t.layout.Machines[machine].Name)
	case !t.machines[machine].powered && t.now < t.resetTime:
		return fmt.Sprintf("machine %s has no power after a breaker trip", t.layout.Machines[machine].Name)
	case t.findOrder(id) != "":
		return t.findOrder(id)
	case start.Duration == never:
		return "its start hangs"
	case getAttemptDuration(service, start) < start.Duration:
		return fmt.Sprintf("its start takes %s and start_timeout is %s", start.Duration, service.StartTimeout)
	case !canSucceed(service, start):
		return "every attempt fails"
	case exceedsAttempts(service, int(max(start.Failures, t.instances[id].failureCount))):
		return fmt.Sprintf("its failed attempts reach max_attempts %d", service.MaxAttempts)
	case !t.canFormGroup(serviceID, shared):
		return t.describeGroup(serviceID)
	case t.instances[id].live && t.instances[id].isPremature:
		return t.describeBlocker(blocker{kind: blockerPrematureStart})
	case t.instances[id].live:
		return "its process runs and is not ready"
	default:
		return t.describeBlocker(t.explainBlocker(id, t.findLaunchBlocker(id, shared)))
	}
}
