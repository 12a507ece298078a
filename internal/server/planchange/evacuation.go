package planchange

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// maxPreferenceTries bounds the search for a machine with power to spare, after one without has been found.
const maxPreferenceTries = 50

// These say why an instance stays on its machine.
const (
	staysHeld     = "they went down in standby and may have been retired, so only a move or a start that names them ends their hold"
	staysLocal    = "other services need them on their own machine"
	staysReplaced = "their replacements serve, and a move would take those out of discovery"
	staysUnplaced = "no machine of their pool that Lumen owns has their port free and their local dependencies, or each has an instance of the service already"
)

// evacuation chooses a machine for each instance of a target.
type evacuation struct {
	state *ledger.State
	plan  *plan.Plan
	pools map[string]*machineRotation
	// spareWatts has, by domain, what is left once all instances of live machines run.
	spareWatts []region.Milliwatts
	added      map[region.MachineID][]region.InstanceID
	// isHopeless spares a large service a search of all machines for each instance.
	isHopeless     map[searchKey]bool
	unpoweredCount int
}

type machineRotation struct {
	machines []region.MachineID
	next     int
}

type searchKey struct {
	service       region.ServiceID
	pool          string
	port          uint16
	allowsSibling bool
}

func (b *builder) moveAll(source, destination target.Target, move *client.Move) error {
	active := b.Active.Plan
	e := newEvacuation(b.State, source, destination)
	placements, stayed := e.placeInstances(source, move.OnlyNeeded)
	if len(placements) == 0 {
		return Refuse("%s", strings.Join(slices.Insert(stayed, 0, "no instance of "+source.Format(active)+" is to be moved"), "; "))
	}
	b.event.Action, b.event.Target, b.launches = ActionMove, source.Format(active), b.Active.Launches
	b.event.Detail = terminal.FormatQuantity(len(placements), "instance")
	if destination.Kind != target.Region {
		b.event.Detail += " to " + destination.Format(active)
	}
	b.moveWarnings = stayed
	if e.unpoweredCount > 0 {
		b.moveWarnings = append(stayed, "no budget has room for "+terminal.FormatQuantity(e.unpoweredCount, "moved instance")+"; priorities decide what starts")
	}
	b.successor.MoveAll(placements)
	for _, placement := range placements {
		choice, _ := parseDirectoryChoice(move, active.GetService(placement.ID)) // only a directory can be invalid
		b.successor.ChooseDirectory(placement.ID, choice)
	}
	return nil
}

func newEvacuation(state *ledger.State, source, destination target.Target) *evacuation {
	compiled := state.Plan()
	e := &evacuation{
		state: state, plan: compiled, pools: map[string]*machineRotation{}, added: map[region.MachineID][]region.InstanceID{}, isHopeless: map[searchKey]bool{},
	}
	for id := range region.DomainID(len(compiled.Domains)) {
		e.spareWatts = append(e.spareWatts, state.GetBudget(id)-state.GetDraw(id))
	}
	for id, placement := range compiled.Instances {
		record := state.GetInstance(region.InstanceID(id))
		willRun := record.Phase == region.PhaseIdle && !record.IsHeld() && !placement.IsRemoved || record.Phase.DrawsStartWatts()
		if willRun && state.ReadySet().IsConfirmed(placement.Machine) {
			e.takePower(placement.Machine, compiled.Services[placement.Service].GetSteadyWatts()-state.GetInstanceDraw(region.InstanceID(id)))
		}
	}
	machines := slices.DeleteFunc(slices.Collect(destination.ListMachines(compiled)), func(id region.MachineID) bool {
		return source.HasMachine(compiled, id) || compiled.Machines[id].IsRemoved || !state.ReadySet().IsConfirmed(id) || state.IsMachineStopped(id)
	})
	slices.SortStableFunc(machines, func(a, b region.MachineID) int {
		return cmp.Compare(len(compiled.Machines[a].Instances), len(compiled.Machines[b].Instances))
	})
	for _, id := range machines {
		pool := compiled.Machines[id].Pool
		e.pools[pool] = cmp.Or(e.pools[pool], &machineRotation{})
		e.pools[pool].machines = append(e.pools[pool].machines, id)
	}
	return e
}

func (e *evacuation) takePower(machine region.MachineID, watts region.Milliwatts) {
	for _, domain := range e.plan.GetDomainPath(machine) {
		e.spareWatts[domain] -= watts
	}
}

// placeInstances goes by priority. It returns a sentence for each cause for which instances stay.
func (e *evacuation) placeInstances(source target.Target, isOnlyNeeded bool) (placements []plan.Placement, stayed []string) {
	ids := slices.DeleteFunc(slices.Collect(source.ListInstances(e.plan)), func(id region.InstanceID) bool { return e.plan.Instances[id].IsRemoved })
	slices.SortFunc(ids, func(a, b region.InstanceID) int {
		return cmp.Or(cmp.Compare(e.plan.GetService(a).EffectivePriority, e.plan.GetService(b).EffectivePriority), cmp.Compare(a, b))
	})
	missingCounts, names := e.countMissing(source, ids), map[string][]string{}
	isOpen := func(id region.InstanceID) bool { return e.state.GetInstance(id).Phase.IsOpen() }
	for _, id := range ids {
		moved, cause := e.plan.Instances[id], staysUnplaced
		if isOnlyNeeded && missingCounts[moved.Service] <= 0 {
			continue
		}
		if e.plan.IsNeededLocally(moved.Service) {
			cause = staysLocal
		} else if source.Kind != target.Instance && e.state.GetInstance(id).IsHeldAfterDowntime() {
			cause = staysHeld
		} else if slices.ContainsFunc(e.state.ListReplacementsOf(id), isOpen) {
			cause = staysReplaced
		} else if machine, isFound := e.chooseMachine(id, missingCounts[moved.Service] > 0); isFound {
			placements = append(placements, plan.Placement{ID: id, Instance: manifest.Instance{Machine: machine, Port: moved.Port}})
			missingCounts[moved.Service]--
			continue
		}
		names[cause] = append(names[cause], e.plan.FormatInstance(id))
	}
	for _, cause := range []string{staysUnplaced, staysReplaced, staysLocal, staysHeld} {
		if len(names[cause]) > 0 {
			stayed = append(stayed, fmt.Sprintf("these stay, because %s: %s", cause, formatNames(names[cause])))
		}
	}
	return placements, stayed
}

// countMissing returns, for the services of ids, what min_ready lacks on the live machines outside source.
func (e *evacuation) countMissing(source target.Target, ids []region.InstanceID) map[region.ServiceID]int {
	counts := map[region.ServiceID]int{}
	for _, id := range ids {
		service := e.plan.Instances[id].Service
		if _, isCounted := counts[service]; isCounted {
			continue
		}
		missingCount := e.state.GetMinReady(service) - e.state.CountWorkingReplacements(service)
		for _, sibling := range e.plan.Services[service].Instances {
			if placement := e.plan.Instances[sibling]; e.state.ReadySet().IsConfirmed(placement.Machine) && !source.HasMachine(e.plan, placement.Machine) && sibling != id {
				missingCount--
			}
		}
		counts[service] = missingCount
	}
	return counts
}

// chooseMachine puts two instances of a service on one machine only if min_ready needs the instance, and nothing else is possible.
func (e *evacuation) chooseMachine(id region.InstanceID, isNeeded bool) (machine region.MachineID, isFound bool) {
	machine, isFound = e.findMachine(id, false)
	if !isFound && isNeeded {
		machine, isFound = e.findMachine(id, true)
	}
	if isFound {
		if !e.hasPower(machine, id) {
			e.unpoweredCount++
		}
		e.added[machine] = append(e.added[machine], id)
		e.takePower(machine, e.plan.GetService(id).GetSteadyWatts())
	}
	return machine, isFound
}

func (e *evacuation) findMachine(id region.InstanceID, allowsSibling bool) (found region.MachineID, isFound bool) {
	moved := e.plan.Instances[id]
	key := searchKey{moved.Service, e.plan.Machines[moved.Machine].Pool, moved.Port, allowsSibling}
	rotation := e.pools[key.pool]
	for try := 0; rotation != nil && !e.isHopeless[key] && try < len(rotation.machines) && (!isFound || try < maxPreferenceTries); try++ {
		machine := rotation.machines[rotation.next]
		rotation.next = (rotation.next + 1) % len(rotation.machines)
		if isFound && !e.hasPower(machine, id) || !e.canHost(machine, id, allowsSibling) {
			continue
		}
		found, isFound = machine, true
		if e.hasPower(machine, id) {
			break
		}
	}
	e.isHopeless[key] = !isFound
	return found, isFound
}

func (e *evacuation) canHost(machine region.MachineID, id region.InstanceID, allowsSibling bool) bool {
	moved := e.plan.Instances[id]
	conflicts := func(other region.InstanceID) bool {
		placement := &e.plan.Instances[other]
		return !allowsSibling && placement.Service == moved.Service || e.plan.GetPorts(moved).Overlaps(e.plan.GetPorts(*placement))
	}
	if machine == moved.Machine || e.state.IsLeftToOtherScheduler(machine, id) || !allowsSibling && len(e.plan.ListLocalInstances(machine, moved.Service)) > 0 || slices.ContainsFunc(e.added[machine], conflicts) {
		return false
	}
	_, lacksDependency := e.plan.FindMissingLocalDependency(moved, machine)
	return !lacksDependency && !e.state.IsPortTaken(machine, id)
}

func (e *evacuation) hasPower(machine region.MachineID, id region.InstanceID) bool {
	return !slices.ContainsFunc(e.plan.GetDomainPath(machine), func(domain region.DomainID) bool { return e.spareWatts[domain] < e.plan.GetService(id).StartWatts })
}
