package inspect

import (
	"math"
	"slices"
	"sync"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// stallSeconds is the time beyond an estimate after which a wait is a stall.
	stallSeconds = 120
	// defaultBootSeconds is the estimate of a boot until this node has seen one.
	defaultBootSeconds = 300
)

// tally sums the instances of a machine, a domain, a service or the region.
type tally struct {
	// slack is the time in seconds until the last progress is due. It is negative if that is past.
	slack float64
	client.InstanceCounts
	machines                     client.MachineCounts
	startingWatts, strandedWatts region.Milliwatts
	// slowInstance is the slow start with the highest ID, or 0.
	slowInstance region.InstanceID
	// strandedMachine holds maxStrandedWatts, the most of any silent machine.
	strandedMachine  region.MachineID
	maxStrandedWatts region.Milliwatts
}

func newTallies(count int) []tally { return slices.Repeat([]tally{{slack: math.Inf(-1)}}, count) }

func (t *tally) add(other *tally) {
	t.slowInstance = max(t.slowInstance, other.slowInstance)
	if other.maxStrandedWatts > t.maxStrandedWatts {
		t.strandedMachine, t.maxStrandedWatts = other.strandedMachine, other.maxStrandedWatts
	}
	t.Total += other.Total
	t.Ready += other.Ready
	t.Starting += other.Starting
	t.Slow += other.Slow
	t.Unready += other.Unready
	t.Waiting += other.Waiting
	t.Preparing += other.Preparing
	t.LeftOut += other.LeftOut
	t.Held += other.Held
	t.Removed += other.Removed
	t.OnSilentMachines += other.OnSilentMachines
	t.machines.Total += other.machines.Total
	t.machines.Confirmed += other.machines.Confirmed
	t.machines.Suspended += other.machines.Suspended
	t.machines.Unregistered += other.machines.Unregistered
	t.startingWatts += other.startingWatts
	t.strandedWatts += other.strandedWatts
	t.slack = max(t.slack, other.slack)
}

// census holds the tallies of one capture.
type census struct {
	region                         tally
	byMachine, byDomain, byService []tally
	// byDependency sums the dependents of each service with max_dependent_starts.
	byDependency []tally
	// bootSeconds is the estimate of a boot.
	bootSeconds        float64
	areMachinesBooting bool
}

func (d *Diagnosis) takeCensus() {
	compiled := d.plan
	d.region = newTallies(1)[0]
	d.byMachine, d.byDomain = newTallies(len(compiled.Machines)), newTallies(len(compiled.Domains))
	d.byService, d.byDependency = newTallies(len(compiled.Services)), newTallies(len(compiled.Services))
	d.countInstances()
	d.countReplacementLoads()
	for id := range region.MachineID(len(compiled.Machines)) {
		d.countMachine(id)
		d.region.add(&d.byMachine[id])
		for _, domain := range compiled.GetDomainPath(id) {
			d.byDomain[domain].add(&d.byMachine[id])
		}
	}
	for _, id := range compiled.Order {
		for _, dependency := range d.state.ListProtectedDependencies(id) {
			d.byDependency[dependency].add(&d.byService[id])
		}
	}
	d.bootSeconds, d.areMachinesBooting = d.estimateBootSeconds(), d.isBootRecent()
}

// countInstances gives each worker a range of machines, whose tallies then fit its CPU cache.
func (d *Diagnosis) countInstances() {
	const machinesPerWorker = 5000
	var workers sync.WaitGroup
	var serviceMutex sync.Mutex
	for first := region.MachineID(0); int(first) < len(d.plan.Machines); first += machinesPerWorker {
		workers.Go(func() {
			byService := newTallies(len(d.byService))
			for id, placement := range d.plan.Instances {
				if placement.Machine-first < machinesPerWorker {
					d.countInstance(region.InstanceID(id), &d.byMachine[placement.Machine], &byService[placement.Service])
				}
			}
			serviceMutex.Lock()
			defer serviceMutex.Unlock()
			for id := range byService {
				d.byService[id].add(&byService[id])
			}
		})
	}
	workers.Wait()
}

func (d *Diagnosis) countInstance(id region.InstanceID, sums ...*tally) {
	placement, record, slack := &d.plan.Instances[id], d.state.GetInstance(id), d.getSlack(id)
	isConfirmed := d.state.ReadySet().IsConfirmed(placement.Machine)
	var strandedWatts, startingWatts region.Milliwatts
	if !isConfirmed {
		strandedWatts = d.getCharge(id)
	} else if record.Phase.DrawsStartWatts() || d.state.IsPreparing(id) {
		startingWatts = d.getCharge(id)
	}
	for _, sum := range sums {
		sum.strandedWatts += strandedWatts
		sum.startingWatts += startingWatts
		if isConfirmed && slack > sum.slack {
			sum.slack = slack
		}
		if placement.IsRemoved {
			if record.Phase.IsOpen() {
				sum.Removed++
			}
			continue
		}
		if sum.Total++; record.IsHeld() {
			sum.Held++
		}
		switch {
		case !isConfirmed:
			sum.OnSilentMachines++
		case record.Phase.IsReady():
			sum.Ready++
		case record.Phase == region.PhaseStarting:
			if sum.Starting++; d.isSlow(id) {
				sum.Slow, sum.slowInstance = sum.Slow+1, id
			}
		case record.Phase.IsOpen():
			sum.Unready++
		case d.state.IsPreparing(id):
			sum.Waiting, sum.Preparing = sum.Waiting+1, sum.Preparing+1
		case d.capture.reservations.IsLeftOut(id) && d.plan.GetService(id).Admission == plan.Admitted:
			sum.LeftOut++
		default:
			sum.Waiting++
		}
	}
}

func (d *Diagnosis) countMachine(id region.MachineID) {
	sum := &d.byMachine[id]
	sum.machines.Total, sum.strandedMachine, sum.maxStrandedWatts = 1, id, sum.strandedWatts
	switch machine := d.state.GetMachine(id); {
	case d.plan.Machines[id].IsRemoved:
		sum.machines.Total = 0
	case machine.Status.IsConfirmed():
		sum.machines.Confirmed = 1
		sum.slack = max(sum.slack, -d.capture.now.getSecondsSince(d.capture.machines[id].bootTime))
	case machine.Registration == 0:
		sum.machines.Unregistered = 1
	default:
		sum.machines.Suspended = 1
	}
}

// getAge returns the seconds since the last progress of an instance.
func (d *Diagnosis) getAge(id region.InstanceID) float64 {
	if id.IsReplacement() {
		return d.capture.now.getSecondsSince(d.capture.replacements[id])
	}
	return d.capture.now.getSecondsSince(d.capture.instances[id])
}

// getSlack returns the seconds until the preparation, start or warmup of an instance should end.
func (d *Diagnosis) getSlack(id region.InstanceID) float64 {
	switch phase := d.state.GetInstance(id).Phase; {
	case phase == region.PhaseStarting:
		return d.plan.GetService(id.Original()).StartEstimate.Seconds() - d.getAge(id)
	case d.state.IsPreparing(id):
		return d.plan.GetService(id).Prepare.Estimate.Seconds() - d.getAge(id)
	case phase.DrawsStartWatts():
		return d.plan.GetService(id.Original()).Warmup.Seconds() - d.getAge(id)
	default:
		return -d.getAge(id)
	}
}

func (d *Diagnosis) isSlow(id region.InstanceID) bool {
	record := d.state.GetInstance(id)
	return record.Phase == region.PhaseStarting && !record.IsFailing() && d.getSlack(id) <= -stallSeconds
}

// hasStopped reports whether nothing in sum has progressed for stallSeconds beyond its estimate.
func (d *Diagnosis) hasStopped(sum *tally) bool {
	return sum.slack <= -stallSeconds && d.capture.now.getSecondsSince(d.capture.resumeTime) >= stallSeconds
}

// getSilence returns the seconds for which a machine that is not confirmed has been silent.
func (d *Diagnosis) getSilence(id region.MachineID) float64 {
	return d.capture.now.getSecondsSince(d.capture.machines[id].silenceTime)
}

// estimateBootSeconds returns the longest boot of a confirmed machine, and at most twice the median.
func (d *Diagnosis) estimateBootSeconds() float64 {
	var durations []float32
	for id, seen := range d.capture.machines {
		if seen.bootSeconds > 0 && d.byMachine[id].machines.Confirmed > 0 {
			durations = append(durations, seen.bootSeconds)
		}
	}
	if len(durations) == 0 {
		return defaultBootSeconds
	}
	slices.Sort(durations)
	return float64(min(durations[len(durations)-1], 2*durations[len(durations)/2]))
}
