package kubernetes

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/manifest"
)

// serviceIndex finds the service of a workload.
type serviceIndex struct {
	byName     map[string][]*manifest.ImportedService // in lower case
	bySelector []selectingService
}

type selectingService struct {
	*manifest.ImportedService
	selector labelSelector
}

func indexServices(services []*manifest.ImportedService) (*serviceIndex, error) {
	index := &serviceIndex{byName: map[string][]*manifest.ImportedService{}}
	var problems []error
	for _, service := range services {
		if text := service.Workload.LabelSelector; text != "" {
			selector, err := parseSelector(text)
			if err != nil {
				problems = append(problems, fmt.Errorf("%v: %w", service.Position, err))
			}
			index.bySelector = append(index.bySelector, selectingService{service, selector})
			continue
		}
		name := strings.ToLower(service.Name)
		index.byName[name] = append(index.byName[name], service)
		if id := strings.ToLower(service.Workload.ID); id != "" { // a declared ID precedes another service's name
			index.byName[id] = slices.Insert(index.byName[id], 0, service)
		}
	}
	return index, errors.Join(problems...)
}

// encodeMatches is equal for two sets of labels if the same selectors match them.
func (i *serviceIndex) encodeMatches(labels map[string]string) string {
	var matches []byte
	for index, candidate := range i.bySelector {
		if candidate.selector.matchLabels(labels) {
			matches = binary.AppendUvarint(matches, uint64(index))
		}
	}
	return string(matches)
}

// findService returns nil if no service matches. It prefers one that names the workload's namespace.
func (i *serviceIndex) findService(found *workload) *manifest.ImportedService {
	var selecting []*manifest.ImportedService
	for _, candidate := range i.bySelector {
		if candidate.selector.matchLabels(found.labels) {
			selecting = append(selecting, candidate.ImportedService)
		}
	}
	groups := [][]*manifest.ImportedService{selecting}
	for _, name := range []string{
		found.labels["backstage.io/kubernetes-id"], found.serviceName, found.qualifyName(found.name), found.name,
		found.labels["app.kubernetes.io/name"], found.labels["app"],
	} {
		groups = append(groups, i.byName[strings.ToLower(name)])
	}
	for _, group := range groups {
		for _, namespace := range []string{found.namespace, ""} {
			if index := slices.IndexFunc(group, func(service *manifest.ImportedService) bool { return service.Workload.Namespace == namespace }); index >= 0 {
				return group[index]
			}
		}
	}
	return nil
}

// AddPlacement adds the nodes to an import, and each workload's pods to the service that it matches.
func AddPlacement(imported *manifest.Import, options Options) error {
	index, indexErr := indexServices(imported.Services)
	options.selectors = index
	cluster, readErr := readCluster(imported, options)
	if err := cmp.Or(readErr, indexErr); err != nil {
		return err
	}
	for _, found := range cluster.listWorkloads(imported) {
		service := index.findService(found)
		if service == nil {
			imported.AddNotef(found.position, "workload %s matches no imported service, so its pods are left out (%d)", found.serviceName, len(found.placements))
			continue
		}
		if len(service.Placements) > 0 {
			imported.AddNotef(found.position, "workload %s is one of several that match %s", found.serviceName, service.Name)
			service.Replace = selectStricter(service.Replace, found.replace)
		} else if !imported.IsPerHost { // a unit or a container has its own files, of which a pod proves nothing
			service.Replace = found.replace
		}
		service.Placements = append(service.Placements, found.placements...)
	}
	return nil
}
