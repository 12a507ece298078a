package protocolsim

import (
	"encoding/binary"
	"fmt"

	"lumen.example/lumen.git/internal/history"
)

var eventNames = map[history.Kind]string{
	history.ProcessStart: "process start", history.ProcessReady: "process ready", history.ProcessWarm: "process warm",
	history.PreparationStart: "preparation start", history.PreparationExit: "preparation exit",
	history.ProcessUnready: "process hangs", history.ProcessExit: "process exit", history.MachineBoot: "boot", history.MachinePowerOff: "power off",
	history.AgentFaultBegin: "fault begins", history.AgentFaultEnd: "fault ends",
	history.NodeFaultBegin: "fault begins", history.NodeFaultEnd: "fault ends",
	history.RegistrationSent: "agent start", history.RegistrationAccepted: "registration accepted",
	history.GrantReceived: "grant received", history.ReportSent: "report sent", history.ReportAcknowledged: "report acknowledged",
}

// recordEvent checks event at the true time, in place of the time on its host's clock.
func (s *simulation) recordEvent(event history.Event) {
	event.Time = s.now
	s.digestEvent(&event)
	if s.trace != nil {
		s.traceEvent(&event)
	}
	if event.Kind == history.CollapseBegin {
		s.result.Counts["collapse"]++
	}
	s.observer.Observe(event)
	if s.result.Failure == nil && s.observer.GetProgress().Violations > 0 {
		s.reportFailure("a promise is broken") // Run replaces this with the checker's report
	}
}

func (s *simulation) digestEvent(event *history.Event) {
	fields := []uint64{
		uint64(event.Time), uint64(event.Kind), uint64(event.Phase), uint64(event.Machine), uint64(event.Service), uint64(event.Index),
		uint64(event.Generation), uint64(event.Domain), uint64(event.Node), uint64(event.Nonce), uint64(event.Sequence),
		uint64(event.LedgerIndex), event.Digest, uint64(event.Budget),
	}
	if lookup := event.Lookup; lookup != nil {
		fields = append(fields, uint64(lookup.LedgerIndex), uint64(lookup.Age), uint64(lookup.ReadyCount))
		for _, index := range lookup.Instances {
			fields = append(fields, uint64(index))
		}
	}
	requireSuccess(binary.Write(s.digest, binary.LittleEndian, fields))
}

// traceEvent omits the events that the traced entries imply, and unanswered lookups.
func (s *simulation) traceEvent(event *history.Event) {
	switch name := eventNames[event.Kind]; {
	case event.Lookup != nil && event.Lookup.Answered:
		s.writeTrace("m%d lookup: s%d %+v", event.Machine, event.Service, *event.Lookup)
	case name == "":
	case event.Node != 0:
		s.writeTrace("n%d %s: %s", event.Node, name, event.Detail)
	case event.Kind == history.ReportSent:
		s.writeTrace("m%d %s: s%d/%d, generation %d, %s, sequence %d", event.Machine, name, event.Service, event.Index, event.Generation, event.Phase, event.Sequence)
	case event.Generation != 0:
		s.writeTrace("m%d %s: s%d/%d, generation %d", event.Machine, name, event.Service, event.Index, event.Generation)
	case event.LedgerIndex != 0:
		s.writeTrace("m%d %s: index %d, sequence %d", event.Machine, name, event.LedgerIndex, event.Sequence)
	default:
		s.writeTrace("m%d %s %s", event.Machine, name, event.Detail)
	}
}

func (s *simulation) traceInputs() {
	if s.trace == nil {
		return
	}
	s.writeTrace("settings %+v", s.settings)
	s.writeTrace("orchestrator %+v", s.manifest.Orchestrator)
	s.writeTrace("domains %+v", s.plan.Domains)
	for _, declared := range s.plan.Machines {
		s.writeTrace("machine %+v", declared)
	}
	for id, service := range s.plan.Services {
		s.writeTrace("service %+v on %v, starts %v", service, s.manifest.Services[id].Instances, s.scenario.Starts[id])
	}
	s.writeTrace("undeclared dependencies %+v, capacities %+v", s.scenario.Dependencies, s.scenario.Capacities)
	s.writeTrace("edges %+v, broken %+v", s.plan.Edges, s.plan.BrokenEdges)
}

func (s *simulation) writeTrace(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%10.6f %s\n", s.now.Sub(0).Seconds(), fmt.Sprintf(format, arguments...))
	}
}
