package scheduler

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/scheduler/rollout"
)

// assumedBootDelay is when a rollout expects the machines that have not returned.
const assumedBootDelay = 30 * time.Second

// modelBuilder describes the unfinished instances for rollouts. It leaves out failures, preparations, replacements and the start order.
type modelBuilder struct {
	*Scheduler
	now       clock.Instant
	model     rollout.Model
	resources map[resourceID]int
	localJobs map[localService][]int // the jobs that have yet to become ready
}

type localService struct {
	service region.ServiceID
	machine region.MachineID
}

func (s *Scheduler) buildModel(now clock.Instant, predicted *forecast) *rollout.Model {
	b := &modelBuilder{Scheduler: s, now: now, resources: map[resourceID]int{}, localJobs: map[localService][]int{}}
	b.model.Services = make([]rollout.Service, len(s.plan.Services))
	instanceCount := 0
	for _, id := range s.plan.Order {
		service := &s.plan.Services[id]
		b.model.Services[id] = rollout.Service{
			Duration: time.Duration(predicted.services[id].startSeconds * float64(time.Second)), Warmup: service.Warmup,
			ReadyCount: s.state.ReadySet().CountReady(id), MinReady: s.state.GetMinReady(id), IsCritical: service.Priority == 0,
		}
		for _, edgeID := range service.Dependencies {
			edge := s.plan.Edges[edgeID]
			if target := &b.model.Services[edge.To]; !edge.MachineScope && target.ReadyCount < target.MinReady && s.state.GetWaiver(edgeID) == ledger.NotWaived {
				target.Dependents = append(target.Dependents, int(id))
			}
		}
		b.addJobs(id)
		instanceCount += len(service.Instances)
	}
	for _, pair := range predicted.added {
		if s.isMissing(pair.Dependency) {
			b.model.Services[pair.Dependency].Dependents = append(b.model.Services[pair.Dependency].Dependents, int(pair.Service))
		}
	}
	b.model.SpareCount = instanceCount / 100
	return &b.model
}

// addJobs merges the idle instances of one machine, and the members that a group lacks.
func (b *modelBuilder) addJobs(id region.ServiceID) {
	service := &b.plan.Services[id]
	groupIndex, missingCount := -1, b.state.CountMissingMembers(id)
	if missingCount > 0 && service.StartTogether == manifest.TogetherAll {
		missingCount = len(service.Instances)
	}
	idleJobs := map[region.MachineID]int{}
	for _, instance := range service.Instances {
		machine := b.plan.Instances[instance].Machine
		job, isUnfinished := b.describeInstance(instance)
		index, hasIdleJob := idleJobs[machine]
		switch isMember := job.State == rollout.Idle && missingCount > 0; {
		case !isUnfinished:
			continue
		case job.State == rollout.Idle && hasIdleJob:
			b.model.Jobs[index].Count++
			continue
		case isMember && groupIndex >= 0:
			index, missingCount = groupIndex, missingCount-1
			mergeMember(&b.model.Jobs[index], job)
		case isMember:
			index, groupIndex, missingCount, job.IsGroup = len(b.model.Jobs), len(b.model.Jobs), missingCount-1, true
			b.model.Jobs = append(b.model.Jobs, job)
		default:
			index = len(b.model.Jobs)
			if job.State == rollout.Idle {
				idleJobs[machine] = index
			}
			b.model.Jobs = append(b.model.Jobs, job)
		}
		b.linkLocalJobs(localService{id, machine}, index)
	}
}

func mergeMember(group *rollout.Job, member rollout.Job) {
	group.InstanceCount, group.Delay = group.InstanceCount+1, max(group.Delay, member.Delay)
	for _, claim := range member.Claims {
		if index := slices.IndexFunc(group.Claims, func(other rollout.Claim) bool { return other.Resource == claim.Resource }); index >= 0 {
			group.Claims[index].Surge += claim.Surge
			group.Claims[index].Steady += claim.Steady
		} else {
			group.Claims = append(group.Claims, claim)
		}
	}
}

// linkLocalJobs makes a job wait for its dependencies with scope: machine.
func (b *modelBuilder) linkLocalJobs(local localService, index int) {
	if b.model.Jobs[index].State == rollout.Warming {
		return
	}
	b.localJobs[local] = append(b.localJobs[local], index)
	for _, edgeID := range b.plan.Services[local.service].Dependencies {
		if edge := b.plan.Edges[edgeID]; edge.MachineScope && b.state.GetWaiver(edgeID) == ledger.NotWaived {
			for _, target := range b.localJobs[localService{edge.To, local.machine}] {
				b.model.Jobs[target].Dependents = append(b.model.Jobs[target].Dependents, index)
			}
		}
	}
}

func (b *modelBuilder) describeInstance(id region.InstanceID) (job rollout.Job, isUnfinished bool) {
	tracked, serviceID := &b.instances[id], b.plan.Instances[id].Service
	if b.IsLeftOut(id) || tracked.isConfirmed && tracked.phase != region.PhaseIdle && !tracked.phase.DrawsStartWatts() {
		return job, false
	}
	modeled, age := &b.model.Services[serviceID], b.speed.ToScenario(b.now.Sub(b.preemption.startTimes[id]))
	job = rollout.Job{Service: int(serviceID), Count: 1, InstanceCount: 1}
	switch {
	case !tracked.isConfirmed:
		job.Delay = assumedBootDelay
	case tracked.phase == region.PhaseStarting:
		// The later a start is, the longer it is likely to take.
		job.State, job.Delay = rollout.Starting, max(modeled.Duration-age, (age-modeled.Duration)/2)
	case tracked.phase != region.PhaseIdle:
		job.State, job.Delay = rollout.Warming, max(0, min(modeled.Warmup, modeled.Duration+modeled.Warmup-age))
	}
	job.Claims = b.listModelClaims(id, tracked.phase != region.PhaseIdle)
	return job, true
}

// listModelClaims returns the claims of an instance. If isCharged, the headrooms already lack its run_watts, and get them back.
func (b *modelBuilder) listModelClaims(id region.InstanceID, isCharged bool) (claims []rollout.Claim) {
	serviceID, service := b.plan.Instances[id].Service, b.plan.GetService(id)
	for needed := range b.shares.listClaims(id, startingCondition) {
		claim := rollout.Claim{
			Resource: b.getResource(needed.resource, needed.capacity), Surge: needed.amount,
			IsShared: service.StartTogether == manifest.TogetherNone && !b.isSoleUser(serviceID, needed.resource),
		}
		switch needed.kind {
		case domainResource:
			claim.Steady, claim.IsHeldInWarmup = int64(service.GetSteadyWatts()), true
		case dependencyResource:
			claim.IsHeldInWarmup = manifest.DependentLimitID(needed.resource - getLimitResource(b.plan, 0)).IsLoad()
		}
		if isCharged {
			b.model.Capacities[claim.Resource] += claim.Steady
		}
		claims = append(claims, claim)
	}
	if service.MaxStarts > 0 {
		own := resourceID(len(b.shares.stuck)) + resourceID(serviceID)
		claims = append(claims, rollout.Claim{Resource: b.getResource(own, int64(service.MaxStarts)), Surge: 1})
	}
	return claims
}

func (b *modelBuilder) getResource(id resourceID, capacity int64) int {
	index, found := b.resources[id]
	if !found {
		index, b.resources[id] = len(b.model.Capacities), len(b.model.Capacities)
		b.model.Capacities = append(b.model.Capacities, capacity)
	}
	return index
}
