package manifest

import (
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/manifest/input"
)

// NoteKind says whether a Note is a difference from what runs.
type NoteKind uint8

// The kinds of notes.
const (
	NoteTranslation NoteKind = iota // a declaration has no exact equivalent
	NoteSetAside                    // an item is invalid, or names one that does not exist
	NoteUnplaced                    // instances have no machine yet
)

// SetAsidef records a note of kind NoteSetAside.
func (i *Import) SetAsidef(position Position, format string, arguments ...any) {
	i.Notes = append(i.Notes, Note{Position: position, Message: fmt.Sprintf(format, arguments...), Kind: NoteSetAside})
}

// NoteUnplaced records instances that wait for their scheduler to choose a machine.
func (i *Import) NoteUnplaced(position Position, count int) {
	i.UnplacedCount += count
	i.Notes = append(i.Notes, Note{Position: position, Message: terminal.FormatQuantity(count, "pod") + " without a node", Kind: NoteUnplaced})
}

// FindPreviousService returns nil if Previous is nil or lacks the service.
func (i *Import) FindPreviousService(name string) *Service {
	if i.previousServices == nil && i.Previous != nil {
		i.previousServices = make(map[string]*Service, len(i.Previous.Services))
		for id := range i.Previous.Services {
			i.previousServices[strings.ToLower(i.Previous.Services[id].Name)] = &i.Previous.Services[id]
		}
	}
	return i.previousServices[strings.ToLower(input.ConvertName(name))]
}

func (i *Import) indexPreviousMachines() map[string]ImportedMachine {
	if i.Previous == nil {
		return nil
	}
	machines := make(map[string]ImportedMachine, len(i.Previous.Machines))
	for _, machine := range i.Previous.Machines {
		machines[machine.Name] = ImportedMachine{Name: machine.Name, Address: machine.Address, Domain: i.Previous.Domains[machine.Domain].Name}
	}
	return machines
}

// limitRunWatts sets aside an imported run_watts that exceeds the base file's start_watts.
func (m *merger) limitRunWatts(service *Service, record input.Record) {
	if startWatts := record.Get("start_watts").ParseWatts(service.RunWatts); startWatts < service.RunWatts && !record.Get("run_watts").IsSet() {
		m.setAsidef(service.Position, "run_watts %s of %s exceeds start_watts %s of %s, which applies instead", service.RunWatts, service.Name, startWatts, m.position.File)
		service.RunWatts = startWatts
	}
}

// raiseStartEstimate sets aside an imported start_estimate that is below the estimate of the base file's prepare.
func (m *merger) raiseStartEstimate(service *Service, record input.Record) {
	if value := record.Get("prepare"); value.IsSet() && !record.Get("start_estimate").IsSet() {
		prepare, _ := value.ParseRecord(prepareKeys...)
		if estimate := prepare.Get("estimate").ParseDuration(0); estimate > service.StartEstimate {
			m.setAsidef(service.Position, "start_estimate %s of %s is below the prepare estimate %s of %s, which applies instead",
				input.FormatDuration(service.StartEstimate), service.Name, input.FormatDuration(estimate), m.position.File)
			service.StartEstimate = estimate
		}
	}
}

// dropDefaultSupervisor sets aside the supervisor of service_defaults for a workload of which the base file makes a daemon or oneshot.
func (m *merger) dropDefaultSupervisor(service *Service, merged *mergedService) {
	if !service.Type.HasOtherSupervisor() && merged.record.Get("supervisor").IsSet() && !merged.entry.Get("supervisor").IsSet() {
		m.setAsidef(service.Position, "%s gets no supervisor, because %s has Lumen start a service with that name", service.Name, m.position.File)
		merged.record = merged.record.WithoutKey("supervisor")
	}
}

// dropEmptyServices sets aside the services without an instance, such as the base file's entry for a deleted
// workload. Their dependents would never start. No ID of a service may be in use yet.
func (m *merger) dropEmptyServices(services []mergedService) (kept []mergedService) {
	declared := m.manifest.Services
	m.manifest.Services, m.serviceNames = declared[:0], input.NewNameIndex("service")
	for id, service := range declared {
		if len(service.Instances) == 0 {
			m.setAsidef(service.Position, "%s has no instance, so it and the edges to it are left out", service.Name)
			continue
		}
		m.serviceNames.Add(service.Name)
		m.manifest.Services, kept = append(m.manifest.Services, service), append(kept, services[id])
	}
	return kept
}

// keepIndexes orders the instances of each unordered service as Previous does. Otherwise one move would renumber a whole service.
func (m *merger) keepIndexes(services []mergedService) {
	machineIDs := make([]int, len(m.imported.Previous.Machines))
	for formerID, machine := range m.imported.Previous.Machines {
		id, isDeclared := m.machineNames.Find(machine.Name)
		if !isDeclared {
			id = len(m.manifest.Machines)
		}
		machineIDs[formerID] = id
	}
	for id, merged := range services {
		service := &m.manifest.Services[id]
		if former := m.imported.FindPreviousService(service.Name); former != nil && merged.imported != nil && merged.imported.IsUnordered && service.InstanceIDs == nil {
			service.Instances = orderInstances(service.Instances, column.Map(former.Instances, func(instance Instance) Instance {
				return Instance{region.MachineID(machineIDs[instance.Machine]), instance.Port}
			}))
		}
	}
}

// orderInstances returns a permutation of instances in which each has its index of former, if that is still in range.
func orderInstances(instances, former []Instance) []Instance {
	if slices.Equal(instances, former) {
		return instances
	}
	remainingCounts := make(map[Instance]int, len(instances))
	for _, instance := range instances {
		remainingCounts[instance]++
	}
	ordered := make([]Instance, len(instances))
	var freeIndexes []int
	for index := range ordered {
		if index < len(former) && remainingCounts[former[index]] > 0 {
			ordered[index] = former[index]
			remainingCounts[former[index]]--
		} else {
			freeIndexes = append(freeIndexes, index)
		}
	}
	for _, instance := range instances {
		if len(freeIndexes) > 0 && remainingCounts[instance] > 0 {
			ordered[freeIndexes[0]], freeIndexes = instance, freeIndexes[1:]
			remainingCounts[instance]--
		}
	}
	return ordered
}
