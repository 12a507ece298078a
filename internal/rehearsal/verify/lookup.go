package verify

import (
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
)

func (c *Checker) checkLookup(event *history.Event) {
	if !event.Lookup.Answered {
		return
	}
	c.report.LookupsChecked++
	if broken, defect := c.findLookupDefect(event.Service, c.convertToOrdinals(event.Service, event.Lookup)); defect != "" {
		c.reportViolation(broken, "the answer of %s for %s with ledger_index %d %s",
			c.layout.Machines[event.Machine].Name, c.layout.Services[event.Service].Name, event.Lookup.LedgerIndex, defect)
	}
}

// findLookupDefect returns the rule that an answer breaks and how, or an empty string. Times are judged
// at the send: a pause of the agent or the client can delay an answer that was fresh when it was made.
func (c *Checker) findLookupDefect(service region.ServiceID, lookup *history.Lookup) (rule, string) {
	if loss := c.ledger.majorityLoss; loss != clock.Never && lookup.SendTime.Sub(loss) > stalenessLimit {
		return ruleNoMajority, fmt.Sprintf("was given %s after the loss of the majority", lookup.SendTime.Sub(loss))
	}
	if lookup.Age < 0 || lookup.Age > stalenessLimit {
		return ruleStaleAnswer, fmt.Sprintf("has age %s, expected 0s to %s", lookup.Age, stalenessLimit)
	}
	if broken, defect := c.compareWithLedger(service, lookup, lookup.LedgerIndex); defect != "" {
		return broken, defect
	}
	if defect := c.findDeadInstance(service, lookup); defect != "" {
		return ruleDeadAnswer, defect
	}
	if oldestFresh := c.protocol.log.findIndexAppliedBy(lookup.SendTime.Add(-stalenessLimit)); lookup.LedgerIndex < oldestFresh {
		if _, defect := c.compareWithLedger(service, lookup, oldestFresh); defect != "" {
			return ruleStaleAnswer, fmt.Sprintf("is more than %s stale: at index %d it %s", stalenessLimit, oldestFresh, defect)
		}
	}
	return rule{}, ""
}

// compareWithLedger checks that an answer can describe the ledger at index.
func (c *Checker) compareWithLedger(serviceID region.ServiceID, lookup *history.Lookup, index region.LedgerIndex) (rule, string) {
	service, version := &c.layout.Services[serviceID], c.layout.FindActiveVersion(index)
	isDiscoverable := func(id region.InstanceID) bool { return service.Type != manifest.TypeOneshot && version.IsDeclared(id) }
	mayCount := func(id region.InstanceID) bool { return isDiscoverable(id) && c.mayCount(id, index, index) }
	listed := slices.Compact(slices.Sorted(slices.Values(lookup.Instances)))
	for _, instance := range listed {
		if !slices.ContainsFunc(c.listNamedInstances(serviceID, instance), mayCount) {
			return ruleUnreadyAnswer, fmt.Sprintf("lists %s/%d, which has no ready record that counts", service.Name, manifest.JoinIndex(region.SplitOrdinal(instance)))
		}
	}
	if len(listed) < len(lookup.Instances) {
		return ruleUnreadyAnswer, "lists an index twice"
	}
	possibleCount, certainCount := 0, 0
	for id := range c.layout.ListInstances(serviceID) {
		if !isDiscoverable(id) {
			continue
		}
		if c.mayCount(id, index, index) {
			possibleCount++
		}
		if !c.protocol.mustHaveRecord(id, index) {
			continue
		}
		if len(listed) == 0 {
			return ruleEmptyAnswer, fmt.Sprintf("is empty although %s has an acknowledged ready record", c.layout.FormatInstance(id))
		}
		if !c.protocol.log.hasStatus(c.layout.MachineOf[id], false, index, index) {
			continue
		}
		certainCount++
		if _, isListed := slices.BinarySearch(listed, c.layout.GetOrdinal(id)); !isListed && len(lookup.Instances) >= lookup.ReadyCount {
			return ruleLostRecord, fmt.Sprintf("omits %s, which has an acknowledged ready record", c.layout.FormatInstance(id))
		}
	}
	if lookup.ReadyCount < certainCount {
		return ruleLostRecord, fmt.Sprintf("has ready_count %d, below %d acknowledged ready records", lookup.ReadyCount, certainCount)
	}
	if lookup.ReadyCount > possibleCount {
		return ruleUnreadyAnswer, fmt.Sprintf("has ready_count %d, above %d possible ready records", lookup.ReadyCount, possibleCount)
	}
	return rule{}, ""
}
