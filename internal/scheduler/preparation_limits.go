package scheduler

import (
	"math"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// keptDivisor selects the part of each headroom and start limit that preparations leave to the starts that are
// about to become eligible (journal/preparation.md).
const keptDivisor = 10

// mayHang reports whether nothing ends a preparation of the service that hangs.
func (s *trackedState) mayHang(service region.ServiceID) bool {
	return s.plan.Services[service].Prepare.Timeout == 0
}

type powerVerdict uint8

const (
	powerSpare   powerVerdict = iota
	powerBusy                 // it will be spare once the starts and preparations that are on time have finished
	powerAwaited              // like powerBusy, and the tasks with followsPreparations wait for it
	powerCapped               // they wait for it once preparations are below their share again
	powerRefused              // for this service only
)

// judgePreparationPower says whether a domain can spare the watts of the preparation of an instance.
//
// Those without a timeout take only the domain's surplus: what it can lose permanently while every order of starts still fits.
func (s *Scheduler) judgePreparationPower(id region.InstanceID, domain region.DomainID) powerVerdict {
	service, hasPrecedence := s.plan.Instances[id].Service, s.hasPrecedence(id)
	watts, budget, headroom := s.plan.Services[service].Prepare.Watts, s.state.GetBudget(domain), s.shares.getHeadroom(domain)
	surplus := budget - s.state.GetIdleDraw(domain) - s.demands[domain]
	needed := watts + headroom/keptDivisor
	switch {
	case region.Milliwatts(s.shares.stuck[domain])+needed > headroom:
		return powerRefused
	case !hasPrecedence && s.state.GetDraw(domain)+needed > budget:
		return powerBusy
	case s.mayHang(service) && watts > 0 && s.preparer.untimedWatts[domain]+watts > surplus:
		return powerRefused
	case s.exceedsPreparationShare(powerRequest{domain, watts}):
		return powerCapped
	case s.state.GetDraw(domain)+watts > budget:
		return powerAwaited
	default:
		return powerSpare
	}
}

// exceedsPreparationShare reports whether preparations alone would hold the kept part of the headroom.
func (s *Scheduler) exceedsPreparationShare(request powerRequest) bool {
	headroom := s.shares.getHeadroom(request.domain)
	return s.preparer.heldWatts[request.domain]+request.watts+headroom/keptDivisor > headroom
}

// countSpareUnits returns how many more preparations of a service a start limit admits. They leave at least one
// start free, and enough for any group. With a timeout they may take a limit of 1, or what a group needs.
func (s *Scheduler) countSpareUnits(service region.ServiceID, resource resourceID, limit, usedCount int) int64 {
	if limit == 0 {
		return math.MaxInt64
	}
	keptCount := max(1, int64(limit)/keptDivisor)
	if s.mayHang(service) {
		keptCount = max(keptCount, s.preparer.groupSizes[resource])
	} else if limit == 1 {
		keptCount = 0
	}
	return int64(limit-usedCount) - keptCount
}

// countSpareStarts is countSpareUnits for the max_starts of an instance's machine.
func (s *Scheduler) countSpareStarts(placement plan.Instance) int64 {
	resource := getMachineResource(s.plan, placement.Machine)
	return s.countSpareUnits(placement.Service, resource, s.plan.Machines[placement.Machine].MaxStarts, s.state.CountMachineStarts(placement.Machine))
}

// getOwnLimitResource names the max_starts of a service, which no claim does. It follows the machines.
func (s *trackedState) getOwnLimitResource(service region.ServiceID) resourceID {
	return resourceID(len(s.shares.stuck)) + resourceID(service)
}

func (s *Scheduler) canSpareServiceLimits(service region.ServiceID) bool {
	if s.countSpareUnits(service, s.getOwnLimitResource(service), s.plan.Services[service].MaxStarts, s.state.CountServiceStarts(service)) <= 0 {
		return false
	}
	for _, limit := range s.state.ListDependentLimits(service) {
		if s.countSpareUnits(service, getLimitResource(s.plan, limit), s.plan.GetDependentLimit(limit), s.state.CountLimitHolders(limit)) <= 0 {
			return false
		}
	}
	return true
}

func computeGroupSizes(s *Scheduler) map[resourceID]int64 {
	sizes := map[resourceID]int64{}
	for _, id := range s.plan.Order {
		service := &s.plan.Services[id]
		if service.StartTogether == manifest.TogetherNone {
			continue
		}
		memberCount := int64(service.MinReady)
		if service.StartTogether == manifest.TogetherAll {
			memberCount = int64(len(service.Instances))
		}
		counts := map[resourceID]int64{s.getOwnLimitResource(id): memberCount}
		for _, member := range service.Instances {
			for held := range s.shares.listClaims(member, startingCondition) {
				counts[held.resource]++
			}
		}
		for resource, count := range counts {
			sizes[resource] = max(sizes[resource], min(count, memberCount))
		}
	}
	return sizes
}
