package inspect

import (
	"math"
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// stallSeconds is the time beyond an estimate after which a wait is a stall.
	stallSeconds = 120
	// defaultBootSeconds is the estimate of a boot until this node has seen one.
	defaultBootSeconds = 300
	// maxBootSeconds bounds that estimate, because a silence also includes the time without power.
	maxBootSeconds = 900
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
	if other.maxStrandedWatts > t.maxStrandedWatts || other.maxStrandedWatts == t.maxStrandedWatts && other.strandedMachine < t.strandedMachine {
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

// machineLoad is what the diagnosis needs of the instances of every machine. It has a tenth of the size of a tally.
type machineLoad struct {
	strandedWatts region.Milliwatts
	startingCount int32
	// isProgressing means that the boot or some instance is not stallSeconds beyond its estimate.
	isPreparing, isProgressing bool
}

func (l *machineLoad) add(other machineLoad) {
	l.strandedWatts += other.strandedWatts
	l.startingCount += other.startingCount
	l.isPreparing, l.isProgressing = l.isPreparing || other.isPreparing, l.isProgressing || other.isProgressing
}

// regionSummary holds the tallies of one capture.
type regionSummary struct {
	region              tally
	byDomain, byService []tally
	byMachine           []machineLoad
	// byDependency sums the dependents by manifest.DependentLimitID.
	byDependency []tally
	// bootSeconds is the estimate of a boot.
	bootSeconds        float64
	areMachinesBooting bool
}

func (d *Diagnosis) summarizeRegion() {
	compiled := d.plan
	d.region, d.byDomain = newTallies(1)[0], newTallies(len(compiled.Domains))
	d.byService, d.byDependency = newTallies(len(compiled.Services)), newTallies(compiled.CountDependentLimits())
	shards := parallel.Map(d.shards, d.countShard)
	counts := shards[0]
	for _, other := range shards[1:] {
		counts.add(other)
	}
	for _, id := range d.state.ListReplacements() {
		placement := d.state.GetPlacement(id)
		d.countReplacement(id, &counts.byMachine[placement.Machine], &counts.byDomain[compiled.GetDomain(placement.Machine)], &d.byService[placement.Service])
	}
	d.byMachine = counts.byMachine
	for id := range region.MachineID(len(compiled.Machines)) {
		d.countMachine(id, &d.byMachine[id], &counts.byDomain[compiled.GetDomain(id)])
	}
	for id := range counts.byDomain {
		d.region.add(&counts.byDomain[id])
		for _, ancestor := range compiled.Domains[id].Path {
			d.byDomain[ancestor].add(&counts.byDomain[id])
		}
	}
	for _, id := range compiled.Order {
		for _, limit := range d.state.ListDependentLimits(id) {
			d.byDependency[limit].add(&d.byService[id])
		}
	}
}

// shardCounts holds the part of the instances that one worker has counted.
type shardCounts struct {
	byMachine []machineLoad
	byDomain  []tally // without their subdomains
}

func (c shardCounts) add(other shardCounts) {
	for id, load := range other.byMachine {
		c.byMachine[id].add(load)
	}
	for id := range other.byDomain {
		c.byDomain[id].add(&other.byDomain[id])
	}
}

// countShard also fills byService, in rows that no other shard has.
func (d *Diagnosis) countShard(services []region.ServiceID) shardCounts {
	counts := shardCounts{make([]machineLoad, len(d.plan.Machines)), newTallies(len(d.plan.Domains))}
	for _, service := range services {
		for id := range ledger.PrefetchMachines(d.state, d.plan.ListServiceInstances(service), counts.byMachine) {
			machine := d.plan.Instances[id].Machine
			d.countInstance(id, &counts.byMachine[machine], &counts.byDomain[d.plan.GetDomain(machine)], &d.byService[service])
		}
	}
	return counts
}

// countHosted returns the tally of one machine.
func (d *Diagnosis) countHosted(machine region.MachineID) *tally {
	sum, load := &newTallies(1)[0], &machineLoad{}
	for _, id := range d.plan.ListHostedInstances(machine) {
		d.countInstance(id, load, sum)
	}
	for _, id := range d.state.ListHostedReplacements(machine) {
		d.countReplacement(id, load, sum)
	}
	d.countMachine(machine, load, sum)
	return sum
}

func (d *Diagnosis) countInstance(id region.InstanceID, load *machineLoad, sums ...*tally) {
	placement, record, slack := &d.plan.Instances[id], d.state.GetInstance(id), d.getSlack(id)
	isConfirmed := d.state.ReadySet().IsConfirmed(placement.Machine)
	var strandedWatts, startingWatts region.Milliwatts
	if !isConfirmed {
		strandedWatts = d.getCharge(id)
	} else if record.Phase.DrawsStartWatts() || d.state.IsPreparing(id) {
		startingWatts = d.getCharge(id)
	}
	isStarting := isConfirmed && !placement.IsRemoved && record.Phase == region.PhaseStarting
	if isStarting {
		load.startingCount++
	}
	load.add(machineLoad{
		strandedWatts: strandedWatts, isProgressing: isConfirmed && slack > -stallSeconds,
		isPreparing: isConfirmed && !placement.IsRemoved && d.state.IsPreparing(id),
	})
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
		sum.Total++
		if record.IsHeld() {
			sum.Held++
		}
		switch {
		case !isConfirmed:
			sum.OnSilentMachines++
		case record.Phase.IsReady():
			sum.Ready++
		case isStarting:
			sum.Starting++
			if d.isSlow(id) {
				sum.Slow, sum.slowInstance = sum.Slow+1, id
			}
		case record.Phase.IsOpen():
			sum.Unready++
		case d.state.IsPreparing(id):
			sum.Waiting, sum.Preparing = sum.Waiting+1, sum.Preparing+1
		case d.capture.admission.IsLeftOut(id) && d.plan.GetService(id).Admission == plan.Admitted:
			sum.LeftOut++
		default:
			sum.Waiting++
		}
	}
}

// countMachine adds a machine itself to total, once load has its instances.
func (d *Diagnosis) countMachine(id region.MachineID, load *machineLoad, total *tally) {
	sum := tally{slack: math.Inf(-1), machines: client.MachineCounts{Total: 1}, strandedMachine: id, maxStrandedWatts: load.strandedWatts}
	switch machine := d.state.GetMachine(id); {
	case d.plan.Machines[id].IsRemoved:
		sum.machines.Total = 0
	case machine.Status.IsConfirmed():
		sum.machines.Confirmed = 1
		sum.slack = -d.capture.now.getSecondsSince(d.capture.machines[id].bootTime)
		load.add(machineLoad{isProgressing: sum.slack > -stallSeconds})
	case machine.Registration == 0:
		sum.machines.Unregistered = 1
	default:
		sum.machines.Suspended = 1
	}
	total.add(&sum)
}

// getAge returns the seconds since an instance began to fail its probe, or else since its last progress.
func (d *Diagnosis) getAge(id region.InstanceID) float64 {
	if failureTime, isFailing := d.capture.probeFailures[id]; isFailing {
		return d.capture.now.getSecondsSince(failureTime)
	}
	return d.getProgressAge(id)
}

func (d *Diagnosis) getProgressAge(id region.InstanceID) float64 {
	if id.IsReplacement() {
		return d.capture.now.getSecondsSince(d.capture.replacements[id])
	}
	return d.capture.now.getSecondsSince(d.capture.instances[id])
}

// getSlack returns the seconds until the preparation, start or warmup of an instance should end.
func (d *Diagnosis) getSlack(id region.InstanceID) float64 {
	switch phase := d.state.GetInstance(id).Phase; {
	case phase == region.PhaseStarting:
		return d.plan.GetService(id.Original()).StartEstimate.Seconds() - d.getProgressAge(id)
	case d.state.IsPreparing(id):
		return d.plan.GetService(id).Prepare.Estimate.Seconds() - d.getProgressAge(id)
	case phase.DrawsStartWatts():
		return d.plan.GetService(id.Original()).Warmup.Seconds() - d.getProgressAge(id)
	default:
		return -d.getProgressAge(id)
	}
}

func (d *Diagnosis) isSlow(id region.InstanceID) bool {
	record := d.state.GetInstance(id)
	return record.Phase == region.PhaseStarting && !record.IsFailing() && d.getSlack(id) <= -stallSeconds
}

// hasStopped reports whether nothing in sum has progressed for stallSeconds beyond its estimate.
func (d *Diagnosis) hasStopped(sum *tally) bool {
	return sum.slack <= -stallSeconds && !d.hasResumedRecently()
}

// hasMachineStopped is hasStopped for the instances of one machine.
func (d *Diagnosis) hasMachineStopped(id region.MachineID) bool {
	return !d.machines[id].isProgressing && !d.hasResumedRecently()
}

func (d *Diagnosis) hasResumedRecently() bool {
	return d.capture.now.getSecondsSince(d.capture.resumeTime) < stallSeconds
}

// getSilence returns the seconds for which a machine that is not confirmed has been silent.
func (d *Diagnosis) getSilence(id region.MachineID) float64 {
	return d.capture.now.getSecondsSince(d.capture.machines[id].silenceTime)
}

// estimateBootSeconds returns the longest boot of a confirmed machine, and at most twice the median and maxBootSeconds.
func (d *Diagnosis) estimateBootSeconds() float64 {
	var durations []float32
	for id, seen := range d.capture.machines {
		if seen.bootSeconds > 0 && d.machines[id].isConfirmed {
			durations = append(durations, seen.bootSeconds)
		}
	}
	if len(durations) == 0 {
		return defaultBootSeconds
	}
	slices.Sort(durations)
	return float64(min(durations[len(durations)-1], 2*durations[len(durations)/2], maxBootSeconds))
}
