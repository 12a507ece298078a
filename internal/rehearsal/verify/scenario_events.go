package verify

import (
	"cmp"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// environmentBuilder derives the environment events that a trace lacks.
type environmentBuilder struct {
	declared *manifest.Manifest
	actual   *scenario.Scenario
	speed    clock.Speed
	events   []history.Event
	// leaderReturn is the end of the latest loss of the majority. A fault that needs a leader waits for it.
	leaderReturn clock.Instant
}

func deriveEnvironment(declared *manifest.Manifest, actual *scenario.Scenario, speed clock.Speed) []history.Event {
	b := environmentBuilder{declared: declared, actual: actual, speed: speed}
	for machine := range actual.Boot {
		b.addBoot(0, region.MachineID(machine))
	}
	for _, fault := range actual.Faults {
		b.addFault(fault)
	}
	for _, row := range actual.Dependencies { // a trace does not show which of these the ledger has recorded
		if row.SendsLookups {
			b.addEvent(0, history.EdgeObserved, history.Event{Service: row.Service, Digest: uint64(row.Target)})
		}
	}
	slices.SortStableFunc(b.events, func(left, right history.Event) int { return cmp.Compare(left.Time, right.Time) })
	return b.events
}

func (b *environmentBuilder) addDelay(moment clock.Instant, delay time.Duration) clock.Instant {
	if moment == clock.Never || delay == scenario.Never {
		return clock.Never
	}
	return moment.Add(b.speed.ToClock(delay))
}

// addEvent dates the event early enough to precede a row at moment whose time was rounded down.
func (b *environmentBuilder) addEvent(moment clock.Instant, kind history.Kind, event history.Event) {
	if moment != clock.Never {
		event.Time, event.Kind = moment.Add(-b.speed.ToClock(roundingError)), kind
		b.events = append(b.events, event)
	}
}

func (b *environmentBuilder) addBoot(powerOn clock.Instant, machine region.MachineID) {
	b.addEvent(b.addDelay(powerOn, b.actual.Boot[machine]), history.MachineBoot, history.Event{Machine: machine})
}

func (b *environmentBuilder) addFault(fault scenario.Fault) {
	begin := b.addDelay(0, fault.At)
	end := b.addDelay(begin, fault.For)
	switch {
	case fault.Action == scenario.KillInstance || fault.Action == scenario.Apply: // the trace has their effects
	case fault.Action == scenario.HangInstance: // the trace lacks it, so the instance still counts as ready
	case fault.Action == scenario.SetCapacity: // it binds no promise
	case fault.Action == scenario.SetBudget:
		b.addBudget(begin, fault.Domain)
		b.addBudget(end, fault.Domain)
	case fault.Action == scenario.PowerCut:
		for _, machine := range b.actual.ListMachines(&fault, b.declared) {
			// The trace's exit rows give the exact time, which in a drill is a little after begin.
			b.addEvent(min(begin.Add(recordingDelay), end), history.MachinePowerOff, history.Event{Machine: machine})
			b.addBoot(end, machine)
		}
		b.addNodeFaults(begin, fault, fault.ListUnpoweredNodes(b.declared))
	case !fault.NeedsLeader() && !fault.HasNodeTarget():
		if fault.Action == scenario.SlowLaunch && end != clock.Never { // its last execve, which no check follows, returns that much later
			end = end.Add(fault.Delay)
		}
		for _, machine := range b.actual.ListMachines(&fault, b.declared) {
			event := history.Event{Machine: machine, Detail: string(fault.Action)}
			b.addEvent(begin, history.AgentFaultBegin, event)
			b.addEvent(end, history.AgentFaultEnd, event)
		}
	default:
		// A trace does not say which node leads, so each fault takes nodes of its own, past the declared ones.
		nodeCount := len(b.declared.Orchestrator.Nodes)
		nodes := []region.NodeID{region.NodeID(nodeCount + len(b.events) + 1)}
		for (fault.Action == scenario.KillMajority || fault.Target == scenario.TargetAllNodes) && 2*len(nodes) <= nodeCount {
			nodes = append(nodes, nodes[len(nodes)-1]+1)
		}
		b.addNodeFaults(max(begin, b.leaderReturn), fault, nodes)
	}
}

func (b *environmentBuilder) addNodeFaults(begin clock.Instant, fault scenario.Fault, nodes []region.NodeID) {
	end := b.addDelay(begin, fault.For)
	for _, node := range nodes {
		event := history.Event{Node: node, Detail: string(fault.Action)}
		b.addEvent(begin, history.NodeFaultBegin, event)
		b.addEvent(end, history.NodeFaultEnd, event)
	}
	if 2*len(nodes) > len(b.declared.Orchestrator.Nodes) {
		b.leaderReturn = max(b.leaderReturn, end)
	}
}

// addBudget sets the budget of the latest set_budget that lasts beyond moment, or else the declared one.
func (b *environmentBuilder) addBudget(moment clock.Instant, domain region.DomainID) {
	event := history.Event{Domain: domain, Budget: b.declared.Domains[domain].Budget}
	for _, fault := range b.actual.Faults {
		if begin := b.addDelay(0, fault.At); fault.Action == scenario.SetBudget && fault.Domain == domain && begin <= moment && moment < b.addDelay(begin, fault.For) {
			event.Budget = fault.Budget
		}
	}
	b.addEvent(moment, history.BudgetRequested, event)
	b.addEvent(max(moment, b.leaderReturn), history.BudgetCommitted, event)
}
