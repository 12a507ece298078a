package drill

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// faultPlayer holds the scenario's faults that are not finished. The first of each queue is in progress.
type faultPlayer struct {
	scheduledCount int // beginnings and ends that have a timer
	awaitingLeader []*scenario.Fault
	activeWatts    []*scenario.Fault // set_budget and set_capacity faults; a domain's last of each is in force
	applyCount     int               // of the plan changes in progress
	budgetChanges  []history.Event   // the operator calls to make, as their BudgetRequested events
}

func (d *Drill) scheduleFaultStep(start clock.Instant, delay time.Duration, step func()) {
	if delay == scenario.Never {
		return
	}
	d.faults.scheduledCount++
	d.setTimer(start, delay, func() {
		d.faults.scheduledCount--
		step()
	})
}

func (d *Drill) playFault(fault *scenario.Fault) {
	switch {
	case fault.Action.ChangesWatts():
		d.playWattsFault(fault)
	case fault.Action == scenario.KillInstance || fault.Action == scenario.HangInstance:
		d.playInstanceFault(fault)
	case fault.Action == scenario.Apply:
		d.applyManifest(fault)
	case fault.Target == scenario.TargetAllNodes:
		d.playHostFault(fault, d.nodes, "all ledger nodes")
	case !fault.NeedsLeader():
		target := "the region"
		switch fault.Target {
		case scenario.TargetMachine:
			target = "machine " + d.machines[fault.Machine].name
		case scenario.TargetDomain:
			target = "domain " + d.cluster.plan.Domains[fault.Domain].Name
		}
		d.playHostFault(fault, d.listHosts(fault.ListUnpoweredNodes(d.config.Manifest), d.config.Scenario.ListMachines(fault, d.config.Manifest)), target)
	default:
		d.faults.awaitingLeader = append(d.faults.awaitingLeader, fault)
		if len(d.faults.awaitingLeader) == 1 {
			d.playNextLedgerFault()
		}
	}
}

func (d *Drill) listHosts(nodes []region.NodeID, machines []region.MachineID) []*host {
	var hosts []*host
	for _, node := range nodes {
		hosts = append(hosts, d.nodes[node-1])
	}
	for _, machine := range machines {
		hosts = append(hosts, d.machines[machine])
	}
	return hosts
}

func (d *Drill) playHostFault(fault *scenario.Fault, hosts []*host, target string) {
	duration, start := "permanent", clock.Now()
	if fault.For != scenario.Never {
		duration = "for " + fault.For.String()
	}
	d.reportAction("%s: %s, %s", fault.Action, target, duration)
	domain, isDomainCut := d.config.Scenario.FindCutDomain(fault)
	if isDomainCut {
		d.recordEvent(history.Event{Kind: history.DomainPowerOff, Domain: domain})
	}
	end := d.beginHostFault(hosts, fault)
	d.scheduleFaultStep(start, fault.For, func() {
		d.reportAction("%s ends: %s", fault.Action, target)
		if isDomainCut {
			d.recordEvent(history.Event{Kind: history.DomainPowerOn, Domain: domain})
		}
		end()
	})
}

func (d *Drill) beginHostFault(hosts []*host, fault *scenario.Fault) (end func()) {
	if fault.Action.IsDegradation() {
		return d.beginDegradation(hosts, fault)
	}
	d.beginFault(hosts, fault.Action)
	return func() { d.endFault(hosts, fault.Action) }
}

// playNextLedgerFault plays the first fault of awaitingLeader once there is a leader, and then the others.
func (d *Drill) playNextLedgerFault() {
	d.goroutines.Go(func() {
		leader, err := d.FindLeader(d.ctx)
		if err != nil {
			return // the drill has ended
		}
		d.execute(func() {
			if d.nodes[leader-1].isAvailable() { // or else another fault has hit it meanwhile
				d.playLedgerFault(d.faults.awaitingLeader[0], d.nodes[leader-1])
				d.faults.awaitingLeader = d.faults.awaitingLeader[1:]
			}
			if len(d.faults.awaitingLeader) > 0 {
				d.playNextLedgerFault()
			}
		})
	})
}

func (d *Drill) playLedgerFault(fault *scenario.Fault, leader *host) {
	followers := slices.DeleteFunc(listAvailableHosts(d.nodes), func(node *host) bool { return node == leader })
	targets := []*host{leader}
	switch {
	case fault.NeedsFollower():
		if len(followers) == 0 {
			d.reportAction("%s is skipped: the cluster has no follower", fault.Action)
			return
		}
		targets = followers[:1]
	case fault.Action == scenario.KillMajority:
		targets = append(targets, followers[min(len(followers), len(d.nodes)/2):]...)
	}
	var names []string
	for _, target := range targets {
		names = append(names, target.name)
	}
	d.playHostFault(fault, targets, strings.Join(names, " and "))
}

func (d *Drill) playWattsFault(fault *scenario.Fault) {
	d.faults.activeWatts = append(d.faults.activeWatts, fault)
	d.updateWatts(fault)
	d.scheduleFaultStep(clock.Now(), fault.For, func() {
		d.faults.activeWatts = slices.DeleteFunc(d.faults.activeWatts, func(active *scenario.Fault) bool { return active == fault })
		d.updateWatts(fault)
	})
}

// updateWatts sets the budget or the rating that fault changes to that of the last active fault, or to its original value.
func (d *Drill) updateWatts(fault *scenario.Fault) {
	change := history.Event{Kind: history.BudgetRequested, Domain: fault.Domain, Budget: d.config.Scenario.FindWatts(fault, d.faults.activeWatts, d.cluster.declared)}
	if fault.Action == scenario.SetCapacity {
		d.reportAction("%s: domain %s, %s watts", fault.Action, d.cluster.plan.Domains[fault.Domain].Name, change.Budget)
		change.Kind = history.RatingChanged
		d.recordEvent(change)
		return
	}
	d.faults.budgetChanges = append(d.faults.budgetChanges, change)
	if len(d.faults.budgetChanges) == 1 {
		d.sendNextBudget()
	}
}

// sendNextBudget makes the calls of budgetChanges one at a time, so that they commit in order.
func (d *Drill) sendNextBudget() {
	change := d.faults.budgetChanges[0]
	name := d.cluster.plan.Domains[change.Domain].Name
	d.reportAction("%s: domain %s, %s watts", scenario.SetBudget, name, change.Budget)
	d.recordEvent(change)
	d.goroutines.Go(func() {
		ledgerIndex, err := d.cluster.operator.SetBudget(d.ctx, name, int64(change.Budget), "a fault of the scenario")
		if err != nil {
			d.abortOnError(fmt.Errorf("set the budget of domain %s: %w", name, err))
			return
		}
		change.Kind, change.LedgerIndex = history.BudgetCommitted, region.LedgerIndex(ledgerIndex)
		d.recordEvent(change)
		d.execute(func() {
			d.faults.budgetChanges = d.faults.budgetChanges[1:]
			if len(d.faults.budgetChanges) > 0 {
				d.sendNextBudget()
			}
		})
	})
}
