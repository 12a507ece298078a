package plan

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
)

// permutation maps values to others, by runs of consecutive ones or one by one. nil is the identity.
type permutation struct {
	runs   []permutedRun // sorted by from; nil if values holds the mapping
	values column.Packed
}

type permutedRun struct{ from, to region.InstanceID }

func (p *permutation) apply(value region.InstanceID) region.InstanceID {
	if p == nil {
		return value
	}
	return p.findValue(value)
}

func (p *permutation) findValue(value region.InstanceID) region.InstanceID {
	if p.runs == nil {
		return region.InstanceID(p.values.Get(int(value)))
	}
	run := p.runs[sort.Search(len(p.runs), func(i int) bool { return p.runs[i].from > value })-1]
	return run.to + value - run.from
}

// indexRuns fills the fields that relate IDs to services and indexes.
func (c *compactInstances) indexRuns(columns *lumenpb.PlanInstances, services []Service) error {
	c.firstPositions = make([]region.InstanceID, len(services)+1)
	for run, service := range columns.GetRunServices() {
		c.firstPositions[service+1] += region.InstanceID(columns.RunLengths[run])
	}
	if err := c.sumRowCounts(services); err != nil {
		return err
	}
	var id region.InstanceID
	var positions, ids []permutedRun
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
	c.positions, c.ids = &permutation{runs: slices.Clone(positions)}, &permutation{runs: slices.Clone(ids)}
	return nil
}

// indexColumns is indexRuns for packed columns.
func (c *compactInstances) indexColumns(services []Service) error {
	c.firstPositions = make([]region.InstanceID, len(services)+1)
	for id := range c.services.Len() {
		c.firstPositions[c.services.Get(id)+1]++
	}
	if err := c.sumRowCounts(services); err != nil {
		return err
	}
	ids, isPermutation := column.Invert(c.services.Len(), func(id int) uint32 {
		service, index := c.services.Get(id), region.InstanceID(c.indexes.Get(id))
		if index >= c.firstPositions[service+1]-c.firstPositions[service] {
			return math.MaxUint32
		}
		return uint32(c.firstPositions[service] + index)
	})
	if !isPermutation {
		return errors.New("the instance indexes of a service repeat or leave a gap")
	}
	c.ids = &permutation{values: ids}
	return nil
}

// sumRowCounts turns the row count of each service, at firstPositions[service+1], into the end of its positions.
func (c *compactInstances) sumRowCounts(services []Service) error {
	for id := range services {
		if count := c.firstPositions[id+1]; services[id].RemovedCount > uint32(count) {
			return fmt.Errorf("service %q has %d removed instances among %d", services[id].Name, services[id].RemovedCount, count)
		}
		c.firstPositions[id+1] += c.firstPositions[id]
	}
	return nil
}
