package scheduler

import (
	"maps"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// callerRetryInterval is the wait of an unplanned caller for which a round has found no slot or no power.
const callerRetryInterval = 3 * time.Second

// callerRounds times addCallers. The zero value has a round due.
type callerRounds struct{ lastTime, nextTime clock.Instant }

func (r *callerRounds) observe(changes *ledger.Changes) {
	if changes.UnplannedCallersChanged {
		r.nextTime = min(r.nextTime, r.lastTime.Add(minRoundInterval))
	}
}

// addCallers creates an instance for each unplanned caller of a gated service with replace: always, in the
// order of priority. Like a replacement, it takes no power that a declared instance of that priority or a higher one needs.
func (s *Scheduler) addCallers(now clock.Instant) {
	if now < s.callerRounds.nextTime || len(s.replacer.commands.Creations) > 0 { // those have taken power that no powerRoom shows yet
		return
	}
	machines := s.listMachinesByCalledService()
	s.callerRounds = callerRounds{now, clock.Never}
	if len(machines) == 0 {
		return
	}
	s.callerRounds.nextTime = now.Add(callerRetryInterval)
	room, usedSlots := s.newPowerRoom(now), map[region.MachineID]int{}
	for _, id := range sortByPriority(s.plan, slices.Sorted(maps.Keys(machines))) {
		service, freeIDs := &s.plan.Services[id], s.newFreeIDSource(id)
		for _, machine := range machines[id] {
			domain, surplusCount := s.plan.Machines[machine].Domain, s.state.CountSurplusCallers(machine, id)
			for _, caller := range s.state.GetUnplannedCallers(machine) {
				if surplusCount <= 0 || usedSlots[machine] >= s.plan.Machines[machine].SpareSlots || !room.fits(domain, service.EffectivePriority, id, 0) {
					break
				}
				if caller.Service != service.Name {
					continue
				}
				if added, isFound := freeIDs(caller.Port); isFound && s.state.CanHost(machine, added.Original()) {
					room.take(domain, service.StartWatts)
					usedSlots[machine]++
					surplusCount--
					s.replacer.commands.Creations = append(s.replacer.commands.Creations, plan.Replacement{ID: added, Machine: machine})
				}
			}
		}
	}
}

// listMachinesByCalledService returns the machines with unplanned callers, for each service that may gain an instance.
func (s *trackedState) listMachinesByCalledService() map[region.ServiceID][]region.MachineID {
	machines := map[region.ServiceID][]region.MachineID{}
	for _, machine := range s.state.ListMachinesWithUnplannedCallers() {
		for _, caller := range s.state.GetUnplannedCallers(machine) {
			id, isDeclared := s.plan.FindService(caller.Service)
			if !isDeclared || s.plan.Services[id].Type != manifest.TypeGated || s.plan.Services[id].Replace != manifest.ReplaceAlways {
				continue
			}
			if listed := machines[id]; len(listed) == 0 || listed[len(listed)-1] != machine {
				machines[id] = append(listed, machine)
			}
		}
	}
	return machines
}

// newFreeIDSource returns a function that yields each unused replacement ID of a service once, with an original that fits callerPort.
func (s *trackedState) newFreeIDSource(service region.ServiceID) func(callerPort uint16) (region.InstanceID, bool) {
	originalsByPort, positions, isYielded := map[uint16][]region.InstanceID{}, map[uint16]int{}, map[region.InstanceID]bool{}
	return func(callerPort uint16) (region.InstanceID, bool) {
		originals, isListed := originalsByPort[callerPort]
		if !isListed {
			originals = slices.DeleteFunc(slices.Clone(s.plan.Services[service].Instances), func(id region.InstanceID) bool {
				return !manifest.FitsCallerPort(s.plan.Instances[id].Port, callerPort)
			})
			originalsByPort[callerPort] = originals
		}
		for position := positions[callerPort]; position < len(originals)*region.MaxReplacementNumber; position++ {
			id := region.NewReplacementID(originals[position%len(originals)], 1+position/len(originals))
			positions[callerPort] = position + 1
			if !s.state.HasReplacement(id) && !isYielded[id] {
				isYielded[id] = true
				return id, s.state.MayReplace(id.Original())
			}
		}
		return 0, false
	}
}

// judgeCallerNeed is judgeNeed for a gated service. An added instance lasts while it runs or a caller can use it, whatever min_ready is.
func (s *Scheduler) judgeCallerNeed(service region.ServiceID) {
	r := &s.replacer
	var pending []region.InstanceID
	for _, id := range s.state.ListServiceReplacements(service) {
		record, machine := s.state.GetInstance(id), s.state.GetPlacement(id).Machine
		isPossible := s.state.ReadySet().IsConfirmed(machine) && s.state.IsAdmissible(id)
		switch {
		case !s.state.CanRetire(id):
		case !isPossible || !record.HasCaller() && min(s.state.CountSurplusCallers(machine, service), s.state.CountSurplusCallersAtPort(machine, id.Original())) < 0:
			r.commands.Retirements = append(r.commands.Retirements, id)
		case record.HasCaller():
			pending = append(pending, id)
		}
	}
	r.waiting.SetTo(uint(service), len(pending) > 0)
	s.softEdges.setPendingReplacements(service, pending)
	s.needsPass = s.needsPass || len(pending) > 0
	r.needs[service] = (replacementNeed{pending: pending})
	if len(s.state.ListServiceReplacements(service)) == 0 {
		delete(r.needs, service)
	}
}
