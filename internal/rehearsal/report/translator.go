package report

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server/recording"
)

// silenceDetail is the fault that stands for a suspension.
const silenceDetail = "silent"

// translator turns recorded entries into history events, with ledger time as their clock. A grant stands for the
// start of a process. A machine appears once it has booted or been confirmed in this recovery, so the records
// from before a power cut yield no event.
type translator struct {
	*projection
	recoveryIndex uint64
	observe       func(*history.Event)
	event         history.Event
	// omitsLedgerOutages shows no fault for a machine that a new leader suspends, unless it then stays silent.
	omitsLedgerOutages bool

	entry      *recording.Entry
	entryPlan  *plan.Plan
	instances  region.InstanceTable[mirroredInstance]
	hosts      replacementHosts
	machines   []mirroredMachine
	budgets    []region.Milliwatts
	minReadies map[region.ServiceID]int     // those that an operator has set
	edges      map[[2]region.ServiceID]bool // the observed ones that are shown, by projected IDs
}

type mirroredInstance struct {
	generation            region.Generation
	phase                 region.Phase
	isNewGrant            bool // the present entry opened it, and its start is not yet shown
	shown                 shownProcess
	preparationGeneration region.Generation // of the preparation that is shown live, or 0
}

// shownProcess is what the events so far say of an instance. The zero value is no process.
type shownProcess struct {
	generation                                     region.Generation
	exists, isLive, isStarting, isSurging, isReady bool
}

type mirroredMachine struct {
	bootIndex, registration uint64
	status                  ledger.MachineStatus
	flags                   byte
	isShown, isShownSilent  bool
}

// newTranslator returns a translator that omits the rows which p's plan lacks.
func newTranslator(p *projection, recoveryIndex uint64, observe func(*history.Event)) *translator {
	t := &translator{
		projection: p, recoveryIndex: recoveryIndex, observe: observe, minReadies: map[region.ServiceID]int{}, edges: map[[2]region.ServiceID]bool{},
		hosts:    replacementHosts{map[region.InstanceID]region.MachineID{}, map[region.MachineID][]region.InstanceID{}},
		machines: make([]mirroredMachine, len(p.plan.Machines)),
		budgets:  column.Map(p.plan.Domains, func(domain plan.Domain) region.Milliwatts { return domain.Budget }),
	}
	t.instances.Extend(len(p.plan.Instances))
	return t
}

// translateEntry emits the entry's grants last, as the ledger applies them.
func (t *translator) translateEntry(step recording.Step) {
	entry := step.Entry
	t.entry, t.entryPlan = entry, step.Plan
	for id, budget := range entry.BudgetMilliwatts[:min(len(entry.BudgetMilliwatts), len(t.budgets))] {
		if budget := region.Milliwatts(budget); budget != t.budgets[id] {
			t.budgets[id] = budget
			t.emitEvent(history.Event{Kind: history.BudgetCommitted, Domain: region.DomainID(id), Budget: budget})
		}
	}
	ids := make([]region.InstanceID, len(entry.InstanceSteps))
	for i, step := range entry.InstanceSteps {
		ids[i] = ids[max(0, i-1)] + region.InstanceID(step)
	}
	hasAllRows := len(step.Plan.Instances) <= len(t.plan.Instances)
	if hasAllRows {
		column.Prefetch(t.plan.Instances, ids)
	}
	for i, id := range ids {
		if t.isInstanceKept(id) {
			t.updateRecord(id, region.Generation(entry.Generations[i]), region.Phase(entry.Phases[i]))
		}
	}
	if !hasAllRows {
		ids = slices.DeleteFunc(ids, func(id region.InstanceID) bool { return int(id) >= len(t.plan.Instances) })
	}
	ids = append(ids, t.updateReplacements(entry)...)
	t.emitMinReadies(entry)
	t.emitInferences(entry)
	t.showPreparations(false)
	for i, id := range entry.Machines {
		if t.isMachineKept(region.MachineID(id)) && !t.plan.Machines[id].IsRemoved {
			t.updateMachine(region.MachineID(id), entry.BootIndexes[i], entry.Registrations[i], ledger.MachineStatus(entry.MachineStatuses[i]), entry.MachineFlags[i])
		}
	}
	for _, includesGrants := range []bool{false, true} {
		for _, id := range ids {
			t.showInstance(id, includesGrants)
		}
	}
	t.showPreparations(true)
}

// isInstanceKept is false for an ID of the entry that the projected plan gives to another instance.
func (t *translator) isInstanceKept(id region.InstanceID) bool {
	return t.entryPlan.Revision == t.plan.Revision || t.plan.HasSameInstance(t.entryPlan, id)
}

func (t *translator) isServiceKept(id region.ServiceID) bool {
	return t.plan.HasService(id, t.entryPlan.Services[id].Name) && t.plan.Services[id].Admission != plan.Removed
}

func (t *translator) isMachineKept(id region.MachineID) bool {
	return t.plan.HasMachine(id, t.entryPlan.Machines[id].Name)
}

func (t *translator) updateRecord(id region.InstanceID, generation region.Generation, phase region.Phase) {
	if instance := t.instances.Get(id); generation != instance.generation || phase != instance.phase {
		instance.generation, instance.phase, instance.isNewGrant = generation, phase, phase == region.PhaseStarting && t.entry.Checkpoint == nil
	}
}

func (t *translator) emitEvent(event history.Event) {
	t.event = event
	t.event.Time = clock.Instant(t.entry.Time)
	t.observe(&t.event)
}

func (t *translator) listHosted(id region.MachineID) []region.InstanceID {
	return append(slices.Clip(t.plan.Machines[id].Instances), t.hosts.byMachine[id]...)
}

func (t *translator) updateMachine(id region.MachineID, bootIndex, registration uint64, status ledger.MachineStatus, flags byte) {
	machine, instances := &t.machines[id], t.listHosted(id)
	emit := func(kind history.Kind, detail string) {
		t.emitEvent(history.Event{Kind: kind, Machine: t.machineIDs[id], Detail: detail})
	}
	if (flags^machine.flags)&recording.FlagStaysOff != 0 {
		detail := history.DetailAllowOn
		if flags&recording.FlagStaysOff != 0 {
			detail = history.DetailStayOff
		}
		emit(history.ControlApplied, detail)
	}
	isUnpowered := flags&recording.FlagUnpowered != 0
	if machine.isShown && (machine.bootIndex != bootIndex || isUnpowered) {
		for _, instance := range instances {
			t.endProcess(instance)
		}
		emit(history.MachinePowerOff, "")
		machine.isShown = false
	}
	switch {
	case machine.isShownSilent && status.IsConfirmed():
		emit(history.AgentFaultEnd, silenceDetail)
		machine.isShownSilent = false
	case machine.isShown && !machine.isShownSilent && status != machine.status && !status.IsConfirmed() && (!t.omitsLedgerOutages || !t.entry.BeginsTerm):
		emit(history.AgentFaultBegin, silenceDetail)
		machine.isShownSilent = true
	}
	if !machine.isShown && !isUnpowered && (status.IsConfirmed() || bootIndex > t.recoveryIndex && t.entry.Checkpoint == nil) {
		emit(history.MachineBoot, "")
		machine.isShown = true
	}
	machine.bootIndex, machine.registration, machine.status, machine.flags = bootIndex, registration, status, flags
	for _, instance := range instances {
		t.showInstance(instance, false)
	}
}

func (t *translator) emitProcessEvent(id region.InstanceID, kind history.Kind, detail string) {
	t.emitInstanceEvent(id, kind, t.instances.Get(id).shown.generation, detail)
}

func (t *translator) emitInstanceEvent(id region.InstanceID, kind history.Kind, generation region.Generation, detail string) {
	placement := t.getPlacement(id)
	t.emitEvent(history.Event{
		Kind: kind, Machine: t.machineIDs[placement.Machine], Service: t.serviceIDs[placement.Service], Index: placement.Index,
		Generation: generation, Detail: detail,
	})
}

func (t *translator) endProcess(id region.InstanceID) {
	if t.instances.Get(id).shown.isLive {
		t.emitProcessEvent(id, history.ProcessExit, "")
	}
	t.instances.Get(id).shown = shownProcess{}
}

// showInstance emits the events that take the shown process to the instance's record.
func (t *translator) showInstance(id region.InstanceID, includesGrants bool) {
	instance, placement := t.instances.Get(id), t.getPlacement(id)
	machine := &t.machines[placement.Machine]
	if placement.IsRemoved || !machine.isShown {
		instance.isNewGrant = false
		return
	}
	if instance.phase == region.PhaseIdle || instance.generation != instance.shown.generation || instance.isNewGrant {
		t.endProcess(id)
	}
	if instance.phase != region.PhaseIdle && !instance.shown.exists {
		detail := adoptedDetail
		// The inventory of a registration can also open a grant.
		if instance.isNewGrant && machine.registration != t.entry.Index {
			detail = ""
			if !includesGrants {
				return
			}
		}
		instance.isNewGrant = false
		instance.shown = shownProcess{generation: instance.generation, exists: true, isLive: true, isStarting: true, isSurging: t.plan.GetService(id.Original()).Warmup > 0}
		t.emitProcessEvent(id, history.ProcessStart, detail)
	}
	if instance.shown.isLive && instance.phase != region.PhaseStarting {
		t.advanceProcess(id, instance.phase.IsReady() && machine.status != ledger.StatusAbsent)
	}
}

// advanceProcess takes a live process that has been ready.
func (t *translator) advanceProcess(id region.InstanceID, isReady bool) {
	phase, shown := t.instances.Get(id).phase, &t.instances.Get(id).shown
	if shown.isStarting || isReady && !shown.isReady {
		shown.isStarting, shown.isReady = false, true
		t.emitProcessEvent(id, history.ProcessReady, "")
	}
	switch {
	case phase == region.PhaseCompleted:
		shown.isLive = false
		t.emitProcessEvent(id, history.ProcessExit, "")
		return
	case shown.isSurging && !phase.DrawsStartWatts():
		shown.isSurging = false
		t.emitProcessEvent(id, history.ProcessWarm, "")
	}
	if shown.isReady && !isReady {
		shown.isReady = false
		t.emitProcessEvent(id, history.ProcessUnready, "")
	}
}
