package manifest

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/manifest/input"
)

// fieldList holds the "key: value" entries of a YAML mapping, without those that have their default.
type fieldList []string

// add appends a formatted value, unless it is empty.
func (f *fieldList) add(key, value string) { f.addUnlessDefault(key, value, "") }

func (f *fieldList) addUnlessDefault(key, value, defaultValue string) {
	if value != defaultValue {
		*f = append(*f, key+": "+value)
	}
}

func (f *fieldList) addInteger(key string, value, defaultValue int) {
	f.addUnlessDefault(key, strconv.Itoa(value), strconv.Itoa(defaultValue))
}

func (f *fieldList) addDuration(key string, value, defaultValue time.Duration) {
	f.addUnlessDefault(key, input.FormatDuration(value), input.FormatDuration(defaultValue))
}

// formatFlow returns the mapping on one line, or "" if it is empty.
func (f fieldList) formatFlow() string {
	if len(f) == 0 {
		return ""
	}
	return "{" + strings.Join(f, ", ") + "}"
}

// formatList returns a list on one line, or "" if it is empty.
func formatList[Item any](items []Item, formatItem func(Item) string) string {
	if len(items) == 0 {
		return ""
	}
	texts := make([]string, len(items))
	for index, item := range items {
		texts[index] = formatItem(item)
	}
	return "[" + strings.Join(texts, ", ") + "]"
}

func (m *Manifest) formatService(service *Service) string {
	defaults := NewPolicy()
	var fields fieldList
	fields.add("name", input.FormatString(service.Name))
	fields.addUnlessDefault("type", serviceTypeNames[service.Type], serviceTypeNames[defaults.Type])
	fields.add("depends_on", formatList(service.DependsOn, m.formatDependency))
	fields.addUnlessDefault("start_together", startTogetherNames[service.StartTogether], startTogetherNames[defaults.StartTogether])
	fields.addUnlessDefault("replace", service.Replace.String(), defaults.Replace.String())
	fields.addInteger("min_ready", service.MinReady, service.GetDefaultMinReady())
	fields.addInteger("priority", service.Priority, defaults.Priority)
	fields.addUnlessDefault("start_watts", service.StartWatts.String(), defaults.StartWatts.String())
	fields.addUnlessDefault("run_watts", service.RunWatts.String(), defaults.RunWatts.String())
	fields.addDuration("warmup", service.Warmup, defaults.Warmup)
	fields.addDuration("start_estimate", service.StartEstimate, defaults.StartEstimate)
	fields.addDuration("start_timeout", service.StartTimeout, defaults.StartTimeout)
	fields.addDuration("stop_timeout", service.StopTimeout, defaults.StopTimeout)
	fields.addDuration("soft_timeout", service.SoftTimeout, defaults.SoftTimeout)
	fields.addDuration("unready_timeout", service.UnreadyTimeout, service.getDefaultUnreadyTimeout())
	fields.addInteger("max_attempts", service.MaxAttempts, defaults.MaxAttempts)
	fields.addInteger("max_starts", service.MaxStarts, defaults.MaxStarts)
	fields.addInteger("max_dependent_starts", service.MaxDependentStarts, defaults.MaxDependentStarts)
	fields.addInteger("max_dependent_load", service.MaxDependentLoad, defaults.MaxDependentLoad)
	fields.add("command", formatList(service.Launch.Command, input.FormatString))
	fields.add("stop_command", formatList(service.Launch.StopCommand, input.FormatString))
	fields.add("prepare", formatPreparation(service))
	if service.Supervisor != "" {
		fields.add("supervisor", input.FormatString(service.Supervisor))
	}
	if service.OwnerKind != "" {
		fields.add("owner_kind", input.FormatString(service.OwnerKind))
	}
	fields.add("env", formatEnvironment(service.Launch.Env))
	if user := service.Launch.User; user != "" {
		fields.add("user", input.FormatString(user))
	}
	if directory := service.Launch.WorkingDirectory; directory != "" {
		fields.add("working_directory", input.FormatString(directory))
	}
	fields.add("probe", formatProbe(service.Launch.Probe))
	fields.addInteger("port", int(service.findCommonPort()), 0)
	return "  - " + strings.Join(fields, "\n    ") + "\n"
}

func (m *Manifest) formatDependency(dependency Dependency) string {
	name := OrchestratorName
	if dependency.Service != OrchestratorID {
		name = input.FormatString(m.Services[dependency.Service].Name)
	}
	if !dependency.Soft && !dependency.MachineScope {
		return name
	}
	var fields fieldList
	fields.add("service", name)
	if dependency.Soft {
		fields.add("kind", "soft")
	}
	if dependency.MachineScope {
		fields.add("scope", "machine")
	}
	return fields.formatFlow()
}

func formatEnvironment(environment map[string]string) string {
	var fields fieldList
	for _, name := range slices.Sorted(maps.Keys(environment)) {
		fields.add(input.FormatString(name), input.FormatString(environment[name]))
	}
	return fields.formatFlow()
}

func formatProbe(probe Probe) string {
	var fields fieldList
	switch key := string(probe.Kind); probe.Kind {
	case ProbeTCP, ProbeNotify:
		fields.add(key, "true")
	case ProbeHTTP, ProbeGRPC:
		fields.add(key, input.FormatString(probe.Target))
	case ProbeExec:
		fields.add(key, formatList(probe.Command, input.FormatString))
	case ProbeRunning:
		fields.add(key, input.FormatDuration(probe.Running))
	}
	fields.addInteger("port", int(probe.Port), 0)
	// Zero timing is invalid in a file, so the zero Probe is written as the default.
	defaults := NewProbe(probe.Kind)
	fields.addDuration("timeout", cmp.Or(probe.Timeout, defaults.Timeout), defaults.Timeout)
	fields.addDuration("interval", cmp.Or(probe.Interval, defaults.Interval), defaults.Interval)
	fields.addInteger("failure_threshold", cmp.Or(probe.FailureThreshold, defaults.FailureThreshold), defaults.FailureThreshold)
	probe.addFields(&fields)
	fields.addUnlessDefault("from_pod", strconv.FormatBool(probe.IsFromPod), "false")
	var revisions fieldList
	for _, name := range slices.Sorted(maps.Keys(probe.Revisions)) {
		revisions.add(input.FormatString(name), cmp.Or(formatProbe(probe.Revisions[name]), "{}"))
	}
	fields.add("revisions", revisions.formatFlow())
	return fields.formatFlow()
}
