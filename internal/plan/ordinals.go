package plan

import (
	"fmt"
	"slices"
	"sync"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest"
)

// ordinalTable is stored once a row has been reused. Until then the ordinals follow the order of the IDs, and
// it is built on first use, because only histories and replacements need it.
type ordinalTable struct {
	once     sync.Once
	ordinals column.Packed
	isStored bool
}

// GetOrdinal returns the number of instances that the service had before this one was added. It equals the
// index in the plan of lumen init. Unlike an ID it is not reused, so a history names instances by it.
// The ordinal of a replacement is that of its original below its number, as in its ID.
func (p *Plan) GetOrdinal(id region.InstanceID) region.InstanceIndex {
	if id != id.Original() {
		return region.NewReplacementOrdinal(p.GetOrdinal(id.Original()), id.ReplacementNumber())
	}
	table := p.ordinals
	if table == nil {
		return p.GetInstance(id).Index
	}
	table.once.Do(func() {
		if table.isStored {
			return
		}
		counts := make([]uint32, len(p.Services))
		table.ordinals = column.PackDeltas(column.EncodeDeltas(p.CountInstances(), func(row int) uint32 {
			service := p.GetServiceID(region.InstanceID(row))
			counts[service]++
			return counts[service] - 1
		}))
	})
	return region.InstanceIndex(table.ordinals.Get(int(id)))
}

// buildOrdinalLookup returns GetOrdinal for the rows of one service. It spares an agent the table of all services.
func (p *Plan) buildOrdinalLookup(service region.ServiceID) func(region.InstanceID) region.InstanceIndex {
	if p.compact == nil || p.ordinals == nil || p.ordinals.isStored {
		return p.GetOrdinal
	}
	rows := make([]region.InstanceID, p.CountServiceInstances(service)+int(p.Services[service].RemovedCount))
	for index := range rows {
		rows[index] = p.GetInstanceID(service, region.InstanceIndex(index))
	}
	slices.Sort(rows)
	return func(id region.InstanceID) region.InstanceIndex {
		rank, _ := slices.BinarySearch(rows, id)
		return region.InstanceIndex(rank)
	}
}

// CountOrdinals returns the number of instances that a service has had.
func (p *Plan) CountOrdinals(service region.ServiceID) int {
	return p.CountServiceInstances(service) + int(p.Services[service].RemovedCount) + int(p.Services[service].ReclaimedCount)
}

// assignOrdinals numbers the added instances of each service in the order of their allocation.
func (s *Successor) assignOrdinals() {
	active, p := s.active, s.next
	if len(p.Instances) == len(active.Instances)+len(s.addedRows) && !active.hasStoredOrdinals() {
		p.ordinals = &ordinalTable{}
		return
	}
	counts, ordinals := make([]int, len(p.Services)), make([]uint32, len(p.Instances))
	runOnShards(len(active.Instances), func(first, end int) {
		for id := first; id < end; id++ {
			ordinals[id] = uint32(active.GetOrdinal(region.InstanceID(id)))
		}
	})
	for service := range active.Services {
		counts[service] = active.CountOrdinals(region.ServiceID(service))
	}
	for _, id := range s.addedRows {
		service := p.Instances[id].Service
		ordinals[id] = uint32(counts[service] % manifest.MaxInstances) // no history is long enough to meet a repeat
		counts[service]++
	}
	p.ordinals = &ordinalTable{isStored: true, ordinals: column.Pack(len(ordinals), func(id int) uint32 { return ordinals[id] })}
}

func (p *Plan) hasStoredOrdinals() bool { return p.ordinals != nil && p.ordinals.isStored }

func (p *Plan) encodeOrdinals(message *lumenpb.EncodedPlan) {
	if p.hasStoredOrdinals() {
		message.OrdinalDeltas = column.EncodeDeltas(len(p.Instances), p.ordinals.ordinals.Get)
	}
}

// setOrdinals takes an empty column for ordinals that are not stored.
func (p *Plan) setOrdinals(ordinals column.Packed) error {
	if ordinals.Len() == 0 {
		if p.Revision.ChangeCount > 0 {
			p.ordinals = &ordinalTable{}
		}
		return nil
	}
	if ordinals.Len() != p.CountInstances() {
		return fmt.Errorf("%d instances have %d ordinals", p.CountInstances(), ordinals.Len())
	}
	if p.compact == nil { // only DecodeForMachine may alias its input
		ordinals = ordinals.Clone()
	}
	p.ordinals = &ordinalTable{isStored: true, ordinals: ordinals}
	return nil
}
