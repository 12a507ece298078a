package scenario

import (
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

const (
	neverKeyword  = "never"
	alwaysKeyword = "always"
	prepareColumn = "prepare_seconds"
)

var (
	bootColumns     = input.Columns{Required: []string{"machine", "boot_seconds"}, Rare: []string{"domain"}}
	durationColumns = input.Columns{Required: []string{"service", "index"}, Optional: []string{"seconds", "failures"}, Rare: []string{prepareColumn}}
)

// loader holds the state of one Load.
type loader struct {
	declared     *manifest.Manifest
	scenario     *Scenario
	domainNames  *input.NameIndex
	machineNames *input.NameIndex
	serviceNames *input.NameIndex
	childNames   map[region.DomainID]string // of one child of each domain that has any
}

// Load reads the YAML or JSON scenario at path and the CSV files that it names, and validates them
// against declared. The error is an *input.ErrorList with every defect found.
func Load(path string, declared *manifest.Manifest) (*Scenario, error) {
	var errors input.ErrorList
	document, ok := input.ReadDocument(path, &errors, "boot_file", "durations_file", "dependencies_file", "capacities_file", "watts_file", "domains_file", "faults")
	if !ok {
		return nil, errors.Err()
	}
	l := newLoader(declared)
	l.readBootTimes(document.Get("boot_file"))
	l.readDurations(document.Get("durations_file"))
	l.readDependencies(document.Get("dependencies_file"))
	l.readCapacities(document.Get("capacities_file"))
	l.readWatts(document.Get("watts_file"))
	l.readDomains(document.Get("domains_file"))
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
		childNames:   map[region.DomainID]string{},
	}
	for _, domain := range declared.Domains {
		l.domainNames.Add(domain.Name)
		l.childNames[domain.Parent] = domain.Name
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
	type bootRow struct {
		duration time.Duration
		feed     region.DomainID
	}
	rows := uniqueRows[int, bootRow]{}
	file.ReadTable(bootColumns, func(row input.Record) bool {
		parsed := bootRow{parseSeconds(row.Get("boot_seconds"), 0), l.parseFeed(row.Get("domain"))}
		if id, isDeclared := l.machineNames.Resolve(row.Get("machine")); isDeclared && rows.add(row, id, parsed, "machine") {
			l.scenario.Boot[id] = parsed.duration
			if parsed.feed != region.NoDomain {
				l.setFeed(row, region.MachineID(id), parsed.feed)
			}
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
