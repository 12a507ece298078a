package scenario

import (
	"cmp"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

// MaxFaults limits the faults of a scenario.
const MaxFaults = 1_000_000

var (
	actionNames = column.Map(actionSyntaxes, func(syntax actionSyntax) string { return string(syntax.action) })
	// nodeTargetNames are the values of the key nodes, from TargetLeader on.
	nodeTargetNames = []string{"leader", "follower", "all"}
)

func (l *loader) readFaults(list input.Value) {
	if list.CountItems() > MaxFaults {
		list.Reportf("number of faults exceeds the limit of %d", MaxFaults)
		return
	}
	for item := range list.ParseList() {
		record, ok := item.ParseRecord("at", "action", "for", "machine", "domain", "service", "index", "nodes", "budget_watts", "capacity_watts", "notice", "delay", "manifest")
		if ok {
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
		Notice:   record.Get("notice").ParseDuration(0),
		Delay:    record.Get("delay").ParseDuration(0),
		Position: record.Position(),
	}
	l.parseTarget(record, &fault)
	if index := record.Require("action").ParseChoice(actionNames, -1); index >= 0 {
		fault.Action = actionSyntaxes[index].action
		l.checkArguments(record, fault, actionSyntaxes[index])
	}
	if fault.Action == SetCapacity {
		fault.Budget = record.Get("capacity_watts").ParseWatts(0)
		l.enablePower()
	}
	if path := record.Get("manifest"); fault.Action == Apply && path.IsSet() {
		var err error
		fault.ManifestPath = path.ParsePath()
		if fault.ManifestPath != "" {
			fault.Manifest, err = manifest.Load(fault.ManifestPath)
		}
		if err != nil {
			path.Reportf("manifest is invalid: %q", err.Error())
		}
	}
	return fault
}

func (l *loader) parseTarget(record input.Record, fault *Fault) {
	keys := slices.DeleteFunc([]string{"machine", "domain", "service", "nodes"}, func(key string) bool { return !record.Get(key).IsSet() })
	if len(keys) > 1 {
		record.Get(keys[1]).Reportf("fault has both %s and %s; expected one target", keys[0], keys[1])
	}
	if machine := record.Get("machine"); machine.IsSet() {
		id, _ := l.machineNames.Resolve(machine)
		fault.Target, fault.Machine = TargetMachine, region.MachineID(id)
	}
	if domain := record.Get("domain"); domain.IsSet() {
		id, _ := l.domainNames.Resolve(domain)
		fault.Target, fault.Domain = TargetDomain, region.DomainID(id)
	}
	if nodes := record.Get("nodes"); nodes.IsSet() {
		fault.Target = TargetLeader + Target(nodes.ParseChoice(nodeTargetNames, 0))
	}
	if service, index := record.Get("service"), record.Get("index"); service.IsSet() {
		id, isDeclared := l.serviceNames.Resolve(service)
		fault.Target, fault.Service = TargetService, region.ServiceID(id)
		if index.IsSet() && isDeclared {
			fault.Target, fault.Index = TargetInstance, region.InstanceIndex(index.ParseInteger(0, len(l.declared.Services[id].Instances)-1, 0))
		}
	} else if index.IsSet() {
		index.Reportf("fault has an index and no service")
	}
}

// checkArguments reports the keys that the fault's action needs and lacks, or has and would ignore.
func (l *loader) checkArguments(record input.Record, fault Fault, syntax actionSyntax) {
	action := record.Get("action")
	if syntax.argument != "" {
		record.Require(syntax.argument)
	}
	if !slices.Contains(syntax.targets.accepted, fault.Target) {
		action.Reportf("action %s %s", fault.Action, syntax.targets.requirement)
	}
	for _, argument := range []struct {
		key   string
		isSet bool
	}{
		{"budget_watts", fault.Budget != 0},
		{"capacity_watts", record.Get("capacity_watts").IsSet()},
		{"notice", fault.Notice != 0 && fault.Action != SetCapacity},
		{"delay", fault.Delay != 0},
		{"manifest", record.Get("manifest").IsSet()},
		{"for", fault.For != Never && (fault.Action == KillInstance || fault.Action == Apply)},
	} {
		if argument.isSet && argument.key != syntax.argument {
			record.Get(argument.key).Reportf("action %s takes no %s", fault.Action, argument.key)
		}
	}
	if fault.NeedsFollower() && len(l.declared.Orchestrator.Nodes) == 1 {
		action.Reportf("action %s needs a follower, and the manifest declares 1 ledger node", fault.Action)
	}
}
