package ledger

import (
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
)

// areInstancesWithin accepts the IDs of declared instances and of their replacements.
func areInstancesWithin(compiled *plan.Plan, ids []uint32) bool {
	return !slices.ContainsFunc(ids, func(id uint32) bool {
		return region.InstanceID(id).IsPreparation() || int(region.InstanceID(id).Original()) >= len(compiled.Instances)
	})
}

func decodeGrant(instance, generation uint32) region.Grant {
	return region.Grant{Instance: region.InstanceID(instance), Generation: region.Generation(generation)}
}

func (p AdvisoryPreemption) encode() *lumenpb.AdvisoryPreemption {
	return &lumenpb.AdvisoryPreemption{
		Reason: uint32(p.Reason), Evidence: p.Evidence,
		Instances:   column.Map(p.Victims, func(victim AdvisoryVictim) uint32 { return uint32(victim.Instance) }),
		Generations: column.Map(p.Victims, func(victim AdvisoryVictim) uint32 { return uint32(victim.Generation) }),
		Ages:        column.Map(p.Victims, func(victim AdvisoryVictim) int64 { return int64(victim.Age) }),
	}
}

func decodeAdvisoryPreemptions(compiled *plan.Plan, messages []*lumenpb.AdvisoryPreemption) (preemptions []AdvisoryPreemption, err error) {
	for _, message := range messages {
		switch {
		case !column.HaveLength(len(message.Instances), len(message.Generations), len(message.Ages)):
			return nil, errColumnLength
		case !areInstancesWithin(compiled, message.Instances):
			return nil, errOutsidePlan
		case message.Reason == 0 || message.Reason >= uint32(len(preemptionRules)):
			return nil, fmt.Errorf("preemption reason %d is unknown", message.Reason)
		}
		preemption := AdvisoryPreemption{Reason: PreemptionReason(message.Reason), Evidence: message.Evidence}
		for i, instance := range message.Instances {
			preemption.Victims = append(preemption.Victims, AdvisoryVictim{decodeGrant(instance, message.Generations[i]), time.Duration(message.Ages[i])})
		}
		preemptions = append(preemptions, preemption)
	}
	return preemptions, nil
}

func encodeExcuses(excuses []Excuse) *lumenpb.Excuses {
	if len(excuses) == 0 {
		return nil
	}
	return &lumenpb.Excuses{
		Instances:         column.Map(excuses, func(excuse Excuse) uint32 { return uint32(excuse.Instance) }),
		Generations:       column.Map(excuses, func(excuse Excuse) uint32 { return uint32(excuse.Generation) }),
		RemainingFailures: column.Map(excuses, func(excuse Excuse) uint32 { return uint32(excuse.RemainingFailures) }),
	}
}

func decodeExcuses(compiled *plan.Plan, message *lumenpb.Excuses) (excuses []Excuse, err error) {
	if !column.HaveLength(len(message.GetInstances()), len(message.GetGenerations()), len(message.GetRemainingFailures())) {
		return nil, errColumnLength
	}
	if !areInstancesWithin(compiled, message.GetInstances()) {
		return nil, errOutsidePlan
	}
	for i, instance := range message.GetInstances() {
		excuses = append(excuses, Excuse{decodeGrant(instance, message.Generations[i]), uint16(message.RemainingFailures[i])})
	}
	return excuses, nil
}

func (r *records) encodeAttemptRecords() (messages []*lumenpb.AttemptRecord) {
	appendRecord := func(id region.InstanceID, record AttemptRecord) {
		if record != (AttemptRecord{}) {
			messages = append(messages, &lumenpb.AttemptRecord{
				Instance: uint32(id), ExcusedCount: uint32(record.ExcusedCount), PreemptionCount: uint32(record.PreemptionCount), AdvisoryPreemption: uint32(record.AdvisoryPreemption),
			})
		}
	}
	for id := range r.instances {
		appendRecord(region.InstanceID(id), r.instances[id].AttemptRecord)
	}
	for _, id := range r.ListReplacements() {
		appendRecord(id, r.replacements[id].AttemptRecord)
	}
	return messages
}

// decodeAttemptRecords completes instances and replacements.
func decodeAttemptRecords(messages []*lumenpb.AttemptRecord, instances []Instance, replacements map[region.InstanceID]replacement) error {
	for _, message := range messages {
		id := region.InstanceID(message.Instance)
		record := AttemptRecord{uint16(message.ExcusedCount), uint8(message.PreemptionCount), PreemptionReason(message.AdvisoryPreemption)}
		switch replaced, isReplacement := replacements[id]; {
		case message.AdvisoryPreemption >= uint32(len(preemptionRules)):
			return fmt.Errorf("preemption reason %d is unknown", message.AdvisoryPreemption)
		case isReplacement:
			replaced.AttemptRecord = record
			replacements[id] = replaced
		case int(id) < len(instances):
			instances[id].AttemptRecord = record
		default:
			return errOutsidePlan
		}
	}
	return nil
}
