// Package emulation decides what a launched instance does, according to a scenario. It is
// deterministic and does no I/O, so it runs under a virtual or a real clock.
package emulation

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/truth"
)

// Config holds an Emulator's inputs and outputs. The outputs must not call the Emulator.
type Config struct {
	Plan     *plan.Plan
	Scenario *scenario.Scenario
	Speed    clock.Speed
	// Record receives the Process events.
	Record history.Recorder
	// Report receives each phase after PhaseStarting, after its events. Kill reports nothing.
	Report func(region.InstanceState)
	// These are needed only if the scenario has dependencies or capacities. LookUp receives the request of a
	// starting process to its agent, and NoteFailingProbes each process that a collapse makes fail its probes.
	LookUp            func(grant region.Grant, dependency region.ServiceID)
	NoteFailingProbes func(region.Grant)
}

// Emulator holds the processes of a whole region for a whole run, because quorums span machines and
// failure counts span boots. It is not safe for concurrent use.
type Emulator struct {
	config            Config
	processes         region.InstanceTable[process]
	hosted            map[region.MachineID][]region.InstanceID // the replacements
	replacementStarts map[region.ServiceID]scenario.Start
	// memberCounts has the number of live or completed instances of each service.
	memberCounts          []int
	transientFailureCount int
	launchFaults          map[region.MachineID][]*scenario.Fault
	dependencies          dependencyTracker
	preparations          []preparation // by instance; empty until the first is launched
	timers                clock.Queue[timer]
	starts                *truth.Starts // nil unless the scenario has dependencies or capacities
}

type process struct {
	generation   region.Generation
	launchCount  uint32
	failureCount int32
	host         region.MachineID // of a replacement
	phase        region.Phase
	awaitsQuorum bool // its start duration has passed
	// awaitsDependency means that its start duration has passed, and a hard dependency is gone.
	awaitsDependency bool
	isForeign        bool  // the normal scheduler runs the instance
	hangCount        uint8 // of the active hangs
	isInCollapse     bool  // it fails its probes because its service has collapsed
}

type timer struct {
	instance    region.InstanceID
	launchCount uint32 // identifies the attempt
	kind        timerKind
}

type timerKind uint8

const (
	startFinished timerKind = iota
	startTimedOut
	warmupFinished
	probesFailed
	preparationFinished
	preparationTimedOut
)

// New returns an Emulator in which nothing runs.
func New(config Config) *Emulator {
	e := &Emulator{
		config:            config,
		launchFaults:      map[region.MachineID][]*scenario.Fault{},
		hosted:            map[region.MachineID][]region.InstanceID{},
		replacementStarts: map[region.ServiceID]scenario.Start{},
		memberCounts:      make([]int, len(config.Plan.Services)),
		starts:            truth.NewStarts(config.Plan, config.Scenario, config.Speed),
	}
	e.processes.Extend(len(config.Plan.Instances))
	e.dependencies.followPlan(config.Plan, nil)
	return e
}

// Launch starts an attempt. If the instance already has a process, the history shows two starts
// without an exit, and only the second process continues.
func (e *Emulator) Launch(now clock.Instant, grant region.Grant) {
	if grant.Instance.IsPreparation() {
		e.LaunchPreparation(now, grant, e.config.Plan.GetService(grant.Instance.Original()).Prepare.Timeout)
		return
	}
	process, service := e.processes.Get(grant.Instance), e.getService(grant.Instance)
	process.generation = grant.Generation
	process.launchCount++
	e.setPhase(now, grant.Instance, region.PhaseStarting, history.ProcessStart)
	if duration := e.delayStart(now, grant.Instance); !e.launchModelled(now, grant.Instance, duration) {
		e.setTimer(now, grant.Instance, startFinished, duration)
	}
	if service.StartTimeout > 0 {
		e.setTimer(now, grant.Instance, startTimedOut, service.StartTimeout)
	}
	if service.StartTogether != manifest.TogetherNone && e.countMembers(grant.Instance) == service.MinReady {
		e.releaseQuorum(now, e.GetPlacement(grant.Instance).Service)
	}
}

func (e *Emulator) releaseQuorum(now clock.Instant, service region.ServiceID) {
	for _, member := range e.config.Plan.ListServiceInstances(service) {
		if e.processes.Get(member).awaitsQuorum {
			e.finishStart(now, member)
		}
	}
}

// SetPlan continues under a successor of the plan. It must not change the type or warmup of a running service.
func (e *Emulator) SetPlan(now clock.Instant, next *plan.Plan) {
	reused := plan.ListReusedRows(e.config.Plan, next)
	for _, id := range reused.Instances {
		e.forgetInstance(now, id)
	}
	e.config.Plan = next
	e.processes.Extend(len(next.Instances))
	e.memberCounts = append(e.memberCounts, make([]int, len(next.Services)-len(e.memberCounts))...)
	e.dependencies.followPlan(next, reused.Services)
	if e.starts != nil {
		e.starts.FollowPlan(now, next)
	}
	for machine := range region.MachineID(len(next.Machines)) {
		for _, id := range e.ListHosted(machine) {
			if e.processes.Get(id).awaitsDependency {
				e.setTimer(now, id, startFinished, 0)
			}
		}
	}
	for id, count := range e.memberCounts {
		if count >= next.Services[id].MinReady {
			e.releaseQuorum(now, region.ServiceID(id))
		}
	}
}

// forgetInstance prepares an ID for another instance. The launch counts stay, so that no old timer applies.
func (e *Emulator) forgetInstance(now clock.Instant, id region.InstanceID) {
	e.Kill(now, id)
	*e.processes.Get(id) = process{launchCount: e.processes.Get(id).launchCount}
	for machine, replacements := range e.hosted {
		e.hosted[machine] = slices.DeleteFunc(replacements, func(replacement region.InstanceID) bool { return replacement.Original() == id })
	}
}

// Kill ends the process of instance, if it has one, as a power cut does. It also undoes the
// completion of a oneshot. The interrupted attempt does not count toward the scenario's failures.
func (e *Emulator) Kill(now clock.Instant, instance region.InstanceID) {
	e.killPreparation(now, instance)
	if e.processes.Get(instance).phase.IsOpen() {
		e.setPhase(now, instance, region.PhaseIdle, history.ProcessExit)
	} else {
		e.setPhase(now, instance, region.PhaseIdle)
	}
}

// GetState returns the last attempt of instance. Its phase is PhaseIdle if there was none since Kill.
func (e *Emulator) GetState(instance region.InstanceID) region.InstanceState {
	if instance.IsPreparation() {
		return e.getPreparationState(instance)
	}
	process := e.processes.Get(instance)
	return region.InstanceState{Grant: region.Grant{Instance: instance, Generation: process.generation}, Phase: process.phase}
}

// GetDeadline returns the time at which Advance next has work, or clock.Never.
func (e *Emulator) GetDeadline() clock.Instant {
	if e.starts != nil {
		return min(e.timers.GetDeadline(), e.starts.GetDeadline())
	}
	return e.timers.GetDeadline()
}

// Advance performs every phase change that is due by now. Their events carry the time now.
func (e *Emulator) Advance(now clock.Instant) {
	if e.starts != nil {
		e.applyEffects(now)
	}
	for e.timers.GetDeadline() <= now {
		expired := e.timers.Pop()
		switch process := e.processes.Get(expired.instance); {
		case expired.kind == preparationFinished || expired.kind == preparationTimedOut:
			e.expirePreparation(now, expired)
		case process.launchCount != expired.launchCount:
		case expired.kind == startFinished && process.phase == region.PhaseStarting:
			e.finishStart(now, expired.instance)
		case expired.kind == startTimedOut && process.phase == region.PhaseStarting:
			e.reportPhase(now, expired.instance, region.PhaseExited, history.ProcessExit)
		case expired.kind == warmupFinished && process.phase == region.PhaseWarming:
			e.reportPhase(now, expired.instance, region.PhaseRunning, history.ProcessWarm)
		case expired.kind == warmupFinished && process.phase == region.PhaseWarmingUnready:
			e.reportPhase(now, expired.instance, region.PhaseUnready, history.ProcessWarm)
		case expired.kind == probesFailed && process.failsProbes():
			e.reportProbeResult(now, expired.instance)
		}
	}
}

func (e *Emulator) finishStart(now clock.Instant, instance region.InstanceID) {
	process, service := e.processes.Get(instance), e.getService(instance)
	process.awaitsQuorum, process.awaitsDependency = false, false
	switch missing, isMissing := e.findMissingDependency(instance); {
	case process.failureCount < e.getStart(instance).Failures:
		process.failureCount++
		if e.getStart(instance).Failures != scenario.Always {
			e.transientFailureCount++
		}
		e.reportPhase(now, instance, region.PhaseExited, history.ProcessExit)
	case isMissing:
		process.awaitsDependency = true
		e.dependencies.waiters[missing] = append(e.dependencies.waiters[missing], instance)
	case service.StartTogether != manifest.TogetherNone && e.countMembers(instance) < service.MinReady:
		process.awaitsQuorum = true
	default:
		e.markReady(now, instance)
	}
}

func (e *Emulator) markReady(now clock.Instant, instance region.InstanceID) {
	switch service := e.getService(instance); {
	case service.Type == manifest.TypeOneshot:
		e.reportPhase(now, instance, region.PhaseCompleted, history.ProcessReady, history.ProcessExit)
	case e.dependencies.services[e.GetPlacement(instance).Service].failsProbes:
		e.markReadyInCollapse(now, instance)
	case service.Warmup > 0:
		e.setTimer(now, instance, warmupFinished, service.Warmup)
		e.reportPhase(now, instance, region.PhaseWarming, history.ProcessReady)
	default:
		e.reportPhase(now, instance, region.PhaseRunning, history.ProcessReady)
	}
}

func (e *Emulator) reportPhase(now clock.Instant, instance region.InstanceID, phase region.Phase, kinds ...history.Kind) {
	e.setPhase(now, instance, phase, kinds...)
	e.config.Report(e.GetState(instance))
}

// setPhase changes the phase of instance and records one event of each of kinds.
func (e *Emulator) setPhase(now clock.Instant, instance region.InstanceID, phase region.Phase, kinds ...history.Kind) {
	process, placement := e.processes.Get(instance), e.GetPlacement(instance)
	if isMember(process.phase) {
		e.memberCounts[placement.Service]--
	}
	if isMember(phase) {
		e.memberCounts[placement.Service]++
	}
	wasServing := process.isServing()
	process.phase, process.awaitsQuorum, process.awaitsDependency = phase, false, false
	if !phase.IsOpen() || phase == region.PhaseStarting {
		process.hangCount, process.isInCollapse = 0, false
	}
	if e.starts != nil && phase != region.PhaseStarting {
		e.starts.EndStart(now, instance, placement.Service, phase.IsReady() || phase.IsUnready())
	}
	e.updateServingCount(now, instance, wasServing)
	for _, kind := range kinds {
		e.config.Record.Record(history.Event{
			Time: now, Kind: kind, Machine: placement.Machine,
			Service: placement.Service, Index: e.config.Plan.GetOrdinal(instance), Generation: process.generation,
		})
	}
}

func isMember(phase region.Phase) bool { return phase.IsOpen() || phase == region.PhaseCompleted }

func (e *Emulator) countMembers(instance region.InstanceID) int {
	return e.memberCounts[e.GetPlacement(instance).Service]
}

func (e *Emulator) setTimer(now clock.Instant, instance region.InstanceID, kind timerKind, duration time.Duration) {
	if duration != scenario.Never {
		e.timers.Push(now.Add(e.config.Speed.ToClock(duration)), timer{instance, e.processes.Get(instance).launchCount, kind})
	}
}

func (e *Emulator) getStart(instance region.InstanceID) scenario.Start {
	placement := e.GetPlacement(instance)
	if instance.IsReplacement() {
		if _, isKnown := e.replacementStarts[placement.Service]; !isKnown {
			e.replacementStarts[placement.Service] = e.config.Scenario.GetReplacementStart(placement.Service, e.getService(instance).StartEstimate)
		}
		return e.replacementStarts[placement.Service]
	}
	return e.config.Scenario.GetStart(placement.Service, e.config.Plan.GetOrdinal(instance), e.getService(instance).StartEstimate)
}
