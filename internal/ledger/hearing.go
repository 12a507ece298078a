package ledger

import (
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
)

// A failover takes every machine from StatusHeard to StatusUnheard and back. Of all that is derived from a status, only
// ServiceCounts.HeardReady differs between the two, so these changes skip the accounting of updateMachine.

// forgetHearing makes every heard machine unheard, without visiting an instance.
func (s *State) forgetHearing() {
	for id := range s.machines {
		if machine := &s.machines[id]; machine.Status == StatusHeard {
			machine.Status, s.changes.Statuses = StatusUnheard, append(s.changes.Statuses, region.MachineID(id))
		}
	}
	for id := range s.services {
		if s.services[id].HeardReady != 0 {
			s.touchService(region.ServiceID(id)).HeardReady = 0
		}
	}
}

func (s *State) applyConfirmations(confirmations []Confirmation) {
	var heard []region.MachineID
	for _, confirmation := range confirmations {
		if !s.AcceptsConfirmation(confirmation) {
			continue
		}
		s.noteConfirmation(confirmation)
		id := confirmation.Machine
		if s.machines[id].Status == StatusUnheard {
			s.machines[id].Status, s.changes.Statuses, heard = StatusHeard, append(s.changes.Statuses, id), append(heard, id)
		} else {
			s.setMachineStatus(id, StatusHeard)
			s.endPresumedOff(id)
		}
		s.changes.Grantable = append(s.changes.Grantable, id)
	}
	if len(heard) > 0 {
		s.addHeardReady(heard)
	}
	if len(confirmations) > 0 {
		s.restoreFormerOutage()
	}
}

// addHeardReady counts the ready records of machines that were unheard. A failover's grants wait for this
// visit of every instance, which misses the CPU cache, so it uses several cores.
func (s *State) addHeardReady(machines []region.MachineID) {
	const machinesPerWorker = 4096
	for _, services := range parallel.Map(slices.Collect(slices.Chunk(machines, machinesPerWorker)), s.listReadyServices) {
		for _, service := range services {
			s.touchService(service).HeardReady++
		}
	}
}

// listReadyServices returns the service of each ready record on machines.
func (s *State) listReadyServices(machines []region.MachineID) (services []region.ServiceID) {
	appendReady := func(phase region.Phase, instance region.InstanceID) {
		if !phase.IsReady() {
			return
		}
		if placement := s.GetPlacement(instance); !placement.IsRemoved {
			services = append(services, placement.Service)
		}
	}
	for _, id := range machines {
		instances := s.plan.ListHostedInstances(id)
		column.Prefetch(s.instances, instances)
		column.Prefetch(s.plan.Instances, instances)
		for _, instance := range instances {
			appendReady(s.instances[instance].Phase, instance)
		}
		for _, replacement := range s.ListHostedReplacements(id) {
			appendReady(s.replacements[replacement].Phase, replacement)
		}
	}
	return services
}
