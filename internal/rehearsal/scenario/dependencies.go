package scenario

import (
	"bufio"
	"fmt"
	"slices"
	"strconv"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

// Behavior is what a start does while a true dependency is below min_ready.
type Behavior uint8

// The values of the behavior column. docs/scenario.md describes them.
const (
	BehaviorWait Behavior = iota
	BehaviorExit
	BehaviorHang
	BehaviorNone
)

// Dependency is a row of dependencies_file.
type Dependency struct {
	Service, Target region.ServiceID
	Behavior        Behavior
	SendsLookups    bool
}

// Capacity is a row of capacities_file.
type Capacity struct {
	Service       region.ServiceID
	Starts        float64 // the load that all of its instances can take together
	CollapseRatio float64 // 0 if it never collapses
	Recovery      time.Duration
	FailsProbes   bool // during a collapse
}

// DefaultRecovery is the Recovery of a row without recovery_seconds.
const DefaultRecovery = time.Minute

// The range of capacity and collapse_ratio.
const minLoadNumber, maxLoadNumber = 0.001, 1e9

var (
	dependencyColumns = input.Columns{Required: []string{"service", "dependency"}, Optional: []string{"behavior", "evidence"}}
	capacityColumns   = input.Columns{Required: []string{"service", "capacity"}, Optional: []string{"collapse_ratio", "recovery_seconds", "probe_fails"}}

	behaviorNames = []string{BehaviorWait: "wait", BehaviorExit: "exit", BehaviorHang: "hang", BehaviorNone: "none"}
	evidenceNames = []string{"lookup", "none"}
)

// AffectsStarts reports whether the scenario has dependencies or capacities.
func (s *Scenario) AffectsStarts() bool { return len(s.Dependencies)+len(s.Capacities) > 0 }

// ComputeRate returns the share of its full rate, above 0, at which a start progresses while the load of a
// dependency is ratio times its capacity. ratio is above 1.
func (s *Scenario) ComputeRate(ratio float64) float64 {
	if s.SlowdownCurve != nil {
		return s.SlowdownCurve(ratio)
	}
	return 1 / (ratio * ratio)
}

// ListUndeclaredDependencies returns the Dependencies that are no hard edge of declared. The others have no effect.
func (s *Scenario) ListUndeclaredDependencies(declared *manifest.Manifest) []Dependency {
	return slices.DeleteFunc(slices.Clone(s.Dependencies), func(row Dependency) bool {
		return slices.ContainsFunc(declared.Services[row.Service].DependsOn, func(edge manifest.Dependency) bool { return !edge.Soft && edge.Service == row.Target })
	})
}

// ListLookups returns, by service, the dependencies that its instances may look up.
func (s *Scenario) ListLookups() map[region.ServiceID][]region.ServiceID {
	lookups := map[region.ServiceID][]region.ServiceID{}
	for _, row := range s.Dependencies {
		if row.SendsLookups {
			lookups[row.Service] = append(lookups[row.Service], row.Target)
		}
	}
	return lookups
}

func (l *loader) readDependencies(file input.Value) {
	rows := uniqueRows[[2]int, Dependency]{}
	file.ReadTable(dependencyColumns, func(row input.Record) bool {
		service, hasService := l.serviceNames.Resolve(row.Get("service"))
		target, hasTarget := l.serviceNames.Resolve(row.Get("dependency"))
		parsed := Dependency{
			Service: region.ServiceID(service), Target: region.ServiceID(target),
			Behavior:     Behavior(row.Get("behavior").ParseChoice(behaviorNames, int(BehaviorWait))),
			SendsLookups: row.Get("evidence").ParseChoice(evidenceNames, 0) == 0,
		}
		if hasService && hasTarget && rows.add(row, [2]int{service, target}, parsed, "service", "dependency") {
			l.scenario.Dependencies = append(l.scenario.Dependencies, parsed)
		}
		return true
	})
}

func (l *loader) readCapacities(file input.Value) {
	rows := uniqueRows[int, Capacity]{}
	file.ReadTable(capacityColumns, func(row input.Record) bool {
		service, isDeclared := l.serviceNames.Resolve(row.Get("service"))
		parsed := Capacity{
			Service:     region.ServiceID(service),
			Starts:      row.Require("capacity").ParseDecimal(minLoadNumber, maxLoadNumber, 1),
			Recovery:    parseSeconds(row.Get("recovery_seconds"), DefaultRecovery),
			FailsProbes: row.Get("probe_fails").ParseChoice([]string{"false", "true"}, 0) == 1,
		}
		if ratio := row.Get("collapse_ratio"); !ratio.IsKeyword(neverKeyword) {
			parsed.CollapseRatio = ratio.ParseDecimal(minLoadNumber, maxLoadNumber, 0)
		}
		if isDeclared && rows.add(row, service, parsed, "service") {
			l.scenario.Capacities = append(l.scenario.Capacities, parsed)
		}
		return true
	})
}

func (f formatter) writeDependencies(writer *bufio.Writer) {
	fmt.Fprintln(writer, dependencyColumns.FormatHeader())
	for _, row := range f.played.Dependencies {
		evidence := evidenceNames[1]
		if row.SendsLookups {
			evidence = evidenceNames[0]
		}
		fmt.Fprintf(writer, "%s,%s,%s,%s\n", f.declared.Services[row.Service].Name, f.declared.Services[row.Target].Name, behaviorNames[row.Behavior], evidence)
	}
}

func (f formatter) writeCapacities(writer *bufio.Writer) {
	fmt.Fprintln(writer, capacityColumns.FormatHeader())
	for _, row := range f.played.Capacities {
		ratio := neverKeyword
		if row.CollapseRatio > 0 {
			ratio = formatDecimal(row.CollapseRatio)
		}
		fmt.Fprintf(writer, "%s,%s,%s,%s,%t\n", f.declared.Services[row.Service].Name, formatDecimal(row.Starts), ratio, formatSeconds(row.Recovery), row.FailsProbes)
	}
}

func formatDecimal(number float64) string { return strconv.FormatFloat(number, 'f', -1, 64) }
