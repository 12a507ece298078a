package control

import (
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// maxListedNames bounds the services that one sentence names.
const maxListedNames = 8

// Effect is what a control would do to a state.
type Effect struct {
	Summary  string
	Warnings []string
}

func (e *Effect) addWarning(applies bool, format string, arguments ...any) {
	if applies {
		e.Warnings = append(e.Warnings, fmt.Sprintf(format, arguments...))
	}
}

// DescribeEffect returns the effect of a command that state.CheckControl accepts.
func DescribeEffect(state *ledger.State, command *ledger.Control) (effect Effect) {
	switch command.Action {
	case ledger.ActionPause:
		effect.Summary = "no new grants until lumen resume, even after a power cut; starts in progress go on"
		effect.addWarning(state.IsPaused(), "the region is already paused")
	case ledger.ActionResume:
		effect.Summary = "grants continue"
		effect.addWarning(!state.IsPaused(), "the region is not paused")
	case ledger.ActionStop, ledger.ActionStart, ledger.ActionRetry:
		effect = describeInstanceControl(state, command)
	case ledger.ActionSetBudget:
		domain := region.DomainID(command.Target.ID)
		effect.Summary = fmt.Sprintf("budget %s W, was %s W; the draw is %s W", command.Budget, state.GetBudget(domain), state.GetDraw(domain))
		effect.addWarning(command.Budget < state.GetDraw(domain), "the draw exceeds this budget: nothing more starts there, and only lumen stop sheds load")
		declared := state.Plan().Domains[domain].Budget
		effect.addWarning(command.Budget > declared, "the manifest declares %s W; the feed must be able to carry more", declared)
	case ledger.ActionFence:
		effect = describeFence(state, command)
	case ledger.ActionStayOff:
		effect = describeStayOff(state, command)
	case ledger.ActionAllowOn:
		effect = describeAllowOn(state, command)
	case ledger.ActionWaive:
		effect.Summary = "starts without waiting for " + state.Plan().Services[command.Dependency].Name
		effect.addWarning(slices.ContainsFunc(state.ListWaivedEdges(command), func(id plan.EdgeID) bool { return !state.Plan().Edges[id].Soft }),
			"hard edges to it stay in force")
	case ledger.ActionSetMinReady:
		effect = describeMinReady(state, command)
	case ledger.ActionDisableInference:
		effect.Summary = fmt.Sprintf("%s: off until lumen inference enable, even after a power cut", command.Inferences)
		effect.addWarning(!state.IsInferenceEnabled(command.Inferences), "that inference is already disabled")
		effect.addWarning(state.IsInferenceEnabled(command.Inferences), "the starts that it delays are released at once, within the declared limits")
	case ledger.ActionEnableInference:
		effect.Summary = fmt.Sprintf("%s: on", command.Inferences)
		effect.addWarning(state.DisabledInferences()&command.Inferences == 0, "that inference is not disabled")
	case ledger.ActionHandover:
		effect.Summary = "standby: the gates open, stop orders end, and Lumen only probes"
		effect.addWarning(state.IsStandby(), "the region is already in standby")
	case ledger.ActionArm:
		effect.Summary = "Lumen starts the instances of each machine that reboots and waits at the gate"
		effect.addWarning(!state.IsStandby(), "the region is not in standby")
	}
	return effect
}

// instanceCounts describes the instances that a control applies to.
type instanceCounts struct {
	total, open, silent, unconfirmed, unready, held, failed int
	watts                                                   region.Milliwatts
	services                                                []region.ServiceID // in order of first appearance
	totalByService, readyByService, heldByService           []int
}

func countInstances(state *ledger.State, command *ledger.Control) instanceCounts {
	compiled := state.Plan()
	serviceCount := len(compiled.Services)
	counts := instanceCounts{totalByService: make([]int, serviceCount), readyByService: make([]int, serviceCount), heldByService: make([]int, serviceCount)}
	for id := range state.ListControlled(command) {
		record, placement := state.GetInstance(id), state.GetPlacement(id)
		counts.totalByService[placement.Service]++
		if counts.totalByService[placement.Service] == 1 {
			counts.services = append(counts.services, placement.Service)
		}
		isConfirmed := state.ReadySet().IsConfirmed(placement.Machine)
		counts.total++
		counts.watts += state.GetInstanceDraw(id)
		incrementIf(&counts.readyByService[placement.Service], record.Phase.IsOpen() && record.Phase.IsReady() && isConfirmed)
		incrementIf(&counts.open, record.Phase.IsOpen())
		incrementIf(&counts.silent, record.Phase.IsOpen() && !isConfirmed)
		incrementIf(&counts.unconfirmed, !isConfirmed && !id.IsReplacement())
		incrementIf(&counts.unready, record.Phase.IsOpen() && !record.Phase.IsReady())
		incrementIf(&counts.held, record.IsHeld())
		incrementIf(&counts.heldByService[placement.Service], record.IsHeld())
		incrementIf(&counts.failed, record.Failures > 0)
	}
	return counts
}

func incrementIf(count *int, condition bool) {
	if condition {
		*count++
	}
}

func describeInstanceControl(state *ledger.State, command *ledger.Control) (effect Effect) {
	counts := countInstances(state, command)
	switch command.Action {
	case ledger.ActionStop:
		order := "dependents first"
		if command.IsForced {
			order = "all at once"
		}
		effect.Summary = fmt.Sprintf("holds %s of %s; ends the %d that run, %s, which frees %s W",
			terminal.FormatQuantity(counts.total, "instance"), formatServices(state, counts.services), counts.open, order, counts.watts)
		effect.addWarning(command.ReleasesPower, "instances that a budget leaves out may take their run_watts, so that they do not fit at lumen start")
		var lost []region.ServiceID
		isPartial := command.Target.Kind != target.Region && command.Target.Kind != target.Service
		for _, id := range counts.services {
			ready := state.ReadySet()
			if isPartial && ready.IsServiceReady(id) && ready.CountReady(id)-counts.readyByService[id] < ready.GetMinReady(id) {
				lost = append(lost, id)
			}
		}
		effect.addWarning(len(lost) > 0, "this leaves %s below min_ready", formatServices(state, lost))
		effect.addWarning(command.Target.IsReplacement(), "if its service still needs a replacement, another is created elsewhere; stop the original to prevent that")
		if state.IsStandby() {
			effect.Summary = "ends standby, so that the next boot is recovered; " + effect.Summary
		}
		if command.IncludesHandedOver {
			foreignCount := countObserved(state)
			effect.addWarning(foreignCount > 0, "the normal scheduler runs %s, which only it can stop: drain it before the power goes", terminal.FormatQuantity(foreignCount, "instance"))
		}
		effect.addWarning(counts.silent > 0, "silent machines hold %s, which end only when those return", terminal.FormatQuantity(counts.silent, "grant"))
		effect.addWarning(counts.unconfirmed > 0 && !state.HasRules(ledger.Version3), "until all ledger nodes are upgraded, the order ends on a silent machine that registers with a new boot ID")
	case ledger.ActionStart:
		if released := state.ListReleasedInstances(command); len(released) > 0 {
			return describeRelease(state, released, &counts)
		}
		keptCount := len(state.ListDowntimeHolds())
		effect.addWarning(keptCount > 0, "leaves %s held that went down in standby; lumen status names them", terminal.FormatQuantity(keptCount, "instance"))
		effect.Summary = "releases " + terminal.FormatQuantity(counts.held, "held instance")
		if counts.held > 0 {
			effect.Summary += " of " + formatServices(state, slices.DeleteFunc(slices.Clone(counts.services), func(id region.ServiceID) bool { return counts.heldByService[id] == 0 }))
		}
		effect.addWarning(counts.held == 0, "no stop order holds the target; if it is not ready, lumen explain says why")
		awaited := listAwaitedServices(state, &counts)
		effect.addWarning(len(awaited) > 0, "they still wait for %s below min_ready; lumen explain says why", formatServices(state, awaited))
	default:
		effect.Summary = "clears the failed attempts and the backoff of " + terminal.FormatQuantity(counts.failed, "instance")
		if command.IsForced {
			effect.Summary += fmt.Sprintf("; restarts the %d that run and are not ready", counts.unready)
		}
		effect.addWarning(!command.IsForced && counts.unready > 0, "leaves %s running and not ready; --force restarts those", terminal.FormatQuantity(counts.unready, "instance"))
		effect.addWarning(counts.failed+counts.unready+counts.held == 0, "no instance of the target has failed; if it is not ready, lumen explain says why")
		effect.addWarning(counts.held > 0, "a stop order holds %s until lumen start", terminal.FormatQuantity(counts.held, "instance"))
	}
	effect.addWarning(command.Action != ledger.ActionStop && state.IsPaused(), "nothing starts until lumen resume")
	effect.addWarning(counts.total == 0, "the target has no instance on a machine that Lumen supervises")
	return effect
}

func countObserved(state *ledger.State) (count int) {
	for id := range region.InstanceID(len(state.Plan().Instances)) {
		incrementIf(&count, state.GetInstance(id).Phase == region.PhaseObserved)
	}
	return count
}

// describeRelease describes a start that ends downtime holds, which are all of one service.
func describeRelease(state *ledger.State, released []region.InstanceID, counts *instanceCounts) (effect Effect) {
	effect.Summary = fmt.Sprintf("releases %s of %s that went down in standby", terminal.FormatQuantity(len(released), "instance"), state.Plan().GetService(released[0]).Name)
	if counts.held > 0 {
		effect.Summary += ", and " + terminal.FormatQuantity(counts.held, "stopped instance")
	}
	effect.addWarning(true, "if another instance has taken over the role of one, both will run")
	effect.addWarning(state.IsStandby(), "in standby nothing starts before the next recovery")
	effect.addWarning(state.IsPaused(), "nothing starts until lumen resume")
	return effect
}

// listAwaitedServices returns the hard dependencies of the held instances that are below min_ready and
// of which a start releases nothing.
func listAwaitedServices(state *ledger.State, counts *instanceCounts) (awaited []region.ServiceID) {
	for _, edge := range state.Plan().Edges {
		if !edge.Soft && counts.heldByService[edge.From] > 0 && counts.heldByService[edge.To] == 0 && !state.ReadySet().IsServiceReady(edge.To) {
			awaited = append(awaited, edge.To)
		}
	}
	slices.Sort(awaited)
	return slices.Compact(awaited)
}

func describeFence(state *ledger.State, command *ledger.Control) (effect Effect) {
	machineCount, grantCount, watts := 0, 0, region.Milliwatts(0)
	for machine := range command.Target.ListMachines(state.Plan()) {
		machineCount++
		for _, id := range state.ListHosted(machine) {
			incrementIf(&grantCount, state.GetInstance(id).Phase.IsOpen())
			watts += state.GetInstanceDraw(id) + state.GetPreparationDraw(id)
		}
	}
	return Effect{
		Summary:  fmt.Sprintf("closes %s on %s, which frees %s W", terminal.FormatQuantity(grantCount, "grant"), terminal.FormatQuantity(machineCount, "machine"), watts),
		Warnings: []string{"a fence attests that the power is off; if it is on, a budget can be exceeded"},
	}
}

func describeMinReady(state *ledger.State, command *ledger.Control) (effect Effect) {
	id := region.ServiceID(command.Target.ID)
	declared, readyCount := state.Plan().Services[id].MinReady, state.ReadySet().CountReady(id)
	effect.Summary = fmt.Sprintf("min_ready %d, was %d; %d ready", command.MinReady, state.GetMinReady(id), readyCount)
	if command.MinReady < declared {
		effect.Summary += fmt.Sprintf("; the declared %d returns at the handover or with the next recovery", declared)
	}
	effect.addWarning(command.MinReady < declared, "its dependents will put their whole load on as few as %s", terminal.FormatQuantity(command.MinReady, "instance"))
	effect.addWarning(readyCount < command.MinReady, "it stays below min_ready until more instances are ready; lumen explain says what they wait for")
	return effect
}

func formatServices(state *ledger.State, services []region.ServiceID) string {
	if len(services) == 0 {
		return "0 services"
	}
	var names []string
	for _, id := range services[:min(len(services), maxListedNames)] {
		names = append(names, state.Plan().Services[id].Name)
	}
	if len(services) > maxListedNames {
		names = append(names, "...")
	}
	return fmt.Sprintf("%s (%s)", terminal.FormatQuantity(len(services), "service"), strings.Join(names, ", "))
}
