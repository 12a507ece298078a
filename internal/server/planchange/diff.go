package planchange

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// maxListedItems bounds each list of a response. The counts are complete.
const maxListedItems = 1000

// addDifference calls describe only if the difference is listed.
func addDifference(list *client.Differences, kind client.DifferenceKind, describe func() (name, detail string)) {
	switch kind {
	case client.Added:
		list.Added++
	case client.Removed:
		list.Removed++
	case client.Changed:
		list.Changed++
	}
	if len(list.Items) < maxListedItems {
		name, detail := describe()
		list.Items = append(list.Items, client.Difference{Kind: kind, Name: name, Detail: detail})
	}
}

// field is a comparable value under its key in a manifest.
type field struct {
	key   string
	value any
}

// row describes a domain, machine or service.
type row struct {
	name       string
	isDeclared bool
	fields     []field
}

func describeOrchestrator(compiled *plan.Plan, _ int) row {
	return row{manifest.OrchestratorName, true, []field{{"replace_after", compiled.ReplaceAfter}, {"handover_after", compiled.HandoverAfter}}}
}

func describeDomain(compiled *plan.Plan, id int) row {
	domain, parent := &compiled.Domains[id], "none"
	if domain.Parent != region.NoDomain {
		parent = compiled.Domains[domain.Parent].Name
	}
	return row{domain.Name, !domain.IsRemoved, []field{
		{"name", domain.Name}, {"parent", parent}, {"budget_watts", domain.Budget}, {"shared_feed", domain.HasSharedFeed},
	}}
}

func describeMachine(compiled *plan.Plan, id int) row {
	machine := &compiled.Machines[id]
	return row{machine.Name, !machine.IsRemoved, []field{
		{"name", machine.Name}, {"address", machine.Address}, {"domain", compiled.Domains[machine.Domain].Name},
		{"idle_watts", machine.IdleWatts}, {"max_starts", machine.MaxStarts}, {"revoked", machine.IsRevoked},
		{"pool", cmp.Or(machine.Pool, "none")}, {"spare_slots", machine.SpareSlots},
		{"renamed_from", cmp.Or(compiled.GetFormerName(region.MachineID(id)), "none")},
	}}
}

var admissionNames = [...]string{plan.Admitted: "admitted", plan.Refused: "refused", plan.Blocked: "blocked", plan.Removed: "removed"}

func describeService(compiled *plan.Plan, id int) row {
	s := &compiled.Services[id]
	return row{s.Name, s.Admission != plan.Removed, []field{
		{"name", s.Name}, {"admission", admissionNames[s.Admission]}, {"type", s.Type}, {"min_ready", s.MinReady}, {"priority", s.Priority},
		{"start_watts", s.StartWatts}, {"run_watts", s.RunWatts}, {"warmup", s.Warmup}, {"start_estimate", s.StartEstimate},
		{"start_timeout", s.StartTimeout}, {"stop_timeout", s.StopTimeout}, {"soft_timeout", s.SoftTimeout}, {"max_attempts", s.MaxAttempts},
		{"unready_timeout", s.UnreadyTimeout}, {"replace", s.Replace}, {"owner_kind", s.OwnerKind},
		{"max_starts", s.MaxStarts}, {"max_dependent_starts", s.MaxDependentStarts}, {"max_dependent_load", s.MaxDependentLoad}, {"start_together", s.StartTogether},
		{"prepare", s.Prepare.IsDeclared}, {"prepare estimate", s.Prepare.Estimate}, {"prepare watts", s.Prepare.Watts}, {"prepare timeout", s.Prepare.Timeout},
		{"exec probe or probe port", s.HasExecProbe}, {"probe port", s.ProbePort},
	}}
}

// compareLaunches names what differs, and shows no value.
func compareLaunches(former, next manifest.Launch) (details []string) {
	for _, compared := range []field{
		{"command", slices.Equal(former.Command, next.Command)}, {"stop_command", slices.Equal(former.StopCommand, next.StopCommand)},
		{"prepare command", slices.Equal(former.PrepareCommand, next.PrepareCommand)},
		{"env", maps.Equal(former.Env, next.Env)}, {"probe", reflect.DeepEqual(former.Probe, next.Probe)},
	} {
		if compared.value == false {
			details = append(details, "new "+compared.key)
		}
	}
	if len(details) == 0 && !reflect.DeepEqual(former, next) {
		return []string{"new launch settings"}
	}
	return details
}

func (b *builder) comparePlans(next *plan.Plan) *client.PlanDiff {
	active := b.Active.Plan
	listLaunchChanges := func(id int) []string {
		return compareLaunches(b.Active.Launches[region.ServiceID(id)], b.launches[region.ServiceID(id)])
	}
	former, present := *cmp.Or(b.Active.Launches.GetFencing(), &manifest.Fencing{}), *cmp.Or(b.launches.GetFencing(), &manifest.Fencing{})
	listOrchestratorChanges := func(int) (details []string) {
		if !slices.Equal(former.Command, present.Command) {
			details = append(details, "new fence_command")
		}
		if !maps.EqualFunc(former.Options, present.Options, maps.Equal) {
			details = append(details, "new fence_options")
		}
		if !maps.Equal(b.Cluster.MergeNodeDomains(b.Active.Launches), b.Cluster.MergeNodeDomains(b.launches)) {
			details = append(details, "new domains of nodes")
		}
		return details
	}
	return &client.PlanDiff{
		Orchestrator: compareRows(active, next, 1, 1, describeOrchestrator, listOrchestratorChanges),
		Domains:      compareRows(active, next, len(active.Domains), len(next.Domains), describeDomain, nil),
		Machines:     compareRows(active, next, len(active.Machines), len(next.Machines), describeMachine, nil),
		Services:     compareRows(active, next, len(active.Services), len(next.Services), describeService, listLaunchChanges),
		Edges:        compareEdges(active, next),
		Instances:    b.compareInstances(next),
		Moves:        compareMoves(active, next),
	}
}

// compareRows adds the result of listMoreChanges, which is optional, for a row that both plans declare.
func compareRows(active, next *plan.Plan, activeCount, nextCount int, describe func(*plan.Plan, int) row, listMoreChanges func(int) []string) (list client.Differences) {
	for id := range nextCount {
		var former row
		if id < activeCount {
			former = describe(active, id)
		}
		present, kind := describe(next, id), client.Changed
		var details []string
		switch {
		case present.isDeclared && !former.isDeclared:
			kind = client.Added
		case former.isDeclared && !present.isDeclared:
			kind = client.Removed
		default:
			for i, compared := range former.fields {
				if value := present.fields[i].value; value != compared.value {
					details = append(details, fmt.Sprintf("%s %v -> %v", compared.key, compared.value, value))
				}
			}
			if listMoreChanges != nil {
				details = append(details, listMoreChanges(id)...)
			}
		}
		if kind != client.Changed || len(details) > 0 {
			addDifference(&list, kind, func() (string, string) { return present.name, strings.Join(details, ", ") })
		}
	}
	return list
}

func compareEdges(active, next *plan.Plan) (list client.Differences) {
	kindNames := map[bool]string{false: "hard", true: "soft"}
	addEdge := func(kind client.DifferenceKind, edge plan.Edge, detail string) {
		addDifference(&list, kind, func() (string, string) {
			if edge.MachineScope {
				detail += ", scope machine"
			}
			return next.GetServiceName(edge.From) + " needs " + next.GetServiceName(edge.To), detail
		})
	}
	getKey := func(edge plan.Edge) plan.Edge {
		edge.Soft = false
		return edge
	}
	wasBroken, isBroken := markBrokenEdges(active), markBrokenEdges(next)
	formerEdges, edges := active.ListDeclaredEdges(), next.ListDeclaredEdges()
	if slices.Equal(formerEdges, edges) && maps.Equal(wasBroken, isBroken) {
		return list
	}
	unmatched := make(map[plan.Edge]plan.Edge, len(formerEdges))
	for _, edge := range formerEdges {
		unmatched[getKey(edge)] = edge
	}
	for _, edge := range edges {
		if former, wasDeclared := unmatched[getKey(edge)]; !wasDeclared {
			addEdge(client.Added, edge, kindNames[edge.Soft])
		} else if former != edge {
			addEdge(client.Changed, edge, kindNames[former.Soft]+" -> "+kindNames[edge.Soft])
		} else if wasBroken[edge] != isBroken[edge] {
			addEdge(client.Changed, edge, brokenNames[wasBroken[edge]]+" -> "+brokenNames[isBroken[edge]])
		}
		delete(unmatched, getKey(edge))
	}
	for _, edge := range formerEdges {
		if _, isRemoved := unmatched[getKey(edge)]; isRemoved {
			addEdge(client.Removed, edge, kindNames[edge.Soft])
		}
	}
	return list
}

// compareInstances gives one item for all the instances of a service whose index changes.
func (b *builder) compareInstances(next *plan.Plan) (list client.Differences) {
	active, origins := b.Active.Plan, map[region.InstanceID]string{}
	for _, continuation := range plan.ListContinuations(active, next) {
		origins[continuation.Destination] = "continues " + formatPlacement(active, continuation.Origin)
	}
	for service := range region.ServiceID(len(next.Services)) {
		renumberedCount := 0
		for _, id := range next.ListServiceInstances(service) {
			switch wasDeclared, isRemoved := active.IsDeclared(id), next.Instances[id].IsRemoved; {
			case !wasDeclared && !isRemoved:
				addDifference(&list, client.Added, func() (string, string) { return formatPlacement(next, id), origins[id] })
			case wasDeclared && isRemoved:
				addDifference(&list, client.Removed, func() (string, string) { return formatPlacement(active, id), b.State.GetInstance(id).Phase.String() })
			case wasDeclared && active.GetManifestID(id) != next.GetManifestID(id):
				addDifference(&list, client.Changed, func() (string, string) {
					return formatPlacement(next, id), fmt.Sprintf("id %s -> %s", cmp.Or(active.GetManifestID(id), "none"), cmp.Or(next.GetManifestID(id), "none"))
				})
			case wasDeclared && active.GetDirectoryDecision(id) != next.GetDirectoryDecision(id):
				addDifference(&list, client.Changed, func() (string, string) {
					return formatPlacement(next, id), fmt.Sprintf("data directory %s from its next start", next.GetDirectoryDecision(id).Choice)
				})
			case wasDeclared && active.Instances[id].Index != next.Instances[id].Index:
				renumberedCount++
			}
		}
		if renumberedCount > 0 {
			addDifference(&list, client.Changed, func() (string, string) {
				return next.Services[service].Name, fmt.Sprintf("new index for %d, without a restart", renumberedCount)
			})
			list.Changed += renumberedCount - 1
		}
	}
	return list
}

func compareMoves(active, next *plan.Plan) (list client.Differences) {
	addMissing := func(kind client.DifferenceKind, compiled, other *plan.Plan) {
		for _, move := range compiled.Moves {
			if !slices.Contains(other.Moves, move) {
				addDifference(&list, kind, func() (string, string) { return formatMove(compiled, move), "" })
			}
		}
	}
	addMissing(client.Removed, active, next)
	addMissing(client.Added, next, active)
	return list
}
