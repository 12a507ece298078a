// Package kubernetes imports machines and placements from saved kubectl output.
package kubernetes

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"unique"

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

// workload is the pods of one controller.
type workload struct {
	// names are those of the services that it may belong to, the most specific first.
	names      []string
	placements []manifest.Placement
	position   input.Position
}

// skippedItems counts the items that were skipped for one reason.
type skippedItems struct {
	count int
	first input.Position
}

type reader struct {
	options   Options
	imported  *manifest.Import
	workloads map[string]*workload // by NAME or NAME.NAMESPACE
	skipped   map[string]skippedItems
	isSeen    map[uint64]struct{} // by the hash of an item's identity
}

// Import returns a service for each workload.
func Import(options Options) (*manifest.Import, error) {
	imported := &manifest.Import{}
	workloads, err := readCluster(imported, options)
	for name, found := range workloads {
		imported.AddService(name, found.position).Placements = found.placements
	}
	imported.AddNotef(input.Position{File: options.Files[0]}, "pods declare no dependencies and no commands; add them in the base file")
	return imported, err
}

// AddPlacement adds the nodes to an import, and each workload's pods to the service that it matches.
func AddPlacement(imported *manifest.Import, options Options) error {
	workloads, err := readCluster(imported, options)
	services := map[string]*manifest.ImportedService{}
	for _, service := range imported.Services {
		services[strings.ToLower(service.Name)] = service
	}
	for _, service := range imported.Services {
		services[strings.ToLower(cmp.Or(service.Workload.ID, service.Name))] = service
	}
	for _, name := range slices.Sorted(maps.Keys(workloads)) {
		found := workloads[name]
		index := slices.IndexFunc(found.names, func(candidate string) bool { return services[strings.ToLower(candidate)] != nil })
		if index < 0 {
			imported.AddNotef(found.position, "workload %s matches no imported service, so its pods are left out (%d)", name, len(found.placements))
			continue
		}
		service := services[strings.ToLower(found.names[index])]
		if len(service.Placements) > 0 {
			imported.AddNotef(found.position, "workload %s is one of several that match %s", name, service.Name)
		}
		service.Placements = append(service.Placements, found.placements...)
	}
	return err
}

func readCluster(imported *manifest.Import, options Options) (map[string]*workload, error) {
	r := reader{options, imported, map[string]*workload{}, map[string]skippedItems{}, map[uint64]struct{}{}}
	for _, path := range options.Files {
		if err := readObjects(path, r.addObject); err != nil {
			return nil, err
		}
	}
	for reason, items := range r.skipped {
		imported.AddNotef(items.first, "skipped %s, such as this one (%d)", reason, items.count)
	}
	// Pods are listed under random names, so sorting keeps the indexes of instances stable.
	for _, found := range r.workloads {
		slices.SortFunc(found.placements, func(a, b manifest.Placement) int {
			return cmp.Or(strings.Compare(a.Machine, b.Machine), cmp.Compare(a.Port, b.Port))
		})
	}
	return r.workloads, nil
}

func (r *reader) addObject(item *object, position input.Position) {
	identity := xxhash.Sum64String(item.Kind + "/" + item.Metadata.Namespace + "/" + item.Metadata.Name)
	_, isRepeated := r.isSeen[identity]
	r.isSeen[identity] = struct{}{}
	var reason string
	switch {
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
	case len(item.Metadata.OwnerReferences) > 0 && item.Metadata.OwnerReferences[0].Kind == "Job":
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

func (r *reader) addPod(pod *object, position input.Position) {
	labels := pod.Metadata.Labels
	name := cmp.Or(labels[r.options.ServiceLabel], getControllerName(pod))
	qualified := name
	if namespace := pod.Metadata.Namespace; namespace != "" && namespace != "default" {
		qualified += "." + namespace
	}
	found := r.workloads[qualified]
	if found == nil {
		found = &workload{position: position, names: []string{labels["backstage.io/kubernetes-id"], qualified, name, labels["app.kubernetes.io/name"], labels["app"]}}
		r.workloads[qualified] = found
	}
	// Only a port of the host can be reached at the machine's address.
	placement := manifest.Placement{Machine: unique.Make(pod.Spec.NodeName).Value()}
	for _, container := range pod.Spec.Containers {
		for _, port := range container.Ports {
			if placement.Port = cmp.Or(placement.Port, port.HostPort); pod.Spec.HostNetwork {
				placement.Port = cmp.Or(placement.Port, port.ContainerPort)
			}
		}
	}
	found.placements = append(found.placements, placement)
}

func getControllerName(pod *object) string {
	owners := pod.Metadata.OwnerReferences
	if len(owners) == 0 || owners[0].Kind == "Node" { // a static pod is named after its node
		return strings.TrimSuffix(pod.Metadata.Name, "-"+pod.Spec.NodeName)
	}
	hash := cmp.Or(pod.Metadata.Labels["pod-template-hash"], pod.Metadata.Labels["rollouts-pod-template-hash"])
	return cmp.Or(strings.TrimSuffix(owners[0].Name, "-"+hash), pod.Metadata.Name)
}
