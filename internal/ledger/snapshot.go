package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
)

// Snapshot is an immutable copy of a State. Its methods may run on another goroutine.
type Snapshot struct{ records }

// CaptureSnapshot copies the state's flat arrays, and leaves the slower encoding for later.
func (s *State) CaptureSnapshot() *Snapshot {
	copied := s.records
	copied.instances, copied.machines = slices.Clone(s.instances), slices.Clone(s.machines)
	copied.budgets, copied.waivers = slices.Clone(s.budgets), slices.Clone(s.waivers)
	copied.durations, copied.unplannedCallers = slices.Clone(s.durations), maps.Clone(s.unplannedCallers)
	copied.replacements, copied.preparations = maps.Clone(s.replacements), s.preparations.clone()
	copied.unreadyRestarts = maps.Clone(s.unreadyRestarts)
	copied.downtime.downtimes = slices.Clone(s.downtime.downtimes)
	copied.stopRecords.instanceIndexes = slices.Clone(s.stopRecords.instanceIndexes)
	copied.stopRecords.released = slices.Clone(s.stopRecords.released)
	copied.stopRecords.awaitsBootGrant = slices.Clone(s.stopRecords.awaitsBootGrant)
	return &Snapshot{copied}
}

// Encode returns the snapshot in its disk format. A build that reads the ledger's entries of version 2 also reads its snapshots.
func (s *Snapshot) Encode() []byte {
	return marshalMessage(&lumenpb.LedgerSnapshot{
		FormatVersion:       uint32(max(cmp.Or(s.version, LatestVersion), Version2)),
		EntryVersion:        uint32(s.version),
		Index:               uint64(s.index),
		Term:                uint64(s.term),
		TermIndex:           uint64(s.termIndex),
		Watermark:           uint64(s.watermark),
		Generation:          uint32(s.generation),
		InstanceGenerations: column.Map(s.instances, func(i Instance) uint32 { return uint32(i.Generation) }),
		InstanceFailures:    column.Map(s.instances, func(i Instance) uint32 { return uint32(i.Failures) }),
		InstancePhases:      column.Map(s.instances, func(i Instance) byte { return byte(i.Phase) }),
		InstanceHolds:       column.Map(s.instances, func(i Instance) byte { return byte(i.Hold) }),
		Events:              column.Map(s.events, encodeEvent),
		IsPaused:            s.isPaused,
		IsStandby:           s.isStandby,
		Downtimes:           column.Convert[uint32](s.downtime.downtimes),
		HoldDelay:           int64(s.downtime.holdDelay),
		ReviewTime:          int64(s.downtime.reviewTime),
		LastReviewTime:      int64(s.downtime.lastReviewTime),
		Takeovers:           column.Convert[uint32](s.takeovers),
		LacksSourceQuorum:   s.lacksSourceQuorum,
		ProvisionalHolds:    column.Convert[uint32](s.provisionalHolds),
		Machines:            column.Map(s.machines, encodeMachine),
		BudgetMilliwatts:    column.Convert[int64](s.budgets),
		WaiverCauses:        column.Convert[byte](s.waivers),
		LocalWaivers:        s.waivedMachines.encode(),
		ObservedEdges:       column.Map(s.observedEdges, ObservedEdge.encode),
		UnplannedCallers:    s.encodeUnplannedCallers(),
		Plans:               s.plans.encode(),
		Durations:           encodeDurations(s.ListDurations()),
		Windows:             column.Map(s.windows, encodeWindow),
		Chronology:          s.chronology.encode(),
		Replacements:        s.encodeReplacements(),
		LoweredMinReadies:   s.encodeMinReadies(),
		Preparations:        s.encodePreparations(),
		Trust:               encodeTrust(s.trust),
		Sync:                encodeSyncRecord(s.sync),
		Stops:               s.stopRecords.encode(),
		RecentWaivers:       column.Convert[uint64](s.recentWaivers),
		FormerWaivers:       column.Convert[uint64](s.formerWaivers),
		ArchivedRequests:    encodeArchivedRequests(s.archivedRequests),

		AutomaticHandoverIndex: uint64(s.automaticHandoverIndex),
		HasHandedOver:          s.hasHandedOver,
		AttemptRecords:         s.encodeAttemptRecords(),
		UnreadyRestarts:        s.encodeUnreadyRestarts(),
		DisabledInferences:     uint32(s.disabledInferences),
		IsStandbyCarried:       s.isStandbyCarried,
	})
}

// RestoreState returns the state that an encoded snapshot holds. Empty data is the empty ledger.
// compiled is the plan of lumen init; a snapshot holds any later one.
func RestoreState(compiled *plan.Plan, data []byte) (*State, error) {
	if len(data) == 0 {
		return NewState(compiled), nil
	}
	message := &lumenpb.LedgerSnapshot{}
	if err := unmarshalMessage(data, message, uint32(LatestVersion)); err != nil {
		return nil, err
	}
	if message.EntryVersion > message.FormatVersion {
		return nil, fmt.Errorf("entry_version %d exceeds format_version %d", message.EntryVersion, message.FormatVersion)
	}
	plans, compiled, err := decodePlanRecords(message.Plans, compiled)
	if err != nil {
		return nil, err
	}
	if !column.HaveLength(len(compiled.Instances),
		len(message.InstanceGenerations), len(message.InstanceFailures), len(message.InstancePhases), len(message.InstanceHolds)) ||
		len(message.Machines) != len(compiled.Machines) || len(message.BudgetMilliwatts) != len(compiled.Domains) ||
		len(message.WaiverCauses) != len(compiled.Edges) || len(message.Stops.GetInstanceIndexes()) > len(compiled.Instances) {
		return nil, errOutsidePlan
	}
	if len(message.Downtimes) > 0 && len(message.Downtimes) != len(compiled.Instances) || !column.AreBelow(slices.Concat(message.Takeovers, message.ProvisionalHolds), len(compiled.Instances)) {
		return nil, errOutsidePlan
	}
	downtimes := downtimeRecords{}
	if len(message.Downtimes) > 0 {
		downtimes = downtimeRecords{
			column.Convert[downtime](message.Downtimes), time.Duration(message.HoldDelay), time.Duration(message.ReviewTime), time.Duration(message.LastReviewTime),
		}
	}
	durations, err := decodeDurations(compiled, message.Durations)
	if err != nil {
		return nil, err
	}
	windows, err := decodeWindows(compiled, message.Windows)
	if err != nil {
		return nil, err
	}
	replacements, err := decodeReplacements(compiled, message.Replacements)
	if err != nil {
		return nil, err
	}
	limits, err := decodeWaivedMachines(compiled, message.LocalWaivers)
	if err != nil {
		return nil, err
	}
	observed, err := decodeObservedEdges(compiled, message.ObservedEdges)
	if err != nil {
		return nil, err
	}
	lowered, err := decodeMinReadies(compiled, message.LoweredMinReadies)
	if err != nil {
		return nil, err
	}
	preparations, err := decodePreparations(compiled, message.Preparations)
	if err != nil {
		return nil, err
	}
	unplannedCallers, err := decodeUnplannedCallers(compiled, message.UnplannedCallers)
	if err != nil {
		return nil, err
	}
	archivedRequests, err := decodeArchivedRequests(message.ArchivedRequests)
	if err != nil {
		return nil, err
	}
	instances := make([]Instance, len(compiled.Instances))
	for id := range instances {
		instances[id] = Instance{
			Generation: region.Generation(message.InstanceGenerations[id]),
			Failures:   uint16(message.InstanceFailures[id]),
			Phase:      region.Phase(message.InstancePhases[id]),
			Hold:       Hold(message.InstanceHolds[id]),
		}
	}
	if err := decodeAttemptRecords(message.AttemptRecords, instances, replacements); err != nil {
		return nil, err
	}
	unreadyRestarts, err := decodeUnreadyRestarts(message.UnreadyRestarts)
	if err != nil {
		return nil, err
	}
	return deriveState(compiled, records{
		unreadyRestarts:        unreadyRestarts,
		disabledInferences:     Inferences(message.DisabledInferences),
		unplannedCallers:       unplannedCallers,
		stopRecords:            decodeStopRecords(message.Stops),
		recentWaivers:          slices.Sorted(slices.Values(column.Convert[edgeKey](message.RecentWaivers))),
		formerWaivers:          slices.Sorted(slices.Values(column.Convert[edgeKey](message.FormerWaivers))),
		archivedRequests:       archivedRequests,
		automaticHandoverIndex: region.LedgerIndex(message.AutomaticHandoverIndex),
		hasHandedOver:          message.HasHandedOver,
		isStandbyCarried:       message.IsStandbyCarried,
		lacksSourceQuorum:      message.LacksSourceQuorum,
		provisionalHolds:       column.Convert[region.InstanceID](message.ProvisionalHolds),

		version:        Version(cmp.Or(message.EntryVersion, message.FormatVersion)),
		index:          region.LedgerIndex(message.Index),
		term:           region.Term(message.Term),
		termIndex:      region.LedgerIndex(message.TermIndex),
		watermark:      region.LedgerIndex(message.Watermark),
		generation:     region.Generation(message.Generation),
		instances:      instances,
		events:         column.Map(message.Events, decodeEvent),
		isPaused:       message.IsPaused,
		isStandby:      message.IsStandby,
		downtime:       downtimes,
		takeovers:      column.Convert[region.InstanceID](message.Takeovers),
		machines:       column.Map(message.Machines, decodeMachine),
		budgets:        column.Convert[region.Milliwatts](message.BudgetMilliwatts),
		waivedMachines: limits,
		observedEdges:  observed,
		waivers:        column.Convert[WaiverCause](message.WaiverCauses),
		plans:          plans,
		durations:      durationTable(nil).addRecords(durations),
		windows:        windows,
		chronology:     decodeChronology(message.Chronology),
		replacements:   replacements,
		preparations:   preparations,
		lowered:        lowered,
		trust:          decodeTrust(message.Trust),
		sync:           decodeSyncRecord(message.Sync),
	}), nil
}

func encodeMachine(machine Machine) *lumenpb.LedgerSnapshot_Machine {
	return &lumenpb.LedgerSnapshot_Machine{
		Status:          uint32(machine.Status),
		IsUnaccounted:   machine.IsUnaccounted,
		IsFenced:        machine.IsFenced,
		MayBeLate:       machine.MayBeLate,
		WasFenced:       machine.WasFenced,
		StaysOff:        machine.StaysOff,
		IsPresumedOff:   machine.IsPresumedOff,
		IsUnpowered:     machine.IsUnpowered,
		PresentBoot:     machine.presentBoot.encode(),
		PreviousBoot:    machine.previousBoots[0].encode(),
		EarlierBoot:     machine.previousBoots[1].encode(),
		Owner:           uint32(machine.Owner),
		IsAtGate:        machine.IsAtGate,
		Registration:    uint64(machine.Registration),
		BootIndex:       uint64(machine.BootIndex),
		SuspensionIndex: uint64(machine.SuspensionIndex),
		Sequence:        uint64(machine.Sequence),
		Nonce:           uint64(machine.Nonce),
		BootId:          string(machine.BootID),

		GateSurgeMilliwatts: int64(machine.GateSurge),
		StopIndex:           uint64(machine.stopIndex),
		RebootLoop:          machine.rebootLoop.encode(),
	}
}

func decodeMachine(message *lumenpb.LedgerSnapshot_Machine) Machine {
	return Machine{
		Status:          MachineStatus(message.Status),
		IsUnaccounted:   message.IsUnaccounted,
		IsFenced:        message.IsFenced,
		MayBeLate:       message.MayBeLate,
		WasFenced:       message.WasFenced,
		StaysOff:        message.StaysOff,
		IsPresumedOff:   message.IsPresumedOff,
		IsUnpowered:     message.IsUnpowered,
		stopIndex:       region.LedgerIndex(message.StopIndex),
		rebootLoop:      decodeRebootLoop(message.RebootLoop),
		presentBoot:     decodeContact(message.PresentBoot),
		previousBoots:   [2]contact{decodeContact(message.PreviousBoot), decodeContact(message.EarlierBoot)},
		Owner:           Owner(message.Owner),
		IsAtGate:        message.IsAtGate,
		GateSurge:       region.Milliwatts(message.GateSurgeMilliwatts),
		Registration:    region.LedgerIndex(message.Registration),
		BootIndex:       region.LedgerIndex(message.BootIndex),
		SuspensionIndex: region.LedgerIndex(message.SuspensionIndex),
		Sequence:        region.Sequence(message.Sequence),
		Nonce:           region.Nonce(message.Nonce),
		BootID:          region.BootID(message.BootId),
	}
}
