package report

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server/recording"
)

// replacementHosts holds the latest machine of each replacement that has had a grant.
type replacementHosts struct {
	machines  map[region.InstanceID]region.MachineID
	byMachine map[region.MachineID][]region.InstanceID
}

// getPlacement returns the Index by which an event names the instance.
func (t *translator) getPlacement(id region.InstanceID) plan.Instance {
	placement := t.plan.Instances[id.Original()]
	if id.IsReplacement() {
		placement.Machine, placement.Index = t.hosts.machines[id], region.NewReplacementOrdinal(placement.Index, id.ReplacementNumber())
	}
	return placement
}

// updateReplacements returns the replacements that the entry concerns. A checkpoint omits those that have ended.
func (t *translator) updateReplacements(entry *recording.Entry) (ids []region.InstanceID) {
	if entry.Checkpoint != nil {
		for id := range t.hosts.machines {
			t.instances.Get(id).phase, ids = region.PhaseIdle, append(ids, id)
		}
		slices.Sort(ids)
	}
	for _, recorded := range entry.Replacements {
		id, machine, phase := region.InstanceID(recorded.Id), region.MachineID(recorded.Machine), region.Phase(recorded.Phase)
		former, isKnown := t.hosts.machines[id]
		if phase == region.PhaseIdle && !isKnown || !t.isInstanceKept(id) || phase != region.PhaseIdle && !t.isMachineKept(machine) {
			continue
		}
		if phase != region.PhaseIdle && (!isKnown || former != machine) {
			t.endProcess(id)
			t.hosts.byMachine[former] = slices.DeleteFunc(t.hosts.byMachine[former], func(other region.InstanceID) bool { return other == id })
			t.hosts.machines[id], t.hosts.byMachine[machine] = machine, append(t.hosts.byMachine[machine], id)
		}
		t.updateRecord(id, region.Generation(recorded.Generation), phase)
		ids = append(ids, id)
	}
	return ids
}

func (t *translator) emitMinReadies(entry *recording.Entry) {
	for _, changed := range entry.MinReadies {
		if id := region.ServiceID(changed.Service); t.isServiceKept(id) {
			t.minReadies[id] = int(changed.Count)
			t.emitEvent(history.Event{Kind: history.ControlApplied, Detail: history.DetailMinReady, Service: t.serviceIDs[changed.Service], Digest: uint64(changed.Count)})
		}
	}
}
