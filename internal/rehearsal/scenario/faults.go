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
	string(KillInstance), string(HangInstance),
}

func (l *loader) readFaults(list input.Value) {
	if list.CountItems() > MaxFaults {
		list.Reportf("number of faults exceeds the limit of %d", MaxFaults)
		return
	}
	for item := range list.ParseList() {
		if record, ok := item.ParseRecord("at", "action", "for", "machine", "domain", "service", "index", "budget_watts"); ok {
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
	l.parseInstanceTarget(record, &fault)
	if index := record.Require("action").ParseChoice(actionNames, -1); index >= 0 {
		fault.Action = Action(actionNames[index])
		l.checkArguments(record, fault)
	}
	return fault
}

func (l *loader) parseInstanceTarget(record input.Record, fault *Fault) {
	service, index := record.Get("service"), record.Get("index")
	if !service.IsSet() {
		if index.IsSet() {
			index.Reportf("fault has an index and no service")
		}
		return
	}
	if fault.Target != TargetNone {
		service.Reportf("fault has both a service and a machine or domain; expected one target")
	}
	id, isDeclared := l.serviceNames.Resolve(service)
	fault.Target, fault.Service = TargetService, region.ServiceID(id)
	if index.IsSet() && isDeclared {
		fault.Target, fault.Index = TargetInstance, region.InstanceIndex(index.ParseInteger(0, len(l.declared.Services[id].Instances)-1, 0))
	}
}

// checkArguments reports the keys that the fault's action needs and lacks, or has and would ignore.
func (l *loader) checkArguments(record input.Record, fault Fault) {
	action, budget := record.Get("action"), record.Get("budget_watts")
	if fault.HasInstanceTarget() != (fault.Action == KillInstance || fault.Action == HangInstance) {
		if fault.HasInstanceTarget() {
			action.Reportf("action %s takes no service", fault.Action)
		} else {
			action.Reportf("action %s needs a service", fault.Action)
		}
		return
	}
	switch fault.Action {
	case PowerCut, HangInstance:
	case KillInstance:
		if fault.For != Never {
			record.Get("for").Reportf("action %s takes no for: Lumen starts the instance again", fault.Action)
		}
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
