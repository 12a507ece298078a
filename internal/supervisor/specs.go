package supervisor

import (
	"lumen/internal/region"
)

// specTable is immutable.
type specTable struct {
	specs          map[region.InstanceID]Spec
	directoryNames map[region.InstanceID]string
}

func (s *Supervisor) getSpecs() map[region.InstanceID]Spec { return s.specs.Load().specs }

func (s *Supervisor) storeSpecs(specs map[region.InstanceID]Spec) {
	s.specs.Store(&specTable{specs, nameInstanceDirectories(specs)})
}

// SetSpecs implements Runner.
func (s *Supervisor) SetSpecs(specs map[region.InstanceID]Spec) {
	s.storeSpecs(specs)
}
