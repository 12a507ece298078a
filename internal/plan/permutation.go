package plan

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
)

// permutation maps runs of consecutive values to others. It is sorted by from; nil is the identity.
type permutation []permutedRun

type permutedRun struct{ from, to region.InstanceID }

func (p permutation) apply(value region.InstanceID) region.InstanceID {
	if p == nil {
		return value
	}
	return p.searchRuns(value)
}

func (p permutation) searchRuns(value region.InstanceID) region.InstanceID {
	run := p[sort.Search(len(p), func(i int) bool { return p[i].from > value })-1]
	return run.to + value - run.from
}

// indexRuns fills the fields that relate IDs to services and indexes.
func (c *compactInstances) indexRuns(columns *lumenpb.PlanInstances, services []Service) error {
	c.firstPositions = make([]region.InstanceID, len(services)+1)
	for run, service := range columns.GetRunServices() {
		c.firstPositions[service+1] += region.InstanceID(columns.RunLengths[run])
	}
	for id := range services {
		if count := c.firstPositions[id+1]; services[id].RemovedCount > uint32(count) {
			return fmt.Errorf("service %q has %d removed instances among %d", services[id].Name, services[id].RemovedCount, count)
		}
		c.firstPositions[id+1] += c.firstPositions[id]
	}
	var id region.InstanceID
	var positions, ids permutation
	for run, service := range columns.GetRunServices() {
		first, length := columns.RunFirstIndexes[run], columns.RunLengths[run]
		if count := c.firstPositions[service+1] - c.firstPositions[service]; length == 0 || int(first)+int(length) > int(count) {
			return fmt.Errorf("service %q has a run of %d from index %d among %d instances", services[service].Name, length, first, count)
		}
		position := c.firstPositions[service] + region.InstanceID(first)
		positions, ids = append(positions, permutedRun{id, position}), append(ids, permutedRun{position, id})
		id += region.InstanceID(length)
	}
	if !slices.ContainsFunc(ids, func(run permutedRun) bool { return run.from != run.to }) {
		return nil
	}
	slices.SortFunc(ids, func(a, b permutedRun) int { return cmp.Compare(a.from, b.from) })
	var end region.InstanceID
	for _, run := range ids {
		if run.from != end {
			return fmt.Errorf("the instance runs overlap or leave a gap at position %d", end)
		}
		i, _ := slices.BinarySearchFunc(positions, run.to, func(run permutedRun, id region.InstanceID) int { return cmp.Compare(run.from, id) })
		end += region.InstanceID(columns.RunLengths[i])
	}
	c.positions, c.ids = slices.Clone(positions), slices.Clone(ids)
	return nil
}
