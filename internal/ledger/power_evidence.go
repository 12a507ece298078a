package ledger

import (
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// maxEventTargets bounds the targets that the event of one entry's automatic fences names.
const maxEventTargets = 8

// PowerEvidence frees the power of silent machines without an operator. The ledger checks all that safety
// rests on. That replace_after has passed is the leader's judgment.
type PowerEvidence struct {
	OffReadings []OffReading
	// FeedOutages are domains with shared_feed. It takes effect for the machines of ListUnpoweredMachines.
	FeedOutages []region.DomainID
}

// OffReading says that the fence agent, started after the entry at ObservedIndex, read a machine or a domain as off.
type OffReading struct {
	Target        target.Target
	ObservedIndex region.LedgerIndex
}

func (e *PowerEvidence) count() int {
	return len(e.OffReadings) + len(e.FeedOutages)
}

func (s *State) applyPowerEvidence(evidence *PowerEvidence) {
	s.applyOffReadings(evidence.OffReadings)
	for _, domain := range evidence.FeedOutages {
		s.applyFeedOutage(domain)
	}
}

// applyOffReadings records one event for all, so that a dark hall does not displace the operators' events.
func (s *State) applyOffReadings(readings []OffReading) {
	var names []string
	for _, reading := range readings {
		control := Control{Action: ActionFence, Target: reading.Target, ObservedIndex: reading.ObservedIndex, Attribution: Attribution{Actor: SystemActor}}
		if s.checkFence(&control) != nil {
			continue
		}
		for id := range reading.Target.ListMachines(s.plan) {
			if !s.machines[id].IsFenced {
				s.fenceMachine(id)
				s.updateMachine(id, func(machine *Machine) { machine.MayBeLate = true })
			}
		}
		s.changes.Controls, names = append(s.changes.Controls, control), append(names, reading.Target.Format(s.plan))
	}
	if len(names) == 0 {
		return
	}
	s.settleServices()
	event := Event{Action: ActionFence.String(), Target: names[0], Attribution: Attribution{Actor: SystemActor, Reason: "the fence agent reads the power as off"}}
	if len(names) > 1 {
		event.Detail = fmt.Sprintf("and %d more, among them %s", len(names)-1, strings.Join(names[1:min(len(names), maxEventTargets)], ", "))
	}
	s.recordEvent(event)
}

func (e *PowerEvidence) encode() *lumenpb.PowerEvidence {
	if e.count() == 0 {
		return nil
	}
	return &lumenpb.PowerEvidence{
		OffReadings: column.Map(e.OffReadings, func(reading OffReading) *lumenpb.PowerEvidence_OffReading {
			return &lumenpb.PowerEvidence_OffReading{TargetKind: uint32(reading.Target.Kind), TargetId: reading.Target.ID, ObservedIndex: uint64(reading.ObservedIndex)}
		}),
		FeedOutages: column.Convert[uint32](e.FeedOutages),
	}
}

func decodePowerEvidence(compiled *plan.Plan, message *lumenpb.PowerEvidence) (PowerEvidence, error) {
	evidence := PowerEvidence{
		OffReadings: column.Map(message.GetOffReadings(), func(reading *lumenpb.PowerEvidence_OffReading) OffReading {
			return OffReading{target.Target{Kind: target.Kind(reading.TargetKind), ID: reading.TargetId}, region.LedgerIndex(reading.ObservedIndex)}
		}),
		FeedOutages: column.Convert[region.DomainID](message.GetFeedOutages()),
	}
	isOutsidePlan := func(reading OffReading) bool {
		return !Control{Action: ActionFence, Target: reading.Target}.isWithin(compiled)
	}
	if slices.ContainsFunc(evidence.OffReadings, isOutsidePlan) || !column.AreBelow(message.GetFeedOutages(), len(compiled.Domains)) {
		return evidence, errOutsidePlan
	}
	return evidence, nil
}
