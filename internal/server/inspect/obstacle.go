package inspect

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// obstacleKind says what keeps an instance from being ready. Later kinds are more serious.
type obstacleKind uint8

// The comments give the type of obstacle.subject.
const (
	noObstacle          obstacleKind = iota
	nextWave                         // none
	unheard                          // none
	noCaller                         // service
	preparing                        // service
	starting                         // service
	replacing                        // service
	machineLimits                    // none: those of all machines that are making progress
	machineLimit                     // machine
	serviceLimit                     // service
	dependentLimit                   // service
	reservation                      // domain
	budget                           // domain
	softDependency                   // service: the dependent
	replacementDue                   // service
	replaced                         // service
	darkMachine                      // machine
	darkDomain                       // domain
	slowPreparation                  // service
	slowStart                        // service
	failingProbe                     // service
	unplacedReplacement              // service
	strandedPower                    // domain
	shortage                         // domain
	failingReplacement               // service
	crashLoop                        // service
	heldPort                         // service: that of the removed instance
	predecessorRuns                  // service
	downtimeHold                     // service
	noInstances                      // service
	cycle                            // service: one of those on the cycle
	closedGate                       // none: the machines whose lumen gate does not run
	paused                           // none, as for all below
	stopOrder
	handedOver
	obstacleKindCount
)

// obstacle identifies a root cause.
type obstacle struct {
	kind obstacleKind
	// isOverdue means no progress for stallSeconds beyond the estimate, or that none is possible.
	isOverdue bool
	subject   uint32
}

func (o obstacle) getSeverity() int {
	if o.isOverdue {
		return int(obstacleKindCount + o.kind)
	}
	return int(o.kind)
}

// getRepairCost is the severity, except that a dead machine ranks last: it is the cause of a service's
// wait only if the instances on live machines are too few.
func (o obstacle) getRepairCost() int {
	if o.isOverdue && o.isOutage() {
		return 2 * int(obstacleKindCount)
	}
	return o.getSeverity()
}

func (o obstacle) isOutage() bool { return o.kind == darkMachine || o.kind == darkDomain }

// isAbnormal reports whether the obstacle is more than a queue.
func (o obstacle) isAbnormal() bool { return o.getSeverity() >= int(softDependency) }

// isAboutReplacement reports whether serviceWait.replacement describes the obstacle.
func (o obstacle) isAboutReplacement() bool {
	return o.kind == replacing || o.kind == replacementDue || o.kind == unplacedReplacement || o.kind == failingReplacement
}

// isOrder reports whether an operator has chosen the obstacle.
func (o obstacle) isOrder() bool { return o.kind >= paused }

// isBreakage reports whether the obstacle is a fault of a machine or a program.
func (o obstacle) isBreakage() bool {
	return o.kind >= replaced && o.kind <= failingProbe || o.kind == failingReplacement || o.kind == crashLoop || o.kind == downtimeHold || o.kind == handedOver
}

// findOwnObstacle returns what keeps an instance that is not ready from becoming so, whatever its
// dependencies and the free capacity.
func (d *Diagnosis) findOwnObstacle(id region.InstanceID) obstacle {
	placement, record := &d.plan.Instances[id], d.state.GetInstance(id)
	service := uint32(placement.Service)
	switch {
	case record.IsHeldAfterDowntime():
		return obstacle{downtimeHold, !d.state.IsStandby(), service}
	case d.isLeftToScheduler(id):
		return obstacle{kind: handedOver}
	case record.IsHeld():
		return obstacle{kind: stopOrder}
	case record.AwaitsPredecessor():
		return d.findPredecessorObstacle(id)
	case !d.state.ReadySet().IsConfirmed(placement.Machine):
		return d.machines[placement.Machine].outage
	case d.machines[placement.Machine].isHandedOver:
		// Outside standby, nothing says that the normal scheduler works.
		return obstacle{handedOver, d.hasMachineStopped(placement.Machine), 0}
	case record.Failures > 0 && d.state.CheckRecord(id) == ledger.ReasonMaxAttempts:
		return obstacle{crashLoop, true, service}
	case record.IsFailing():
		return obstacle{crashLoop, d.getAge(id) >= d.plan.GetService(id).StartEstimate.Seconds()+stallSeconds, service}
	case d.state.IsPreparing(id):
		return d.findPreparationObstacle(id)
	case d.isSlow(id):
		return obstacle{slowStart, true, service}
	case record.Phase == region.PhaseStarting:
		return obstacle{starting, false, service}
	case record.Phase.IsOpen():
		return obstacle{failingProbe, d.getAge(id) >= stallSeconds, service}
	case d.services[service].mustNotRunTwice && d.state.CheckStart(id).Reason == ledger.ReasonReplaced:
		return d.findReplacedObstacle(id)
	default:
		return obstacle{}
	}
}

// findOutage returns the largest domain around a silent machine in which all of several machines are
// silent, or else the machine.
func (d *Diagnosis) findOutage(machine region.MachineID) obstacle {
	isOverdue := d.getSilence(machine) >= d.bootSeconds+stallSeconds
	found, machineCount := obstacle{darkMachine, isOverdue, uint32(machine)}, 1
	for _, domain := range d.getDomainPath(machine) {
		if counts := &d.byDomain[domain].machines; counts.Confirmed == 0 && counts.Total > machineCount {
			found, machineCount = obstacle{darkDomain, isOverdue, uint32(domain)}, counts.Total
		}
	}
	return found
}

// findCapacityObstacle takes an idle instance on a confirmed machine whose dependencies are ready.
func (d *Diagnosis) findCapacityObstacle(id region.InstanceID) obstacle {
	placement := &d.plan.Instances[id]
	if d.state.IsPaused() {
		return obstacle{kind: paused}
	}
	if d.state.LacksCaller(id) {
		return d.findCallerObstacle(id)
	}
	if d.capture.reservations.IsLeftOut(id) {
		if domain, isTight := d.findTightDomain(placement.Machine); isTight {
			return obstacle{shortage, true, uint32(domain)}
		}
	}
	rejection := d.checkStart(id)
	if rejection.Reason == ledger.ReasonNone {
		rejection = d.services[placement.Service].groupRejection
	}
	if rejection.Reason == ledger.ReasonNone {
		rejection = d.findCrowdedCapacity(id)
	}
	switch rejection.Reason {
	case ledger.ReasonMachine:
		return obstacle{unheard, d.hasMachineStopped(placement.Machine), 0}
	case ledger.ReasonPortHeld:
		return obstacle{heldPort, d.hasMachineStopped(placement.Machine), uint32(rejection.Service)}
	case ledger.ReasonHandedOver:
		return obstacle{closedGate, d.hasMachineStopped(placement.Machine), 0}
	case ledger.ReasonMachineLimit:
		if load := &d.byMachine[placement.Machine]; d.hasMachineStopped(placement.Machine) && (load.startingCount > 0 || load.isPreparing || d.hasStopped(&d.region)) {
			return obstacle{machineLimit, true, uint32(placement.Machine)}
		}
		return obstacle{kind: machineLimits}
	case ledger.ReasonServiceLimit:
		return obstacle{serviceLimit, d.hasStopped(&d.byService[rejection.Service]), uint32(rejection.Service)}
	case ledger.ReasonDependentLimit:
		return obstacle{dependentLimit, d.hasStopped(&d.byDependency[rejection.Service]), uint32(rejection.Service)}
	case ledger.ReasonBudget:
		return d.findPowerObstacle(rejection.Domain, d.plan.GetService(id).StartWatts)
	}
	if domain, isTight := d.findTightDomain(placement.Machine); isTight {
		return obstacle{reservation, d.hasStopped(&d.region), uint32(domain)}
	}
	return obstacle{nextWave, d.hasStopped(&d.region), 0}
}

func (d *Diagnosis) findPowerObstacle(domain region.DomainID, startWatts region.Milliwatts) obstacle {
	sum := &d.byDomain[domain]
	found := obstacle{budget, d.hasStopped(sum), uint32(domain)}
	if sum.slack <= 0 && sum.strandedWatts > sum.startingWatts && d.state.GetDraw(domain)-sum.strandedWatts+startWatts <= d.state.GetBudget(domain) {
		found.kind = strandedPower
		// Without a start or warmup that will end, only the silent machine can free power.
		found.isOverdue = found.isOverdue || sum.startingWatts == 0 && d.machines[sum.strandedMachine].outage.isOverdue
	}
	return found
}

// findCrowdedCapacity explains a start that the ledger would accept. The scheduler keeps the last
// quarter of a capacity from services that may hang, and the last watts for the first start in line.
func (d *Diagnosis) findCrowdedCapacity(id region.InstanceID) ledger.Rejection {
	placement := &d.plan.Instances[id]
	for _, domain := range slices.Backward(d.getDomainPath(placement.Machine)) {
		used := d.byDomain[domain].startingWatts
		if isCrowded(int64(used), int64(d.plan.GetService(id).StartWatts), int64(d.state.GetBudget(domain)-d.state.GetDraw(domain)+used)) {
			return ledger.Rejection{Reason: ledger.ReasonBudget, Domain: domain}
		}
	}
	for _, dependency := range d.state.ListProtectedDependencies(placement.Service) {
		if isCrowded(int64(d.byDependency[dependency].Starting), 1, int64(d.plan.Services[dependency].MaxDependentStarts)) {
			return ledger.Rejection{Reason: ledger.ReasonDependentLimit, Service: dependency}
		}
	}
	if d.machines[placement.Machine].isCrowded {
		return ledger.Rejection{Reason: ledger.ReasonMachineLimit}
	}
	return ledger.Rejection{}
}

func isCrowded(used, needed, capacity int64) bool {
	return used > 0 && capacity > 0 && 4*(used+needed) > 3*capacity
}

// getSufficientBudget returns the budget at which all instances of a domain can start in any order.
func (d *Diagnosis) getSufficientBudget(domain region.DomainID) region.Milliwatts {
	return d.state.GetIdleDraw(domain) + d.capture.reservations.Demands[domain]
}

// findTightDomain returns the domain above a machine that lacks the largest part of a sufficient budget.
func (d *Diagnosis) findTightDomain(machine region.MachineID) (tightest region.DomainID, isTight bool) {
	lowestRatio := 1.0
	for _, domain := range d.getDomainPath(machine) {
		if ratio := float64(d.state.GetBudget(domain)) / float64(d.getSufficientBudget(domain)); ratio < lowestRatio {
			tightest, lowestRatio = domain, ratio
		}
	}
	return tightest, lowestRatio < 1
}

// checkGroup returns why the missing members of a start_together group, which fit one by one, do not
// fit together. It charges the state provisionally, so it must not run once the Diagnosis is shared.
func (d *Diagnosis) checkGroup(service region.ServiceID) (rejection ledger.Rejection) {
	trial, missingCount := d.state.NewTrial(), d.state.CountMissingMembers(service)
	defer trial.RollBack(0)
	for _, id := range d.plan.Services[service].Instances {
		if trial.Len() >= missingCount {
			break
		}
		switch checked := d.state.CheckStart(id); checked.Reason {
		case ledger.ReasonNone:
			trial.Charge(id)
		case ledger.ReasonMachineLimit, ledger.ReasonServiceLimit, ledger.ReasonDependentLimit, ledger.ReasonBudget:
			rejection = checked
		}
	}
	if trial.Len() >= missingCount {
		return ledger.Rejection{}
	}
	return rejection
}

// isEdgeInForce reports whether an edge still gates its dependent.
func (d *Diagnosis) isEdgeInForce(id plan.EdgeID) bool {
	return d.state.GetWaiver(id) == ledger.NotWaived
}

// getOutageTarget takes a result of findOutage.
func getOutageTarget(outage obstacle) target.Target {
	if outage.kind == darkDomain {
		return target.Target{Kind: target.Domain, ID: outage.subject}
	}
	return target.Target{Kind: target.Machine, ID: outage.subject}
}
