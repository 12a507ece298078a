package ledger

import (
	"fmt"
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// loweredMinReady is a min_ready below the declared one. It ends at a handover, when a later recovery
// begins, or when a plan changes the declared value (journal/decisions.md).
type loweredMinReady struct {
	count int
	index region.LedgerIndex // of its control
}

// GetMinReady returns the min_ready that the gates of a service's dependents use.
func (s *State) GetMinReady(id region.ServiceID) int { return s.ready.GetMinReady(id) }

// ListLoweredServices returns the services whose min_ready an operator has lowered.
func (r *records) ListLoweredServices() []region.ServiceID {
	return slices.Sorted(maps.Keys(r.lowered))
}

func (s *State) checkMinReady(control *Control) error {
	switch service := &s.plan.Services[control.Target.ID]; {
	case service.Admission != plan.Admitted:
		return fmt.Errorf("%s is removed, or on or behind a cycle of hard edges; change the manifest and run lumen apply", service.Name)
	case service.StartTogether != manifest.TogetherNone:
		return fmt.Errorf("%s has start_together, so its min_ready is its quorum; reconfigure its members, change the manifest and run lumen apply", service.Name)
	case control.MinReady < 1 || control.MinReady > service.MinReady:
		return fmt.Errorf("min_ready %d of %s is outside 1 to the declared %d", control.MinReady, service.Name, service.MinReady)
	default:
		return s.checkSupervising(control)
	}
}

func (s *State) applyMinReady(control *Control) {
	s.setMinReady(region.ServiceID(control.Target.ID), control.MinReady)
}

func (s *State) setMinReady(id region.ServiceID, count int) {
	lowered := map[region.ServiceID]loweredMinReady{}
	maps.Copy(lowered, s.lowered)
	lowered[id] = (loweredMinReady{count, s.index})
	if count == s.plan.Services[id].MinReady {
		delete(lowered, id)
	}
	s.lowered = lowered
	s.deriveMinReady(id)
	s.changes.MinReadies = append(s.changes.MinReadies, id)
}

func (s *State) deriveMinReady(id region.ServiceID) {
	s.ready.SetLoweredMinReady(id, s.lowered[id].count)
	s.touchService(id)
}

// restoreMinReadies ends each lowering whose control precedes endIndex.
func (s *State) restoreMinReadies(endIndex region.LedgerIndex) {
	for _, id := range s.ListLoweredServices() {
		if s.lowered[id].index < endIndex {
			s.setMinReady(id, s.plan.Services[id].MinReady)
		}
	}
}

func (s *State) carryMinReadies(next *plan.Plan) map[region.ServiceID]loweredMinReady {
	carried := maps.Clone(s.lowered)
	maps.DeleteFunc(carried, func(id region.ServiceID, _ loweredMinReady) bool {
		service := &next.Services[id]
		return service.MinReady != s.plan.Services[id].MinReady || service.StartTogether != manifest.TogetherNone || service.Admission != plan.Admitted
	})
	return carried
}

func (r *records) encodeMinReadies() (messages []*lumenpb.LoweredMinReady) {
	for _, id := range r.ListLoweredServices() {
		messages = append(messages, &lumenpb.LoweredMinReady{Service: uint32(id), Count: uint32(r.lowered[id].count), Index: uint64(r.lowered[id].index)})
	}
	return messages
}

func decodeMinReadies(compiled *plan.Plan, messages []*lumenpb.LoweredMinReady) (map[region.ServiceID]loweredMinReady, error) {
	lowered := map[region.ServiceID]loweredMinReady{}
	for _, message := range messages {
		if int(message.Service) >= len(compiled.Services) || message.Count == 0 || int(message.Count) >= compiled.Services[message.Service].MinReady {
			return nil, errOutsidePlan
		}
		lowered[region.ServiceID(message.Service)] = loweredMinReady{int(message.Count), region.LedgerIndex(message.Index)}
	}
	return lowered, nil
}
