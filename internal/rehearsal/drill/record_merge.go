package drill

import (
	"cmp"
	"io"
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal"
	"lumen.example/lumen.git/internal/rehearsal/drill/timing"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// MergeSummary describes a merged history.
type MergeSummary struct {
	RecordCount    int            `json:"record_count"`
	Seconds        float64        `json:"seconds"`
	InstancesReady int            `json:"instances_ready"`
	ControlPlane   timing.Summary `json:"control_plane"`
}

// recordMerger adds the events that no process records: those of instances, boots and agent restarts.
type recordMerger struct {
	instances *instanceTracker
	previous  map[region.MachineID]*processRecord
	// successors has the next record of the same machine, and remainingCounts the events not yet visited.
	successors      map[*processRecord]*processRecord
	remainingCounts map[*processRecord]int
}

// MergeRecords writes the history of the processes whose records are in and below directories.
func MergeRecords(declared *manifest.Manifest, directories []string, output io.Writer) (MergeSummary, error) {
	compiled := plan.Compile(declared)
	records, err := readRecords(directories, compiled)
	if err != nil {
		return MergeSummary{}, err
	}
	records = slices.DeleteFunc(records, func(record *processRecord) bool { return len(record.events) == 0 })
	observer := rehearsal.NewObserver(rehearsal.Config{Manifest: declared, Scenario: scenario.NewDefault(declared).WithRealStarts(), Detail: history.DetailProtocol, History: output})
	collector := timing.NewCollector(compiled)
	var now clock.Instant
	merger := recordMerger{
		instances: &instanceTracker{plan: compiled, hosts: map[region.InstanceID]region.MachineID{}, record: func(event history.Event) {
			observer.Observe(event)
			if int(event.Machine) < len(compiled.Machines) {
				collector.Observe(event)
			}
			now = event.Time
		}},
		previous: map[region.MachineID]*processRecord{}, successors: map[*processRecord]*processRecord{}, remainingCounts: map[*processRecord]int{},
	}
	merger.instances.preparations = map[region.InstanceID]*liveAttempt{}
	merger.instances.live.Extend(len(compiled.Instances))
	for index, record := range records {
		merger.remainingCounts[record] = len(record.events)
		if index > 0 && record.compareOwner(records[index-1]) == 0 {
			merger.successors[records[index-1]] = record
		}
	}
	err = visitInCausalOrder(records, merger.visitEvent)
	result, finishErr := observer.Finish(now)
	return MergeSummary{len(records), now.Sub(0).Seconds(), result.InstancesReady, collector.Summarize()}, cmp.Or(err, finishErr)
}

func (m *recordMerger) visitEvent(record *processRecord, event history.Event) {
	if record.Node != 0 {
		if event.Kind != history.ReportApplied {
			m.instances.record(event)
		}
		return
	}
	recordMachineEvent := func(kind history.Kind, action scenario.Action) {
		m.instances.record(history.Event{Time: event.Time, Kind: kind, Machine: record.Machine, Detail: string(action)})
	}
	if previous := m.previous[record.Machine]; previous == nil || previous.BootID != record.BootID {
		recordMachineEvent(history.MachineBoot, "")
	} else if previous != record {
		recordMachineEvent(history.AgentFaultEnd, scenario.KillAgent)
	}
	m.previous[record.Machine] = record
	m.recordAgentEvent(event)

	m.remainingCounts[record]--
	switch successor := m.successors[record]; {
	case m.remainingCounts[record] > 0 || successor == nil:
	case successor.BootID == record.BootID:
		recordMachineEvent(history.AgentFaultBegin, scenario.KillAgent)
	default:
		m.instances.cutPower(event.Time, record.Machine)
		recordMachineEvent(history.MachinePowerOff, "")
	}
}

// recordAgentEvent takes the agent's reports as the phases of its instances, as a drill of real services does.
func (m *recordMerger) recordAgentEvent(event history.Event) {
	if event.Kind == history.ProcessStart || event.Kind == history.ReportSent && event.Phase != region.PhaseStarting {
		original, number := region.SplitOrdinal(event.Index)
		grant := region.Grant{Instance: region.NewReplacementID(m.instances.plan.GetInstanceID(event.Service, original), number), Generation: event.Generation}
		if number > 0 && event.Kind == history.ProcessStart {
			m.instances.hosts[grant.Instance] = event.Machine
		}
		m.instances.applyPhase(event.Time, region.InstanceState{Grant: grant, Phase: cmp.Or(event.Phase, region.PhaseStarting)}, 0)
	}
	if _, number := region.SplitOrdinal(event.Index); event.Kind != history.ProcessStart && number <= region.MaxReplacementNumber {
		m.instances.record(event)
	}
}
