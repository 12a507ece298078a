package planchange

import (
	"fmt"
	"net/netip"
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/analysis"
)

// listRunningRemoved returns the instances that compiled, which is the plan of state or its successor,
// has removed and that have an open grant.
func listRunningRemoved(state *ledger.State, compiled *plan.Plan) (running []region.InstanceID) {
	for service := range region.ServiceID(len(compiled.Services)) {
		for _, id := range compiled.ListServiceInstances(service)[compiled.CountServiceInstances(service):] {
			if int(id) < state.Plan().CountInstances() && state.GetInstance(id).Phase.IsOpen() { // a rollback may add the origin of a move
				running = append(running, id)
			}
		}
	}
	return running
}

func listServices(compiled *plan.Plan, admissions ...plan.Admission) (names []string) {
	for id := range compiled.Services {
		if service := &compiled.Services[id]; slices.Contains(admissions, service.Admission) {
			names = append(names, service.Name)
		}
	}
	return names
}

func listNewAddresses(active, next *plan.Plan) (names []string) {
	for id := range next.Machines {
		if !active.HasMachine(region.MachineID(id), next.Machines[id].Name) || active.Machines[id].Address != next.Machines[id].Address {
			names = append(names, next.Machines[id].Name)
		}
	}
	return names
}

// listWarnings names the consequences that the diff does not show.
func (b *builder) listWarnings(next *plan.Plan, request *client.PlanChange) (warnings []string) {
	warn := func(text string, names []string) {
		if len(names) > 0 {
			warnings = append(warnings, text+": "+formatNames(names))
		}
	}
	if removal := describeLargeRemoval(b.Active.Plan, next); removal != "" && !request.AllowRemoval {
		warnings = append(warnings, "this needs --allow-removal, because it removes "+removal)
	}
	if request.Move == nil {
		warn("refused or blocked, and so never started again", listServices(next, plan.Refused, plan.Blocked))
		warn("infeasible", column.Map(analysis.FindPlanInfeasibilities(next), func(found analysis.Infeasibility) string { return found.Message }))
	}
	if request.Move == nil && !request.StopRemoved {
		running := column.Map(listRunningRemoved(b.State, next), func(id region.InstanceID) string {
			return next.GetService(id).Name + " on " + formatLocation(next, id)
		})
		for _, id := range b.State.ListRemovedToStop(next) {
			if id.IsReplacement() {
				running = append(running, next.FormatReplacement(plan.Replacement{ID: id, Machine: b.State.GetPlacement(id).Machine}))
			}
		}
		warn("removed instances keep running, with their power and ports, unless you pass --stop-removed", running)
	}
	warn("removed instances on silent machines keep their power until lumen fence names", b.listSilentOrigins(next))
	warn("removed machines keep their idle_watts and their certificates until they are off and lumen stay-off names", b.listChargedRemovedMachines(next))
	if request.Manifest != nil {
		moves := column.Map(next.Moves, func(move plan.Move) string { return formatMove(next, move) })
		warn("lumen move overrides the manifest until you update it or pass --revert-moves", moves)
	}
	warn("new instances do not get the data that others have left at their placements, unless lumen move --directory gives it to", listNewInstancesBesideData(b.Active.Plan, next))
	warn("renamed_from names no machine of the plan, so the instances are new ones on", listUnknownFormerNames(b.Active.Plan, next))
	warn("new launch settings apply from the next start; nothing is restarted", b.listOutdatedServices(next))
	warn("instances that run are unready until they accept connections at the new address or are restarted, on", b.listReaddressedMachines(next))
	warn("Lumen will stop these replacements, because declared instances cannot start beside them", b.listConflictingReplacements(next))
	warn("added instances wait for machines that are silent", b.listSilentDestinations(next))
	warn("Lumen itself listens on the port of", b.listPortCollisions(next))
	kept, replaced := b.listBudgetOverrides(next)
	warn("lumen budget set stays in force", kept)
	warn("the new budget replaces that of lumen budget set", replaced)
	if request.RollbackVersion != 0 {
		warn("run lumen provision for the machines that need a new directory", listNewAddresses(b.Active.Plan, next))
	}
	warn("keep all ledger nodes up until running agents have replaced the witnesses", b.listLostWitnesses(next))
	return warnings
}

func (b *builder) listOutdatedServices(next *plan.Plan) (names []string) {
	isOpen := func(id region.InstanceID) bool { return b.State.GetInstance(id).Phase.IsOpen() }
	for id := range b.Active.Plan.Services {
		if service := &b.Active.Plan.Services[id]; service.LaunchChangeCount != next.Services[id].LaunchChangeCount && slices.ContainsFunc(service.Instances, isOpen) {
			names = append(names, service.Name)
		}
	}
	return names
}

func (b *builder) listConflictingReplacements(next *plan.Plan) (names []string) {
	for _, id := range b.State.ListReplacements() {
		if _, hasConflict := b.State.FindConflict(next, id); hasConflict && !b.State.IsStandby() {
			names = append(names, next.FormatInstance(id))
		}
	}
	return names
}

func (b *builder) listReaddressedMachines(next *plan.Plan) (names []string) {
	for id := range region.MachineID(len(b.Active.Plan.Machines)) {
		if machine := &next.Machines[id]; machine.Address != b.Active.Plan.Machines[id].Address && b.State.GetMachine(id).Status.IsConfirmed() && !b.State.IsMachineIdle(id) {
			names = append(names, machine.Name)
		}
	}
	return names
}

func (b *builder) listChargedRemovedMachines(next *plan.Plan) (names []string) {
	for id := range region.MachineID(len(b.Active.Plan.Machines)) {
		if machine := &next.Machines[id]; machine.IdleWatts > 0 && machine.IsRemoved && b.State.MayBeOn(id) {
			names = append(names, machine.Name)
		}
	}
	return names
}

func (b *builder) isAdded(id region.InstanceID) bool { return !b.Active.Plan.IsDeclared(id) }

func (b *builder) listSilentDestinations(next *plan.Plan) (names []string) {
	for id := range region.MachineID(len(b.Active.Plan.Machines)) {
		former, present := b.Active.Plan.Machines[id].Instances, next.Machines[id].Instances
		if !b.State.GetMachine(id).Status.IsConfirmed() && !slices.Equal(former, present) && slices.ContainsFunc(present, b.isAdded) {
			names = append(names, next.Machines[id].Name)
		}
	}
	return names
}

func (b *builder) listSilentOrigins(next *plan.Plan) (names []string) {
	for _, id := range listRunningRemoved(b.State, next) {
		if machine := next.Instances[id].Machine; !b.State.GetMachine(machine).Status.IsConfirmed() {
			names = append(names, next.Machines[machine].Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// listPortCollisions finds the ports that lumen init chose because no instance had declared them.
func (b *builder) listPortCollisions(next *plan.Plan) (names []string) {
	isReserved := b.Cluster.ListEndpoints()
	for i, placement := range next.Instances {
		if id := region.InstanceID(i); !placement.IsRemoved && placement.Port != 0 && b.isAdded(id) &&
			(placement.Port == b.Cluster.AnnouncementPort || isReserved[netip.AddrPortFrom(next.Machines[placement.Machine].Address, placement.Port)]) {
			names = append(names, formatPlacement(next, id))
		}
	}
	return names
}

func (b *builder) listBudgetOverrides(next *plan.Plan) (kept, replaced []string) {
	budgets := b.State.CarryBudgets(next)
	for id, domain := range b.Active.Plan.Domains {
		budget := b.State.GetBudget(region.DomainID(id))
		switch name := fmt.Sprintf("%s (%v watts)", domain.Name, budget); {
		case budget == domain.Budget || budget == next.Domains[id].Budget || next.Domains[id].IsRemoved:
		case budgets[id] == budget:
			kept = append(kept, name)
		default:
			replaced = append(replaced, name)
		}
	}
	return kept, replaced
}

func (b *builder) listLostWitnesses(next *plan.Plan) (names []string) {
	for _, witness := range b.Cluster.Witnesses {
		if datadir.IsWitnessDeclared(witness, b.Active.Plan) && !datadir.IsWitnessDeclared(witness, next) {
			names = append(names, witness.Name)
		}
	}
	return names
}
