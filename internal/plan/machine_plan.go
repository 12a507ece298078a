package plan

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest"
)

// DecodeForMachine is Decode for an agent, in less than half the memory. Plan.Instances,
// Service.Instances and the other machines' Machine.Instances may be nil: use GetInstance and the
// methods beside it. Edges holds only those from the services that machine has or may replace, and Service.Dependents is nil.
// The plan may alias encoded.
func DecodeForMachine(encoded []byte, machine region.MachineID) (*Plan, error) {
	p, err := decodePlan(encoded, &machine)
	if err != nil || int(machine) >= len(p.Machines) {
		return p, err
	}
	declared, removed := p.findMachineInstances(machine)
	p.setMachineInstances(machine, slices.Concat(declared, removed), len(declared))
	p.keepLocalEdges(machine)
	return p, nil
}

// DecodeNextForMachine is DecodeForMachine for a successor of p, which DecodeForMachine made of encodedActive. If only
// the instances of other machines differ, the result shares most tables with p, and their sections are not decoded.
func (p *Plan) DecodeNextForMachine(encodedActive, encoded []byte, machine region.MachineID) (*Plan, error) {
	change := decodePlacementChange(encodedActive, encoded)
	if change == nil {
		return DecodeForMachine(encoded, machine)
	}
	columns, err := takeColumns(change)
	if err != nil || !p.hasSameRows(columns, machine) {
		return DecodeForMachine(encoded, machine)
	}
	next := *p
	next.Revision, next.BaseGeneration = DecodeRevision(change.Revision), region.Generation(change.BaseGeneration)
	next.Services = slices.Clone(p.Services)
	if err := next.decodeInstances(change, columns, true); err != nil {
		return nil, fmt.Errorf("decode plan: %w", err)
	}
	if declared, _ := next.findMachineInstances(machine); !slices.Equal(declared, p.Machines[machine].Instances) {
		return DecodeForMachine(encoded, machine)
	}
	next.assignRelayGroups()
	return &next, nil
}

// decodePlacementChange returns the small fields and the packed columns of encoded. It returns nil unless those columns,
// the revision and the base generation are all that differs from encodedActive.
func decodePlacementChange(encodedActive, encoded []byte) *lumenpb.EncodedPlan {
	_, activeFrames, activeErr := splitFile(encodedActive)
	columns, frames, err := splitFile(encoded)
	last := len(frames) - 1
	if activeErr != nil || err != nil || len(columns) == 0 || !slices.EqualFunc(activeFrames[:len(activeFrames)-1], frames[:last], bytes.Equal) {
		return nil
	}
	active, activeErr := decodeFrames(activeFrames[last:])
	change, err := decodeFrames(frames[last:])
	if activeErr != nil || err != nil {
		return nil
	}
	active.Revision, active.BaseGeneration = change.Revision, change.BaseGeneration
	if !proto.Equal(active, change) {
		return nil
	}
	change.PackedColumns = columns
	return change
}

// hasSameRows reports whether columns gives machine the same IDs, of the same services.
func (p *Plan) hasSameRows(columns *packedColumns, machine region.MachineID) bool {
	rows := slices.Collect(columns.machines.FindAll(uint32(machine), uint32(machine)))
	return slices.EqualFunc(slices.Sorted(slices.Values(p.ListHostedInstances(machine))), rows, func(id region.InstanceID, row int) bool {
		return int(id) == row && row < columns.services.Len() && region.ServiceID(columns.services.Get(row)) == p.GetServiceID(id)
	})
}

func (p *Plan) findMachineInstances(machine region.MachineID) (declared, removed []region.InstanceID) {
	for row := range p.compact.machines.FindAll(uint32(machine), uint32(machine)) {
		if id := region.InstanceID(row); p.GetInstance(id).IsRemoved {
			removed = append(removed, id)
		} else {
			declared = append(declared, id)
		}
	}
	slices.SortFunc(declared, func(a, b region.InstanceID) int {
		return cmp.Compare(p.compact.getPosition(a), p.compact.getPosition(b))
	})
	return declared, removed
}

func (p *Plan) keepLocalEdges(machine region.MachineID) {
	isLocal := make([]bool, len(p.Services))
	for _, id := range p.ListHostedInstances(machine) {
		isLocal[p.GetInstance(id).Service] = true
	}
	var edges []Edge
	for id := range p.Services {
		service, kept := &p.Services[id], []EdgeID(nil)
		if isLocal[id] || service.Replace != manifest.ReplaceNever && p.Machines[machine].SpareSlots > 0 {
			for _, edge := range service.Dependencies {
				kept, edges = append(kept, EdgeID(len(edges))), append(edges, p.Edges[edge])
			}
		}
		service.Dependencies, service.Dependents = kept, nil
	}
	p.Edges = edges
}
