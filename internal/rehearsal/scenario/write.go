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

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

const (
	documentFileName  = "scenario.yaml"
	bootFileName      = "boot.csv"
	durationsFileName = "durations.csv"
)

// Write stores a scenario of declared as scenario.yaml, boot.csv and durations.csv in directory,
// which it creates, and returns the path of scenario.yaml. It omits rows that have their defaults.
// Load returns an equal scenario, except for positions.
func Write(directory string, declared *manifest.Manifest, played *Scenario) (scenarioPath string, err error) {
	files := formatter{declared, played}
	scenarioPath = filepath.Join(directory, documentFileName)
	if err := errors.Join(
		input.WriteFile(filepath.Join(directory, bootFileName), files.writeBootTimes),
		input.WriteFile(filepath.Join(directory, durationsFileName), files.writeDurations),
		input.WriteFile(scenarioPath, files.writeDocument),
	); err != nil {
		return "", fmt.Errorf("write scenario: %w", err)
	}
	return scenarioPath, nil
}

// formatter writes the files of a scenario with the names of its manifest.
type formatter struct {
	declared *manifest.Manifest
	played   *Scenario
}

func (f formatter) writeDocument(writer *bufio.Writer) {
	fmt.Fprintf(writer, "version: %d\nboot_file: %s\ndurations_file: %s\n", input.FormatVersion, bootFileName, durationsFileName)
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
	fmt.Fprintln(writer, bootColumns.FormatHeader())
	for id, boot := range f.played.Boot {
		if boot != 0 {
			fmt.Fprintf(writer, "%s,%s\n", f.declared.Machines[id].Name, formatSeconds(boot))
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
