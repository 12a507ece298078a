package measure

import (
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// computeDraws returns, by domain, the draw that remains if no start in progress ever ends.
func (t *Tracker) computeDraws() []region.Milliwatts {
	draws := make([]region.Milliwatts, len(t.budgets))
	for machine, hosted := range t.layout.Hosted {
		draw := t.layout.Machines[machine].IdleWatts
		for _, id := range hosted {
			if service := &t.layout.Services[t.layout.ServiceOf[id]]; t.instances[id].starting {
				draw += service.StartWatts
			} else if t.instances[id].live {
				draw += service.RunWatts
			}
		}
		for _, domain := range t.layout.Ancestors[machine] {
			draws[domain] += draw
		}
	}
	return draws
}

// describePowerShortage returns "" if the instance has a process, or its start, with its group, fits above draws.
func (t *Tracker) describePowerShortage(id region.InstanceID, draws []region.Milliwatts, waitingMembers map[region.DomainID]region.InstanceID) string {
	for _, domain := range t.layout.Ancestors[t.layout.MachineOf[id]] {
		if !t.instances[id].live && draws[domain]+t.sumStartWatts(id, domain) > t.budgets[domain] {
			cause := fmt.Sprintf("start_watts does not fit domain %s, which with its unfinished starts draws %s of budget_watts %s",
				t.layout.Domains[domain].Name, draws[domain], t.budgets[domain])
			if member, found := waitingMembers[domain]; found && t.layout.ServiceOf[member] != t.layout.ServiceOf[id] {
				cause += fmt.Sprintf("; %s holds its start_watts while it waits for its quorum", t.layout.FormatInstance(member))
			}
			return cause
		}
	}
	return ""
}

// describeFullMachine returns "" unless the instance has no process, and unfinished starts fill its machine's max_starts.
func (t *Tracker) describeFullMachine(id region.InstanceID) string {
	machine := t.layout.MachineOf[id]
	holders := slices.DeleteFunc(slices.Clone(t.layout.Hosted[machine]), func(other region.InstanceID) bool { return !t.instances[other].starting })
	if t.instances[id].live || !isLimitFull(t.layout.Machines[machine].MaxStarts, len(holders)) {
		return ""
	}
	return fmt.Sprintf("%s has not finished its start, and holds max_starts of machine %s", t.layout.FormatInstance(holders[0]), t.layout.Machines[machine].Name)
}
