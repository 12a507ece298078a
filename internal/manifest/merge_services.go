package manifest

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input"
)

// mergedService is an imported service, an entry of the base file, or both.
type mergedService struct {
	imported *ImportedService // nil for a service of the base file alone
	// entry has the base file's keys for this service, and record also those of service_defaults.
	entry, record input.Record
	// isSeparate means that the imported pods are not the entry's instances.
	isSeparate bool
}

// mergeServices returns the names that a dependency can have: each service, then the orchestrator.
func (m *merger) mergeServices() *input.NameIndex {
	services := m.matchServices()
	m.isImport = true
	entries := make([]input.Record, len(services))
	for id, merged := range services {
		entries[id] = merged.entry
	}
	hasAllInstances := m.readInstances(entries, m.document.Get("instances_file"))
	for id := range services {
		service, merged := &m.manifest.Services[id], &services[id]
		if !m.imported.IsPerHost {
			m.separateFromWorkload(service, merged)
			adaptToCommand(service, merged.record)
		}
		if m.imported.Previous != nil {
			m.limitRunWatts(service, merged.record)
		}
		service.Policy, service.Launch = parsePolicy(merged.record, service.Policy), overrideLaunch(service.Launch, merged.record)
		if service.Type != TypeGated {
			service.Launch.Probe.IsFromPod, service.OwnerKind = false, ""
		}
		if merged.imported != nil && merged.imported.Type == TypeGated && !merged.isSeparate {
			mapProbePorts(service, merged)
		}
		if m.imported.Previous != nil && merged.imported != nil {
			m.raiseStartEstimate(service, merged.record)
			m.dropDefaultSupervisor(service, merged)
		}
	}
	for id, merged := range services {
		m.placeService(&m.manifest.Services[id], merged)
	}
	if m.imported.Previous != nil {
		services = m.dropEmptyServices(services)
		m.keepIndexes(services)
	}
	dependencyNames := input.NewNameIndex("service")
	dependencyNames.ReportUnknown = m.setAsidef
	for id := range services {
		dependencyNames.Add(m.manifest.Services[id].Name)
	}
	dependencyNames.Add(OrchestratorName)
	m.checkCount(m.position, "services", len(services), MaxServices)
	for id, merged := range services {
		service := &m.manifest.Services[id]
		m.completeService(service, merged.record, dependencyNames, hasAllInstances)
		if merged.imported != nil {
			m.addImportedDependencies(service, merged)
			if !merged.record.Get("min_ready").IsSet() {
				service.MinReady = max(service.MinReady, min(merged.imported.ReplicaCount, len(service.Instances)))
			}
		}
	}
	records := make([]input.Record, len(services))
	for id, merged := range services {
		records[id] = merged.record
	}
	m.checkReplacePolicies(records)
	m.readUnreadyTimeouts(records)
	return dependencyNames
}

// matchServices declares the imported services that are not omitted, then those of the base file alone.
func (m *merger) matchServices() (services []mergedService) {
	defaults := m.readDefaults("service_defaults", slices.DeleteFunc(slices.Clone(serviceKeys), func(key string) bool {
		return key == "name" || key == "depends_on"
	})...)
	kept := m.listKeptServices()
	if m.imported.Complete != nil {
		m.imported.Complete(kept)
	}
	for _, imported := range kept {
		m.serviceNames.Add(imported.Name)
		services = append(services, mergedService{imported: imported, entry: input.NewEmptyRecord(m.position.File, &m.errors), record: defaults})
		m.manifest.Services = append(m.manifest.Services,
			Service{Name: imported.Name, Policy: imported.Policy, Launch: imported.Launch, Position: imported.Position})
	}
	entryNames := input.NewNameIndex("service")
	for item := range m.document.Get("services").ParseList() {
		entry, ok := item.ParseRecord(append(slices.Clone(serviceKeys), "drop_dependencies")...)
		if !ok {
			continue
		}
		name := declareService(entryNames, entry)
		if id, isImported := m.serviceNames.Find(name); isImported {
			services[id].entry, services[id].record = entry, entry.WithDefaults(defaults)
			continue
		}
		m.serviceNames.Add(name)
		services = append(services, mergedService{entry: entry, record: entry})
		m.manifest.Services = append(m.manifest.Services,
			Service{Name: name, Policy: NewPolicy(), Launch: Launch{Probe: NewProbe(ProbeDefault)}, Position: entry.Position()})
	}
	return services
}

func (m *merger) listKeptServices() []*ImportedService {
	kept := slices.Clone(m.imported.Services)
	for item := range m.document.Get("omit").ParseList() {
		pattern, count := strings.ToLower(item.ParseText()), len(kept)
		if _, err := path.Match(pattern, ""); err != nil {
			item.ReportInvalid("a name, or a pattern with * and ?")
		}
		kept = slices.DeleteFunc(kept, func(service *ImportedService) bool {
			isMatch, _ := path.Match(pattern, strings.ToLower(service.Name))
			return isMatch
		})
		if len(kept) == count {
			m.imported.AddNotef(item.Position(), "omit %q matches no imported service", pattern)
		}
	}
	return kept
}

// separateFromWorkload handles an entry that is a service by itself, with instances and a command or type. Pods that only
// share its name prove nothing about its data or its readiness. service has only the instances of the base file.
func (m *merger) separateFromWorkload(service *Service, merged *mergedService) {
	hasCommand, declaredType := merged.entry.Get("command").IsSet(), merged.entry.Get("type")
	if merged.imported == nil || len(service.Instances) == 0 || !hasCommand && !declaredType.IsSet() {
		return
	}
	isSupervised := !hasCommand && (declaredType.IsKeyword(serviceTypeNames[TypeGated]) || declaredType.IsKeyword(serviceTypeNames[TypeExternal]))
	if isSupervised && m.mayHavePodAtInstance(service, merged.imported) {
		// An external instance never calls lumen wait, so nothing tells a unit from a pod that is not static.
		if declaredType.IsKeyword(serviceTypeNames[TypeGated]) || merged.imported.Type != TypeGated || merged.entry.Get("probe").IsSet() {
			return
		} else if m.imported.Previous == nil {
			declaredType.Reportf("external service %.80q cannot be told from the workload with that name; give it a probe, or rename one of them", service.Name)
		}
	}
	service.Replace, merged.isSeparate = ReplaceNever, true
	if !merged.imported.Type.HasOtherSupervisor() { // an entity of a catalog, which has nothing else from its pods
		if merged.imported.Replace != ReplaceNever {
			m.imported.AddNotef(service.Position, "%s gets no replace from its pods, because %s gives it other instances", service.Name, m.position.File)
		}
		return
	}
	m.imported.SetAsidef(service.Position, "%s gets no supervisor, probe or replace from its workload or service_defaults, because %s declares another service with that name",
		service.Name, m.position.File)
	service.Launch.Probe, service.OwnerKind = NewProbe(ProbeDefault), ""
	for _, key := range []string{"supervisor", "probe", "replace"} {
		if !merged.entry.Get(key).IsSet() {
			merged.record = merged.record.WithoutKey(key)
		}
	}
}

// mayHavePodAtInstance is false only if imported has pods, and none is on the machine of an instance of service. A gated entry
// then keeps their probe, which applies to no unit.
func (m *merger) mayHavePodAtInstance(service *Service, imported *ImportedService) bool {
	hasInstance := map[string]bool{}
	for _, instance := range service.Instances {
		if int(instance.Machine) < len(m.manifest.Machines) {
			hasInstance[strings.ToLower(m.manifest.Machines[instance.Machine].Name)] = true
		}
	}
	return len(imported.Placements) == 0 || slices.ContainsFunc(imported.Placements, func(pod Placement) bool { return hasInstance[strings.ToLower(pod.Machine)] })
}

func overrideLaunch(launch Launch, record input.Record) Launch {
	override := parseLaunch(record)
	for key, replace := range map[string]func(){
		"command":      func() { launch.Command = override.Command },
		"stop_command": func() { launch.StopCommand = override.StopCommand },
		"env":          func() { launch.Env = mergeVariables(launch.Env, override.Env) },
		"probe":        func() { launch.Probe = override.Probe },
	} {
		if record.Get(key).IsSet() {
			replace()
		}
	}
	launch.User, launch.WorkingDirectory = cmp.Or(override.User, launch.User), cmp.Or(override.WorkingDirectory, launch.WorkingDirectory)
	return launch
}

// mergeVariables keeps the imported variables that override lacks, because the imported commands need them.
func mergeVariables(imported, override map[string]string) map[string]string {
	if len(imported) == 0 {
		return override
	}
	merged := maps.Clone(imported)
	maps.Copy(merged, override)
	return merged
}

// placeService takes a service with the instances that the base file gives it, which replace the imported ones.
func (m *merger) placeService(service *Service, merged mergedService) {
	if merged.imported == nil {
		if len(service.Instances) == 0 {
			m.imported.AddNotef(service.Position, "%s matches no imported service, and has no instance", service.Name)
		}
		return
	}
	hasImportedInstances := len(service.Instances) == 0
	if hasImportedInstances {
		service.Instances = m.listImportedInstances(merged, service.Type)
		m.instanceCount += len(service.Instances)
	}
	port := parsePort(merged.record.Get("port"), merged.imported.Port)
	for index := range service.Instances {
		service.Instances[index].Port = cmp.Or(service.Instances[index].Port, port)
	}
	if hasImportedInstances && m.imported.Previous != nil && slices.ContainsFunc(service.Instances, service.lacksProbePort) {
		m.setAsidef(service.Position, "the instances of %s without a host port are left out, because its probe in %s needs one", service.Name, m.position.File)
		service.Instances = slices.DeleteFunc(service.Instances, service.lacksProbePort)
	}
	if len(service.Instances) == 0 {
		m.imported.AddNotef(service.Position, "%s has no instance, so it and its hard dependents never become ready; "+
			"give it machines in the base file, or omit it", service.Name)
	}
}

func (m *merger) listImportedInstances(merged mergedService, serviceType ServiceType) (instances []Instance) {
	portValue := merged.entry.Get("port")
	port := parsePort(portValue, 0)
	needsOtherPort := func(placement Placement) bool {
		return serviceType == TypeGated && !placement.CallerPorts.FitsPort(port)
	}
	if index := slices.IndexFunc(merged.imported.Placements, needsOtherPort); index >= 0 {
		message := fmt.Sprintf("port is %d, but pods of %s call lumen wait with the host ports %s", port, merged.imported.Name, merged.imported.Placements[index].CallerPorts)
		if m.setAsidef == nil {
			portValue.Reportf("%s, and would never start; remove port, or change their host port", message)
		} else {
			m.setAsidef(portValue.Position(), "%s; their first applies instead", message)
		}
	}
	instances = slices.Grow(instances, len(merged.imported.Placements))
	for _, placement := range merged.imported.Placements {
		machine, isDeclared := m.machineNames.Find(placement.Machine)
		if !isDeclared && m.setAsidef != nil {
			m.setAsidef(merged.imported.Position, "the instance of %s on %s is left out, because the plan has no such machine", merged.imported.Name, placement.Machine)
			continue
		} else if !isDeclared {
			m.errors.Addf(merged.imported.Position, "%s runs on machine %q, which is neither among the saved nodes nor in the base file", merged.imported.Name, placement.Machine)
		}
		if !needsOtherPort(placement) {
			placement.Port = cmp.Or(port, placement.Port)
		}
		instances = append(instances, Instance{region.MachineID(machine), placement.Port})
	}
	var machines []region.MachineID
	for name := range merged.record.Get("machines").ParseList() {
		for machine, end := m.resolveMachines(name); machine < end; machine++ {
			machines = append(machines, machine)
		}
	}
	if instances != nil {
		machines = nil
	} else if machines == nil && len(m.manifest.Machines) == 1 && len(m.imported.Machines) == 0 {
		machines = []region.MachineID{0}
	}
	if m.checkCount(merged.imported.Position, "instances", m.instanceCount+len(instances)+len(machines)*merged.imported.ReplicaCount, MaxInstances) {
		for _, machine := range machines {
			instances = append(instances, slices.Repeat([]Instance{{Machine: machine}}, merged.imported.ReplicaCount)...)
		}
	}
	return instances
}

// addImportedDependencies adds the edges that the base file neither replaces nor drops.
func (m *merger) addImportedDependencies(service *Service, merged mergedService) {
	declared := slices.Clone(service.DependsOn)
	dropped := slices.Collect(merged.entry.Get("drop_dependencies").ParseList())
	for _, item := range dropped {
		if !slices.ContainsFunc(merged.imported.DependsOn, func(edge ImportedDependency) bool { return item.IsKeyword(edge.Service) }) {
			m.imported.AddNotef(item.Position(), "%s has no imported dependency %q to drop", service.Name, item.ParseText())
		}
	}
	for _, edge := range merged.imported.DependsOn {
		target, isKept := m.serviceNames.Find(edge.Service)
		dropIndex := slices.IndexFunc(dropped, func(item input.Value) bool { return item.IsKeyword(edge.Service) })
		declaredIndex := slices.IndexFunc(declared, func(other Dependency) bool { return int(other.Service) == target })
		switch {
		case !isKept:
			m.imported.AddEdgeNotef(edge.Position, service.Name, edge.Service, "dropped, because %s omits the dependency", m.position.File)
		case dropIndex >= 0:
			m.imported.AddEdgeNotef(edge.Position, service.Name, edge.Service, "dropped by %v", dropped[dropIndex].Position())
		case declaredIndex >= 0:
			m.imported.AddEdgeNotef(edge.Position, service.Name, edge.Service, "replaced by %v", declared[declaredIndex].Position)
		default:
			isLocal := m.imported.IsPerHost && isOnEachOfSeveralMachines(&m.manifest.Services[target], service)
			service.DependsOn = append(service.DependsOn, Dependency{region.ServiceID(target), edge.Soft, isLocal, edge.Position})
		}
	}
}

// isOnEachOfSeveralMachines reports whether dependency runs on several machines, among them all those of dependent.
func isOnEachOfSeveralMachines(dependency, dependent *Service) bool {
	isHost := map[region.MachineID]bool{}
	for _, instance := range dependency.Instances {
		isHost[instance.Machine] = true
	}
	return len(isHost) > 1 && !slices.ContainsFunc(dependent.Instances, func(instance Instance) bool { return !isHost[instance.Machine] })
}
