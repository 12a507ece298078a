package measure

import (
	"fmt"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

// condition records when a measure's condition last changed.
type condition struct {
	holds, held bool
	since, end  time.Duration
}

func (c *condition) update(holds bool, now time.Duration) {
	if holds && !c.holds {
		c.held, c.since = true, now
	} else if c.holds && !holds {
		c.end = now
	}
	c.holds = holds
}

// serviceSet counts the services that one measure requires.
type serviceSet struct{ totalCount, readyCount int }

// isReady is false for an empty set, so that a region in which nothing can start is not serving at time 0.
func (s serviceSet) isReady() bool { return s.totalCount > 0 && s.readyCount == s.totalCount }

// visitServiceSets calls visit with each set that a service belongs to.
func (t *Tracker) visitServiceSets(id region.ServiceID, visit func(*serviceSet)) {
	if t.declaredGraph.Excluded[id] {
		return
	}
	visit(&t.admittedServices)
	if t.analysis.Reachable[id] {
		visit(&t.reachableServices)
	}
	if t.layout.Services[id].Priority == 0 {
		visit(&t.priority0Services)
	}
}

func (t *Tracker) updateConditions() {
	t.updateTime = t.now
	t.evaluateConditions()
}

// evaluateConditions dates each change at updateTime.
func (t *Tracker) evaluateConditions() {
	startable := t.analysis.StartableCount
	hasInstances := startable-t.pendingInstances >= countServingInstances(startable)
	t.progress.Settled = t.reachableServices.isReady() && hasInstances
	t.serving.update(t.admittedServices.isReady() && hasInstances, t.updateTime)
	t.settled.update(t.progress.Settled, t.updateTime)
	t.priority0.update(t.priority0Services.isReady(), t.updateTime)
	t.complete.update(startable > 0 && t.pendingInstances == 0 && t.collapsedCount == 0, t.updateTime)
}

func (t *Tracker) describeRemainder() string {
	text, lostCount := fmt.Sprintf("%d of %d startable instances are not ready", t.pendingInstances, t.analysis.StartableCount), 0
	for id := range region.InstanceID(t.layout.CountRows()) {
		if t.isPending(id) && t.isLost(t.layout.MachineOf[id]) {
			lostCount++
		}
	}
	if lostCount > 0 {
		text += fmt.Sprintf(", %d of them on machines with a permanent fault, which lumen status does not wait for", lostCount)
	}
	return text
}

// resolveTimes sets the times of result, and the reason for each that is nil or whose condition no longer holds.
func (t *Tracker) resolveTimes(result *Measures) {
	remainder := t.describeRemainder()
	resolveCondition := func(key string, state condition) *float64 {
		switch {
		case !state.held && t.analysis.StartableCount == 0:
			result.Reasons[key] = "no instance is startable"
			return nil
		case !state.held:
			result.Reasons[key] = "the condition never held: " + remainder
			return nil
		case !state.holds:
			result.Reasons[key] = fmt.Sprintf("the condition has not held since %.3f s: %s", state.end.Seconds(), remainder)
		}
		return new(ToSeconds(state.since))
	}
	resolveServices := func(key string, state condition, services serviceSet, qualifier string) *float64 {
		switch {
		case services.totalCount == 0:
			result.Reasons[key] = "there are no services " + qualifier
		case !services.isReady():
			result.Reasons[key] = fmt.Sprintf("%d of %d services %s are below min_ready", services.totalCount-services.readyCount, services.totalCount, qualifier)
		default:
			return resolveCondition(key, state)
		}
		return nil
	}
	result.ServingSeconds = resolveServices("serving_seconds", t.serving, t.admittedServices, "that are neither refused nor blocked")
	result.SettledSeconds = resolveServices("settled_seconds", t.settled, t.reachableServices, "that can start")
	result.Priority0Seconds = resolveServices("priority0_seconds", t.priority0, t.priority0Services, "of priority 0 that are neither refused nor blocked")
	result.CompleteSeconds = resolveCondition("complete_seconds", t.complete)
}

// WithdrawTimes removes the times that a run does not have once it has broken a promise.
func (m *Measures) WithdrawTimes() {
	m.ServingSeconds, m.SettledSeconds, m.Priority0Seconds = nil, nil, nil
	for _, key := range []string{"serving_seconds", "settled_seconds", "priority0_seconds"} {
		m.Reasons[key] = "the run broke a promise"
	}
}
