package plan

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
)

// After many changes the instances hardly compress. A plan then stores them as an agent holds them, so that the
// file and the tables share their memory (journal/reclaimed-rows.md).
const (
	// minRowsPerRun is where that begins. A run takes 16 bytes on an agent, and a search for each access.
	minRowsPerRun = 16
	// columnsMagic begins a skippable zstd frame. Its length, the columns and their CRC-32 follow.
	columnsMagic = "\x50\x2a\x4d\x18"
)

// packedColumns holds one value per instance in each column, except that ordinals may be empty.
type packedColumns struct{ machines, ports, positions, ordinals column.Packed }

func (p *Plan) beginsRun(id int) bool {
	return id == 0 || p.Instances[id].Service != p.Instances[id-1].Service || p.Instances[id].Index != p.Instances[id-1].Index+1
}

func (p *Plan) hasShortRuns() bool {
	runCount := 0
	for id := range p.Instances {
		if p.beginsRun(id) {
			runCount++
		}
	}
	return (runCount-len(p.Services))*minRowsPerRun > len(p.Instances)
}

func (p *Plan) encodePackedColumns(message *lumenpb.EncodedPlan) {
	rowCounts, firstPositions := make([]uint32, len(p.Services)), make([]uint32, len(p.Services)+1)
	for service := range p.Services {
		rowCounts[service] = uint32(len(p.ListServiceInstances(region.ServiceID(service))))
		firstPositions[service+1] = firstPositions[service] + rowCounts[service]
	}
	var parts [4][]byte
	var packers sync.WaitGroup
	for i, getValue := range []func(id int) uint32{
		func(id int) uint32 { return uint32(p.Instances[id].Machine) },
		func(id int) uint32 { return uint32(p.Instances[id].Port) },
		func(id int) uint32 { return firstPositions[p.Instances[id].Service] + uint32(p.Instances[id].Index) },
	} {
		packers.Go(func() { parts[i] = new(column.Pack(len(p.Instances), getValue)).AppendTo(nil) })
	}
	if p.hasStoredOrdinals() {
		parts[3] = p.ordinals.ordinals.AppendTo(nil)
	}
	packers.Wait()
	message.Instances, message.PackedColumns = &lumenpb.PlanInstances{ServiceRowCounts: rowCounts}, slices.Concat(parts[:]...)
}

// appendColumnsFrame appends nothing for no columns.
func appendColumnsFrame(buffer, columns []byte) []byte {
	if len(columns) == 0 {
		return buffer
	}
	buffer = binary.LittleEndian.AppendUint32(append(buffer, columnsMagic...), uint32(len(columns)+crc32.Size))
	return binary.LittleEndian.AppendUint32(append(buffer, columns...), crc32.ChecksumIEEE(columns))
}

func cutColumnsFrame(frames []byte) (columns, rest []byte, err error) {
	rest, hasColumns := bytes.CutPrefix(frames, []byte(columnsMagic))
	if !hasColumns || len(rest) < 4 {
		return nil, frames, nil
	}
	length, rest := int(binary.LittleEndian.Uint32(rest))-crc32.Size, rest[4:]
	if length < 0 || length+crc32.Size > len(rest) || crc32.ChecksumIEEE(rest[:length]) != binary.LittleEndian.Uint32(rest[length:]) {
		return nil, nil, errors.New("the packed columns do not match their checksum")
	}
	return rest[:length], rest[length+crc32.Size:], nil
}

func parsePackedColumns(stored []byte) (c packedColumns, err error) {
	for _, packed := range []*column.Packed{&c.machines, &c.ports, &c.positions, &c.ordinals} {
		if len(stored) > 0 && err == nil {
			*packed, stored, err = column.CutPacked(stored)
		}
	}
	return c, err
}

// takeColumns returns the columns of either form, and releases their part of message.
func takeColumns(message *lumenpb.EncodedPlan) (packedColumns, error) {
	if len(message.PackedColumns) > 0 {
		return parsePackedColumns(message.PackedColumns)
	}
	takeDeltas := func(deltas *[]byte) column.Packed {
		defer func() { *deltas = nil }()
		return column.PackDeltas(*deltas)
	}
	return packedColumns{
		machines: takeDeltas(&message.Instances.MachineDeltas), ports: takeDeltas(&message.Instances.PortDeltas), ordinals: takeDeltas(&message.OrdinalDeltas),
	}, nil
}

func (p *Plan) decodePositions(rowCounts []uint32, positions column.Packed, table *compactInstances, preferCompact bool) error {
	ids, isPermutation := positions.Invert()
	if !isPermutation || positions.Len() != table.ports.Len() || len(rowCounts) != len(p.Services) {
		return fmt.Errorf("%d positions are no permutation of the %d instances of %d services", positions.Len(), table.ports.Len(), len(p.Services))
	}
	table.firstPositions = make([]region.InstanceID, len(p.Services)+1)
	for service, count := range rowCounts {
		table.firstPositions[service+1] = region.InstanceID(count)
	}
	if err := table.sumRowCounts(p.Services); err != nil {
		return err
	}
	if preferCompact {
		table.positions, table.ids, p.compact = &permutation{values: positions}, &permutation{values: ids}, table
		return nil
	}
	p.Instances = make([]Instance, ids.Len())
	for service, count := range rowCounts {
		for index := range region.InstanceIndex(count) {
			id := region.InstanceID(ids.Get(int(table.firstPositions[service]) + int(index)))
			placement := table.getPlacement(id)
			p.Instances[id] = Instance{Service: region.ServiceID(service), Machine: placement.Machine, Index: index, Port: placement.Port}
		}
	}
	return nil
}
