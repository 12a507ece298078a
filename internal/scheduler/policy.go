package scheduler

import (
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// Policy selects the order of starts. The admitted set, shares and groups apply under every policy.
// It implements the value of a command-line flag.
type Policy uint8

// All but PolicyDefault are references for comparison, and slower: see journal/start-order.md.
const (
	PolicyDefault Policy = iota
	PolicyBarrier
	PolicyEager
	PolicyCriticalPath
)

var policyNames = []string{"default", "barrier", "eager", "critical-path"}

// String returns the value of --policy.
func (p Policy) String() string { return policyNames[p] }

// Set parses the name of a policy.
func (p *Policy) Set(name string) error {
	index := slices.Index(policyNames, name)
	if index < 0 {
		return fmt.Errorf("expected one of %s", strings.Join(policyNames, ", "))
	}
	*p = Policy(index)
	return nil
}

// Type names the value in a flag's help text.
func (*Policy) Type() string { return "name" }

// task is the unit of ranking: the starts of one service.
type task struct {
	service region.ServiceID
	// A limit of 0 is none. The last task of a service has neither.
	activeLimit int32 // only until the service has this many active instances
	keptCount   int32 // only while more of its instances than this are idle
	// allowsBackfill lets the groups that directly follow a blocked group use the capacity that it waits for.
	allowsBackfill bool
	// followsPreparations gives preparations the power of the bottleneck before this task and all later ones.
	followsPreparations bool
	// phase is rollout.Task.Phase. Only the ranker reads it.
	phase int32
}

// ranker implements a Policy.
type ranker interface {
	// observeOpenGate is called on every node each time that a gate opens.
	observeOpenGate(service region.ServiceID)
	// rankTasks is called before each pass. tasks is valid only with hasChanged. An omitted service does not start.
	rankTasks(now clock.Instant) (tasks []task, hasChanged bool)
	// getDeadline returns when a pass is due without a change of the ledger.
	getDeadline() clock.Instant
}

func (s *Scheduler) newRanker(policy Policy) ranker {
	switch policy {
	case PolicyBarrier:
		return newBarrierRanker(s)
	case PolicyEager:
		return &eagerRanker{taskCounts: make([]int32, len(s.plan.Services))}
	case PolicyCriticalPath:
		ranked := &appendingRanker{}
		for _, service := range sortByRemainingPath(s.plan) {
			ranked.appendService(service)
		}
		return ranked
	default:
		return newAdaptiveRanker(s)
	}
}

// appendingRanker ranks whole services in the order of appendService.
type appendingRanker struct {
	tasks      []task
	hasChanged bool
}

func (r *appendingRanker) appendService(service region.ServiceID) {
	r.tasks, r.hasChanged = append(r.tasks, task{service: service}), true
}

func (r *appendingRanker) rankTasks(clock.Instant) (tasks []task, hasChanged bool) {
	hasChanged, r.hasChanged = r.hasChanged, false
	return r.tasks, hasChanged
}

func (*appendingRanker) observeOpenGate(region.ServiceID) {}
func (*appendingRanker) getDeadline() clock.Instant       { return clock.Never }

// eagerRanker serves the services in the order in which their gates last opened.
type eagerRanker struct {
	appendingRanker
	taskCounts []int32 // by service
}

func (r *eagerRanker) observeOpenGate(service region.ServiceID) {
	r.taskCounts[service]++
	r.appendService(service)
	if len(r.tasks) > 2*len(r.taskCounts) { // a follower never calls rankTasks
		r.removeOutdatedTasks()
	}
}

func (r *eagerRanker) rankTasks(now clock.Instant) (tasks []task, hasChanged bool) {
	if r.hasChanged {
		r.removeOutdatedTasks()
	}
	return r.appendingRanker.rankTasks(now)
}

// removeOutdatedTasks keeps the last task of each service.
func (r *eagerRanker) removeOutdatedTasks() {
	r.tasks = slices.DeleteFunc(r.tasks, func(ranked task) bool {
		isOutdated := r.taskCounts[ranked.service] > 1
		if isOutdated {
			r.taskCounts[ranked.service]--
		}
		return isOutdated
	})
}
