package measure

import (
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// locateInstance returns the ID of the instance of an event, and adds the rows of a new replacement.
func (t *Tracker) locateInstance(event *history.Event) region.InstanceID {
	id := t.layout.LocateInstance(event.Service, event.Index, event.Machine)
	if int(id) == len(t.instances) {
		t.instances, t.analysis.Startable = append(t.instances, instanceState{}), append(t.analysis.Startable, false)
	}
	return id
}

// findDueReplacement returns a replacement that is starting, or an instance that is lost or will be, and has a host.
// It finds none for a service that has min_ready, or cannot be granted.
func (t *Tracker) findDueReplacement(id region.ServiceID, holds PermanentHolds) (found region.InstanceID, isDue bool) {
	service := &t.layout.Services[id]
	if service.GetLossPolicy() == manifest.ReplaceNever || t.isGateOpen(id) {
		return 0, false
	}
	isReplaced := map[region.InstanceID]bool{}
	for _, replacement := range t.layout.ListReplacements(id) {
		if state := t.instances[replacement]; !t.isLost(t.layout.MachineOf[replacement]) {
			if state.starting && canSucceed(service, t.getStart(replacement)) && t.findServiceBlocker(id).kind != blockerDependency {
				return replacement, true
			}
			original := t.layout.GetOriginal(replacement)
			isReplaced[original] = isReplaced[original] || state.live || state.ready
		}
	}
	if !t.replacements.isReplaceable(t.layout, id) || t.findServiceBlocker(id).kind != blockerNone {
		return 0, false
	}
	var unreplaced []region.InstanceID
	expectedCount := 0 // an instance that merely waits is not lost
	for original, end := t.layout.GetInstanceRange(id); original < end; original++ {
		if isReplaced[original] {
			expectedCount++
		}
		if !t.willBeLost(original) || service.Replace == manifest.ReplaceAfterFence && slices.Contains(holds.Charged, original) {
			expectedCount++
		} else if !isReplaced[original] {
			unreplaced = append(unreplaced, original)
		}
	}
	if expectedCount < service.MinReady {
		if index := slices.IndexFunc(unreplaced, func(original region.InstanceID) bool { return t.hasHost(original, holds.IsReserved) }); index >= 0 {
			return unreplaced[index], true
		}
	}
	return 0, false
}

func (t *Tracker) isDead(machine region.MachineID) bool {
	return t.actual.Boot[machine] == never || t.isLost(machine)
}

func (t *Tracker) hasLiveMajority() bool {
	missingCount := len(t.machines)/2 + 1
	for machine := region.MachineID(0); int(machine) < len(t.machines) && missingCount > 0; machine++ {
		if !t.isDead(machine) {
			missingCount--
		}
	}
	return missingCount == 0
}

// willBeLost reports whether time alone makes an instance one that may be replaced.
func (t *Tracker) willBeLost(id region.InstanceID) bool {
	serviceID, state := t.layout.ServiceOf[id], t.instances[id]
	isOff := func(machine region.MachineID) bool { return t.isDead(machine) && !t.machines[machine].powered }
	if t.layout.Services[serviceID].GetLossPolicy() == manifest.ReplaceAfterFence && !canBeFenced(t.layout, t.layout.MachineOf[id], isOff) {
		return false
	}
	if t.isDead(t.layout.MachineOf[id]) {
		return t.hasLiveMajority()
	}
	if !state.live && !state.ready && t.layout.Services[serviceID].GetLossPolicy() == manifest.ReplaceAlways && t.isBlockedOnMachine(id) {
		return true
	}
	service := &t.layout.Services[serviceID]
	mayWorkElsewhere := t.services[serviceID].readyCount > 0 || len(service.Instances) == 1
	isGivenUp := exceedsAttempts(service, int(state.failureCount))
	return mayWorkElsewhere && !state.ready && (isGivenUp || isLostByFailure(service, t.getStart(id)) && (state.live || t.findLaunchBlocker(id, blocker{}).kind == blockerNone))
}

// isBlockedOnMachine reports whether an instance waits indefinitely behind its machine's hung starts, or for a hard
// dependency there that never becomes ready.
func (t *Tracker) isBlockedOnMachine(id region.InstanceID) bool {
	machine := t.layout.MachineOf[id]
	if isLimitFull(t.layout.Machines[machine].MaxStarts, t.machines[machine].hungCount) {
		return true
	}
	isStuck := func(local region.InstanceID) bool {
		service, state := &t.layout.Services[t.layout.ServiceOf[local]], t.instances[local]
		return !state.ready && (isLostByFailure(service, t.getStart(local)) && (state.live || t.findLaunchBlocker(local, t.findServiceBlocker(t.layout.ServiceOf[local])).kind == blockerNone) ||
			exceedsAttempts(service, int(state.failureCount)) || !state.live && t.isBlockedOnMachine(local))
	}
	return slices.ContainsFunc(t.layout.Hard[t.layout.ServiceOf[id]], func(edge manifest.Dependency) bool {
		return edge.MachineScope && slices.ContainsFunc(t.layout.ListLocalInstances(edge.Service, machine), isStuck)
	})
}

// HostFilter reports whether the power that a replacement of service needs on host is kept for others. It may be nil.
type HostFilter func(service region.ServiceID, host region.MachineID) bool

// hasHost reports whether a replacement of original could start somewhere, once the starts that end have ended.
func (t *Tracker) hasHost(original region.InstanceID, isReserved HostFilter) bool {
	serviceID, port := t.layout.ServiceOf[original], t.layout.GetPort(original)
	for host := range region.MachineID(len(t.machines)) {
		if t.isDead(host) || !t.layout.IsSuitableHost(host, original) || t.findMachineBlocker(serviceID, host).kind != blockerNone ||
			isReserved != nil && isReserved(serviceID, host) {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(t.layout.Hosted[host]), func(id region.InstanceID) bool {
			return !t.layout.IsReplacement(id) || !t.instances[id].live && !t.instances[id].ready
		})
		if len(others) < t.layout.Machines[host].SpareSlots && !slices.ContainsFunc(others, func(id region.InstanceID) bool { return port != 0 && t.layout.GetPort(id) == port }) {
			return true
		}
	}
	return false
}

// hasDueReplacement resumes at the service that last had one.
func (t *Tracker) hasDueReplacement() bool {
	for offset := range t.services {
		id := region.ServiceID((int(t.replacedService) + offset) % len(t.services))
		if _, isDue := t.findDueReplacement(id, PermanentHolds{}); isDue {
			t.replacedService = id
			return true
		}
	}
	return false
}

// getLossDelay returns how long after the last progress an instance of a service below min_ready may yet become lost.
func (t *Tracker) getLossDelay() (delay time.Duration) {
	for _, id := range t.layout.Order {
		if service := &t.layout.Services[id]; isReplacedUnattended(t.layout, id) && !t.isGateOpen(id) {
			delay = max(delay, getReplaceAfter(t.layout), service.StartEstimate+overdueMargin)
		}
	}
	return delay
}

// findReplacementStall returns the stall of a service whose replacement is still due at the end of the run.
func (t *Tracker) findReplacementStall(service region.ServiceID) (Stall, bool) {
	id, isDue := t.findDueReplacement(service, PermanentHolds{})
	if !isDue {
		return Stall{}, false
	}
	cause := fmt.Sprintf("it is lost with or on machine %s, and no replacement is ready, although a machine has a slot and the power for one",
		t.layout.Machines[t.layout.MachineOf[id]].Name)
	if t.layout.IsReplacement(id) {
		cause = "the process of this replacement runs and is not ready"
	}
	return Stall{Service: t.layout.Services[service].Name, InstanceCount: 1, FirstInstance: t.layout.FormatInstance(id), Cause: cause}, true
}

// describeMissingReplacement continues the cause of an instance that is not ready.
func (t *Tracker) describeMissingReplacement(id region.InstanceID) string {
	switch service := t.layout.ServiceOf[id]; {
	case t.layout.Services[service].GetLossPolicy() == manifest.ReplaceAfterFence && t.isDead(t.layout.MachineOf[id]) && !t.willBeLost(id):
		return "; it is replaced only after a fence"
	case t.layout.Services[service].GetLossPolicy() == manifest.ReplaceNever || !t.willBeLost(id):
		return ""
	case !t.replacements.isReplaceable(t.layout, service):
		return "; a replacement does not become ready either"
	case !t.hasHost(id, nil):
		return "; no machine of its pool has a spare slot, its port, its local dependencies and the power for a replacement"
	default:
		return ""
	}
}

func (t *Tracker) countReadyReplacements() (count int) {
	for _, state := range t.instances[t.layout.CountRows():] {
		if state.ready {
			count++
		}
	}
	return count
}

// CarryReplacement follows Succeed, for each replacement whose original the new manifest declares.
func (t *Tracker) CarryReplacement(row topology.Replacement, carried CarriedInstance) {
	state := instanceState{live: carried.IsLive, starting: carried.IsStarting, ready: carried.IsReady}
	t.setState(t.locateInstance(&history.Event{Service: row.Service, Index: row.Ordinal, Machine: row.Machine}), row.Service, row.Machine, state)
}

// runsElsewhere reports whether a live replacement keeps an instance from starting.
func (t *Tracker) runsElsewhere(id region.InstanceID) bool {
	service := t.layout.ServiceOf[id]
	return t.layout.Services[service].Replace != manifest.ReplaceAlways && slices.ContainsFunc(t.layout.ListReplacements(service), func(other region.InstanceID) bool {
		return t.instances[other].live && t.layout.GetOriginal(other) == id
	})
}

// ListDueReplacements returns the services that can reach min_ready, and of which a replacement can become ready beside holds.
func (t *Tracker) ListDueReplacements(holds PermanentHolds) (services []region.ServiceID) {
	t.addHolds(holds, +1)
	defer t.addHolds(holds, -1)
	for _, id := range t.layout.Order {
		if _, isDue := t.findDueReplacement(id, holds); isDue && t.analysis.Reachable[id] {
			services = append(services, id)
		}
	}
	return services
}
