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
	"lumen.example/lumen.git/internal/rehearsal/truth"
)

// instanceTracker turns the phases that attempts send into process events, adds the events that a
// process cannot send, and keeps the shared table current.
type instanceTracker struct {
	plan         *plan.Plan
	config       Config
	table        *ipc.Table // nil in MergeRecords
	record       history.Recorder
	live         region.InstanceTable[[]*liveAttempt]   // a wrong run has more than one
	hosts        map[region.InstanceID]region.MachineID // of the latest start of each replacement
	preparations map[region.InstanceID]*liveAttempt     // by the ID of the preparation
	dependencies dependencyState
	starts       *truth.Starts // nil unless fakes play a scenario with dependencies or capacities
	lookups      map[region.ServiceID][]region.ServiceID
}

type liveAttempt struct {
	grant       region.Grant
	machine     region.MachineID
	pid         int // 0 unless it is a fake
	startTime   clock.Instant
	isReady     bool
	hangCount   int
	failsProbes bool // as last recorded for a hang or a collapse
}

// newInstanceTracker writes the scenario to a new table.
func newInstanceTracker(compiled *plan.Plan, config Config, table *ipc.Table, record history.Recorder) *instanceTracker {
	t := &instanceTracker{plan: &plan.Plan{}, config: config, table: table, record: record, hosts: map[region.InstanceID]region.MachineID{}}
	t.preparations = map[region.InstanceID]*liveAttempt{}
	t.followPlan(compiled)
	for _, fault := range config.listPossibleFaults() {
		if fault.Action == scenario.HangInstance || fault.Action == scenario.KillInstance && config.Services == child.InlineServices {
			for _, id := range fault.SelectInstances(compiled.Services[fault.Service].Instances) {
				table.GetInstance(id).IsFaultTarget = true
			}
		}
	}
	if config.Services != child.RealServices {
		t.starts, t.lookups = truth.NewStarts(compiled, config.Scenario, config.Speed), config.Scenario.ListLookups()
		for _, row := range config.Scenario.Capacities {
			table.Services[row.Service].MayFailProbes = row.FailsProbes && compiled.Services[row.Service].Type != manifest.TypeOneshot
		}
	}
	for _, id := range config.HeldServices {
		table.Services[id].IsHeld.Store(true)
	}
	return t
}

// followPlan writes the rows that a later plan adds or reuses.
func (t *instanceTracker) followPlan(next *plan.Plan) {
	for id := range region.InstanceID(len(next.Instances)) {
		if next.HasSameInstance(t.plan, id) {
			continue
		}
		for _, attempt := range []region.InstanceID{id, id.PreparationID()} {
			if int(id) < t.plan.CountInstances() && t.table.GetState(attempt).Generation < next.BaseGeneration { // it is the former instance's
				t.table.SetState(region.InstanceState{Grant: region.Grant{Instance: attempt}}, next.Instances[id].Machine, 0)
			}
		}
		start, entry := t.config.Scenario.GetStart(next.Instances[id].Service, next.GetOrdinal(id), next.GetService(id).StartEstimate), t.table.GetInstance(id)
		entry.RemainingFailures.Store(start.Failures)
		entry.StartDuration = t.convertDuration(start.Duration)
		if start.PrepareDuration > 0 {
			t.table.GetInstance(id.PreparationID()).StartDuration = t.convertDuration(start.PrepareDuration)
		}
	}
	getQuorum := func(compiled *plan.Plan, id int) int32 {
		if id >= len(compiled.Services) || compiled.Services[id].StartTogether == manifest.TogetherNone {
			return 0
		}
		return int32(compiled.Services[id].MinReady)
	}
	for id := range next.Services {
		t.table.Services[id].MissingMembers.Add(getQuorum(next, id) - getQuorum(t.plan, id))
		if service := &next.Services[id]; service.Replace != manifest.ReplaceNever {
			start := t.config.Scenario.GetReplacementStart(region.ServiceID(id), service.StartEstimate)
			t.table.Services[id].ReplacementDuration, t.table.Services[id].ReplacementFailures = t.convertDuration(start.Duration), start.Failures
		}
	}
	t.plan = next
	t.live.Extend(len(next.Instances))
	t.followDependencies()
}

func (t *instanceTracker) convertDuration(duration time.Duration) ipc.Nanoseconds {
	if duration == scenario.Never {
		return ipc.Never
	}
	return ipc.Nanoseconds(t.config.Speed.ToClock(duration))
}

func (t *instanceTracker) getPlacement(id region.InstanceID) plan.Instance {
	if id.IsReplacement() {
		return t.plan.LocateInstance(id, t.hosts[id])
	}
	return t.plan.Instances[id]
}

// listHosted includes the replacements.
func (t *instanceTracker) listHosted(machine region.MachineID) []region.InstanceID {
	var replacements []region.InstanceID
	for id, host := range t.hosts {
		if host == machine {
			replacements = append(replacements, id)
		}
	}
	slices.Sort(replacements)
	return slices.Concat(t.plan.ListHostedInstances(machine), replacements)
}

func (t *instanceTracker) findAttempt(grant region.Grant) *liveAttempt {
	if grant.Instance.IsPreparation() {
		return t.preparations[grant.Instance]
	}
	for _, attempt := range *t.live.Get(grant.Instance) {
		if attempt.grant == grant {
			return attempt
		}
	}
	return nil
}

// applyPhase ignores a repeated phase other than PhaseStarting, and any phase of an attempt that has ended.
func (t *instanceTracker) applyPhase(now clock.Instant, state region.InstanceState, pid int) {
	if state.Instance.IsPreparation() {
		t.applyPreparationPhase(now, state, pid)
		return
	}
	attempt := t.findAttempt(state.Grant)
	switch phase := state.Phase; {
	case phase == region.PhaseStarting:
		attempt = &liveAttempt{grant: state.Grant, machine: t.getPlacement(state.Instance).Machine, pid: pid, startTime: now}
		live := t.live.Get(state.Instance)
		*live = append(*live, attempt)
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
	} else if !state.Phase.DrawsStartWatts() && t.plan.GetService(state.Instance.Original()).Warmup > 0 {
		// The observer ends each warmup by itself, but a real instance's agent started its timer earlier.
		t.recordEvent(now, history.ProcessWarm, attempt)
	}
	t.storeState(now, state)
	if t.starts != nil && state.Phase == region.PhaseStarting {
		t.launchModelled(now, state.Grant)
	} else if t.starts != nil && state.Phase.IsOpen() { // it may have become ready during a collapse
		t.recordProbeResult(now, attempt)
	}
}

// changeHangCount freezes (change 1) or resumes (change -1) a fake or inline attempt that has become ready.
func (t *instanceTracker) changeHangCount(now clock.Instant, grant region.Grant, change int) {
	attempt := t.findAttempt(grant)
	if attempt == nil {
		return
	}
	attempt.hangCount += change
	t.table.GetInstance(grant.Instance).IsHung.Store(attempt.hangCount > 0)
	t.setServing(now, grant.Instance, attempt.hangCount == 0)
	t.recordProbeResult(now, attempt)
}

// recordProbeResult records that a hang or a collapse has begun or ceased to fail the probes of a ready attempt.
func (t *instanceTracker) recordProbeResult(now clock.Instant, attempt *liveAttempt) {
	fails := attempt.hangCount > 0 || t.table.Services[t.plan.GetServiceID(attempt.grant.Instance)].FailsProbes.Load()
	if attempt.isReady && fails != attempt.failsProbes {
		attempt.failsProbes = fails
		t.recordEvent(now, map[bool]history.Kind{true: history.ProcessUnready, false: history.ProcessReady}[fails], attempt)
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
	live := t.live.Get(attempt.grant.Instance)
	*live = slices.DeleteFunc(*live, func(other *liveAttempt) bool { return other == attempt })
	if attempt.hangCount > 0 {
		t.table.GetInstance(attempt.grant.Instance).IsHung.Store(false)
	}
	t.recordEvent(now, history.ProcessExit, attempt)
}

// cutPower records the exits of a machine whose processes the drill has killed.
func (t *instanceTracker) cutPower(now clock.Instant, machine region.MachineID) {
	for _, instance := range t.listHosted(machine) {
		t.cutPreparation(now, instance)
		for live := t.live.Get(instance); len(*live) > 0; {
			t.endAttempt(now, (*live)[0])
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
	t.table.Services[t.plan.GetServiceID(state.Instance)].MissingMembers.Add(change)
	if t.starts != nil && state.Phase != region.PhaseStarting {
		t.starts.EndStart(now, state.Instance, t.plan.GetServiceID(state.Instance), state.Phase.IsReady())
	}
	t.setServing(now, state.Instance, state.Phase.IsReady() && !t.table.GetInstance(state.Instance).IsHung.Load())
	t.table.SetState(state, t.getPlacement(state.Instance).Machine, ipc.Nanoseconds(now))
}

func (t *instanceTracker) recordEvent(now clock.Instant, kind history.Kind, attempt *liveAttempt) {
	t.record(history.Event{
		Time: now, Kind: kind, Machine: attempt.machine, Service: t.plan.GetServiceID(attempt.grant.Instance), Index: t.plan.GetOrdinal(attempt.grant.Instance),
		Generation: attempt.grant.Generation,
	})
}
