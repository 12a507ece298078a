package scenario

import (
	"cmp"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input"
)

// MaxFaults limits the faults of a scenario.
const MaxFaults = 1_000_000

var actionNames = []string{
	string(KillLeader), string(PauseLeader), string(IsolateLeader), string(KillMajority),
	string(WipeFollower), string(RollbackFollower),
	string(PowerCut), string(Isolate), string(PauseAgent), string(KillAgent), string(SetBudget),
}

func (l *loader) readFaults(list input.Value) {
	if list.CountItems() > MaxFaults {
		list.Reportf("number of faults exceeds the limit of %d", MaxFaults)
		return
	}
	for item := range list.ParseList() {
		if record, ok := item.ParseRecord("at", "action", "for", "machine", "domain", "budget_watts"); ok {
			l.scenario.Faults = append(l.scenario.Faults, l.parseFault(record))
		}
	}
	slices.SortStableFunc(l.scenario.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
}

func (l *loader) parseFault(record input.Record) Fault {
	fault := Fault{
		At:       record.Require("at").ParseDuration(0),
		For:      record.Get("for").ParseDuration(Never),
		Budget:   record.Get("budget_watts").ParseWatts(0),
		Position: record.Position(),
	}
	if machine := record.Get("machine"); machine.IsSet() {
		id, _ := l.machineNames.Resolve(machine)
		fault.Target, fault.Machine = TargetMachine, region.MachineID(id)
	}
	if domain := record.Get("domain"); domain.IsSet() {
		if fault.Target == TargetMachine {
			domain.Reportf("fault has both machine and domain; expected one target")
		}
		id, _ := l.domainNames.Resolve(domain)
		fault.Target, fault.Domain = TargetDomain, region.DomainID(id)
	}
	if index := record.Require("action").ParseChoice(actionNames, -1); index >= 0 {
		fault.Action = Action(actionNames[index])
		l.checkArguments(record, fault)
	}
	return fault
}

// checkArguments reports the keys that the fault's action needs and lacks, or has and would ignore.
func (l *loader) checkArguments(record input.Record, fault Fault) {
	action, budget := record.Get("action"), record.Get("budget_watts")
	switch fault.Action {
	case PowerCut:
	case Isolate, PauseAgent, KillAgent:
		if fault.Target == TargetNone {
			action.Reportf("action %s needs a machine or a domain", fault.Action)
		}
	case SetBudget:
		budget.Require()
		if fault.Target != TargetDomain {
			action.Reportf("action %s needs a domain", fault.Action)
		}
	default:
		if fault.Target != TargetNone {
			action.Reportf("action %s acts on ledger nodes and takes no machine or domain", fault.Action)
		}
	}
	if fault.Action != SetBudget && fault.Budget != 0 {
		budget.Reportf("action %s takes no budget_watts", fault.Action)
	}
	if (fault.Action == WipeFollower || fault.Action == RollbackFollower) && len(l.declared.Orchestrator.Nodes) == 1 {
		action.Reportf("action %s needs a follower, and the manifest declares 1 ledger node", fault.Action)
	}
}
