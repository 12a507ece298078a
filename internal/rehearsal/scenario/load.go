package scenario

import (
	"time"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

const (
	neverKeyword  = "never"
	alwaysKeyword = "always"
	prepareColumn = "prepare_seconds"
)

var (
	bootColumns     = input.Columns{Required: []string{"machine", "boot_seconds"}}
	durationColumns = input.Columns{Required: []string{"service", "index"}, Optional: []string{"seconds", "failures"}, Rare: []string{prepareColumn}}
)

// loader holds the state of one Load.
type loader struct {
	declared     *manifest.Manifest
	scenario     *Scenario
	domainNames  *input.NameIndex
	machineNames *input.NameIndex
	serviceNames *input.NameIndex
}

// Load reads the YAML or JSON scenario at path and the CSV files that it names, and validates them
// against declared. The error is an *input.ErrorList with every defect found.
func Load(path string, declared *manifest.Manifest) (*Scenario, error) {
	var errors input.ErrorList
	document, ok := input.ReadDocument(path, &errors, "boot_file", "durations_file", "faults")
	if !ok {
		return nil, errors.Err()
	}
	l := newLoader(declared)
	l.readBootTimes(document.Get("boot_file"))
	l.readDurations(document.Get("durations_file"))
	l.readFaults(document.Get("faults"))
	if err := errors.Err(); err != nil {
		return nil, err
	}
	return l.scenario, nil
}

func newLoader(declared *manifest.Manifest) *loader {
	l := &loader{
		declared:     declared,
		scenario:     NewDefault(declared),
		domainNames:  input.NewNameIndex("domain"),
		machineNames: input.NewNameIndex("machine"),
		serviceNames: input.NewNameIndex("service"),
	}
	for id := range declared.Domains {
		l.domainNames.Add(declared.Domains[id].Name)
	}
	for id := range declared.Machines {
		l.machineNames.Add(declared.Machines[id].Name)
	}
	for id := range declared.Services {
		l.serviceNames.Add(declared.Services[id].Name)
	}
	return l
}

func (l *loader) readBootTimes(file input.Value) {
	lines := make([]int, len(l.scenario.Boot))
	file.ReadTable(bootColumns, func(row input.Record) bool {
		name, boot := row.Get("machine"), parseSeconds(row.Get("boot_seconds"), 0)
		switch id, ok := l.machineNames.Resolve(name); {
		case !ok:
		case lines[id] == 0:
			l.scenario.Boot[id], lines[id] = boot, row.Position().Line
		case l.scenario.Boot[id] != boot:
			name.Reportf("duplicate row for machine %q conflicts with line %d", l.declared.Machines[id].Name, lines[id])
		}
		return true
	})
}

func (l *loader) readDurations(file input.Value) {
	lines := make([][]int32, len(l.scenario.Starts))
	for id, starts := range l.scenario.Starts {
		lines[id] = make([]int32, len(starts))
	}
	file.ReadTable(durationColumns, func(row input.Record) bool {
		const notSet = -1
		name := row.Get("service")
		id, ok := l.serviceNames.Resolve(name)
		index := row.Require("index").ParseInteger(0, input.MaxCount, notSet)
		start := Start{Duration: parseSeconds(row.Get("seconds"), notSet), Failures: parseFailures(row.Get("failures"))}
		if !ok || index == notSet {
			return true
		}
		service := &l.declared.Services[id]
		if start.Duration == notSet {
			start.Duration = service.StartEstimate
		}
		if service.Prepare.IsDeclared {
			start.PrepareDuration = parseSeconds(row.Get(prepareColumn), min(service.Prepare.Estimate, start.Duration))
		}
		switch starts := l.scenario.Starts[id]; {
		case index >= len(starts):
			name.Reportf("index %d is out of range; service %q has an instance count of %d, and indexes count from 0",
				index, service.Name, len(starts))
		case lines[id][index] == 0:
			starts[index], lines[id][index] = start, int32(row.Position().Line)
		case starts[index] != start:
			name.Reportf("duplicate row for instance %s/%d conflicts with line %d", service.Name, index, lines[id][index])
		}
		return true
	})
}

func parseSeconds(value input.Value, fallback time.Duration) time.Duration {
	if value.IsKeyword(neverKeyword) {
		return Never
	}
	return value.ParseSeconds(fallback)
}

func parseFailures(value input.Value) int32 {
	if value.IsKeyword(alwaysKeyword) {
		return Always
	}
	return int32(value.ParseInteger(0, Always, 0))
}
