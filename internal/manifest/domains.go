package manifest

import (
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input"
)

func (l *loader) readDomains(list input.Value) {
	var parents []input.Value
	for item := range list.ParseList() {
		record, ok := item.ParseRecord("name", "parent", "budget_watts", "shared_feed", "fence_options")
		if !ok {
			continue
		}
		l.manifest.Domains = append(l.manifest.Domains, Domain{
			Name:          l.domainNames.Declare(record.Get("name")),
			Budget:        record.Require("budget_watts").ParseWatts(0),
			HasSharedFeed: record.Get("shared_feed").ParseChoice(booleanNames, 0) == 1,
			Position:      record.Position(),
		})
		l.readFenceOptions("domain", l.manifest.Domains[len(parents)].Name, record.Get("fence_options"))
		parents = append(parents, record.Get("parent"))
	}
	for id, parent := range parents {
		l.manifest.Domains[id].Parent = l.resolveDomain(parent)
	}
	l.checkDomainForest()
}

// resolveDomain returns region.NoDomain for a value that is not set or not declared.
func (l *loader) resolveDomain(name input.Value) region.DomainID {
	if name.IsSet() {
		if id, ok := l.domainNames.Resolve(name); ok {
			return region.DomainID(id)
		}
	}
	return region.NoDomain
}

// checkDomainForest reports each cycle of parents once, and excessive depth, in linear time.
func (l *loader) checkDomainForest() {
	const unvisited, onPath = 0, -1
	domains := l.manifest.Domains
	depths := make([]int, len(domains))
	for start := range domains {
		var path []region.DomainID
		ancestor := region.DomainID(start)
		for ; ancestor != region.NoDomain && depths[ancestor] == unvisited; ancestor = domains[ancestor].Parent {
			depths[ancestor] = onPath
			path = append(path, ancestor)
		}
		depth := 0
		if ancestor != region.NoDomain {
			if depths[ancestor] == onPath {
				l.reportDomainCycle(path[slices.Index(path, ancestor):])
			}
			depth = max(depths[ancestor], 0)
		}
		for _, id := range slices.Backward(path) {
			depth++
			depths[id] = depth
			if depth == MaxDomainDepth+1 {
				l.errors.Addf(domains[id].Position, "domain %.80q exceeds the nesting limit of %d levels", domains[id].Name, MaxDomainDepth)
			}
		}
	}
}

func (l *loader) reportDomainCycle(cycle []region.DomainID) {
	var names []string
	for _, id := range cycle[:min(len(cycle), MaxDomainDepth)] {
		names = append(names, fmt.Sprintf("%.80q", l.manifest.Domains[id].Name))
	}
	if len(cycle) > len(names) {
		names = append(names, "...")
	}
	l.errors.Addf(l.manifest.Domains[cycle[0]].Position, "domain parents form a cycle: %s -> %s", strings.Join(names, " -> "), names[0])
}
