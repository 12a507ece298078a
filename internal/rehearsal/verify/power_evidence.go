package verify

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// checkAutomaticFence requires that no process has outlived the reading of the fence agent. A machine may have booted
// since, but the ledger refuses the fence once it has registered, so it has no grant.
func (c *Checker) checkAutomaticFence(machine region.MachineID, ledgerIndex region.LedgerIndex) {
	if ledgerIndex < c.protocol.log.getHighestIndex() { // a restarted node replays it
		return
	}
	if index := slices.IndexFunc(c.layout.Hosted[machine], func(id region.InstanceID) bool { return c.instances[id].live }); index >= 0 {
		c.reportViolation(ruleAutomaticFence, "Lumen has fenced %s, where %s is live", c.layout.Machines[machine].Name, c.layout.FormatInstance(c.layout.Hosted[machine][index]))
	}
}

func (c *Checker) applyStayOff(machine region.MachineID, staysOff bool) {
	c.stayOffEnds[machine] = c.now
	if staysOff {
		c.stayOffEnds[machine] = clock.Never
	}
}

// sumAttestedIdleWatts returns the idle_watts of the machines in a domain that were attested to stay off at or after moment.
func (c *Checker) sumAttestedIdleWatts(domain region.DomainID, moment clock.Instant) (watts region.Milliwatts) {
	for machine, end := range c.stayOffEnds {
		if end >= moment && slices.Contains(c.layout.Ancestors[machine], domain) {
			watts += c.layout.Machines[machine].IdleWatts
		}
	}
	return watts
}
