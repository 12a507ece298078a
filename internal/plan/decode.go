package plan

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest"
)

// largePlanBytes is the encoded size from which the garbage of decoding is worth extra collections.
const largePlanBytes = 256 << 10

// Decode parses and validates the result of Encode. The plan does not alias encoded.
func Decode(encoded []byte) (*Plan, error) { return decodePlan(encoded, nil) }

// decodePlan returns the compact form for the agent of machine, unless that is nil.
func decodePlan(encoded []byte, machine *region.MachineID) (p *Plan, err error) {
	// An agent's peak memory is here, so each step reuses what the last one has released.
	collectGarbage := func() {}
	if machine != nil && len(encoded) > largePlanBytes {
		collectGarbage = runtime.GC
	}
	message, err := decodeMessage(encoded)
	if err == nil {
		p, err = convertMessage(message, machine, collectGarbage)
	}
	if err != nil {
		return nil, fmt.Errorf("decode plan: %w", err)
	}
	return p, nil
}

func convertMessage(message *lumenpb.EncodedPlan, machine *region.MachineID, collectGarbage func()) (*Plan, error) {
	p := &Plan{Region: message.GetRegion(), Revision: DecodeRevision(message.GetRevision()), BaseGeneration: region.Generation(message.GetBaseGeneration())}
	p.ReplaceAfter = cmp.Or(max(0, time.Duration(message.GetReplaceAfterNs())), manifest.DefaultReplaceAfter)
	p.HandoverAfter = max(0, time.Duration(message.GetHandoverAfterNs()))
	if message.GetBreaksFastest() {
		p.BreakCycles = manifest.BreakFastest
	}
	collectGarbage()
	columns, err := takeColumns(message)
	if err != nil {
		return nil, err
	}
	collectGarbage()
	decodeInstances := func(message *lumenpb.EncodedPlan) error {
		message.Machines, message.Services = nil, nil
		collectGarbage()
		return p.decodeInstances(message, columns, machine != nil)
	}
	decodeIdentities := func(message *lumenpb.EncodedPlan) error { return p.decodeIdentities(message, machine) }
	// Each table refers only to those before it.
	for _, decodeTable := range []func(*lumenpb.EncodedPlan) error{
		p.decodeDomains, p.decodeMachines, p.decodeServices, decodeInstances, p.decodeEdgeLists, p.decodeMoves, p.decodeLegacyRecords, decodeIdentities,
	} {
		if err := decodeTable(message); err != nil {
			return nil, err
		}
	}
	collectGarbage()
	if err := p.deriveFields(); err != nil {
		return nil, err
	}
	if err := p.checkEdgesUnique(); err != nil {
		return nil, err
	}
	p.indexUIDs()
	if err := p.checkUIDsUnique(); err != nil {
		return nil, err
	}
	return p, nil
}

func checkColumnLengths(table string, lengths ...int) error {
	if slices.Min(lengths) != slices.Max(lengths) {
		return fmt.Errorf("the columns of %s have unequal lengths %v", table, lengths)
	}
	return nil
}

func decodeStrings(column *lumenpb.PlanStrings) ([]string, error) {
	rest := column.GetConcatenation()
	values := make([]string, len(column.GetLengths()))
	for index, length := range column.GetLengths() {
		if int(length) > len(rest) {
			return nil, fmt.Errorf("string %d has length %d, but %d bytes remain", index, length, len(rest))
		}
		values[index], rest = rest[:length], rest[length:]
	}
	return values, nil
}

func (p *Plan) decodeDomains(message *lumenpb.EncodedPlan) error {
	p.Domains = make([]Domain, len(message.GetDomains()))
	for id, row := range message.GetDomains() {
		domain := Domain{Name: row.Name, Parent: region.DomainID(row.Parent), Budget: region.Milliwatts(row.BudgetMilliwatts), IsRemoved: row.IsRemoved}
		domain.HasSharedFeed, domain.IsQueryable = row.HasSharedFeed, row.IsQueryable
		if domain.Parent < region.NoDomain || int(domain.Parent) >= len(p.Domains) || domain.Budget < 0 {
			return fmt.Errorf("domain %q: parent %d or budget_watts %v is out of range", domain.Name, domain.Parent, domain.Budget)
		}
		p.Domains[id] = domain
	}
	return nil
}

func (p *Plan) decodeMachines(message *lumenpb.EncodedPlan) error {
	columns := message.GetMachines()
	names, namesErr := decodeStrings(columns.GetNames())
	addresses, addressesErr := decodeStrings(columns.GetAddresses())
	err := errors.Join(namesErr, addressesErr, checkColumnLengths("machines",
		len(names), len(addresses), len(columns.GetDomains()), len(columns.GetIdleMilliwatts()), len(columns.GetMaxStarts())))
	if err != nil {
		return err
	}
	p.Machines = make([]Machine, len(names))
	for id, name := range names {
		machine := manifest.Machine{
			Name:       name,
			Domain:     region.DomainID(columns.Domains[id]),
			IdleWatts:  region.Milliwatts(columns.IdleMilliwatts[id]),
			MaxStarts:  int(columns.MaxStarts[id]),
			SpareSlots: manifest.DefaultSpareSlots,
		}
		if machine.Domain < 0 || int(machine.Domain) >= len(p.Domains) || machine.IdleWatts < 0 || machine.MaxStarts < 0 {
			return fmt.Errorf("machine %q: domain %d, idle_watts %v or max_starts %d is out of range",
				name, machine.Domain, machine.IdleWatts, machine.MaxStarts)
		}
		if addresses[id] != "" {
			if machine.Address, err = netip.ParseAddr(addresses[id]); err != nil {
				return fmt.Errorf("machine %q: %w", name, err)
			}
		}
		p.Machines[id].Machine = machine
	}
	if !column.AreBelow(slices.Concat(columns.GetRemoved(), columns.GetRevoked(), columns.GetQueryable()), len(names)) {
		return fmt.Errorf("a removed or queryable machine is not among the %d machines", len(names))
	}
	for _, id := range columns.GetRemoved() {
		p.Machines[id].IsRemoved = true
	}
	for _, id := range columns.GetRevoked() {
		p.Machines[id].IsRevoked = true
	}
	for _, id := range columns.GetQueryable() {
		p.Machines[id].IsQueryable = true
	}
	return cmp.Or(p.decodeFirstIssueIndexes(columns.GetFirstIssueIndexes()), p.decodeSpareCapacity(columns))
}

func (p *Plan) decodeFirstIssueIndexes(indexes []uint64) error {
	if err := checkColumnLengths("machines", len(p.Machines), cmp.Or(len(indexes), len(p.Machines))); err != nil {
		return err
	}
	for id, index := range indexes {
		p.Machines[id].FirstIssueIndex = region.LedgerIndex(index)
	}
	return nil
}

func (p *Plan) decodeSpareCapacity(columns *lumenpb.PlanMachines) error {
	if columns.GetPools() == nil { // version 1
		return nil
	}
	pools, err := decodeStrings(columns.Pools)
	if err = errors.Join(err, checkColumnLengths("machines", len(p.Machines), len(pools), len(columns.SpareSlots))); err != nil {
		return err
	}
	for id, pool := range pools {
		p.Machines[id].Pool, p.Machines[id].SpareSlots = pool, min(int(columns.SpareSlots[id]), manifest.MaxSpareSlots)
	}
	return nil
}

func (p *Plan) decodeMoves(message *lumenpb.EncodedPlan) error {
	origins, destinations := message.GetMoveOrigins(), message.GetMoveDestinations()
	if len(origins) != len(destinations) || !column.AreBelow(slices.Concat(origins, destinations), p.CountInstances()) {
		return fmt.Errorf("the %d moves are not pairs among the %d instances", len(origins), p.CountInstances())
	}
	for i, origin := range origins {
		p.Moves = append(p.Moves, Move{region.InstanceID(origin), region.InstanceID(destinations[i])})
	}
	return nil
}

func (p *Plan) decodeServices(message *lumenpb.EncodedPlan) error {
	names, err := decodeStrings(message.GetServiceNames())
	if err = errors.Join(err, checkColumnLengths("services", len(names), len(message.GetServices()))); err != nil {
		return err
	}
	p.Services = make([]Service, len(names))
	for id, row := range message.GetServices() {
		if !isServiceInRange(row) {
			return fmt.Errorf("service %q has a field out of range: %v", names[id], row)
		}
		p.Services[id] = Service{Name: names[id], Admission: Admission(row.Admission), Policy: manifest.Policy{
			Type:               manifest.ServiceType(row.Type),
			MinReady:           int(row.MinReady),
			Priority:           int(row.Priority),
			StartWatts:         region.Milliwatts(row.StartMilliwatts),
			RunWatts:           region.Milliwatts(row.RunMilliwatts),
			Warmup:             time.Duration(row.WarmupNs),
			StartEstimate:      time.Duration(row.StartEstimateNs),
			StartTimeout:       time.Duration(row.StartTimeoutNs),
			UnreadyTimeout:     time.Duration(row.UnreadyTimeoutNs),
			StopTimeout:        time.Duration(row.StopTimeoutNs),
			SoftTimeout:        time.Duration(row.SoftTimeoutNs),
			MaxAttempts:        int(row.MaxAttempts),
			MaxStarts:          int(row.MaxStarts),
			MaxDependentStarts: int(row.MaxDependentStarts),
			MaxDependentLoad:   int(row.MaxDependentLoad),
			StartTogether:      manifest.StartTogether(row.StartTogether),
			Replace:            manifest.ReplacePolicy(row.Replace),
			Prepare:            decodePreparation(row.Prepare),
			OwnerKind:          row.OwnerKind,
		}}
		p.Services[id].MayIgnorePreemption = row.MayIgnorePreemption
		p.Services[id].RemovedCount, p.Services[id].LaunchChangeCount = row.RemovedCount, row.LaunchChangeCount
		p.Services[id].HasExecProbe, p.Services[id].ReclaimedCount = row.HasExecProbe, row.ReclaimedCount
		p.Services[id].ProbePort = uint16(row.ProbePort)
	}
	return nil
}

func isServiceInRange(row *lumenpb.PlanService) bool {
	const maxPriority = 4
	return row.Admission <= uint32(Removed) && row.Type <= uint32(manifest.TypeGated) &&
		row.StartTogether <= uint32(manifest.TogetherAll) && row.Replace <= uint32(manifest.ReplaceAfterFence) &&
		row.MinReady >= 1 && row.Priority <= maxPriority &&
		row.StartMilliwatts >= row.RunMilliwatts &&
		min(row.Priority, row.RunMilliwatts, row.WarmupNs, row.StartEstimateNs, row.StartTimeoutNs, row.StopTimeoutNs,
			row.SoftTimeoutNs, row.UnreadyTimeoutNs, row.MaxAttempts, row.MaxStarts, row.MaxDependentStarts, row.MaxDependentLoad,
			row.Prepare.GetEstimateNs(), row.Prepare.GetMilliwatts(), row.Prepare.GetTimeoutNs()) >= 0
}

func (p *Plan) decodeInstances(message *lumenpb.EncodedPlan, columns *packedColumns, preferCompact bool) error {
	rowCount := columns.machines.Len()
	invalidID := min(columns.machines.FindAtLeast(len(p.Machines)), columns.ports.FindAtLeast(math.MaxUint16+1))
	err := checkColumnLengths("instances", rowCount, columns.ports.Len())
	switch {
	case err != nil:
	case rowCount > manifest.MaxInstances:
		err = fmt.Errorf("%d instances exceed the limit of %d", rowCount, manifest.MaxInstances)
	case invalidID < rowCount:
		err = fmt.Errorf("instance %d: machine %d or port %d is out of range", invalidID, columns.machines.Get(invalidID), columns.ports.Get(invalidID))
	case len(message.PackedColumns) > 0:
		err = p.decodePackedInstances(columns, preferCompact)
	default:
		err = p.decodeInstanceRuns(message.Instances, columns, preferCompact)
	}
	if err != nil {
		return err
	}
	return p.setOrdinals(columns.ordinals)
}

func (p *Plan) decodeInstanceRuns(columns *lumenpb.PlanInstances, packed *packedColumns, preferCompact bool) error {
	table, instanceCount := &compactInstances{machines: packed.machines, ports: packed.ports}, 0
	for _, length := range columns.GetRunLengths() {
		instanceCount += int(length)
	}
	if err := errors.Join(
		checkColumnLengths("instance runs", len(columns.GetRunServices()), len(columns.GetRunFirstIndexes()), len(columns.GetRunLengths())),
		checkColumnLengths("instances", instanceCount, table.machines.Len(), table.ports.Len()),
	); err != nil {
		return err
	}
	for run, service := range columns.GetRunServices() {
		if int(service) >= len(p.Services) {
			return fmt.Errorf("instance run %d: service %d is out of range", run, service)
		}
	}
	if preferCompact {
		p.compact = table
		return table.indexRuns(columns, p.Services)
	}
	p.Instances = make([]Instance, 0, instanceCount)
	for run, service := range columns.GetRunServices() {
		for offset := range columns.RunLengths[run] {
			placement, index := table.getPlacement(region.InstanceID(len(p.Instances))), region.InstanceIndex(columns.RunFirstIndexes[run]+offset)
			p.Instances = append(p.Instances, Instance{Service: region.ServiceID(service), Machine: placement.Machine, Index: index, Port: placement.Port})
		}
	}
	return nil
}
