// Package backstage imports the components and resources of a Backstage catalog.
package backstage

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

// relationRule describes a kind of reference. specKey is empty if only the catalog derives it.
type relationRule struct {
	specKey, relationType, defaultKind string
	isReversed                         bool // the declaring entity is the dependency
}

var relationRules = []relationRule{
	{"dependsOn", "dependsOn", "", false}, {"dependencyOf", "dependencyOf", "", true},
	{"consumesApis", "consumesApi", "api", false}, {"", "apiConsumedBy", "", true},
	{"providesApis", "providesApi", "api", true}, {"", "apiProvidedBy", "", false},
}

// edge leads to a dependency. An API depends on its providers.
type edge struct {
	target   entityID
	position input.Position
}

type translator struct {
	manifest.Import
	errors              input.ErrorList
	isRead, isNameTaken map[string]bool
	entities            map[entityID][]input.Value
	services            map[entityID]*manifest.ImportedService
	edges               map[entityID][]edge
	isRelated           map[[2]entityID]bool // by dependent and dependency
	pages               pageSet
}

// Import reads catalog files and directories, and the local locations that they name.
func Import(paths []string) (*manifest.Import, error) {
	t := &translator{
		isRead: map[string]bool{}, isNameTaken: map[string]bool{}, isRelated: map[[2]entityID]bool{},
		entities: map[entityID][]input.Value{}, services: map[entityID]*manifest.ImportedService{}, edges: map[entityID][]edge{},
	}
	for _, path := range paths {
		t.readPath(path)
	}
	t.pages.checkCompleteness(&t.errors)
	ids := slices.SortedFunc(maps.Keys(t.entities), func(a, b entityID) int { return strings.Compare(a.String(), b.String()) })
	for _, id := range ids {
		if entity := t.entities[id][0]; id.kind == "resource" || id.kind == "component" && !t.isIntermediary(id) {
			t.services[id] = t.AddService(t.getServiceName(id), entity.Position())
			annotations := entity.GetField("metadata", "annotations")
			t.services[id].Workload = manifest.WorkloadFilter{
				ID:            annotations.GetField("backstage.io/kubernetes-id").ParseText(),
				Namespace:     annotations.GetField("backstage.io/kubernetes-namespace").ParseText(),
				LabelSelector: annotations.GetField("backstage.io/kubernetes-label-selector").ParseText(),
			}
		}
	}
	for _, id := range ids {
		for _, entity := range t.entities[id] {
			t.readRelations(id, entity)
		}
	}
	for id, service := range t.services {
		t.addDependencies(id, service)
	}
	return &t.Import, t.errors.Err()
}

// isIntermediary reports whether an entity is an API or a library, which does not run but passes on its dependencies.
func (t *translator) isIntermediary(id entityID) bool {
	declarations := t.entities[id]
	return id.kind == "api" || id.kind == "component" && declarations != nil && declarations[0].GetField("spec", "type").IsKeyword("library")
}

// getServiceName returns NAME or NAME.NAMESPACE, or the whole reference if that is ambiguous.
func (t *translator) getServiceName(id entityID) string {
	name := id.name
	if id.namespace != defaultNamespace {
		name += "." + id.namespace
	}
	if t.isNameTaken[name] {
		name = id.String()
	}
	t.isNameTaken[name] = true
	return name
}

// readRelations reads the spec, and the relations that the catalog's API adds, which may have other sources.
func (t *translator) readRelations(id entityID, entity input.Value) {
	for _, rule := range relationRules {
		for item := range entity.GetField("spec", rule.specKey).ParseList() {
			t.addRelation(id, rule, item.Require().ParseText(), item.Position())
		}
	}
	for item := range entity.GetField("relations").ParseList() {
		index := slices.IndexFunc(relationRules, func(rule relationRule) bool { return item.GetField("type").IsKeyword(rule.relationType) })
		if index < 0 {
			continue
		}
		reference := item.GetField("targetRef")
		if target := item.GetField("target"); !reference.IsSet() && target.IsMapping() { // the older form
			parts := entityID{target.GetField("kind").ParseText(), cmp.Or(target.GetField("namespace").ParseText(), defaultNamespace), target.GetField("name").Require().ParseText()}
			t.addRelation(id, relationRules[index], parts.String(), item.Position())
		} else {
			t.addRelation(id, relationRules[index], reference.Require().ParseText(), item.Position())
		}
	}
}

func (t *translator) addRelation(id entityID, rule relationRule, reference string, position input.Position) {
	from, to := id, parseReference(reference, rule.defaultKind, id.namespace)
	if to.kind == "" { // Backstage requires the kind here, and catalogs omit it all the same
		to.kind = "component"
		if t.entities[to] == nil {
			to.kind = "resource"
		}
	}
	isKnown := func(id entityID) bool { return t.services[id] != nil || t.isIntermediary(id) }
	unknown := slices.DeleteFunc([]entityID{from, to}, isKnown)
	if rule.isReversed {
		from, to = to, from
	}
	switch {
	case t.isRelated[[2]entityID{from, to}]:
	case len(unknown) > 0:
		t.AddEdgeNotef(position, from.String(), to.String(), "dropped, because %v is no component or resource of the catalog", unknown[0])
	default:
		t.edges[from] = append(t.edges[from], edge{to, position})
	}
	t.isRelated[[2]entityID{from, to}] = true
}

// addDependencies follows the edges of a service through APIs and libraries to other services.
func (t *translator) addDependencies(id entityID, service *manifest.ImportedService) {
	isVisited, directCount := map[entityID]bool{}, len(t.edges[id])
	queue := slices.Clone(t.edges[id])
	for index := 0; index < len(queue); index++ {
		next := queue[index]
		switch dependency := t.services[next.target]; {
		case isVisited[next.target]:
		case next.target == id && index >= directCount:
			t.AddEdgeNotef(next.position, id.String(), id.String(), "dropped, because it only uses its own API or library")
		case dependency != nil:
			service.DependsOn = append(service.DependsOn, manifest.ImportedDependency{Service: dependency.Name, Position: next.position})
		case next.target.kind == "api" && len(t.edges[next.target]) == 0:
			t.AddEdgeNotef(next.position, id.String(), next.target.String(), "dropped, because nothing in the catalog provides the API")
		default:
			if onward := t.edges[next.target]; next.target.kind != "api" {
				t.AddEdgeNotef(next.position, id.String(), next.target.String(), "replaced by the library's own %d dependencies", len(onward))
			} else if len(onward) > 1 {
				t.AddEdgeNotef(next.position, id.String(), next.target.String(), "waits for all %d providers of the API", len(onward))
			}
			for _, onward := range t.edges[next.target] {
				queue = append(queue, edge{onward.target, next.position})
			}
		}
		isVisited[next.target] = true
	}
}
