package supervisor

import (
	"maps"
	"reflect"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// specTable is immutable.
type specTable struct {
	specs             map[region.InstanceID]Spec
	ownDirectoryNames map[region.InstanceID]string
}

func (s *Supervisor) getSpecs() map[region.InstanceID]Spec { return s.specs.Load().specs }

func (s *Supervisor) storeSpecs(specs map[region.InstanceID]Spec) {
	s.specs.Store(&specTable{specs, nameOwnDirectories(specs)})
}

// SetSpecs implements Runner.
func (s *Supervisor) SetSpecs(specs map[region.InstanceID]Spec) {
	former := s.getSpecs()
	s.storeSpecs(specs)
	s.mutex.Lock()
	s.forgetReclaimed(former)
	s.resumeDescribedExternals()
	s.saveIdleExternals()
	observed := slices.Collect(maps.Keys(s.observations))
	s.mutex.Unlock()
	// An observed instance has no next attempt, so its new probe applies at once.
	s.Observe(slices.DeleteFunc(slices.Clone(observed), func(id region.InstanceID) bool {
		return !former[id].isSameInstance(specs[id]) || !reflect.DeepEqual(former[id].Probe, specs[id].Probe)
	}))
	s.Observe(observed)
}
