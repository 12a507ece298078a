package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/digraph"
	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// deriveFields computes the fields that the encoding omits. Every ID must be in range. It returns
// an error if the stored fields contradict each other.
func (p *Plan) deriveFields() error {
	p.hostedInstances, p.serviceInstances = map[region.MachineID][]region.InstanceID{}, map[region.ServiceID][]region.InstanceID{}
	p.hasGatedService = slices.ContainsFunc(p.Services, func(service Service) bool { return service.Type == manifest.TypeGated })
	// No step reads a field that another writes.
	steps := []func() error{p.indexNames, p.deriveDomains, p.indexInstances, p.indexEdges}
	return cmp.Or(parallel.Map(steps, func(derive func() error) error { return derive() })...)
}

func (p *Plan) indexNames() error {
	p.serviceIDs = make(map[string]region.ServiceID, len(p.Services))
	for id := range p.Services {
		p.serviceIDs[strings.ToLower(p.Services[id].Name)] = region.ServiceID(id)
		if len(p.serviceIDs) != id+1 {
			return fmt.Errorf("duplicate service name %q", p.Services[id].Name)
		}
	}
	return nil
}

func (p *Plan) deriveDomains() error {
	for id := range p.Domains {
		domain := &p.Domains[id]
		for ancestor := region.DomainID(id); ancestor != region.NoDomain; ancestor = p.Domains[ancestor].Parent {
			if len(domain.Path) == manifest.MaxDomainDepth {
				return fmt.Errorf("domain %q is on a cycle or deeper than %d levels", domain.Name, manifest.MaxDomainDepth)
			}
			domain.Path = append(domain.Path, ancestor)
		}
	}
	p.machineDomains = make([]region.DomainID, len(p.Machines))
	for id := range p.Machines {
		machine := &p.Machines[id]
		p.machineDomains[id] = machine.Domain
		for _, ancestor := range p.Domains[machine.Domain].Path {
			domain := &p.Domains[ancestor]
			domain.IdleWatts += machine.IdleWatts
			if domain.IdleWatts < 0 {
				return fmt.Errorf("the sum of idle_watts in domain %q overflows", domain.Name)
			}
		}
	}
	p.assignRelayGroups()
	return nil
}

// allocateLists returns empty slices with the given capacities that share one array.
func allocateLists[T any](capacities []int) [][]T {
	total := 0
	for _, capacity := range capacities {
		total += capacity
	}
	storage := make([]T, total)
	lists := make([][]T, len(capacities))
	for index, capacity := range capacities {
		lists[index], storage = storage[:0:capacity], storage[capacity:]
	}
	return lists
}

func (p *Plan) indexInstances() error {
	if p.compact != nil {
		return nil
	}
	serviceCounts := make([]int, len(p.Services))
	for id := range p.Instances {
		serviceCounts[p.Instances[id].Service]++
	}
	p.hasSortedIDs = true
	lists := allocateLists[region.InstanceID](serviceCounts)
	for id := range p.Instances {
		instance := &p.Instances[id]
		service, rowCount := &p.Services[instance.Service], serviceCounts[instance.Service]
		if int(instance.Index) >= rowCount {
			return fmt.Errorf("service %q has index %d among %d instances", service.Name, instance.Index, rowCount)
		}
		lists[instance.Service][:rowCount][instance.Index], instance.IsRemoved = region.InstanceID(id), int(instance.Index) >= rowCount-int(service.RemovedCount)
	}
	var position region.InstanceID
	for serviceID := range region.ServiceID(len(p.Services)) {
		service := &p.Services[serviceID]
		service.Instances = lists[serviceID][:serviceCounts[serviceID]]
		if int(service.RemovedCount) > len(service.Instances) {
			return fmt.Errorf("service %q has more removed instances than its %d", service.Name, len(service.Instances))
		}
		for index, id := range service.Instances {
			if p.Instances[id].Service != serviceID || int(p.Instances[id].Index) != index {
				return fmt.Errorf("service %q has no instance with index %d", service.Name, index)
			}
			p.hasSortedIDs = p.hasSortedIDs && id == position
			position++
		}
		p.separateRemovedInstances(serviceID)
	}
	p.indexMachines()
	return nil
}

// indexMachines is a counting sort of the instances by machine, in which each shard of services has its own offsets.
func (p *Plan) indexMachines() {
	type shard struct {
		services []region.ServiceID
		offsets  [][2]uint32 // by machine: of the next declared instance, and of the next removed one
	}
	sorted := make([]region.InstanceID, len(p.Instances))
	advanceOffsets := func(s shard, output []region.InstanceID) shard {
		for _, service := range s.services {
			for kind, ids := range [][]region.InstanceID{p.Services[service].Instances, p.listRemovedInstances(service)} {
				for _, id := range ids {
					offset := &s.offsets[p.Instances[id].Machine][kind]
					if output != nil {
						output[*offset] = id
					}
					*offset++
				}
			}
		}
		return s
	}
	shards := parallel.Map(p.SplitServices(), func(services []region.ServiceID) shard {
		return advanceOffsets(shard{services, make([][2]uint32, len(p.Machines))}, nil)
	})
	var end uint32
	for machine := range region.MachineID(len(p.Machines)) {
		var starts [2]uint32
		for kind := range starts {
			starts[kind] = end
			for _, s := range shards {
				s.offsets[machine][kind], end = end, end+s.offsets[machine][kind]
			}
		}
		p.setMachineInstances(machine, sorted[starts[0]:end:end], int(starts[1]-starts[0]))
	}
	parallel.Map(shards, func(s shard) shard { return advanceOffsets(s, sorted) })
}

// indexEdges fills Order and each service's Dependencies and Dependents.
func (p *Plan) indexEdges() error {
	fromCounts, toCounts := make([]int, len(p.Services)), make([]int, len(p.Services))
	arcs := make([]digraph.Arc, len(p.Edges))
	for id, edge := range p.Edges {
		fromCounts[edge.From]++
		toCounts[edge.To]++
		arcs[id] = digraph.Arc{From: digraph.Vertex(edge.To), To: digraph.Vertex(edge.From)}
	}
	dependencies, dependents := allocateLists[EdgeID](fromCounts), allocateLists[EdgeID](toCounts)
	for id, edge := range p.Edges {
		dependencies[edge.From] = append(dependencies[edge.From], EdgeID(id))
		dependents[edge.To] = append(dependents[edge.To], EdgeID(id))
	}
	order, acyclic := digraph.New(len(p.Services), arcs).SortTopologically()
	if !acyclic {
		return errors.New("the edges form a cycle")
	}
	p.Order = make([]region.ServiceID, 0, len(order))
	for _, id := range order {
		service := &p.Services[id]
		service.Dependencies, service.Dependents = dependencies[id], dependents[id]
		if service.Admission == Admitted {
			p.Order = append(p.Order, region.ServiceID(id))
		}
	}
	p.inheritPriorities()
	return nil
}

func (p *Plan) inheritPriorities() {
	for id := range p.Services {
		p.Services[id].EffectivePriority = p.Services[id].Priority
	}
	for _, id := range slices.Backward(p.Order) {
		service := &p.Services[id]
		for _, edgeID := range service.Dependents {
			if edge := p.Edges[edgeID]; !edge.Soft {
				service.EffectivePriority = min(service.EffectivePriority, p.Services[edge.From].EffectivePriority)
			}
		}
	}
}
