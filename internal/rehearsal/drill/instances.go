package drill

import (
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/ipc"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// instanceTracker turns the phases that attempts send into process events, adds the events that a
// process cannot send, and keeps the shared table current.
type instanceTracker struct {
	plan         *plan.Plan
	config       Config
	table        *ipc.Table // nil in MergeRecords
	record       history.Recorder
	live         [][]*liveAttempt // by region.InstanceID; a wrong run has more than one
	dependencies dependencyState
}

type liveAttempt struct {
	grant     region.Grant
	pid       int // 0 unless it is a fake
	startTime clock.Instant
	isReady   bool
	hangCount int
}

// newInstanceTracker writes the scenario to a new table.
func newInstanceTracker(compiled *plan.Plan, config Config, table *ipc.Table, record history.Recorder) *instanceTracker {
	t := &instanceTracker{plan: &plan.Plan{}, config: config, table: table, record: record}
	t.followPlan(compiled)
	for _, fault := range config.listPossibleFaults() {
		if fault.Action == scenario.HangInstance || fault.Action == scenario.KillInstance && config.Services == child.InlineServices {
			for _, id := range fault.SelectInstances(compiled.Services[fault.Service].Instances) {
				table.Instances[id].IsFaultTarget = true
			}
		}
	}
	for _, id := range config.HeldServices {
		table.Services[id].IsHeld.Store(true)
	}
	return t
}

// followPlan extends the table to a plan whose IDs extend those of the present one.
func (t *instanceTracker) followPlan(next *plan.Plan) {
	for id := region.InstanceID(len(t.live)); int(id) < len(next.Instances); id++ {
		start, entry := t.config.Scenario.GetStart(next.Instances[id].Service, next.GetOrdinal(id), next.GetService(id).StartEstimate), &t.table.Instances[id]
		entry.RemainingFailures.Store(start.Failures)
		duration := ipc.Never
		if start.Duration != scenario.Never {
			duration = ipc.Nanoseconds(t.config.Speed.ToClock(start.Duration))
		}
		entry.StartDuration = duration
	}
	getQuorum := func(compiled *plan.Plan, id int) int32 {
		if id >= len(compiled.Services) || compiled.Services[id].StartTogether == manifest.TogetherNone {
			return 0
		}
		return int32(compiled.Services[id].MinReady)
	}
	for id := range next.Services {
		t.table.Services[id].MissingMembers.Add(getQuorum(next, id) - getQuorum(t.plan, id))
	}
	t.plan, t.live = next, append(t.live, make([][]*liveAttempt, len(next.Instances)-len(t.live))...)
	t.followDependencies()
}

func (t *instanceTracker) findAttempt(grant region.Grant) *liveAttempt {
	for _, attempt := range t.live[grant.Instance] {
		if attempt.grant == grant {
			return attempt
		}
	}
	return nil
}

// applyPhase ignores a repeated phase other than PhaseStarting, and any phase of an attempt that has ended.
func (t *instanceTracker) applyPhase(now clock.Instant, state region.InstanceState, pid int) {
	attempt := t.findAttempt(state.Grant)
	switch phase := state.Phase; {
	case phase == region.PhaseStarting:
		attempt = &liveAttempt{grant: state.Grant, pid: pid, startTime: now}
		t.live[state.Instance] = append(t.live[state.Instance], attempt)
		t.recordEvent(now, history.ProcessStart, attempt)
	case attempt == nil || phase == region.PhaseAdopted:
		return
	case phase.IsReady() && !attempt.isReady:
		attempt.isReady = true
		t.recordEvent(now, history.ProcessReady, attempt)
	case phase.IsOpen() && !phase.IsReady() && attempt.isReady:
		attempt.isReady = false
		t.recordEvent(now, history.ProcessUnready, attempt)
	}
	if !state.Phase.IsOpen() {
		t.endAttempt(now, attempt)
	} else if !state.Phase.DrawsStartWatts() && t.plan.GetService(state.Instance).Warmup > 0 {
		// The observer ends each warmup by itself, but a real instance's agent started its timer earlier.
		t.recordEvent(now, history.ProcessWarm, attempt)
	}
	t.storeState(now, state)
}

// changeHangCount freezes (change 1) or resumes (change -1) a fake or inline attempt that has become ready.
func (t *instanceTracker) changeHangCount(now clock.Instant, grant region.Grant, change int) {
	attempt := t.findAttempt(grant)
	if attempt == nil {
		return
	}
	attempt.hangCount += change
	if isHung := attempt.hangCount > 0; t.table.Instances[grant.Instance].IsHung.Swap(isHung) != isHung {
		t.setServing(grant.Instance, !isHung)
		t.recordEvent(now, map[bool]history.Kind{true: history.ProcessUnready, false: history.ProcessReady}[isHung], attempt)
	}
}

// confirmExit accepts an agent's word that a fake has exited only if the kernel agrees.
func (t *instanceTracker) confirmExit(now clock.Instant, state region.InstanceState) {
	if attempt := t.findAttempt(state.Grant); attempt != nil && !isProcessAliveSince(attempt.pid, attempt.startTime) {
		t.applyPhase(now, state, 0)
	}
}

// IsProcessAlive reports whether pid exists and is no zombie.
func IsProcessAlive(pid int) bool { return isProcessAliveSince(pid, clock.Never) }

// isProcessAliveSince is false for a process that began after startTime, and so has reused the PID.
func isProcessAliveSince(pid int, startTime clock.Instant) bool {
	const tick = clock.Instant(10 * time.Millisecond) // USER_HZ is 100
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	return err == nil && stat.State != "Z" && stat.State != "X" && clock.Instant(stat.Starttime)*tick <= startTime
}

func (t *instanceTracker) endAttempt(now clock.Instant, attempt *liveAttempt) {
	live := &t.live[attempt.grant.Instance]
	*live = slices.DeleteFunc(*live, func(other *liveAttempt) bool { return other == attempt })
	if attempt.hangCount > 0 {
		t.table.Instances[attempt.grant.Instance].IsHung.Store(false)
	}
	t.recordEvent(now, history.ProcessExit, attempt)
}

// cutPower records the exits of a machine whose processes the drill has killed.
func (t *instanceTracker) cutPower(now clock.Instant, machine region.MachineID) {
	for _, instance := range t.plan.ListHostedInstances(machine) {
		for len(t.live[instance]) > 0 {
			t.endAttempt(now, t.live[instance][0])
		}
		t.storeState(now, region.InstanceState{Grant: region.Grant{Instance: instance}})
	}
}

func (t *instanceTracker) storeState(now clock.Instant, state region.InstanceState) {
	if t.table == nil {
		return
	}
	countMembers := func(phase region.Phase) int32 {
		if phase.IsOpen() || phase == region.PhaseCompleted {
			return 1
		}
		return 0
	}
	change := countMembers(t.table.GetState(state.Instance).Phase) - countMembers(state.Phase)
	t.table.Services[t.plan.Instances[state.Instance].Service].MissingMembers.Add(change)
	t.setServing(state.Instance, state.Phase.IsReady() && !t.table.Instances[state.Instance].IsHung.Load())
	t.table.SetState(state, ipc.Nanoseconds(now))
}

func (t *instanceTracker) recordEvent(now clock.Instant, kind history.Kind, attempt *liveAttempt) {
	instance := &t.plan.Instances[attempt.grant.Instance]
	t.record(history.Event{
		Time: now, Kind: kind, Machine: instance.Machine, Service: instance.Service, Index: t.plan.GetOrdinal(attempt.grant.Instance),
		Generation: attempt.grant.Generation,
	})
}
