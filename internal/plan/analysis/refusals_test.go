package analysis

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/plantest"
)

func indexDependenciesByLine(declared *manifest.Manifest) map[int]*manifest.Dependency {
	byLine := map[int]*manifest.Dependency{}
	for _, dependency := range plan.NewDeclaredGraph(declared).Dependencies {
		byLine[dependency.Position.Line] = dependency
	}
	return byLine
}

// P4: every refused service is named on a cycle of declared hard edges.
func TestFindRefusalsNamesEveryRefusedServiceOnACycle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		declared := plantest.DrawManifest(t, true)
		compiled := plan.Compile(declared)
		refusals := FindRefusals(declared, compiled)
		named := slices.DeleteFunc(slices.Concat(refusals.Cycles...), func(name string) bool { return name == manifest.OrchestratorName })
		slices.Sort(named)
		if expected := slices.Sorted(slices.Values(refusals.Refused)); !slices.Equal(slices.Compact(named), expected) {
			t.Fatalf("cycles = %v, expected exactly the services %v", refusals.Cycles, expected)
		}
		byLine := indexDependenciesByLine(declared)
		var blocked []string
		for _, component := range refusals.Components {
			blocked = append(blocked, component.Blocks.Names...)
			for _, path := range component.Paths {
				for index, edge := range path {
					dependency := byLine[edge.Line]
					if edge.To != path[(index+1)%len(path)].From ||
						!edge.Implicit && (dependency.Soft || compiled.GetServiceName(dependency.Service) != edge.To) {
						t.Fatalf("path %v is not a cycle of hard edges at %v", path, edge)
					}
				}
			}
		}
		slices.Sort(blocked)
		if expected := slices.Sorted(slices.Values(refusals.Blocked)); !slices.Equal(slices.Compact(blocked), expected) {
			t.Fatalf("the components block %v, expected %v", blocked, expected)
		}
	})
}

func TestSuggestedEdgesResolveAllCyclesAndEachIsNeeded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		declared := plantest.DrawManifest(t, true)
		countRefused := func() int { return len(FindRefusals(declared, plan.Compile(declared)).Refused) }
		var suggested []Edge
		for _, component := range FindRefusals(declared, plan.Compile(declared)).Components {
			suggested = append(suggested, component.SoftenAllOf...)
			if len(component.SoftenAnyOf) > 0 {
				suggested = append(suggested, rapid.SampledFrom(component.SoftenAnyOf).Draw(t, "edge"))
			}
		}
		byLine := indexDependenciesByLine(declared)
		for _, edge := range suggested {
			byLine[edge.Line].Soft = true
		}
		if actual := countRefused(); actual != 0 {
			t.Fatalf("%d services are refused with %v soft, expected 0", actual, suggested)
		}
		for _, edge := range suggested {
			byLine[edge.Line].Soft = false
			if countRefused() == 0 {
				t.Fatalf("%v of %v is not needed", edge, suggested)
			}
			byLine[edge.Line].Soft = true
		}
	})
}

// Every cycle consists of a chain of 1,500 services and one of 1,500 others.
func TestRefusalsStayBoundedWhenTheCycleCoverIsQuadratic(t *testing.T) {
	const chainLength = 1500
	declared := &manifest.Manifest{Services: make([]manifest.Service, 2*chainLength)}
	addEdge := func(from, to int) {
		declared.Services[from].DependsOn = append(declared.Services[from].DependsOn, manifest.Dependency{Service: region.ServiceID(to)})
	}
	for id := range declared.Services {
		declared.Services[id].Name = fmt.Sprint("s", id)
		if id > 0 {
			addEdge(min(id, chainLength)-1, id)
		}
		if id >= chainLength {
			addEdge(id, 0)
		}
	}
	refusals := FindRefusals(declared, plan.Compile(declared))
	var text strings.Builder
	refusals.WriteText(&text)
	nameCount, lineCount := len(slices.Concat(refusals.Cycles...)), strings.Count(text.String(), "\n")
	if !refusals.CyclesTruncated || nameCount > maxCycleNames+chainLength || lineCount > 400 || len(refusals.Refused) != 2*chainLength {
		t.Errorf("CyclesTruncated = %t with %d names, %d lines and %d refused", refusals.CyclesTruncated, nameCount, lineCount, len(refusals.Refused))
	}
	if actual := len(refusals.Components[0].SoftenAnyOf); actual != chainLength-1 {
		t.Errorf("%d edges resolve the component, expected %d", actual, chainLength-1)
	}
}
