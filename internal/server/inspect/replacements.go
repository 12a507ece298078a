package inspect

import (
	"cmp"
	"slices"
	"sync"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
)

// replacementState classifies an existing replacement.
type replacementState uint8

const (
	replacementReady replacementState = iota
	replacementStarting
	replacementWaiting
	replacementFailing // it is slow, keeps failing, or fails its probes
	replacementHeld
	replacementSilent
	replacementEnded // it has no grant, and its machine is fenced
)

// replacementWait describes a service whose min_ready rests on replacements.
type replacementWait struct {
	blockerKey
	// instance is the replacement that the blocker concerns or, if that does not exist yet, its original.
	instance region.InstanceID
	// count replacements are expected to become ready. The last begins its start in delaySeconds, which is negative if it has.
	count        int
	delaySeconds float64
	// getPlacementFailure is set for unplacedReplacement.
	getPlacementFailure func() placementFailure
}

func (d *Diagnosis) classifyReplacement(id region.InstanceID) replacementState {
	record, machine := d.state.GetInstance(id), d.state.GetPlacement(id).Machine
	switch {
	case d.state.GetMachine(machine).IsFenced:
		return replacementEnded
	case !d.state.ReadySet().IsConfirmed(machine):
		return replacementSilent
	case record.Phase.IsReady():
		return replacementReady
	case record.IsHeld():
		return replacementHeld
	case record.IsFailing() || d.isSlow(id) || d.state.CheckRecord(id) == ledger.ReasonMaxAttempts:
		return replacementFailing
	case record.Phase == region.PhaseStarting:
		return replacementStarting
	case record.Phase.IsOpen():
		return replacementFailing
	default:
		return replacementWaiting
	}
}

// countReplacement adds the power and the progress of a replacement to load and sums, whose counts are of declared instances only.
func (d *Diagnosis) countReplacement(id region.InstanceID, load *machineLoad, sums ...*tally) {
	own := newTallies(1)[0]
	if !d.state.ReadySet().IsConfirmed(d.state.GetPlacement(id).Machine) {
		own.strandedWatts = d.state.GetInstanceDraw(id)
	} else {
		own.slack = d.getSlack(id)
		if d.state.GetInstance(id).Phase.DrawsStartWatts() {
			own.startingWatts = d.state.GetInstanceDraw(id)
		}
	}
	load.add(machineLoad{strandedWatts: own.strandedWatts, isProgressing: own.slack > -stallSeconds})
	for _, sum := range sums {
		sum.add(&own)
	}
}

func (d *Diagnosis) countReplacements() (counts client.ReplacementCounts) {
	var ended int
	byState := [...]*int{&counts.Ready, &counts.Starting, &counts.Waiting, &counts.Failing, &counts.Held, &counts.OnSilentMachines, &ended}
	for _, id := range d.state.ListReplacements() {
		*byState[d.classifyReplacement(id)]++
		counts.Total++
	}
	counts.Total -= ended
	for id := range d.services {
		switch found := d.services[id].replacement; {
		case found == nil:
		case found.kind == replacementDue:
			counts.DueServices, counts.DueSeconds = counts.DueServices+1, max(counts.DueSeconds, found.delaySeconds)
		case found.kind == unplacedReplacement:
			counts.UnplacedServices++
		}
	}
	return counts
}

// replacementSupply divides the instances and replacements of one service that are not ready.
type replacementSupply struct {
	viable           []region.InstanceID // declared, and neither on a silent machine nor broken
	due              []region.InstanceID // declared, on a silent machine, and to be replaced without an operator
	working, failing []region.InstanceID // replacements
	hasSilent        bool
}

func isViable(check instanceCheck) bool {
	own := check.getOwnKey()
	return !own.isOutage() && own.kind != rebootLoop && own.kind != crashLoop && own.kind != slowStart && (own.kind != replaced || own.isOverdue)
}

func isToBeReplaced(check instanceCheck) bool { return check.flags&expectsReplacement != 0 }

func (d *Diagnosis) divideSupply(id region.ServiceID) (supply replacementSupply) {
	isCovered := map[region.InstanceID]bool{}
	for _, replacement := range d.state.ListServiceReplacements(id) {
		switch state := d.classifyReplacement(replacement); {
		case d.state.GetPlacement(replacement).IsRemoved:
		case state == replacementFailing:
			supply.failing = append(supply.failing, replacement)
		case state == replacementStarting || state == replacementWaiting:
			supply.working = append(supply.working, replacement)
			fallthrough
		case state == replacementReady:
			isCovered[replacement.Original()] = true
		}
	}
	supply.viable = d.listInstances(id, isViable)
	supply.due = slices.DeleteFunc(d.listInstances(id, isToBeReplaced), func(instance region.InstanceID) bool { return isCovered[instance] })
	supply.hasSilent = d.services[id].countInstances(func(check instanceCheck) bool { return check.getOwnKey().isOutage() }) > 0
	return supply
}

// isReplacementExpected takes an instance on a silent machine. While machines still boot, its own is expected instead.
func (d *Diagnosis) isReplacementExpected(id region.InstanceID, outage blockerKey) bool {
	machine, losses := d.plan.Instances[id].Machine, &d.capture.losses
	if d.plan.GetService(id).Replace == manifest.ReplaceAfterFence {
		if d.state.GetMachine(machine).IsFenced {
			return d.state.MayReplace(id)
		}
		// The reading of a domain is off only if all of it is dark.
		isQueryable := d.plan.Machines[machine].IsQueryable || outage.kind == darkDomain && d.plan.CanQueryPower(machine)
		if !isQueryable || losses.GetSilenceExcess(machine).Seconds() >= stallSeconds {
			return false
		}
	}
	return losses.IsLost(machine) || losses.IsClockRunning && (outage.isOverdue || !d.areMachinesBooting)
}

// getSecondsToReplacement takes an instance on a silent machine. An earlier replacement on a silent machine must be lost too.
func (d *Diagnosis) getSecondsToReplacement(id region.InstanceID) float64 {
	delay := d.capture.losses.GetTimeToLoss(d.plan.Instances[id].Machine)
	for _, replacement := range d.state.ListReplacementsOf(id) {
		if d.classifyReplacement(replacement) == replacementSilent {
			delay = max(delay, d.capture.losses.GetTimeToLoss(d.state.GetPlacement(replacement).Machine))
		}
	}
	return delay.Seconds()
}

// diagnoseReplacements follows the diagnosis of the declared instances of a service below min_ready. It changes the
// service's blocker if those do not suffice, and a replacement exists, is due or has been tried.
func (d *Diagnosis) diagnoseReplacements(id region.ServiceID) {
	result := &d.services[id]
	missingCount := result.missingCount
	if result.countInstances(isViable) >= missingCount || result.countInstances(isToBeReplaced)+len(d.state.ListServiceReplacements(id)) == 0 {
		return
	}
	supply := d.divideSupply(id)
	found := d.findReplacementWait(id, &supply, missingCount-len(supply.viable))
	if found == nil {
		return
	}
	result.replacement, result.isBehindReplacement = found, true
	result.blocker = d.internBlocker(found.blockerKey, found.instance.Original())
	isWorse := func(other blockerIndex) bool {
		return d.blockers[other].getSeverity() > d.blockers[result.blocker].getSeverity()
	}
	if found.delaySeconds >= 0 && isWorse(result.gate.blocker) {
		result.blocker = result.gate.blocker
	}
	slices.SortStableFunc(supply.viable, func(a, b region.InstanceID) int {
		return cmp.Compare(d.blockers[d.getInstanceBlocker(a)].getSeverity(), d.blockers[d.getInstanceBlocker(b)].getSeverity())
	})
	if neededCount := min(len(supply.viable), missingCount-len(supply.working)); neededCount > 0 {
		if last := supply.viable[neededCount-1]; isWorse(d.getInstanceBlocker(last)) {
			result.blocker, result.instance, result.isBehindReplacement = d.getInstanceBlocker(last), last, false
		}
	}
}

// findReplacementWait returns nil if replacements will not provide neededCount instances, and the declared instances explain that best.
func (d *Diagnosis) findReplacementWait(id region.ServiceID, supply *replacementSupply, neededCount int) *replacementWait {
	dueCount := neededCount - len(supply.working)
	if dueCount <= 0 {
		last := slices.MaxFunc(supply.working, func(a, b region.InstanceID) int { return cmp.Compare(d.getStartDelay(a), d.getStartDelay(b)) })
		return &replacementWait{blockerKey: d.findReplacementBlocker(last), instance: last, count: neededCount, delaySeconds: d.getStartDelay(last)}
	}
	isUnplaced := d.capture.losses.IsUnplaced(id)
	if len(supply.failing) > 0 && supply.hasSilent && (isUnplaced || len(supply.due) < dueCount) {
		return &replacementWait{blockerKey: blockerKey{failingReplacement, true, uint32(id)}, instance: supply.failing[0]}
	}
	if len(supply.due) < dueCount {
		return nil
	}
	slices.SortStableFunc(supply.due, func(a, b region.InstanceID) int {
		return cmp.Compare(d.getSecondsToReplacement(a), d.getSecondsToReplacement(b))
	})
	last := supply.due[dueCount-1]
	if delay := d.getSecondsToReplacement(last); delay > 0 || !isUnplaced {
		return &replacementWait{blockerKey: blockerKey{replacementDue, false, uint32(id)}, instance: last, count: neededCount, delaySeconds: delay}
	}
	return &replacementWait{
		blockerKey: blockerKey{unplacedReplacement, true, uint32(id)}, instance: last,
		getPlacementFailure: sync.OnceValue(func() placementFailure { return d.findPlacementFailure(last) }),
	}
}

// getStartDelay is 0 for a replacement that waits, and negative for one that is starting.
func (d *Diagnosis) getStartDelay(id region.InstanceID) float64 {
	if d.state.GetInstance(id).Phase == region.PhaseIdle {
		return 0
	}
	return -max(d.getAge(id), 1.0/ticksPerSecond)
}

// findReplacementBlocker takes a replacement that is starting or waiting, and ignores its dependencies.
func (d *Diagnosis) findReplacementBlocker(id region.InstanceID) blockerKey {
	service := d.plan.GetServiceID(id)
	switch rejection := d.state.CheckStart(id); {
	case rejection.Reason == ledger.ReasonNotIdle || d.services[service].gate.blocker != 0:
		return blockerKey{replacing, false, uint32(service)}
	case d.state.IsPaused():
		return blockerKey{kind: paused}
	case rejection.Reason == ledger.ReasonBudget:
		return d.findPowerBlocker(rejection.Domain, d.plan.Services[service].StartWatts)
	default:
		return blockerKey{replacing, d.hasStopped(&d.region), uint32(service)}
	}
}

// findRunningReplacement takes an instance that must not run twice, and returns the replacement that bars its grant.
func (d *Diagnosis) findRunningReplacement(id region.InstanceID) (replacement region.InstanceID, exists bool) {
	for _, replacement := range d.state.ListServiceReplacements(d.plan.Instances[id].Service) {
		if d.state.GetInstance(replacement).Phase.IsOpen() && (replacement.Original() == id || d.state.GetPlacement(replacement).IsRemoved) {
			return replacement, true
		}
	}
	return 0, false
}

// findReplacedBlocker takes an instance with ledger.ReasonReplaced. Its wait is harmless while its replacement is on a live machine.
func (d *Diagnosis) findReplacedBlocker(id region.InstanceID) blockerKey {
	found := blockerKey{kind: replaced, subject: uint32(d.plan.Instances[id].Service)}
	if replacement, exists := d.findRunningReplacement(id); !exists {
		found.isOverdue = d.hasStopped(&d.region)
	} else if d.classifyReplacement(replacement) == replacementSilent {
		found.isOverdue = d.machines[d.state.GetPlacement(replacement).Machine].outage.isOverdue
	} else {
		found.isOverdue = d.classifyReplacement(replacement) == replacementFailing && d.getAge(replacement) >= stallSeconds
	}
	return found
}
