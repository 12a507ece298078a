package rollout

import (
	"math"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

// passDivisor bounds the number of passes: the events within this fraction of the elapsed time share one.
const passDivisor = 256

type eventKind uint8

const (
	bootEvent eventKind = iota
	readyEvent
	warmEvent
)

type event struct {
	job, count int32
	kind       eventKind
	isUnproven bool
}

type resourceState struct {
	headroom, surge int64
	unproven        int64 // the surge of services that had no ready instance at the start
	closedPass      int   // the last pass in which a start waited for it, so that lower ranks did too
}

type serviceState struct {
	readyCount, activeCount, idleCount int
	waitCount                          int // of dependencies below min_ready
	firstJob                           int // of its idle jobs, the first with an unstarted unit
}

type jobState struct {
	idleCount, unreadyCount int
	waitCount               int // of jobs that it depends on, and for the boot
}

// runner plays orders on one model. Each run overwrites the state of the last.
type runner struct {
	*Model
	idleJobs  [][]int // by service
	shareKeys [][]int // by job and claim: an index into ownShares, equal for one service and resource
	stepCount int     // over all runs

	resources []resourceState
	services  []serviceState
	jobs      []jobState
	ownShares []int64
	events    clock.Queue[event]

	now          time.Duration
	passCount    int
	pendingHolds []int // resources that a blocked group closes, unless another group follows it
	unreadyCount int
	outcome      Outcome
}

func newRunner(model *Model) *runner {
	r := &runner{
		Model: model, idleJobs: make([][]int, len(model.Services)), shareKeys: make([][]int, len(model.Jobs)),
		resources: make([]resourceState, len(model.Capacities)), services: make([]serviceState, len(model.Services)), jobs: make([]jobState, len(model.Jobs)),
	}
	keys := map[[2]int]int{}
	for index, job := range model.Jobs {
		if job.State == Idle {
			r.idleJobs[job.Service] = append(r.idleJobs[job.Service], index)
		}
		for _, claim := range job.Claims {
			pair := [2]int{job.Service, claim.Resource}
			if _, found := keys[pair]; !found {
				keys[pair] = len(keys)
			}
			r.shareKeys[index] = append(r.shareKeys[index], keys[pair])
		}
	}
	r.ownShares = make([]int64, len(keys))
	return r
}

func (r *runner) resetState() {
	r.now, r.passCount, r.unreadyCount, r.outcome = 0, 0, 0, Outcome{}
	r.stepCount += len(r.Jobs) + len(r.Services)
	clear(r.jobs)
	clear(r.ownShares)
	for index, capacity := range r.Capacities {
		r.resources[index] = resourceState{headroom: capacity}
	}
	for index, service := range r.Services {
		r.services[index] = serviceState{readyCount: service.ReadyCount, activeCount: service.ReadyCount}
	}
	for _, service := range r.Services {
		for _, dependent := range service.Dependents {
			r.services[dependent].waitCount++
		}
	}
	for index := range r.Jobs {
		r.resetJob(index)
	}
}

func (r *runner) resetJob(index int) {
	job, state := &r.Jobs[index], &r.jobs[index]
	next := event{job: int32(index), count: int32(job.Count)}
	for _, dependent := range job.Dependents {
		r.jobs[dependent].waitCount++
	}
	if job.State == Warming {
		next.kind = warmEvent
		r.chargeUnits(next)
		r.events.Push(clock.Instant(job.Delay), next)
		return
	}
	state.idleCount, state.unreadyCount = job.Count, job.Count
	r.unreadyCount += job.Count * job.InstanceCount
	r.services[job.Service].idleCount += job.Count * job.InstanceCount
	if job.State == Starting {
		r.startUnits(index, job.Count, job.Delay)
	} else if job.Delay > 0 {
		state.waitCount++
		r.events.Push(clock.Instant(job.Delay), next)
	}
}

// playOrder predicts the outcome of order.
func (r *runner) playOrder(order []Task) Outcome {
	r.resetState()
	for r.runPass(order); r.events.GetDeadline() != clock.Never; r.runPass(order) {
		for end := r.events.GetDeadline() + r.events.GetDeadline()/passDivisor; r.events.GetDeadline() <= end; {
			r.now = time.Duration(r.events.GetDeadline())
			r.handleEvent(r.events.Pop())
		}
	}
	r.outcome.StalledCount = r.unreadyCount
	return r.outcome
}

func (r *runner) handleEvent(due event) {
	r.stepCount++
	job, state := &r.Jobs[due.job], &r.jobs[due.job]
	if due.kind == bootEvent {
		state.waitCount--
		return
	}
	for index, claim := range job.Claims {
		if claim.IsHeldInWarmup == (due.kind == warmEvent) {
			r.resources[claim.Resource].surge -= claim.Surge * int64(due.count)
		}
		if due.isUnproven {
			r.addUnproven(due, index, -1)
		}
	}
	if due.kind == warmEvent {
		return
	}
	r.events.Push(clock.Instant(r.now+r.Services[job.Service].Warmup), event{job: due.job, count: due.count, kind: warmEvent})
	state.unreadyCount -= int(due.count)
	if state.unreadyCount == 0 {
		for _, dependent := range job.Dependents {
			r.jobs[dependent].waitCount--
		}
	}
	r.countReady(job.Service, int(due.count)*job.InstanceCount)
}

func (r *runner) countReady(id, instanceCount int) {
	service, state := &r.Services[id], &r.services[id]
	if r.unreadyCount > r.SpareCount {
		r.outcome.Serving = r.now
	}
	r.unreadyCount, r.outcome.Complete = r.unreadyCount-instanceCount, r.now
	wasReady := state.readyCount >= service.MinReady
	state.readyCount += instanceCount
	if wasReady || state.readyCount < service.MinReady {
		return
	}
	r.outcome.Serving = r.now
	if service.IsCritical {
		r.outcome.Critical = r.now
	}
	for _, dependent := range service.Dependents {
		r.services[dependent].waitCount--
	}
}

func (r *runner) runPass(order []Task) {
	r.passCount++
	r.pendingHolds = r.pendingHolds[:0]
	r.stepCount += len(order) / 4
	for phase := r.findPhase(order); ; {
		for _, task := range order {
			if task.Phase <= phase && r.services[task.Service].waitCount == 0 && r.isUnfinished(task) {
				r.runTask(task)
			}
		}
		previous := phase
		phase = r.findPhase(order)
		if phase == previous {
			return
		}
	}
}

func (r *runner) isUnfinished(task Task) bool {
	state := &r.services[task.Service]
	return state.idleCount > task.KeptCount && (task.ActiveLimit == 0 || state.activeCount < task.ActiveLimit)
}

func (r *runner) findPhase(order []Task) int {
	phase := math.MaxInt
	for _, task := range order {
		if task.Phase < phase && r.isUnfinished(task) {
			phase = task.Phase
			if phase == 0 {
				break
			}
		}
	}
	return phase
}

func (r *runner) runTask(task Task) {
	state, jobs := &r.services[task.Service], r.idleJobs[task.Service]
	for r.jobs[jobs[state.firstJob]].idleCount == 0 {
		state.firstJob++
	}
	for _, index := range jobs[state.firstJob:] {
		job, instanceCount := &r.Jobs[index], state.idleCount-task.KeptCount
		if task.ActiveLimit > 0 {
			instanceCount = min(instanceCount, task.ActiveLimit-state.activeCount)
		}
		r.stepCount++
		if instanceCount <= 0 {
			return
		}
		if r.jobs[index].idleCount > 0 && r.jobs[index].waitCount == 0 {
			r.tryJob(index, min(instanceCount, r.jobs[index].idleCount), task.AllowsBackfill)
		}
		if job.IsGroup && r.jobs[index].idleCount > 0 {
			return // its other members follow it
		}
	}
}

// tryJob starts up to count units. If more would fit later, lower ranks wait for them.
func (r *runner) tryJob(index, count int, allowsBackfill bool) {
	job, blocker := &r.Jobs[index], -1
	if !job.IsGroup {
		for _, resource := range r.pendingHolds {
			r.resources[resource].closedPass = r.passCount
		}
		r.pendingHolds = r.pendingHolds[:0]
	}
	for position, claim := range job.Claims {
		resource, amount := &r.resources[claim.Resource], claim.Surge+claim.Steady
		if resource.closedPass == r.passCount || amount > resource.headroom {
			r.outcome.HasWaited = true
			return
		}
		if share := r.countShare(index, position); share < count {
			count, blocker, r.outcome.HasWaited = share, -1, true
		}
		if free := max(0, resource.headroom-resource.surge); free < amount*int64(count) {
			count, blocker, r.outcome.HasWaited = int(free/amount), claim.Resource, true
		}
	}
	if count > 0 {
		r.startUnits(index, count, r.Services[job.Service].Duration)
	}
	if blocker >= 0 && job.IsGroup && allowsBackfill {
		r.pendingHolds = append(r.pendingHolds, blocker)
	} else if blocker >= 0 {
		r.resources[blocker].closedPass = r.passCount
	}
}

// countShare returns how many more units the share of a service with no ready instance admits.
func (r *runner) countShare(index, position int) int {
	job := &r.Jobs[index]
	claim := &job.Claims[position]
	if !claim.IsShared || claim.Surge == 0 || r.services[job.Service].readyCount > 0 {
		return math.MaxInt
	}
	resource, own := &r.resources[claim.Resource], r.ownShares[r.shareKeys[index][position]]
	count := (3*(resource.headroom-resource.unproven+own) - 4*own + 3*claim.Steady) / (4*claim.Surge + 3*claim.Steady)
	if own == 0 {
		return int(max(1, count))
	}
	return int(max(0, count))
}

func (r *runner) startUnits(index, count int, duration time.Duration) {
	job := &r.Jobs[index]
	state := &r.services[job.Service]
	ready := event{job: int32(index), count: int32(count), kind: readyEvent, isUnproven: state.readyCount == 0}
	r.jobs[index].idleCount -= count
	state.idleCount -= count * job.InstanceCount
	state.activeCount += count * job.InstanceCount
	r.chargeUnits(ready)
	r.events.Push(clock.Instant(r.now+duration), ready)
}

// chargeUnits charges what the units hold until the event end.
func (r *runner) chargeUnits(end event) {
	for position, claim := range r.Jobs[end.job].Claims {
		if resource := &r.resources[claim.Resource]; claim.IsHeldInWarmup || end.kind == readyEvent {
			resource.surge += claim.Surge * int64(end.count)
			resource.headroom -= claim.Steady * int64(end.count)
		}
		if end.isUnproven {
			r.addUnproven(end, position, +1)
		}
	}
}

func (r *runner) addUnproven(units event, position int, sign int64) {
	claim := &r.Jobs[units.job].Claims[position]
	amount := sign * claim.Surge * int64(units.count)
	r.resources[claim.Resource].unproven += amount
	r.ownShares[r.shareKeys[units.job][position]] += amount
}
