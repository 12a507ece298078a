package ledger

import (
	"lumen.example/lumen.git/internal/base/column"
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

// hearMachine makes an unheard machine heard.
func (s *State) hearMachine(id region.MachineID) {
	countReady := func(phase region.Phase, instance region.InstanceID) {
		if !phase.IsReady() {
			return
		}
		if placement := s.GetPlacement(instance); !placement.IsRemoved {
			s.touchService(placement.Service).HeardReady++
		}
	}
	instances := s.plan.ListHostedInstances(id)
	column.Prefetch(s.instances, instances)
	column.Prefetch(s.plan.Instances, instances)
	for _, instance := range instances {
		countReady(s.instances[instance].Phase, instance)
	}
	for _, replacement := range s.ListHostedReplacements(id) {
		countReady(s.replacements[replacement].Phase, replacement)
	}
	s.machines[id].Status = StatusHeard
}
