package inspect

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/plan"
)

// GetDependencies returns the answer of lumen dependencies, without its Source.
func (d *Diagnosis) GetDependencies() client.Dependencies { return d.getDependencies() }

func (d *Diagnosis) listDependencies() client.Dependencies {
	result := client.Dependencies{
		Observed: []client.ObservedEdge{}, SuspectedCycles: [][]string{}, Windows: []client.Window{}, Changes: []client.DependencyChange{},
		DisabledInferences: append([]string{}, d.state.DisabledInferences().ListNames()...),
	}
	cyclesByService := map[region.ServiceID][][]region.ServiceID{}
	for _, members := range d.suspectedCycles {
		result.SuspectedCycles = append(result.SuspectedCycles, column.Map(members, d.plan.GetServiceName))
		for _, id := range members {
			cyclesByService[id] = append(cyclesByService[id], members)
		}
	}
	var declarable []ledger.ServicePair
	for _, edge := range d.state.ListObservedEdges() {
		described := client.ObservedEdge{
			Service: d.plan.GetServiceName(edge.Service), Dependency: d.plan.GetServiceName(edge.Dependency), Evidence: d.state.DescribeEdgeEvidence(edge),
		}
		switch {
		case d.plan.Services[edge.Dependency].Admission != plan.Admitted:
			described.Obstacle = described.Dependency + " is refused or blocked"
		case slices.ContainsFunc(cyclesByService[edge.Service], func(members []region.ServiceID) bool { return slices.Contains(members, edge.Dependency) }):
			described.Obstacle = "it is on a suspected cycle"
		default:
			declarable = append(declarable, edge.ServicePair)
		}
		result.Observed = append(result.Observed, described)
	}
	result.Changes = append(result.Changes, d.listDependencyChanges(declarable)...)
	for _, status := range d.capture.windows {
		result.Windows = append(result.Windows, client.Window{
			Service: d.plan.GetServiceName(status.Service), IsOwn: status.IsOwn, State: status.State.String(),
			Size: status.Size, Load: status.Load, Evidence: d.state.DescribeOverload(status.Overload),
		})
	}
	return result
}

// listDependencyChanges takes pairs that are sorted by service. A hard edge replaces a soft one with region scope.
func (d *Diagnosis) listDependencyChanges(pairs []ledger.ServicePair) (changes []client.DependencyChange) {
	if len(pairs) == 0 {
		return nil
	}
	declared := map[region.ServiceID][]client.Dependency{}
	for _, pair := range pairs {
		declared[pair.Service] = nil
	}
	for _, edge := range d.plan.ListDeclaredEdges() {
		if _, isChanged := declared[edge.From]; !isChanged {
			continue
		}
		if _, isReplaced := slices.BinarySearchFunc(pairs, ledger.ServicePair{Service: edge.From, Dependency: edge.To}, ledger.ServicePair.Compare); isReplaced && !edge.MachineScope {
			continue
		}
		dependency := client.Dependency{Service: d.plan.GetServiceName(edge.To)}
		if edge.Soft {
			dependency.Kind = "soft"
		}
		if edge.MachineScope {
			dependency.Scope = "machine"
		}
		declared[edge.From] = append(declared[edge.From], dependency)
	}
	for index, pair := range pairs {
		if index == 0 || pair.Service != pairs[index-1].Service {
			changes = append(changes, client.DependencyChange{Service: d.plan.GetServiceName(pair.Service), DependsOn: declared[pair.Service]})
		}
		change := &changes[len(changes)-1]
		change.DependsOn = append(change.DependsOn, client.Dependency{Service: d.plan.GetServiceName(pair.Dependency)})
	}
	return changes
}

// WriteDependencies prints YAML, in which each depends_on replaces that of its service in the manifest. All else is comments.
func WriteDependencies(output io.Writer, dependencies *client.Dependencies) error {
	text := bufio.NewWriter(output)
	writeComment := func(indent, format string, arguments ...any) {
		fmt.Fprintf(text, "%s# %s\n", indent, terminal.EscapeLine(formatText(format, arguments...)))
	}
	if !dependencies.IsCurrent {
		writeComment("", "%s", describeOldSource(dependencies.Source))
	}
	writeComment("", "%s.", formatInferenceCounts(client.InferenceCounts{
		ObservedEdges: len(dependencies.Observed), SuspectedCycles: len(dependencies.SuspectedCycles), Windows: len(dependencies.Windows),
	}))
	for _, name := range dependencies.DisabledInferences {
		writeComment("", "Inference is off for %s.", name)
	}
	for _, names := range dependencies.SuspectedCycles {
		writeComment("", "Suspected cycle: %s -> %s. One of these must start without the next.", strings.Join(names, " -> "), names[0])
	}
	edgesByService := map[string][]client.ObservedEdge{}
	for _, edge := range dependencies.Observed {
		if edge.Obstacle == "" {
			edgesByService[edge.Service] = append(edgesByService[edge.Service], edge)
		} else {
			writeComment("", "%s -> %s is left out, because %s: %s.", edge.Service, edge.Dependency, edge.Obstacle, edge.Evidence)
		}
	}
	for _, found := range dependencies.Windows {
		key := "max_dependent_starts"
		if found.IsOwn {
			key = "max_starts"
		}
		writeComment("", "A %s window acts on %s like %s: %s; %s.", found.State, found.Service, key, fmt.Sprint(found.Size), found.Evidence)
	}
	if len(dependencies.Changes) > 0 {
		writeComment("", "Paste each depends_on over that of its service in the manifest, and run lumen apply.")
		fmt.Fprintln(text, "services:")
	}
	for _, change := range dependencies.Changes {
		fmt.Fprintf(text, "  - name: %s\n", input.FormatString(change.Service))
		for _, edge := range edgesByService[change.Service] {
			writeComment("    ", "Adds %s: %s.", edge.Dependency, edge.Evidence)
		}
		fmt.Fprintf(text, "    depends_on: [%s]\n", strings.Join(column.Map(change.DependsOn, formatDependency), ", "))
	}
	return text.Flush()
}

func formatDependency(dependency client.Dependency) string {
	name, options := input.FormatString(dependency.Service), ""
	if dependency.Kind != "" {
		options += ", kind: " + input.FormatString(dependency.Kind)
	}
	if dependency.Scope != "" {
		options += ", scope: " + input.FormatString(dependency.Scope)
	}
	if options == "" {
		return name
	}
	return "{service: " + name + options + "}"
}
