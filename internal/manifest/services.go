package manifest

import (
	"fmt"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input"
)

var serviceKeys = []string{
	"name", "depends_on", "min_ready", "priority", "start_watts", "run_watts", "warmup", "start_estimate",
	"start_timeout", "stop_timeout", "unready_timeout", "max_attempts", "soft_timeout", "max_starts", "max_dependent_starts", "max_dependent_load",
	"start_together", "replace", "type", "command", "stop_command", "env", "user", "working_directory", "port", "probe", "prepare", "supervisor", "owner_kind", "machines",
}

// The spellings of enumerated fields, indexed by value. The first is the default.
var (
	serviceTypeNames     = []string{TypeDaemon: "daemon", TypeOneshot: "oneshot", TypeExternal: "external", TypeGated: "gated"}
	startTogetherNames   = []string{TogetherNone: "false", TogetherQuorum: "true", TogetherAll: "all"}
	replacePolicyNames   = []string{ReplaceNever: "never", ReplaceAlways: "always", ReplaceAfterFence: "after_fence"}
	dependencyKindNames  = []string{"hard", "soft"}
	dependencyScopeNames = []string{"region", "machine"}
)

// LowestPriority is the highest number that priority can have.
const LowestPriority = 4

// readServices returns the names that a dependency can have: each service, then the orchestrator.
func (l *loader) readServices(document input.Record) *input.NameIndex {
	list := document.Get("services")
	var records []input.Record
	dependencyNames := input.NewNameIndex("service")
	for item := range list.ParseList() {
		if record, ok := item.ParseRecord(serviceKeys...); ok {
			records = append(records, record)
		}
	}
	l.manifest.Services = make([]Service, len(records))
	for id, record := range records {
		name := declareService(l.serviceNames, record)
		dependencyNames.Add(name)
		l.manifest.Services[id] = Service{Name: name, Policy: parsePolicy(record, NewPolicy()), Launch: parseLaunch(record), Position: record.Position()}
	}
	dependencyNames.Add(OrchestratorName)

	hasAllInstances := l.readInstances(records, document.Get("instances_file"))
	for id, record := range records {
		l.completeService(&l.manifest.Services[id], record, dependencyNames, hasAllInstances)
	}
	l.checkReplacePolicies(records)
	l.readUnreadyTimeouts(records)
	return dependencyNames
}

func declareService(names *input.NameIndex, record input.Record) string {
	name := names.Declare(record.Get("name"))
	if strings.EqualFold(name, OrchestratorName) {
		record.Get("name").Reportf("service name %q is reserved; declare what its hosts need in orchestrator.depends_on", name)
	}
	return name
}

// completeService reads the keys that need all services and instances.
func (l *loader) completeService(service *Service, record input.Record, dependencyNames *input.NameIndex, hasAllInstances bool) {
	service.DependsOn = l.readDependencies(record.Get("depends_on"), dependencyNames)
	minReady, instanceCount := record.Get("min_ready"), len(service.Instances)
	service.MinReady = parseMinReady(minReady, service)
	if hasAllInstances && instanceCount > 0 && service.MinReady > instanceCount {
		message := fmt.Sprintf("min_ready %d exceeds the instance count %d of service %.80q", service.MinReady, instanceCount, service.Name)
		if l.setAsidef == nil {
			minReady.Reportf("%s", message)
		} else {
			l.setAsidef(minReady.Position(), "%s, which applies instead", message)
		}
		service.MinReady = instanceCount
	}
	checkProbe(record.Get("probe"), service)
	l.readGated(service, record, dependencyNames)
	readPreparation(service, record.Get("prepare"))
	l.checkCommandSizes(service, record)
}

// parsePolicy leaves MinReady, which depends on the instance count, to the caller.
func parsePolicy(record input.Record, defaults Policy) Policy {
	runWatts := record.Get("run_watts").ParseWatts(defaults.RunWatts)
	startWatts := record.Get("start_watts").ParseWatts(max(defaults.StartWatts, getDefaultStartWatts(runWatts)))
	if startWatts < runWatts {
		record.Get("start_watts").Reportf("start_watts %s is below run_watts %s", startWatts, runWatts)
	}
	return Policy{
		Type:               ServiceType(record.Get("type").ParseChoice(serviceTypeNames, int(defaults.Type))),
		Priority:           record.Get("priority").ParseInteger(0, LowestPriority, defaults.Priority),
		StartWatts:         startWatts,
		RunWatts:           runWatts,
		Warmup:             record.Get("warmup").ParseDuration(defaults.Warmup),
		StartEstimate:      record.Get("start_estimate").ParseDuration(defaults.StartEstimate),
		StartTimeout:       record.Get("start_timeout").ParseDuration(defaults.StartTimeout),
		StopTimeout:        record.Get("stop_timeout").ParseDuration(defaults.StopTimeout),
		SoftTimeout:        record.Get("soft_timeout").ParseDuration(defaults.SoftTimeout),
		UnreadyTimeout:     defaults.UnreadyTimeout,
		MaxAttempts:        parseLimit(record.Get("max_attempts")),
		MaxStarts:          parseLimit(record.Get("max_starts")),
		MaxDependentStarts: parseLimit(record.Get("max_dependent_starts")),
		MaxDependentLoad:   parseLimit(record.Get("max_dependent_load")),
		StartTogether:      StartTogether(record.Get("start_together").ParseChoice(startTogetherNames, 0)),
		Replace:            ReplacePolicy(record.Get("replace").ParseChoice(replacePolicyNames, int(defaults.Replace))),
		OwnerKind:          parseOwnerKind(record.Get("owner_kind"), defaults.OwnerKind),
	}
}

// getDefaultStartWatts treats a service that declares only run_watts as one without a surge.
func getDefaultStartWatts(runWatts region.Milliwatts) region.Milliwatts {
	return max(NewPolicy().StartWatts, runWatts)
}

// GetDefaultMinReady returns the MinReady of a service that declares none: half of its instances,
// rounded up, or a strict majority with start_together.
func (s *Service) GetDefaultMinReady() int {
	if s.StartTogether != TogetherNone {
		return len(s.Instances)/2 + 1
	}
	return max(1, (len(s.Instances)+1)/2)
}

func parseMinReady(value input.Value, service *Service) int {
	if value.IsPercentage() {
		return max(1, value.ParsePercentageOf(len(service.Instances)))
	}
	return value.ParseInteger(1, input.MaxCount, service.GetDefaultMinReady())
}

func (l *loader) readDependencies(list input.Value, names *input.NameIndex) []Dependency {
	var dependencies []Dependency
	if count := list.CountItems(); count > 0 {
		dependencies = make([]Dependency, 0, count)
	}
	for item := range list.ParseList() {
		dependency, name := Dependency{Service: OrchestratorID, Position: item.Position()}, item
		if item.IsMapping() {
			record, _ := item.ParseRecord("service", "kind", "scope")
			name = record.Get("service")
			dependency.Soft = record.Get("kind").ParseChoice(dependencyKindNames, 0) != 0
			dependency.MachineScope = record.Get("scope").ParseChoice(dependencyScopeNames, 0) != 0
		}
		id, isKnown := names.Resolve(name)
		if !isKnown {
			continue
		}
		if id < len(l.manifest.Services) {
			dependency.Service = region.ServiceID(id)
		}
		dependencies = append(dependencies, dependency)
	}
	return dependencies
}
