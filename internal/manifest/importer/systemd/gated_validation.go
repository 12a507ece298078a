package systemd

import (
	"maps"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/digraph"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

// validateGatedUnits refuses the units that waitDropIn would keep from starting.
func (t *translator) validateGatedUnits(merged *manifest.Manifest, units map[*manifest.ImportedService]*loadedUnit) error {
	var problems input.ErrorList
	gatedIDs := map[string]digraph.Vertex{}
	for id, service := range merged.Services {
		if service.Type == manifest.TypeGated {
			gatedIDs[service.Name] = digraph.Vertex(id)
		}
	}
	orders := map[digraph.Arc]manifest.ImportedDependency{}
	var softOrders []digraph.Arc
	for _, service := range t.Services {
		dependent, isGated := gatedIDs[service.Name]
		if !isGated {
			continue
		}
		units[service].validateRoot(&problems)
		for _, edge := range service.DependsOn {
			if dependency, isGated := gatedIDs[edge.Service]; isGated {
				order := digraph.Arc{From: dependency, To: dependent}
				if orders[order] = edge; edge.Soft {
					softOrders = append(softOrders, order)
				}
			}
		}
	}
	causes := findAddedRequirements(merged, orders, softOrders)
	for _, order := range softOrders {
		if cause, isFound := causes[order]; isFound && sharesMachine(merged.Services[order.From].Instances, merged.Services[order.To].Instances) {
			problems.Addf(orders[order].Position, "the soft edge %s -> %s cannot be waived: systemd holds %[1]s while %[2]s waits for %[3]s; "+
				"remove this order from the units and declare the soft edge in the base file, or declare it there as a hard one",
				merged.Services[order.To].Name, merged.Services[order.From].Name, merged.Services[cause].Name)
		}
	}
	return problems.Err()
}

func sharesMachine(instances, others []manifest.Instance) bool {
	hasInstance := map[region.MachineID]bool{}
	for _, instance := range instances {
		hasInstance[instance.Machine] = true
	}
	return slices.ContainsFunc(others, func(other manifest.Instance) bool { return hasInstance[other.Machine] })
}

// findAddedRequirements returns, for each of softOrders that has one, a service that the base file
// makes its dependency require, and that its dependent does not. An arc leads to the dependent.
func findAddedRequirements(merged *manifest.Manifest, orders map[digraph.Arc]manifest.ImportedDependency, softOrders []digraph.Arc) map[digraph.Arc]digraph.Vertex {
	var hardArcs []digraph.Arc
	addedDependents := map[digraph.Vertex][]digraph.Vertex{}
	for id, service := range merged.Services {
		for _, edge := range service.DependsOn {
			if edge.Soft || int(edge.Service) >= len(merged.Services) { // every grant needs the orchestrator
				continue
			}
			arc := digraph.Arc{From: digraph.Vertex(edge.Service), To: digraph.Vertex(id)}
			hardArcs = append(hardArcs, arc)
			if imported, isImported := orders[arc]; !isImported || imported.Soft {
				addedDependents[arc.From] = append(addedDependents[arc.From], arc.To)
			}
		}
	}
	graph, causes := digraph.New(len(merged.Services), hardArcs), map[digraph.Arc]digraph.Vertex{}
	for _, cause := range slices.Sorted(maps.Keys(addedDependents)) {
		addedParents, parents := graph.SearchBreadthFirst(addedDependents[cause]...), graph.SearchBreadthFirst(cause)
		for _, order := range softOrders {
			if parents[order.To] == digraph.NoArc && (addedParents[order.From] != digraph.NoArc || slices.Contains(addedDependents[cause], order.From)) {
				causes[order] = cause
			}
		}
	}
	return causes
}

// validateRoot relies on the prefix "+" of a command not lifting the unit's root directory.
func (u *loadedUnit) validateRoot(problems *input.ErrorList) {
	if u.getBoolean("Service", "RootDirectoryStartOnly", false) || u.hasBindMount("/usr/bin/lumend") && u.hasBindMount("/run/lumen") {
		return
	}
	for _, name := range []string{"RootDirectory", "RootImage"} {
		if value, position := u.getSetting("Service", name); value != "" && value != "/" {
			problems.Addf(position, "%s cannot run lumend wait behind %s=; add BindReadOnlyPaths=/usr/bin/lumend and BindPaths=/run/lumen "+
				"to it, omit it in the base file, or use --external", u.name, name)
		}
	}
}

// hasBindMount reports whether a list of [-]SOURCE[:DESTINATION[:OPTIONS]] gives the unit the host's path.
// A read-only mount suffices, also to connect to a socket (systemd.exec(5)).
func (u *loadedUnit) hasBindMount(path string) (isBound bool) {
	for _, found := range u.directives {
		if found.section != "Service" || found.name != "BindPaths" && found.name != "BindReadOnlyPaths" {
			continue
		}
		isBound = isBound && len(found.words) > 0 // an empty assignment resets both lists
		for _, word := range found.words {
			fields := strings.Split(strings.TrimPrefix(strings.Trim(word, `"'`), "-"), ":")
			isBound = isBound || (len(fields) == 1 || fields[1] == fields[0]) &&
				strings.HasPrefix(path+"/", strings.TrimSuffix(fields[0], "/")+"/")
		}
	}
	return isBound
}
