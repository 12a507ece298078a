package scenario

import (
	"bufio"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

const documentFileName = "scenario.yaml"

// table is the CSV file NAME.csv, which the document names by the key NAME_file.
type table struct {
	name  string
	write func(*bufio.Writer)
}

// Write stores a scenario of declared as scenario.yaml and its CSV files in directory, which it
// creates, and returns the path of scenario.yaml. It omits rows that have their defaults.
// Load returns an equal scenario, except for positions.
func Write(directory string, declared *manifest.Manifest, played *Scenario) (scenarioPath string, err error) {
	files := formatter{declared, played}
	for _, file := range files.listTables() {
		err = errors.Join(err, input.WriteFile(filepath.Join(directory, file.name+".csv"), file.write))
	}
	scenarioPath = filepath.Join(directory, documentFileName)
	if err := errors.Join(err, input.WriteFile(scenarioPath, files.writeDocument)); err != nil {
		return "", fmt.Errorf("write scenario: %w", err)
	}
	return scenarioPath, nil
}

// formatter writes the files of a scenario with the names of its manifest.
type formatter struct {
	declared *manifest.Manifest
	played   *Scenario
}

func (f formatter) listTables() []table {
	tables := []table{{"boot", f.writeBootTimes}, {"durations", f.writeDurations}}
	if len(f.played.Dependencies) > 0 {
		tables = append(tables, table{"dependencies", f.writeDependencies})
	}
	if len(f.played.Capacities) > 0 {
		tables = append(tables, table{"capacities", f.writeCapacities})
	}
	if f.played.Power != nil {
		tables = append(tables, table{"watts", f.writeWatts}, table{"domains", f.writeDomains})
	}
	return tables
}

func (f formatter) writeDocument(writer *bufio.Writer) {
	fmt.Fprintf(writer, "version: %d\n", input.FormatVersion)
	for _, file := range f.listTables() {
		fmt.Fprintf(writer, "%s_file: %[1]s.csv\n", file.name)
	}
	if len(f.played.Faults) > 0 {
		fmt.Fprint(writer, "faults:\n")
	}
	for _, fault := range f.played.Faults {
		fmt.Fprintf(writer, "  - {at: %s, action: %s", input.FormatDuration(fault.At), fault.Action)
		switch fault.Target {
		case TargetMachine:
			fmt.Fprintf(writer, ", machine: %s", input.FormatString(f.declared.Machines[fault.Machine].Name))
		case TargetDomain:
			fmt.Fprintf(writer, ", domain: %s", input.FormatString(f.declared.Domains[fault.Domain].Name))
		case TargetService, TargetInstance:
			fmt.Fprintf(writer, ", service: %s", input.FormatString(f.declared.Services[fault.Service].Name))
		case TargetLeader, TargetFollower, TargetAllNodes:
			fmt.Fprintf(writer, ", nodes: %s", nodeTargetNames[fault.Target-TargetLeader])
		}
		if fault.Target == TargetInstance {
			fmt.Fprintf(writer, ", index: %d", fault.Index)
		}
		switch fault.Action {
		case SetBudget:
			fmt.Fprintf(writer, ", budget_watts: %s", fault.Budget)
		case SetCapacity:
			fmt.Fprintf(writer, ", capacity_watts: %s, notice: %s", fault.Budget, input.FormatDuration(fault.Notice))
		case SlowDisk, SlowLaunch:
			fmt.Fprintf(writer, ", delay: %s", input.FormatDuration(fault.Delay))
		case Apply:
			path, _ := filepath.Abs(fault.ManifestPath) // it fails only without a working directory
			fmt.Fprintf(writer, ", manifest: %s", input.FormatString(path))
		}
		if fault.For != Never {
			fmt.Fprintf(writer, ", for: %s", input.FormatDuration(fault.For))
		}
		fmt.Fprint(writer, "}\n")
	}
}

func (f formatter) writeBootTimes(writer *bufio.Writer) {
	header, feeds := bootColumns.Required, map[region.MachineID]region.DomainID{}
	if f.played.Power != nil {
		header, feeds = bootColumns.ListNames(), f.played.Power.Feeds
	}
	fmt.Fprintln(writer, strings.Join(header, ","))
	for id, boot := range f.played.Boot {
		cells := []string{f.declared.Machines[id].Name, formatSeconds(boot), ""}
		feed, hasFeed := feeds[region.MachineID(id)]
		if hasFeed {
			cells[2] = f.declared.Domains[feed].Name
		}
		if boot != 0 || hasFeed {
			fmt.Fprintln(writer, strings.Join(cells[:len(header)], ","))
		}
	}
}

func (f formatter) writeDurations(writer *bufio.Writer) {
	header := slices.Concat(durationColumns.Required, durationColumns.Optional)
	hasPreparations := slices.ContainsFunc(f.declared.Services, func(service manifest.Service) bool { return service.Prepare.IsDeclared })
	if hasPreparations {
		header = append(header, prepareColumn)
	}
	fmt.Fprintln(writer, strings.Join(header, ","))
	for id, starts := range f.played.Starts {
		service := &f.declared.Services[id]
		for index, start := range starts {
			if start == newDefaultStart(&service.Policy) {
				continue
			}
			failures := alwaysKeyword
			if start.Failures != Always {
				failures = strconv.Itoa(int(start.Failures))
			}
			fmt.Fprintf(writer, "%s,%d,%s,%s", service.Name, index, formatSeconds(start.Duration), failures)
			if hasPreparations {
				fmt.Fprint(writer, ",", formatSeconds(start.PrepareDuration))
			}
			fmt.Fprintln(writer)
		}
	}
}

// formatSeconds uses integers: a float64 loses nanoseconds above 100 days.
func formatSeconds(duration time.Duration) string {
	if duration == Never {
		return neverKeyword
	}
	seconds := strconv.FormatInt(int64(duration/time.Second), 10)
	if duration%time.Second == 0 {
		return seconds
	}
	paddedNanoseconds := strconv.FormatInt(int64(time.Second+duration%time.Second), 10)[1:]
	return seconds + "." + strings.TrimRight(paddedNanoseconds, "0")
}
