package plansync

import (
	"slices"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan/analysis"
)

// dropConflictingPlacements sets aside new static pods whose probe another service's listener would pass, and reports whether there were any.
func dropConflictingPlacements(imported *manifest.Import, declared *manifest.Manifest, conflicts analysis.PortConflicts) bool {
	return slices.ContainsFunc(conflicts, func(conflict analysis.PortConflict) bool {
		return conflict.BothProbed && (dropNewPlacements(imported, declared, conflict.Service, conflict.OtherService, conflict.Port) ||
			dropNewPlacements(imported, declared, conflict.OtherService, conflict.Service, conflict.Port))
	})
}

// dropNewPlacements removes the imported service name from the machines of otherName, unless the active plan has it there.
func dropNewPlacements(imported *manifest.Import, declared *manifest.Manifest, name, otherName string, port uint16) (hasDropped bool) {
	index := slices.IndexFunc(imported.Services, func(service *manifest.ImportedService) bool { return service.Name == name })
	if index < 0 {
		return false
	}
	service, isEstablished, hasOther := imported.Services[index], markMachines(imported.Previous, name), markMachines(declared, otherName)
	service.Placements = slices.DeleteFunc(slices.Clone(service.Placements), func(placement manifest.Placement) bool {
		if isEstablished[placement.Machine] || !hasOther[placement.Machine] {
			return false
		}
		imported.SetAsidef(service.Position, "the instance of %s on %s is left out, because %s is probed at port %d too", name, placement.Machine, otherName, port)
		hasDropped = true
		return true
	})
	return hasDropped
}

// markMachines returns the names of the machines that have an instance of serviceName.
func markMachines(declared *manifest.Manifest, serviceName string) map[string]bool {
	hasInstance := map[string]bool{}
	if id := slices.IndexFunc(declared.Services, func(service manifest.Service) bool { return service.Name == serviceName }); id >= 0 {
		for _, instance := range declared.Services[id].Instances {
			hasInstance[declared.Machines[instance.Machine].Name] = true
		}
	}
	return hasInstance
}
