package inspect

import (
	"cmp"
	"math"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/scheduler"
)

// blockerKind says what keeps an instance from being ready. Later kinds are more serious.
type blockerKind uint8

// The comments give the type of blockerKey.subject.
const (
	noBlocker            blockerKind = iota
	nextWave                         // none
	unheard                          // none
	unheardDependency                // machine: that of the dependency
	noCaller                         // service
	preparing                        // service
	starting                         // service
	replacing                        // service
	machineLimits                    // none: those of all machines that are making progress
	launchBacklogs                   // none: those of all machines
	machineLimit                     // machine
	serviceLimit                     // service
	dependentLimit                   // service
	dependentLoad                    // service
	window                           // service: that of the window
	reservation                      // domain
	budget                           // domain
	softDependency                   // service: the dependent
	replacementDue                   // service
	undeclaredDependency             // service: the dependency
	collapse                         // service: that of the window
	replaced                         // service
	darkMachine                      // machine
	darkDomain                       // domain
	rebootLoop                       // machine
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
	suspectedCycle                   // service: the first on the cycle
	closedGate                       // none: the machines whose lumen gate does not run
	paused                           // none, as for all below
	stopOrder
	handedOver
	blockerKindCount
)

// blockerKey identifies a root cause.
type blockerKey struct {
	kind blockerKind
	// isOverdue means no progress for stallSeconds beyond the estimate, or that none is possible.
	isOverdue bool
	subject   uint32
}

func (o blockerKey) getSeverity() int {
	if o.isOverdue {
		return int(blockerKindCount + o.kind)
	}
	return int(o.kind)
}

// getRepairCost is the severity, except that a dead machine ranks last: it is the cause of a service's
// wait only if the instances on live machines are too few.
func (o blockerKey) getRepairCost() int {
	if o.isOverdue && o.isOutage() {
		return 2 * int(blockerKindCount)
	}
	return o.getSeverity()
}

func (o blockerKey) isOutage() bool { return o.kind == darkMachine || o.kind == darkDomain }

func (o blockerKey) isBooting() bool { return o.kind == darkMachine && !o.isOverdue }

// isAbnormal reports whether the blocker is more than a queue.
func (o blockerKey) isAbnormal() bool { return o.getSeverity() >= int(softDependency) }

// isAboutReplacement reports whether serviceWait.replacement describes the blocker.
func (o blockerKey) isAboutReplacement() bool {
	return o.kind == replacing || o.kind == replacementDue || o.kind == unplacedReplacement || o.kind == failingReplacement
}

// isInferred reports whether the blocker rests on evidence that gives no time for its end.
func (o blockerKey) isInferred() bool { return o.kind == undeclaredDependency || o.kind == collapse }

// isOrder reports whether an operator has chosen the blocker.
func (o blockerKey) isOrder() bool { return o.kind >= paused }

// isBreakage reports whether the blocker is a fault of a machine or a program.
func (o blockerKey) isBreakage() bool {
	return o.kind >= replaced && o.kind <= failingProbe || o.kind == failingReplacement || o.kind == crashLoop || o.kind == downtimeHold || o.kind == handedOver
}

// findOwnBlocker returns what keeps an instance that is not ready from becoming so, whatever its
// dependencies and the free capacity.
func (d *Diagnosis) findOwnBlocker(id region.InstanceID) blockerKey {
	placement, record := &d.plan.Instances[id], d.state.GetInstance(id)
	service, inferred := uint32(placement.Service), &d.services[placement.Service].inferred
	switch {
	case record.IsHeldAfterDowntime():
		return blockerKey{downtimeHold, !d.state.IsStandby(), service}
	case d.isLeftToScheduler(id):
		return blockerKey{kind: handedOver}
	case record.IsHeld():
		return blockerKey{kind: stopOrder}
	case record.AwaitsPredecessor():
		return d.findPredecessorBlocker(id)
	case d.machines[placement.Machine].isInRebootLoop && !record.Phase.IsReady():
		return blockerKey{rebootLoop, true, uint32(placement.Machine)}
	case !d.state.ReadySet().IsConfirmed(placement.Machine):
		return d.machines[placement.Machine].outage
	case d.machines[placement.Machine].isHandedOver:
		// Outside standby, nothing says that the normal scheduler works.
		return blockerKey{handedOver, d.hasMachineStopped(placement.Machine), 0}
	case record.Failures > 0 && d.state.CheckRecord(id) == ledger.ReasonMaxAttempts:
		return blockerKey{crashLoop, true, service}
	case record.IsFailing():
		return inferred.explainTrouble(blockerKey{crashLoop, d.getAge(id) >= d.plan.GetService(id).StartEstimate.Seconds()+stallSeconds, service})
	case d.state.IsPreparing(id):
		return d.findPreparationBlocker(id)
	case d.isSlow(id):
		return inferred.explainTrouble(blockerKey{slowStart, true, service})
	case record.Phase == region.PhaseStarting:
		return inferred.explainStart(blockerKey{starting, false, service})
	case record.Phase.IsOpen():
		return cmp.Or(inferred.ownCollapse, blockerKey{failingProbe, d.getAge(id) >= stallSeconds, service})
	case d.services[service].mustNotRunTwice && d.state.CheckStart(id).Reason == ledger.ReasonReplaced:
		return d.findReplacedBlocker(id)
	default:
		return blockerKey{}
	}
}

// findOutage returns the largest domain around a silent machine in which all of several machines are
// silent, or else the machine.
func (d *Diagnosis) findOutage(machine region.MachineID) blockerKey {
	isOverdue := d.getSilence(machine) >= d.bootSeconds+stallSeconds
	found, machineCount := blockerKey{darkMachine, isOverdue, uint32(machine)}, 1
	for _, domain := range d.getDomainPath(machine) {
		if counts := &d.byDomain[domain].machines; counts.Confirmed == 0 && counts.Total > machineCount {
			found, machineCount = blockerKey{darkDomain, isOverdue, uint32(domain)}, counts.Total
		}
	}
	return found
}

// findCapacityBlocker takes an idle instance on a confirmed machine whose dependencies are ready.
func (d *Diagnosis) findCapacityBlocker(id region.InstanceID) blockerKey {
	placement := &d.plan.Instances[id]
	if d.state.IsPaused() {
		return blockerKey{kind: paused}
	}
	if d.state.LacksCaller(id) {
		return d.findCallerBlocker(id)
	}
	if d.capture.admission.IsLeftOut(id) {
		if domain, isTight := d.findTightDomain(placement.Machine, func(found scheduler.DomainAdmission) bool { return found.IsFull }); isTight {
			return blockerKey{shortage, true, uint32(domain)}
		}
	}
	if found := d.services[placement.Service].inferred.findHold(placement.Service); found.kind != noBlocker {
		return found
	}
	rejection := d.checkStart(id)
	if found := d.services[placement.Service].unheardDependency; found.kind != noBlocker && rejection.Reason != ledger.ReasonMachine {
		return found
	}
	if rejection.Reason == ledger.ReasonNone {
		rejection = d.services[placement.Service].groupRejection
	}
	if rejection.Reason == ledger.ReasonNone {
		rejection = d.findCrowdedCapacity(id)
	}
	switch rejection.Reason {
	case ledger.ReasonMachine:
		return blockerKey{unheard, d.hasMachineStopped(placement.Machine), 0}
	case ledger.ReasonPortHeld:
		return blockerKey{heldPort, d.hasMachineStopped(placement.Machine), uint32(rejection.Service)}
	case ledger.ReasonHandedOver:
		return blockerKey{closedGate, d.hasMachineStopped(placement.Machine), 0}
	case ledger.ReasonMachineLimit:
		if load := &d.byMachine[placement.Machine]; d.hasMachineStopped(placement.Machine) && (load.startingCount > 0 || load.isPreparing || d.hasStopped(&d.region)) {
			return blockerKey{machineLimit, true, uint32(placement.Machine)}
		}
		return blockerKey{kind: machineLimits}
	case ledger.ReasonServiceLimit:
		return blockerKey{serviceLimit, d.hasStopped(&d.byService[rejection.Service]), uint32(rejection.Service)}
	case ledger.ReasonDependentLimit:
		found := blockerKey{dependentLimit, d.hasStopped(&d.byDependency[rejection.Limit]), uint32(rejection.Service)}
		if rejection.Limit.IsLoad() {
			found.kind = dependentLoad
		}
		return found
	case ledger.ReasonBudget:
		return d.findPowerBlocker(rejection.Domain, d.plan.GetService(id).StartWatts)
	}
	if d.capture.backlogs.Test(uint(placement.Machine)) && d.plan.IsBulkService(placement.Service) {
		return blockerKey{kind: launchBacklogs}
	}
	if domain, isTight := d.findTightDomain(placement.Machine, func(found scheduler.DomainAdmission) bool { return found.IsTight }); isTight {
		return blockerKey{reservation, d.hasStopped(&d.region), uint32(domain)}
	}
	return blockerKey{nextWave, d.hasStopped(&d.region), 0}
}

// findUnheardDependency takes a service whose dependencies are ready. It finds an unheard machine that one of them needs for min_ready.
func (d *Diagnosis) findUnheardDependency(service region.ServiceID) blockerKey {
	gate := d.state.CheckGate(service)
	if gate.Reason != ledger.ReasonDependency {
		return blockerKey{}
	}
	for _, ids := range [][]region.InstanceID{d.plan.Services[gate.Service].Instances, d.state.ListServiceReplacements(gate.Service)} {
		for _, id := range ids {
			machine := d.state.GetPlacement(id).Machine
			if d.state.GetInstance(id).Phase.IsReady() && d.state.GetMachine(machine).Status == ledger.StatusUnheard {
				return blockerKey{unheardDependency, d.hasMachineStopped(machine), uint32(machine)}
			}
		}
	}
	return blockerKey{}
}

func (d *Diagnosis) findPowerBlocker(domain region.DomainID, startWatts region.Milliwatts) blockerKey {
	sum := &d.byDomain[domain]
	found := blockerKey{budget, d.hasStopped(sum), uint32(domain)}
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
	for _, limit := range d.state.ListDependentLimits(placement.Service) {
		if isCrowded(int64(d.byDependency[limit].Starting), 1, int64(d.plan.GetDependentLimit(limit))) {
			return ledger.Rejection{Reason: ledger.ReasonDependentLimit, Service: limit.Service(), Limit: limit}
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
	return d.state.GetIdleDraw(domain) + d.capture.admission.Demands[domain]
}

// findTightDomain returns the domain above a machine that lacks the largest part of a sufficient budget. It prefers those that match.
func (d *Diagnosis) findTightDomain(machine region.MachineID, matches func(scheduler.DomainAdmission) bool) (tightest region.DomainID, isTight bool) {
	path := d.getDomainPath(machine)
	hasMatch := slices.ContainsFunc(path, func(domain region.DomainID) bool { return matches(d.capture.admission.GetDomain(domain)) })
	lowestRatio := math.Inf(1)
	for _, domain := range path {
		ratio := float64(d.state.GetBudget(domain)) / float64(d.getSufficientBudget(domain))
		if ratio < lowestRatio && hasMatch == matches(d.capture.admission.GetDomain(domain)) {
			tightest, lowestRatio = domain, ratio
		}
	}
	return tightest, hasMatch || lowestRatio < 1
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

// isEdgeInForce reports whether an edge still gates its dependent on some machine.
func (d *Diagnosis) isEdgeInForce(id plan.EdgeID) bool {
	return !d.state.IsWaivedEverywhere(id)
}

// getOutageTarget takes a result of findOutage.
func getOutageTarget(outage blockerKey) target.Target {
	if outage.kind == darkDomain {
		return target.Target{Kind: target.Domain, ID: outage.subject}
	}
	return target.Target{Kind: target.Machine, ID: outage.subject}
}
