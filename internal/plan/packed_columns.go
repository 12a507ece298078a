package plan

import (
	"cmp"
	"errors"
	"fmt"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
)

// A plan stores its instances as an agent holds them if they hardly compress, so that the file and the tables share
// their memory (journal/reclaimed-rows.md), or if it changes often, because a change then alters few of its bytes.
const (
	// minRowsPerRun is where compression ends. A run takes 16 bytes on an agent, and a search for each access.
	minRowsPerRun = 16
	// maxCompressedChangeCount keeps the file small for a cluster whose only changes are a few repairs.
	maxCompressedChangeCount = 16
)

// packedColumns is the content of the field packed_columns.
type packedColumns struct {
	removedCounts, reclaimedCounts     column.Packed // by service
	machines, ports, services, indexes column.Packed // by instance
	ordinals                           column.Packed // likewise, or empty
}

func (c *packedColumns) listColumns() []*column.Packed {
	return []*column.Packed{&c.removedCounts, &c.reclaimedCounts, &c.machines, &c.ports, &c.services, &c.indexes, &c.ordinals}
}

func (p *Plan) beginsRun(id int) bool {
	return id == 0 || p.Instances[id].Service != p.Instances[id-1].Service || p.Instances[id].Index != p.Instances[id-1].Index+1
}

func (p *Plan) needsPackedColumns() bool {
	if p.Revision.ChangeCount > maxCompressedChangeCount {
		return true
	}
	runCount := 0
	for id := range p.Instances {
		if p.beginsRun(id) {
			runCount++
		}
	}
	return (runCount-len(p.Services))*minRowsPerRun > len(p.Instances)
}

// encodePackedColumns takes the counts of rows out of message.Services, which then seldom changes.
func (p *Plan) encodePackedColumns(message *lumenpb.EncodedPlan) {
	c, rows := packedColumns{ordinals: column.Pack(0, nil)}, p.Instances
	if p.hasStoredOrdinals() {
		c.ordinals = p.ordinals.ordinals
	}
	c.removedCounts = column.Pack(len(p.Services), func(id int) uint32 { return p.Services[id].RemovedCount })
	c.reclaimedCounts = column.Pack(len(p.Services), func(id int) uint32 { return p.Services[id].ReclaimedCount })
	for _, service := range message.Services {
		service.RemovedCount, service.ReclaimedCount = 0, 0
	}
	parallel.Run(
		func() { c.machines = column.Pack(len(rows), func(id int) uint32 { return uint32(rows[id].Machine) }) },
		func() { c.ports = column.Pack(len(rows), func(id int) uint32 { return uint32(rows[id].Port) }) },
		func() { c.services = column.Pack(len(rows), func(id int) uint32 { return uint32(rows[id].Service) }) },
		func() { c.indexes = column.Pack(len(rows), func(id int) uint32 { return uint32(rows[id].Index) }) })
	message.PackedColumns = column.JoinPacked(c.listColumns())
}

func parsePackedColumns(stored []byte) (c *packedColumns, err error) {
	c = &packedColumns{}
	for _, packed := range c.listColumns() {
		if err == nil {
			*packed, stored, err = column.CutPacked(stored)
		}
	}
	return c, err
}

// takeColumns returns the columns of either form, and releases their part of message.
func takeColumns(message *lumenpb.EncodedPlan) (*packedColumns, error) {
	if len(message.PackedColumns) > 0 {
		return parsePackedColumns(message.PackedColumns)
	}
	takeDeltas := func(deltas *[]byte) column.Packed {
		defer func() { *deltas = nil }()
		return column.PackDeltas(*deltas)
	}
	instances := cmp.Or(message.Instances, &lumenpb.PlanInstances{})
	c := &packedColumns{}
	parallel.Run(
		func() { c.machines = takeDeltas(&instances.MachineDeltas) },
		func() { c.ports = takeDeltas(&instances.PortDeltas) },
		func() { c.ordinals = takeDeltas(&message.OrdinalDeltas) })
	return c, nil
}

func (p *Plan) decodePackedInstances(c *packedColumns, preferCompact bool) error {
	err := errors.Join(
		checkColumnLengths("services", len(p.Services), c.removedCounts.Len(), c.reclaimedCounts.Len()),
		checkColumnLengths("instances", c.machines.Len(), c.services.Len(), c.indexes.Len()))
	if err != nil {
		return err
	}
	if id := c.services.FindAtLeast(len(p.Services)); id < c.services.Len() {
		return fmt.Errorf("instance %d: service %d is out of range", id, c.services.Get(id))
	}
	for id := range p.Services {
		p.Services[id].RemovedCount, p.Services[id].ReclaimedCount = c.removedCounts.Get(id), c.reclaimedCounts.Get(id)
	}
	if preferCompact {
		p.compact = &compactInstances{machines: c.machines, ports: c.ports, services: c.services, indexes: c.indexes}
		return p.compact.indexColumns(p.Services)
	}
	p.Instances = make([]Instance, c.machines.Len())
	runOnShards(len(p.Instances), func(first, end int) {
		for id := first; id < end; id++ {
			p.Instances[id] = Instance{
				Service: region.ServiceID(c.services.Get(id)), Machine: region.MachineID(c.machines.Get(id)), Index: region.InstanceIndex(c.indexes.Get(id)), Port: uint16(c.ports.Get(id)),
			}
		}
	})
	return nil
}
