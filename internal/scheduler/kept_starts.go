package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// maxKeptServiceSize is the most instances of a service for which machines keep a start free. A larger
// one soon finds min_ready free starts anyway (journal/start-order.md).
const maxKeptServiceSize = 100

// keptStarts keeps one of a machine's max_starts free for a small service that priority 0 needs. Starts are
// not preempted, so each edge of its chain would otherwise wait for an unrelated start to finish.
type keptStarts struct {
	isCritical []bool                // by service
	instances  [][]region.InstanceID // by machine; nil under a reference policy
}

func newKeptStarts(s *Scheduler, isCritical []bool) keptStarts {
	kept := keptStarts{isCritical, make([][]region.InstanceID, len(s.plan.Machines))}
	for _, service := range s.plan.Order {
		if instances := s.plan.Services[service].Instances; isCritical[service] && len(instances) <= maxKeptServiceSize {
			for _, id := range instances {
				if machine := s.plan.Instances[id].Machine; s.plan.Machines[machine].MaxStarts > 1 {
					kept.instances[machine] = append(kept.instances[machine], id)
				}
			}
		}
	}
	return kept
}

// takesKeptStart reports whether an instance would take the start that its machine keeps free. A machine
// with an overdue or failing start keeps none, so the instance waits only for starts that are on time.
func (s *Scheduler) takesKeptStart(id region.InstanceID) bool {
	placement, kept := s.plan.Instances[id], &s.keptStarts
	if kept.instances == nil || len(kept.instances[placement.Machine]) == 0 || kept.isCritical[placement.Service] ||
		s.state.CountMachineStarts(placement.Machine) != s.plan.Machines[placement.Machine].MaxStarts-1 || s.hasUntimelyStart(s.wave.time, placement.Machine) {
		return false
	}
	return slices.ContainsFunc(kept.instances[placement.Machine], func(critical region.InstanceID) bool {
		tracked := &s.instances[critical]
		return tracked.isIdle() && tracked.failures == 0 && !isStoppedIdle(s.state, critical) && !needsOperator(s.state, critical) && !s.IsLeftOut(critical) &&
			!s.state.ReadySet().IsServiceReady(s.plan.Instances[critical].Service)
	})
}

// hasUntimelyStart includes replacements, and the holds of groups.
func (s *Scheduler) hasUntimelyStart(now clock.Instant, machine region.MachineID) bool {
	return s.shares.stuck[getMachineResource(s.plan, machine)] > 0 || s.failingStartCounts[machine] > 0 ||
		slices.ContainsFunc(s.state.ListHostedReplacements(machine), func(id region.InstanceID) bool {
			current := s.getCondition(now, id)
			return current.phase == region.PhaseStarting && !current.isTimely()
		})
}

// starvesNeighbor reports whether a crash loop would take its machine's last start from an instance that waits
// for a service-level limit. Beside a second crash loop in that limit, the two might never be free at once.
func (s *admissionState) starvesNeighbor(id region.InstanceID) bool {
	machine := s.plan.Instances[id].Machine
	if !s.instances[id].isFailing || s.state.CountMachineStarts(machine) != s.plan.Machines[machine].MaxStarts-1 {
		return false
	}
	return slices.ContainsFunc(s.plan.Machines[machine].Instances, func(neighbor region.InstanceID) bool {
		if tracked := &s.instances[neighbor]; !tracked.isIdle() || tracked.isFailing || s.IsLeftOut(neighbor) || !s.services[s.plan.Instances[neighbor].Service].isGateOpen {
			return false
		}
		// An overdue start may never release the limit.
		switch rejection := s.state.CheckStart(neighbor); rejection.Reason {
		case ledger.ReasonServiceLimit:
			return s.services[rejection.Service].overdueCount == 0
		case ledger.ReasonDependentLimit:
			return s.shares.stuck[getLimitResource(s.plan, rejection.Limit)] == 0
		default:
			return false
		}
	})
}
