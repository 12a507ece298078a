package coordinator

import (
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

const (
	gateReviewInterval = 250 * time.Millisecond
	// maxReviewedGates bounds the work of one review and of its entry. 40,000 gates then open in 10 s at best.
	maxReviewedGates = 1024
	// Up to 1 in churnDivisor instances may start without delaying the handover: a large region always restarts some.
	churnDivisor = 1000
	// callerReturnTime is how long the callers of lumen wait, which poll every 100 ms, have to connect to a new agent.
	callerReturnTime = time.Second
)

// handover holds the leader's timers for a plan with handover_after (journal/automatic-handover.md). A new leader restarts them.
type handover struct {
	reviewTime clock.Instant
	// The region has served since servingTime, when it had servingCount ready instances. It is clock.Never otherwise.
	servingTime  clock.Instant
	servingCount int

	nextMachine   region.MachineID // where the next review of closed gates begins
	reboots       map[region.MachineID]reboot
	agentRestarts map[region.MachineID]agentRestart
	// progressTime is when a machine in a domain outage last had a start that was on time.
	progressTime clock.Instant
}

// reboot describes the latest boot of a machine in standby, as of the first review at which its gate could have opened.
type reboot struct {
	index            region.LedgerIndex
	time             clock.Instant
	isInDomainOutage bool
}

// agentRestart is a later registration within one boot, with the time of the first review that saw it.
type agentRestart struct {
	registration region.LedgerIndex
	time         clock.Instant
}

func newHandover() handover {
	return handover{servingTime: clock.Never, reboots: map[region.MachineID]reboot{}, agentRestarts: map[region.MachineID]agentRestart{}}
}

func (c *Coordinator) getHandoverDeadline() clock.Instant {
	if !c.state.HasAutomaticHandover() && c.state.CountGateSurges() == 0 || c.config.HasNoNormalScheduler || c.scheduler == nil {
		return clock.Never
	}
	return c.handover.reviewTime
}

func (c *Coordinator) hasHandoverAfterPassed(now, since clock.Instant) bool {
	return now.Sub(since) >= c.config.Scheduler.Speed.ToClock(c.state.Plan().HandoverAfter)
}

func (c *Coordinator) fillHandover(now clock.Instant, batch *ledger.Batch) {
	if now < c.getHandoverDeadline() {
		return
	}
	c.handover.reviewTime, batch.Gates.Surges = now.Add(gateReviewInterval), c.advanceSurges()
	if c.state.IsStandby() {
		c.handover.servingTime, batch.Gates.Openings = clock.Never, c.listDueOpenings(now)
		return
	}
	hasExpired := c.advanceServingTimer(now)
	if hasExpired && c.state.CheckAutomaticHandover() == nil {
		// It precedes the operators' controls, so that a simultaneous lumen arm prevails.
		batch.Controls = slices.Insert(batch.Controls, 0, ledger.Control{
			Action: ledger.ActionHandover, IsAutomatic: true, Detail: "standby: the gates open within the budgets",
			Attribution: ledger.Attribution{Actor: ledger.SystemActor, Reason: fmt.Sprintf("the region has served for handover_after %v", c.state.Plan().HandoverAfter)},
		})
	}
}

// advanceServingTimer reports whether the region has served for handover_after while its recovery made no
// more progress. The timer then begins again, which spaces the costly checks of a handover that does not fit.
func (c *Coordinator) advanceServingTimer(now clock.Instant) (hasExpired bool) {
	h, compiled := &c.handover, c.state.Plan()
	if c.state.CheckServing() != nil {
		h.servingTime = clock.Never
		return false
	}
	readyCount := 0
	for _, service := range compiled.Order {
		readyCount += c.state.ReadySet().CountReady(service)
	}
	churnCount := readyCount / churnDivisor
	if h.servingTime == clock.Never || readyCount > h.servingCount+churnCount {
		h.servingTime, h.servingCount = now, readyCount
	}
	if !c.hasHandoverAfterPassed(now, h.servingTime) || c.scheduler.CountTimelyStarts() > churnCount {
		return false
	}
	h.servingTime = clock.Never
	return true
}

// listDueOpenings returns gates that each fit alone. The ledger opens as many of them as fit together.
func (c *Coordinator) listDueOpenings(now clock.Instant) (openings []region.MachineID) {
	h, machineCount := &c.handover, region.MachineID(len(c.state.Plan().Machines))
	var outages *ledger.RecentOutages // computed on demand
	first, reviewedCount := h.nextMachine, 0
	for offset := range machineCount {
		id := (first + offset) % machineCount
		machine, reason := c.state.GetMachine(id), c.state.CheckGateOpening(id).Reason
		if reason != ledger.ReasonNone && reason != ledger.ReasonBudget {
			continue
		}
		if c.state.IsNewlyRebooted(id) && h.reboots[id].index != machine.BootIndex {
			if outages == nil {
				outages = c.state.FindRecentOutages()
			}
			h.reboots[id] = reboot{machine.BootIndex, now, outages.Includes(id)}
		}
		isRecovering := c.state.IsNewlyRebooted(id) && h.reboots[id].isInDomainOutage && c.advanceDomainRecovery(now, id)
		if c.hasReportedCallers(now, id) && reason == ledger.ReasonNone && !isRecovering {
			openings = append(openings, id)
		}
		reviewedCount++
		if reviewedCount == maxReviewedGates {
			h.nextMachine = id + 1
			break
		}
	}
	return openings
}

// hasReportedCallers is false after a restart of a machine's agent, whose registration has cleared the callers, until a
// heartbeat has arrived that they had the time to be part of (P2).
func (c *Coordinator) hasReportedCallers(now clock.Instant, id region.MachineID) bool {
	machine, restarts := c.state.GetMachine(id), c.handover.agentRestarts
	if machine.Registration == machine.BootIndex {
		return true
	}
	if restarts[id].registration != machine.Registration {
		restarts[id] = agentRestart{machine.Registration, now}
	}
	seen := &c.liveness.machines[id]
	return seen.heardIndex >= machine.Registration && seen.contactTime.Sub(restarts[id].time) >= callerReturnTime
}

// advanceDomainRecovery reports whether grants may yet start gated instances of a machine. Those keep the order of the
// dependencies, which an open gate does not.
func (c *Coordinator) advanceDomainRecovery(now clock.Instant, machine region.MachineID) (isInProgress bool) {
	h, instances := &c.handover, c.state.Plan().Machines[machine].Instances
	if slices.ContainsFunc(instances, c.scheduler.IsStartTimely) {
		h.progressTime = now
	}
	isMissing := func(id region.InstanceID) bool {
		return c.state.IsGated(id) && !c.state.GetInstance(id).Phase.IsReady()
	}
	return slices.ContainsFunc(instances, isMissing) && !c.hasHandoverAfterPassed(now, max(h.progressTime, h.reboots[machine].time))
}
