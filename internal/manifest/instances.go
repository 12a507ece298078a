package manifest

import (
	"cmp"
	"math"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input"
)

var instanceColumns = input.Columns{Required: []string{"service", "machine"}, Optional: []string{"port"}, Rare: []string{"id"}}

// readInstances adds the inline placements of each service's record, then the rows of file. It
// returns false if a service may have more instances than were read.
func (l *loader) readInstances(records []input.Record, file input.Value) bool {
	servicePorts := make([]uint16, len(records))
	for id, record := range records {
		servicePorts[id] = parsePort(record.Get("port"), 0)
		for entry := range record.Get("machines").ParseList() {
			if !l.addInlineInstance(id, entry, servicePorts[id]) {
				return false
			}
		}
	}
	columns := instanceColumns.WithNames(map[string]*input.NameIndex{"machine": l.machineNames})
	return file.ReadTable(columns, func(row input.Record) bool {
		port := parsePort(row.Get("port"), 0)
		id, ok := l.serviceNames.Resolve(row.Get("service"))
		if !ok {
			l.machineNames.Resolve(row.Get("machine"))
			return true
		}
		return l.addInstance(id, row.Get("machine"), cmp.Or(port, servicePorts[id]), row.Get("id"))
	})
}

// addInlineInstance takes a machine's name, or a mapping with the columns of instances_file other than service.
func (l *loader) addInlineInstance(serviceID int, entry input.Value, servicePort uint16) bool {
	if !entry.IsMapping() {
		return l.addInstance(serviceID, entry, servicePort, input.Value{})
	}
	record, _ := entry.ParseRecord(instanceColumns.ListNames()[1:]...)
	return l.addInstance(serviceID, record.Get("machine"), parsePort(record.Get("port"), servicePort), record.Get("id"))
}

// resolveMachines returns the range of IDs that a name stands for. In a base file, "*" is every machine. An unknown machine
// that is an error still counts, so that a misspelled name causes no second error about min_ready.
func (l *loader) resolveMachines(name input.Value) (first, end region.MachineID) {
	if l.isImport && name.IsKeyword("*") {
		return 0, region.MachineID(len(l.manifest.Machines))
	}
	id, isKnown := l.machineNames.Resolve(name)
	if !isKnown && l.setAsidef != nil {
		return 0, 0
	}
	return region.MachineID(id), region.MachineID(id + 1)
}

// addInstance returns false past MaxInstances.
func (l *loader) addInstance(serviceID int, machineName input.Value, port uint16, id input.Value) bool {
	service := &l.manifest.Services[serviceID]
	firstIndex := len(service.Instances)
	for machine, end := l.resolveMachines(machineName); machine < end; machine++ {
		service.Instances = append(service.Instances, Instance{Machine: machine, Port: port})
		l.instanceCount++
	}
	if id.IsSet() {
		l.readInstanceID(serviceID, firstIndex, id)
	}
	return l.checkCount(machineName.Position(), "instances", l.instanceCount, MaxInstances)
}

// parsePort treats 0 as not set, as serializers of typed structures write it.
func parsePort(value input.Value, fallback uint16) uint16 {
	return cmp.Or(uint16(value.ParseInteger(0, math.MaxUint16, 0)), fallback)
}
