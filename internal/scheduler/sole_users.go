package scheduler

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// The values of soleUsers.byResource that are no service.
const (
	noUser       = ^region.ServiceID(0)
	severalUsers = noUser - 1
)

// soleUsers finds the budgets and limits of dependencies of which a service need leave no share, because every other
// service that has yet to start there waits for it by hard edges.
type soleUsers struct {
	throttle
	byResource []region.ServiceID // of domains and dependencies
}

// isSoleUser judges a machine by its domain, and by its own instances.
func (s *Scheduler) isSoleUser(service region.ServiceID, resource resourceID) bool {
	if s.wave.soleUsers.byResource == nil { // a search for preemptions can precede the first pass
		s.wave.soleUsers.byResource = s.findSoleUsers()
	}
	users := s.wave.soleUsers.byResource
	if int(resource) < len(users) {
		return users[resource] == service
	}
	machine := &s.plan.Machines[int(resource)-len(users)]
	isOtherUser := func(id region.InstanceID) bool {
		return s.plan.Instances[id].Service != service && !s.instances[id].isFinished()
	}
	return users[machine.Domain] == service || len(machine.Instances) <= maxScanLength && !slices.ContainsFunc(machine.Instances, isOtherUser)
}

// updateSoleUsers precedes a pass.
func (s *Scheduler) updateSoleUsers(now clock.Instant) {
	sole := &s.wave.soleUsers
	isDue := sole.takeTurn(now, len(s.candidates.cells)+4*len(s.plan.Edges))
	if !isDue && sole.byResource != nil {
		return
	}
	users := s.findSoleUsers()
	s.resumeNewSoleUsers(sole.byResource, users)
	sole.byResource = users
}

func (s *Scheduler) findSoleUsers() []region.ServiceID {
	users := slices.Repeat([]region.ServiceID{noUser}, len(s.plan.Domains)+s.plan.CountDependentLimits())
	dependents, sharedDomainCount := map[region.ServiceID]*bitset.BitSet{}, 0
	addUser := func(resource int, id region.ServiceID) {
		switch first := users[resource]; first {
		case noUser:
			users[resource] = id
		case id, severalUsers:
		default:
			if dependents[first] == nil {
				dependents[first] = s.markHardDependents(first)
			}
			if !dependents[first].Test(uint(id)) {
				users[resource] = severalUsers
				sharedDomainCount += int(countChange(false, resource < len(s.plan.Domains)))
			}
		}
	}
	for _, id := range s.plan.Order {
		// A dead machine must not count for ever against a service that is ready without it.
		if s.services[id].idleCount+s.services[id].startingCount == 0 && s.state.ReadySet().IsServiceReady(id) {
			continue
		}
		for _, used := range s.candidates.cells[s.candidates.services[id].firstCell:s.candidates.services[id].endCell] {
			if sharedDomainCount == len(s.plan.Domains) {
				break
			}
			for _, domain := range s.plan.Domains[used.domain].Path {
				addUser(int(domain), id)
			}
		}
		for _, limit := range s.state.ListDependentLimits(id) {
			addUser(int(getLimitResource(s.plan, limit)), id)
		}
	}
	return users
}

// resumeNewSoleUsers unparks the instances that waited for a share which they no longer need to leave.
func (s *Scheduler) resumeNewSoleUsers(previous, users []region.ServiceID) {
	for resource, former := range previous {
		if user := users[resource]; user != former && s.parking.unjudged.Test(uint(user)) {
			s.resumeUnjudged(user)
		}
	}
}

// markHardDependents returns the services that cannot start before root is ready.
func (s *trackedState) markHardDependents(root region.ServiceID) *bitset.BitSet {
	isMarked := &bitset.BitSet{}
	for queue := []region.ServiceID{root}; len(queue) > 0; queue = queue[1:] {
		for _, edgeID := range s.plan.Services[queue[0]].Dependents {
			if edge := s.plan.Edges[edgeID]; !edge.Soft && !edge.MachineScope && !isMarked.Test(uint(edge.From)) && !s.state.ReadySet().IsServiceReady(edge.To) {
				isMarked.Set(uint(edge.From))
				queue = append(queue, edge.From)
			}
		}
	}
	return isMarked
}
