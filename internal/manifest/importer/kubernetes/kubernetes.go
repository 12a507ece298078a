// Package kubernetes imports machines and placements from saved kubectl output.
package kubernetes

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/cespare/xxhash/v2"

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
}

// skippedItems counts the items that were skipped for one reason.
type skippedItems struct {
	count int
	first input.Position
}

type reader struct {
	options   Options
	imported  *manifest.Import
	workloads map[workloadKey]*workload
	skipped   map[string]skippedItems
	isSeen    map[uint64]struct{} // by the hash of an item's identity
	isRemote  map[claimName]bool  // for each saved PersistentVolume
}

// Import returns a gated service for each workload.
func Import(options Options) (*manifest.Import, error) {
	imported := &manifest.Import{}
	workloads, err := readCluster(imported, options)
	isImported := map[string]bool{}
	for _, found := range workloads {
		isImported[found.serviceName] = true
	}
	var annotationErrors input.ErrorList
	for _, found := range workloads {
		addGatedService(imported, found, isImported, &annotationErrors)
	}
	if !slices.ContainsFunc(imported.Services, func(service *manifest.ImportedService) bool { return len(service.DependsOn) > 0 }) {
		imported.AddNotef(input.Position{File: options.Files[0]}, "pods declare no dependencies; add them in the base file, or as the annotation lumen.example/depends-on")
	}
	return imported, cmp.Or(err, annotationErrors.Err())
}

func readCluster(imported *manifest.Import, options Options) ([]*workload, error) {
	r := reader{options, imported, map[workloadKey]*workload{}, map[string]skippedItems{}, map[uint64]struct{}{}, map[claimName]bool{}}
	pages := listPages{}
	for _, path := range options.Files {
		if err := readObjects(path, r.addObject, pages); err != nil {
			return nil, err
		}
	}
	for reason, items := range r.skipped {
		imported.AddNotef(items.first, "skipped %s, such as this one (%d)", reason, items.count)
	}
	return r.completeWorkloads(), pages.checkCompleteness()
}

func (r *reader) addObject(item *object, position input.Position) {
	identity := xxhash.Sum64String(item.Kind + "/" + item.Metadata.Namespace + "/" + item.Metadata.Name)
	_, isRepeated := r.isSeen[identity]
	r.isSeen[identity] = struct{}{}
	var reason string
	switch {
	case item.Kind == "PersistentVolume":
		r.addVolume(item)
	case item.Kind != "Node" && item.Kind != "Pod":
		reason = fmt.Sprintf("items of kind %.40q", item.Kind)
	case item.Metadata.Name == "":
		reason = "items without a name"
	case isRepeated:
		reason = "repeated items"
	case item.Kind == "Node":
		r.addNode(item, position)
	case item.Status.Phase == "Succeeded" || item.Status.Phase == "Failed" || item.Metadata.DeletionTimestamp != "":
		reason = "pods that have ended or are being deleted"
	case item.Spec.NodeName == "":
		reason = "pods without a node"
	case findController(item).Kind == "Job":
		reason = "pods of jobs"
	default:
		r.addPod(item, position)
	}
	if reason != "" {
		r.skipped[reason] = skippedItems{r.skipped[reason].count + 1, cmp.Or(r.skipped[reason].first, position)}
	}
}

func (r *reader) addNode(node *object, position input.Position) {
	machine := manifest.ImportedMachine{Name: node.Metadata.Name, Domain: node.Metadata.Labels[r.options.DomainLabel], Position: position}
	for _, address := range node.Status.Addresses {
		if parsed, err := netip.ParseAddr(address.Address); err == nil && address.Type == "InternalIP" && !machine.Address.IsValid() {
			machine.Address = parsed.Unmap()
		}
	}
	r.imported.Machines = append(r.imported.Machines, machine)
}
