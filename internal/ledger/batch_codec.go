package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
)

var errOutsidePlan = errors.New("it was written for another plan")

// Encode returns the data of the batch's entry.
func (b *Batch) Encode() []byte {
	message := &lumenpb.LedgerBatch{
		FormatVersion:     uint32(b.getVersion()),
		Time:              int64(b.Time),
		TermStart:         uint32(b.TermStart),
		Registrations:     EncodeRegistrations(b.Registrations),
		Reports:           EncodeReports(b.Reports, func(r *Report) *Report { return r }),
		Suspensions:       column.Convert[uint32](b.Suspensions),
		Absences:          column.Convert[uint32](b.Absences),
		Demotions:         column.Convert[uint32](b.Demotions),
		Watermark:         uint64(b.Watermark),
		ConfirmedMachines: column.Map(b.Confirmations, func(c Confirmation) uint32 { return uint32(c.Machine) }),
		ConfirmedIndexes:  column.Map(b.Confirmations, func(c Confirmation) uint64 { return uint64(c.HeardIndex) }),
		Controls:          column.Map(b.Controls, encodeControl),
		TrustChanges:      column.Map(b.TrustChanges, encodeTrustChange),
		SyncUpdates:       column.Map(b.SyncUpdates, encodeSyncUpdate),
		ArmsAfterOutage:   b.ArmsAfterOutage,
		HoldDelay:         int64(b.HoldDelay),
		MaxSilence:        int64(b.MaxSilence),
		Generation:        uint32(b.Generation),
		Durations:         encodeDurations(b.Durations),
		Windows:           column.Map(b.Windows, encodeWindow),
		FailureResets:     column.Convert[uint32](b.FailureResets),
		ObservedEdges:     column.Map(b.ObservedEdges, ObservedEdge.encode),
		DroppedEdges:      column.Map(b.DroppedEdges, ServicePair.encode),
		WaiverEdges:       column.Map(b.Waivers, func(w Waiver) uint32 { return uint32(w.Edge) }),
		WaiverCauses:      column.Map(b.Waivers, func(w Waiver) byte { return byte(w.Cause) }),
		LocalWaivers:      column.Map(b.LocalWaivers, LocalWaiver.encode),
		WaveGeneration:    uint32(b.Wave.Generation),
		WaveInstances:     column.Convert[uint32](b.Wave.Instances),
		Preparations:      column.Convert[uint32](b.Preparations),
		Preemptions:       column.Map(b.Preemptions, encodePreemption),
		Replacements:      b.Replacements.encode(),
		PowerEvidence:     b.PowerEvidence.encode(),
		Gates:             b.Gates.encode(),
		PlanChunk:         b.PlanChunk.encode(),
		PlanActivation:    b.PlanActivation.encode(),

		AdvisoryPreemptions: column.Map(b.AdvisoryPreemptions, AdvisoryPreemption.encode),
		Excuses:             encodeExcuses(b.Excuses),
	}
	return marshalMessage(message)
}

// DecodeBatch reverses Batch.Encode. Empty data is an empty batch.
func DecodeBatch(compiled *plan.Plan, data []byte) (*Batch, error) {
	if len(data) == 0 {
		return &Batch{hasNoData: true}, nil
	}
	message := &lumenpb.LedgerBatch{}
	if err := unmarshalMessage(data, message, uint32(LatestVersion)); err != nil {
		return nil, err
	}
	if len(message.ConfirmedMachines) != len(message.ConfirmedIndexes) || len(message.WaiverEdges) != len(message.WaiverCauses) {
		return nil, errColumnLength
	}
	machineCount := len(compiled.Machines)
	isOutsidePlan := func(id uint32) bool { return int(region.InstanceID(id).Original()) >= len(compiled.Instances) }
	if !column.AreBelow(message.Suspensions, machineCount) || !column.AreBelow(message.Absences, machineCount) || !column.AreBelow(message.Demotions, machineCount) ||
		!column.AreBelow(message.ConfirmedMachines, machineCount) || slices.ContainsFunc(message.FailureResets, isOutsidePlan) ||
		!column.AreBelow(message.WaiverEdges, len(compiled.Edges)) || !column.AreBelow(message.WaveInstances, len(compiled.Instances)) ||
		!column.AreBelow(message.Preparations, len(compiled.Instances)) {
		return nil, errOutsidePlan
	}

	registrations, registrationErr := DecodeRegistrations(message.Registrations, machineCount)
	reports, reportErr := DecodeReports(message.Reports, machineCount)
	durations, durationErr := decodeDurations(compiled, message.Durations)
	windows, windowErr := decodeWindows(compiled, message.Windows)
	preemptions, preemptionErr := decodePreemptions(compiled, message.Preemptions)
	replacements, replacementErr := decodeReplacementCommands(compiled, message.Replacements)
	evidence, evidenceErr := decodePowerEvidence(compiled, message.PowerEvidence)
	gates, gateErr := decodeGateCommands(compiled, message.Gates)
	if err := errors.Join(gateErr, evidenceErr, replacementErr, registrationErr, reportErr, preemptionErr, windowErr, durationErr); err != nil {
		return nil, err
	}
	batch := &Batch{
		Time:          time.Duration(message.Time),
		TermStart:     TermStart(message.TermStart),
		Registrations: registrations,
		Reports:       reports,
		Suspensions:   column.Convert[region.MachineID](message.Suspensions),
		Absences:      column.Convert[region.MachineID](message.Absences),
		Demotions:     column.Convert[region.MachineID](message.Demotions),
		Watermark:     region.LedgerIndex(message.Watermark),
		Generation:    region.Generation(message.Generation),
		Durations:     durations,
		Windows:       windows,
		Replacements:  replacements,
		PowerEvidence: evidence,
		Gates:         gates,
		Preemptions:   preemptions,
		Preparations:  column.Convert[region.InstanceID](message.Preparations),
		FailureResets: column.Convert[region.InstanceID](message.FailureResets),
		Version:       Version(message.FormatVersion),
		Wave:          Wave{region.Generation(message.WaveGeneration), column.Convert[region.InstanceID](message.WaveInstances)},

		PlanChunk:      decodePlanChunk(message.PlanChunk),
		PlanActivation: decodePlanActivation(message.PlanActivation),
	}
	for i, machine := range message.ConfirmedMachines {
		batch.Confirmations = append(batch.Confirmations,
			Confirmation{region.MachineID(machine), region.LedgerIndex(message.ConfirmedIndexes[i])})
	}
	batch.ArmsAfterOutage, batch.HoldDelay, batch.MaxSilence = message.ArmsAfterOutage, time.Duration(message.HoldDelay), time.Duration(message.MaxSilence)
	batch.TrustChanges = column.Map(message.TrustChanges, decodeTrustChange)
	batch.SyncUpdates = column.Map(message.SyncUpdates, decodeSyncUpdate)
	for _, encoded := range message.Controls {
		control := decodeControl(encoded)
		if !control.isWithin(compiled) {
			return nil, errOutsidePlan
		}
		batch.Controls = append(batch.Controls, control)
	}
	for i, edge := range message.WaiverEdges {
		batch.Waivers = append(batch.Waivers, Waiver{plan.EdgeID(edge), WaiverCause(message.WaiverCauses[i])})
	}
	localWaivers, err := decodeLocalWaivers(compiled, message.LocalWaivers)
	if err != nil {
		return nil, err
	}
	batch.LocalWaivers = localWaivers
	if batch.ObservedEdges, err = decodeObservedEdges(compiled, message.ObservedEdges); err != nil {
		return nil, err
	}
	if batch.DroppedEdges, err = decodeServicePairs(compiled, message.DroppedEdges); err != nil {
		return nil, err
	}
	if batch.AdvisoryPreemptions, err = decodeAdvisoryPreemptions(compiled, message.AdvisoryPreemptions); err != nil {
		return nil, err
	}
	if batch.Excuses, err = decodeExcuses(compiled, message.Excuses); err != nil {
		return nil, err
	}
	return batch, nil
}

type versionedMessage interface {
	proto.Message
	GetFormatVersion() uint32
}

// marshalMessage can fail only for invalid UTF-8, and every string here came out of a protobuf.
func marshalMessage(message versionedMessage) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", message, err))
	}
	return data
}

func unmarshalMessage(data []byte, message versionedMessage, supportedVersion uint32) error {
	if err := proto.Unmarshal(data, message); err != nil {
		return err
	}
	return diskformat.CheckVersion(message.GetFormatVersion(), supportedVersion)
}
