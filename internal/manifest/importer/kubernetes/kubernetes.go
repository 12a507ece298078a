// Package kubernetes converts nodes and pods to machines and gated services. They come from saved kubectl output, or
// from the watches of lumen sync.
package kubernetes

import (
	"cmp"
	"slices"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

// DefaultDomainLabel is the node label that names a power domain.
const DefaultDomainLabel = "topology.kubernetes.io/zone"

// Options selects the saved output and its labels.
type Options struct {
	Files       []string
	DomainLabel string
	// ServiceLabel, if set, is the pod label that names a service.
	ServiceLabel string
	// selectors, if set, divides a workload whose pods differ in the selectors that they match.
	selectors *serviceIndex
}

// WatchOptions selects a running cluster. Its Files are not used.
type WatchOptions struct {
	Options
	KubeconfigPath string
	// NamespaceSelector is a label selector. Only the pods of its namespaces are imported.
	NamespaceSelector string
}

// skippedItems counts the items that were skipped for one reason.
type skippedItems struct {
	count int
	first input.Position
}

// Import returns a gated service for each workload of the saved output.
func Import(options Options) (*manifest.Import, error) {
	skipped := &manifest.Import{}
	cluster, err := readCluster(skipped, options)
	if err != nil {
		return nil, err
	}
	imported, err := cluster.Import(nil)
	imported.Notes = append(imported.Notes, skipped.Notes...)
	if !slices.ContainsFunc(imported.Services, func(service *manifest.ImportedService) bool { return len(service.DependsOn) > 0 }) {
		imported.AddNotef(input.Position{File: options.Files[0]}, "pods declare no dependencies; add them in the base file, or as the annotation lumen.example/depends-on")
	}
	return imported, err
}

// readCluster notes in imported what it skips.
func readCluster(imported *manifest.Import, options Options) (*Cluster, error) {
	cluster, skipped, isSeen, pages := NewCluster(), map[string]skippedItems{}, map[itemID]bool{}, listPages{}
	cluster.hasAllNamespaces = true
	addObject := func(object *Object, position input.Position) {
		item := options.ConvertObject(object, position)
		if isSeen[item.id] {
			item.skipReason = cmp.Or(item.skipReason, "repeated items")
		}
		isSeen[item.id] = true
		if reason := item.skipReason; reason != "" {
			if member, isPod := item.value.(pod); isPod {
				cluster.skippedWorkloads = append(cluster.skippedWorkloads, member.template.Value().getServiceKey())
			}
			skipped[reason] = skippedItems{skipped[reason].count + 1, cmp.Or(skipped[reason].first, position)}
			return
		}
		cluster.PutItem(object.Kind, item)
		if member, isPod := item.value.(pod); isPod && cluster.getPodSet(member).count == 1 {
			cluster.getPodSet(member).labels = object.Metadata.Labels
		}
	}
	for _, path := range options.Files {
		if err := readObjects(path, addObject, &pages); err != nil {
			return nil, err
		}
	}
	for reason, items := range skipped {
		imported.AddNotef(items.first, "skipped %s, such as this one (%d)", reason, items.count)
	}
	return cluster, pages.checkCompleteness()
}
