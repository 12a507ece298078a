package plan

import (
	"encoding/binary"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest"
)

// Encode returns the plan in its disk and wire format.
func (p *Plan) Encode() []byte {
	message := p.buildMessage()
	columns := message.PackedColumns
	message.PackedColumns = nil
	body, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode the plan of region %q: %v", p.Region, err))
	}
	if p.lacksUIDs {
		return compressBody(body, columns, legacyFormatVersion)
	}
	return compressBody(body, columns, FormatVersion)
}

func (p *Plan) buildMessage() *lumenpb.EncodedPlan {
	message := &lumenpb.EncodedPlan{
		BreaksFastest:  p.BreakCycles == manifest.BreakFastest,
		Region:         p.Region,
		Machines:       encodeMachines(p.Machines),
		ServiceNames:   encodeStrings(p.Services, func(service *Service) string { return service.Name }),
		Edges:          encodeEdges(p.Edges),
		BrokenEdges:    encodeEdges(p.BrokenEdges),
		WaivedEdges:    encodeEdges(p.WaivedEdges),
		RefusalEdges:   encodeEdges(p.RefusalEdges),
		UnusedEdges:    encodeEdges(p.UnusedEdges),
		Revision:       p.Revision.Encode(),
		BaseGeneration: uint32(p.BaseGeneration),
		ReplaceAfterNs: int64(p.ReplaceAfter), HandoverAfterNs: int64(p.HandoverAfter),
	}
	for _, move := range p.Moves {
		message.MoveOrigins = append(message.MoveOrigins, uint32(move.Origin))
		message.MoveDestinations = append(message.MoveDestinations, uint32(move.Destination))
	}
	for id := range p.Services {
		message.Services = append(message.Services, encodeService(&p.Services[id]))
	}
	p.legacy.encode(message)
	if p.HasUIDs() {
		p.identities.encode(message)
	}
	if len(p.removedEdges) > 0 {
		message.RemovedEdges = encodeEdges(p.removedEdges)
	}
	if p.needsPackedColumns() {
		p.encodePackedColumns(message)
	} else {
		message.Instances = p.encodeInstances()
		p.encodeOrdinals(message)
	}
	for _, domain := range p.Domains {
		message.Domains = append(message.Domains, &lumenpb.PlanDomain{
			Name: domain.Name, Parent: int32(domain.Parent), BudgetMilliwatts: int64(domain.Budget), IsRemoved: domain.IsRemoved,
			HasSharedFeed: domain.HasSharedFeed, IsQueryable: domain.IsQueryable,
		})
	}
	return message
}

func encodeStrings[Row any](rows []Row, getValue func(*Row) string) *lumenpb.PlanStrings {
	var concatenation strings.Builder
	lengths := make([]uint32, len(rows))
	for index := range rows {
		value := getValue(&rows[index])
		concatenation.WriteString(value)
		lengths[index] = uint32(len(value))
	}
	return &lumenpb.PlanStrings{Concatenation: concatenation.String(), Lengths: lengths}
}

func encodeMachines(machines []Machine) *lumenpb.PlanMachines {
	columns := &lumenpb.PlanMachines{
		Names:     encodeStrings(machines, func(machine *Machine) string { return machine.Name }),
		Addresses: encodeStrings(machines, func(machine *Machine) string { return string(machine.Address.AppendTo(nil)) }),
		Pools:     encodeStrings(machines, func(machine *Machine) string { return machine.Pool }),
	}
	if indexes := column.Map(machines, func(machine Machine) uint64 { return uint64(machine.FirstIssueIndex) }); !column.AreBelow(indexes, 1) {
		columns.FirstIssueIndexes = indexes
	}
	for id, machine := range machines {
		if machine.IsRemoved {
			columns.Removed = append(columns.Removed, uint32(id))
		}
		if machine.IsRevoked {
			columns.Revoked = append(columns.Revoked, uint32(id))
		}
		if machine.IsQueryable {
			columns.Queryable = append(columns.Queryable, uint32(id))
		}
		columns.Domains = append(columns.Domains, int32(machine.Domain))
		columns.IdleMilliwatts = append(columns.IdleMilliwatts, int64(machine.IdleWatts))
		columns.MaxStarts = append(columns.MaxStarts, int64(machine.MaxStarts))
		columns.SpareSlots = append(columns.SpareSlots, uint32(machine.SpareSlots))
	}
	return columns
}

func encodeService(service *Service) *lumenpb.PlanService {
	return &lumenpb.PlanService{
		Admission:          uint32(service.Admission),
		Type:               uint32(service.Type),
		MinReady:           int64(service.MinReady),
		Priority:           int64(service.Priority),
		StartMilliwatts:    int64(service.StartWatts),
		RunMilliwatts:      int64(service.RunWatts),
		WarmupNs:           int64(service.Warmup),
		StartEstimateNs:    int64(service.StartEstimate),
		StartTimeoutNs:     int64(service.StartTimeout),
		UnreadyTimeoutNs:   int64(service.UnreadyTimeout),
		StopTimeoutNs:      int64(service.StopTimeout),
		SoftTimeoutNs:      int64(service.SoftTimeout),
		MaxAttempts:        int64(service.MaxAttempts),
		MaxStarts:          int64(service.MaxStarts),
		MaxDependentStarts: int64(service.MaxDependentStarts),
		MaxDependentLoad:   int64(service.MaxDependentLoad),
		StartTogether:      uint32(service.StartTogether),
		Replace:            uint32(service.Replace),
		Prepare:            encodePreparation(service.Prepare),
		OwnerKind:          service.OwnerKind,
		RemovedCount:       service.RemovedCount,
		ReclaimedCount:     service.ReclaimedCount,
		LaunchChangeCount:  service.LaunchChangeCount,
		HasExecProbe:       service.HasExecProbe,
		ProbePort:          uint32(service.ProbePort),

		MayIgnorePreemption: service.MayIgnorePreemption,
	}
}

func (p *Plan) encodeInstances() *lumenpb.PlanInstances {
	columns := &lumenpb.PlanInstances{}
	var previous Instance
	for id, instance := range p.Instances {
		if p.beginsRun(id) {
			columns.RunServices = append(columns.RunServices, uint32(instance.Service))
			columns.RunFirstIndexes = append(columns.RunFirstIndexes, uint32(instance.Index))
			columns.RunLengths = append(columns.RunLengths, 0)
		}
		columns.RunLengths[len(columns.RunLengths)-1]++
		columns.MachineDeltas = binary.AppendVarint(columns.MachineDeltas, int64(instance.Machine)-int64(previous.Machine))
		columns.PortDeltas = binary.AppendVarint(columns.PortDeltas, int64(instance.Port)-int64(previous.Port))
		previous = instance
	}
	return columns
}

func encodeEdges(edges []Edge) *lumenpb.PlanEdges {
	columns := &lumenpb.PlanEdges{}
	var previous region.ServiceID
	for _, edge := range edges {
		columns.FromDeltas = append(columns.FromDeltas, int32(edge.From-previous))
		columns.To = append(columns.To, uint32(edge.To))
		columns.Soft = append(columns.Soft, edge.Soft)
		columns.MachineScope = append(columns.MachineScope, edge.MachineScope)
		previous = edge.From
	}
	return columns
}
