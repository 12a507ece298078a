package verify

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// gateOpenings has the gates that Lumen opened by itself, while the normal scheduler may still be starting their instances.
type gateOpenings struct {
	byMachine map[region.MachineID]gateOpening
	// pendingDraw has, by domain, the start_watts of those instances as of the entry at index.
	pendingDraw []region.Milliwatts
	index       region.LedgerIndex
}

type gateOpening struct {
	time           clock.Instant
	planGeneration region.Generation // selects the plan version whose instances the gate has released
}

// checkGateOpening requires that the budgets hold if the normal scheduler starts, at once, all that this gate and earlier ones have released.
func (c *Checker) checkGateOpening(event *history.Event) {
	openings := &c.protocol.controls.gateOpenings
	machine := &c.machines[event.Machine]
	isReplayed := event.LedgerIndex <= machine.gateOpeningIndex
	machine.gateOpeningIndex = max(machine.gateOpeningIndex, event.LedgerIndex)
	if isReplayed || !c.protocol.agents[event.Machine].accepted { // the entry may concern an earlier boot
		return
	}
	if openings.byMachine == nil {
		openings.byMachine = map[region.MachineID]gateOpening{}
	}
	if openings.pendingDraw == nil || openings.index != event.LedgerIndex {
		openings.index, openings.pendingDraw = event.LedgerIndex, make([]region.Milliwatts, len(c.domains))
		for opened := range openings.byMachine {
			c.addPendingStarts(opened)
		}
	}
	openings.byMachine[event.Machine] = gateOpening{c.now, c.layout.FirstGeneration}
	addedWatts := c.addPendingStarts(event.Machine)
	for _, domain := range c.layout.Ancestors[event.Machine] {
		draw, budget := c.getDraw(domain)+openings.pendingDraw[domain], c.domains[domain].findHighestBudget(c.now)
		if addedWatts > 0 && draw-c.sumAttestedIdleWatts(domain, c.now) > budget {
			c.reportViolation(ruleGateBudget, "the open gate of %s lets the draw of domain %s reach %s watts, above budget_watts %s",
				c.layout.Machines[event.Machine].Name, c.layout.Domains[domain].Name, draw, budget)
			return
		}
	}
}

// addPendingStarts adds to pendingDraw the instances of a machine that have not run in this boot and are not overdue.
// It forgets a machine that has none.
func (c *Checker) addPendingStarts(id region.MachineID) (watts region.Milliwatts) {
	openings, machine := &c.protocol.controls.gateOpenings, &c.machines[id]
	openTime, version := openings.byMachine[id].time, c.layout.FindGrantVersion(openings.byMachine[id].planGeneration)
	for _, hosted := range c.layout.Hosted[id] {
		if !version.IsDeclared(hosted) || !c.layout.IsDeclared(hosted) || c.layout.IsReplacement(hosted) {
			continue
		}
		instance, service := &c.instances[hosted], &version.Services[c.layout.ServiceOf[hosted]]
		timeout := time.Duration((1-maxClockDrift)*float64(c.header.Speed.ToClock(service.StartEstimate+overdueMargin))) - recordingDelay
		hasRun := instance.live || instance.ready || instance.readyEnd > machine.bootTime
		if !hasRun && machine.powerOffTime < openTime && c.now.Sub(openTime) < timeout {
			watts += service.StartWatts
		}
	}
	if watts == 0 {
		delete(openings.byMachine, id)
	}
	c.layout.AddDraw(openings.pendingDraw, c.layout.Machines[id].Domain, watts)
	return watts
}
