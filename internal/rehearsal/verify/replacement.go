package verify

import (
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
)

// locateInstance returns the ID of the instance of an event, and adds the rows of a new replacement.
func (c *Checker) locateInstance(event *history.Event) region.InstanceID {
	id := c.layout.LocateInstance(event.Service, event.Index, event.Machine)
	if int(id) == len(c.instances) {
		c.instances = append(c.instances, instanceState{readyEnd: distantPast, earliestGrant: c.header.Origin})
		if p := c.protocol; p != nil {
			p.grants, p.records = append(p.grants, grantState{}), append(p.records, nil)
		}
	}
	return id
}

// noteReplacementHost takes a boot. Any machine may become the first of a service that is replaced.
func (c *Checker) noteReplacementHost() {
	for id := range c.services {
		if c.layout.Services[id].Replace != manifest.ReplaceNever {
			c.services[id].firstBoot = min(c.services[id].firstBoot, c.now)
		}
	}
}

// checkSiblings judges a start against the other processes that stand for the same original.
func (c *Checker) checkSiblings(id region.InstanceID) {
	service, original := c.layout.ServiceOf[id], c.layout.GetOriginal(id)
	replacements := c.layout.ListReplacements(service)
	if len(replacements) == 0 {
		return
	}
	for _, other := range append(slices.Clip(replacements), original) {
		if other == id || c.layout.GetOriginal(other) != original {
			continue
		}
		isSameIndex, sibling := c.layout.GetOrdinal(other) == c.layout.GetOrdinal(id), &c.instances[other]
		switch {
		case sibling.live && (isSameIndex || c.layout.Services[service].Replace == manifest.ReplaceAfterFence):
			c.reportViolation(ruleDuplicate, "%s started while %s is live", c.describePlacement(id), c.describePlacement(other))
		case isSameIndex && c.instances[id].generation <= sibling.highestGeneration:
			c.reportViolation(ruleGeneration, "%s started in generation %d, expected a generation above %d of %s",
				c.describePlacement(id), c.instances[id].generation, sibling.highestGeneration, c.describePlacement(other))
		}
	}
}

func (c *Checker) describePlacement(id region.InstanceID) string {
	return c.layout.FormatInstance(id) + " on " + c.layout.Machines[c.layout.MachineOf[id]].Name
}

// checkReplacement judges the start of a replacement by the version of its grant.
func (c *Checker) checkReplacement(id region.InstanceID) {
	if defect := c.findReplacementDefect(id); defect != "" {
		c.reportViolation(ruleReplacement, "%s replaces %s, but %s", c.describePlacement(id), c.describePlacement(c.layout.GetOriginal(id)), defect)
	}
}

func (c *Checker) findReplacementDefect(id region.InstanceID) string {
	original, host, policy := c.layout.GetOriginal(id), c.layout.MachineOf[id], c.layout.Services[c.layout.ServiceOf[id]].Replace
	liveCount, isGated := 0, c.layout.Services[c.layout.ServiceOf[id]].Type == manifest.TypeGated
	for _, other := range c.layout.Hosted[host] {
		if !c.layout.IsReplacement(other) || !c.instances[other].live || !c.layout.IsDeclared(other) {
			continue
		}
		liveCount++
		if other != id && !isGated && c.layout.Services[c.layout.ServiceOf[other]].Type != manifest.TypeGated && c.layout.GetPort(id) != 0 && c.layout.GetPort(other) == c.layout.GetPort(id) {
			return fmt.Sprintf("%s has port %d", c.layout.FormatInstance(other), c.layout.GetPort(id))
		}
	}
	switch slotCount := c.layout.Machines[host].SpareSlots; {
	case policy == manifest.ReplaceNever:
		return "its service has replace: never"
	case liveCount > slotCount && (c.usesLatestVersion() || slotCount == 0): // a later version may have added slots, and filled them
		return fmt.Sprintf("that makes %d replacements on a machine with spare_slots %d", liveCount, slotCount)
	case isGated && policy != manifest.ReplaceAlways:
		return "its service is gated, and lacks replace: always"
	case isGated: // its own scheduler has placed it, for no particular original
		return ""
	case !c.layout.IsSuitableHost(host, original):
		return "its machine is the same, is in another pool, declares its port, or lacks a dependency with scope: machine"
	case c.protocol == nil:
		return ""
	case policy == manifest.ReplaceAfterFence && !c.protocol.controls.wasFenced[c.layout.MachineOf[original]] &&
		c.protocol.grants[id].viewIndex <= c.protocol.log.getHighestIndex():
		return "its service has replace: after_fence, and that machine has not been fenced"
	case c.hasCountedThroughout(original, c.protocol.log.findIndexAppliedBy(c.instances[id].earliestGrant), c.protocol.grants[id].viewIndex):
		return "that had a ready record on a confirmed machine at the grant"
	default:
		return ""
	}
}

// checkEviction requires that the plan of the record declares the replacement's port on its machine, or no longer permits a replacement.
func (c *Checker) checkEviction(event *history.Event) {
	id, version := c.locateInstance(event), c.layout.FindActiveVersion(event.LedgerIndex)
	hasPort := func(other region.InstanceID) bool {
		return !c.layout.IsReplacement(other) && version.IsDeclared(other) && c.layout.GetPort(id) != 0 && c.layout.GetPort(other) == c.layout.GetPort(id)
	}
	hasConflict := slices.ContainsFunc(c.layout.Hosted[event.Machine], hasPort) || version.IsDeclared(id) && version.Services[event.Service].Replace == manifest.ReplaceNever
	if !c.layout.IsReplacement(id) || !hasConflict {
		c.reportViolation(ruleStopOrder, "%s is evicted, but is no replacement that conflicts with the plan", c.describePlacement(id))
	}
}

// hasCountedThroughout reports whether one ready record of an instance certainly counted at every index from first to last.
func (c *Checker) hasCountedThroughout(id region.InstanceID, first, last region.LedgerIndex) bool {
	isCovering := func(record readyRecord) bool { return record.certain.first <= first && last < record.certain.end }
	return first <= last && last <= c.protocol.log.getHighestIndex() && slices.ContainsFunc(c.protocol.records[id], isCovering) &&
		c.protocol.log.hasStatus(c.layout.MachineOf[id], false, first, last)
}

// listNamedInstances returns the instances that an ordinal of an answer may mean: one for each machine that has had it.
func (c *Checker) listNamedInstances(service region.ServiceID, ordinal region.InstanceIndex) []region.InstanceID {
	if first, end := c.layout.GetInstanceRange(service); region.InstanceID(ordinal) < end-first {
		return []region.InstanceID{first + region.InstanceID(ordinal)}
	}
	return slices.DeleteFunc(slices.Clone(c.layout.ListReplacements(service)), func(id region.InstanceID) bool { return c.layout.GetOrdinal(id) != ordinal })
}
