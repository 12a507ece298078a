package manifest

import (
	"maps"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input"
)

// instanceID is the id of an instance, in lower case, within its service.
type instanceID struct {
	service int
	name    string
}

// readInstanceID gives value, if it is set, to the instances of a service from firstIndex on.
func (l *loader) readInstanceID(serviceID, firstIndex int, value input.Value) {
	service, key := &l.manifest.Services[serviceID], instanceID{serviceID, strings.ToLower(value.ParseName())}
	if key.name == "" || firstIndex == len(service.Instances) {
		return
	}
	if first, isDuplicate := l.instanceIDs[key]; isDuplicate {
		value.Reportf("duplicate id %.80q in service %.80q; first declared at %v", key.name, service.Name, first)
	} else if count := len(service.Instances) - firstIndex; count > 1 {
		value.Reportf(`id %.80q would name %d instances; give "*" no id`, key.name, count)
	}
	if service.InstanceIDs == nil {
		service.InstanceIDs = map[region.InstanceIndex]string{}
	}
	l.instanceIDs[key], service.InstanceIDs[region.InstanceIndex(firstIndex)] = value.Position(), key.name
}

// formerName is the renamed_from of a machine.
type formerName struct {
	name     string
	position Position
}

func (l *loader) readFormerName(value input.Value) {
	if name := value.ParseName(); name != "" {
		l.formerNames[region.MachineID(len(l.manifest.Machines))] = formerName{name, value.Position()}
	}
}

// checkFormerNames follows the last declaration of a machine.
func (l *loader) checkFormerNames() {
	successors := map[string]region.MachineID{}
	for _, id := range slices.Sorted(maps.Keys(l.formerNames)) {
		former := l.formerNames[id]
		if _, isDeclared := l.machineNames.Find(former.name); isDeclared {
			l.errors.Addf(former.position, "renamed_from %.80q names a machine that is still declared; remove renamed_from, or that machine", former.name)
		} else if other, isTaken := successors[strings.ToLower(former.name)]; isTaken {
			l.errors.Addf(former.position, "duplicate renamed_from %.80q; machine %.80q already has it", former.name, l.manifest.Machines[other].Name)
		}
		if l.manifest.FormerMachineNames == nil {
			l.manifest.FormerMachineNames = map[region.MachineID]string{}
		}
		successors[strings.ToLower(former.name)], l.manifest.FormerMachineNames[id] = id, former.name
	}
}

func (m *Manifest) hasInstanceIDs() bool {
	return slices.ContainsFunc(m.Services, func(service Service) bool { return len(service.InstanceIDs) > 0 })
}
