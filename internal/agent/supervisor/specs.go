package supervisor

import (
	"maps"
	"reflect"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// specTable is immutable.
type specTable struct {
	specs     map[region.InstanceID]Spec
	portUsers map[uint16][]region.InstanceID // by the port of the instance or of its probe
}

func (s *Supervisor) getSpecs() map[region.InstanceID]Spec { return s.specs.Load().specs }

func (s *Supervisor) storeSpecs(specs map[region.InstanceID]Spec) (awaitScans func()) {
	portUsers := map[uint16][]region.InstanceID{}
	for id, spec := range specs {
		for _, port := range []uint16{spec.Port, spec.Probe.Port} {
			if port != 0 {
				portUsers[port] = append(portUsers[port], id)
			}
		}
	}
	awaitScans = s.directories.SetRequests(listDirectoryRequests(specs))
	s.specs.Store(&specTable{specs, portUsers})
	return awaitScans
}

// hasSameProbe compares the probe and all that the command of an exec probe gets.
func (s Spec) hasSameProbe(other Spec) bool {
	return s.IsSameInstance(other) && reflect.DeepEqual(s.Probe, other.Probe) && (s.Probe.Kind != manifest.ProbeExec ||
		maps.Equal(s.Env, other.Env) && s.User == other.User && s.WorkingDirectory == other.WorkingDirectory &&
			s.Index == other.Index && s.Peers == other.Peers && s.Type == other.Type)
}

// SetSpecs implements Runner.
func (s *Supervisor) SetSpecs(specs map[region.InstanceID]Spec) {
	former := s.getSpecs()
	s.storeSpecs(specs)
	s.mutex.Lock()
	s.forgetReclaimed(former)
	s.resumeDescribedExternals()
	s.saveIdleExternals()
	s.startStopBarriers()
	observed := slices.Collect(maps.Keys(s.observations))
	s.mutex.Unlock()
	// An observed instance has no next attempt, so its new probe applies at once.
	s.Observe(slices.DeleteFunc(slices.Clone(observed), func(id region.InstanceID) bool {
		return !former[id].hasSameProbe(specs[id])
	}))
	s.Observe(observed)
}
