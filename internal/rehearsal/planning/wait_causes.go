package planning

import (
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// bindingUtilization is the share of a capacity above which the scheduler may defer a start.
const bindingUtilization = 0.75

// capacityReplay follows the use of every budget and start limit through an eventLog.
type capacityReplay struct {
	log         *eventLog
	plan        *plan.Plan
	phases      region.InstanceTable[region.Phase]
	isPreparing bitset.BitSet

	// By domain. steadyDraw includes what dark machines hold in the ledger.
	budgets, steadyDraw, surgeDraw []region.Milliwatts
	wasBinding                     []bool

	machineStarts, serviceStarts, dependentStarts []int
	limiters                                      [][]manifest.DependentLimitID // by service
	isOpen                                        []bool
	gateTimes, bootTimes                          []time.Duration
}

// attributeTimes gives each moment from the eligibility of a step to its readiness a cause. It returns, by domain,
// whether its budget was binding at any time.
func (l *eventLog) attributeTimes(steps []*pathStep, outages []LedgerOutage) (wasBinding []bool) {
	r := newCapacityReplay(l)
	entries := l.entries
	advanceTo := func(now time.Duration) {
		for ; len(entries) > 0 && entries[0].time <= now; entries = entries[1:] {
			r.applyEntry(entries[0])
		}
	}
	for index, step := range steps {
		step.attributeBoot(outages)
		starting := cause{kind: causeDependencies}
		if index == len(steps)-1 {
			starting.kind = causeStarting
		}
		advanceTo(step.eligibleTime)
		service := l.plan.GetService(step.instance.Original())
		softDeadline := r.findSoftDeadline(service, step.eligibleTime)
		for now := step.eligibleTime; now < step.readyTime; advanceTo(now) {
			next, spentOn := entries[0].time, r.findConstraint(step.instance)
			if isBackoff := now >= step.startTime && spentOn.kind == causeOther; isBackoff || *r.phases.Get(step.instance) == region.PhaseStarting ||
				r.isPreparing.Test(uint(step.instance)) {
				spentOn = starting
			} else if now < softDeadline && len(listUnreadySoftTargets(l.plan, service, r.isOpen)) > 0 {
				next, spentOn = min(next, softDeadline), cause{kind: causeDependencies}
			}
			if phase := *r.phases.Get(step.instance); phase.IsReady() || phase.IsUnready() { // it had been ready before readyTime
				spentOn = cause{}
			}
			if outage := findNextOutage(outages, now); outage != nil {
				begin := outage.Begin
				if *r.phases.Get(step.instance) == region.PhaseStarting { // a start needs no ledger
					begin = max(begin, step.startTime+service.StartEstimate)
				}
				if now >= begin {
					next, spentOn = min(next, outage.End), cause{kind: causeLedger}
				} else {
					next = min(next, begin)
				}
			}
			if repairBegin := r.findRepairWait(step, now, spentOn); now >= repairBegin && now < step.repairTime {
				next, spentOn = min(next, step.repairTime), cause{kind: causeOperator}
			} else if repairBegin > now {
				next = min(next, repairBegin)
			}
			step.durations[spentOn] += next - now
			now = next
		}
	}
	return r.wasBinding
}

func findNextOutage(outages []LedgerOutage, now time.Duration) *LedgerOutage {
	if index := slices.IndexFunc(outages, func(outage LedgerOutage) bool { return outage.End > now }); index >= 0 {
		return &outages[index]
	}
	return nil
}

// attributeBoot takes from the wait for a boot the times in which the machine could not register.
func (s *pathStep) attributeBoot(outages []LedgerOutage) {
	boot := cause{kind: causeBoot}
	bootTime := s.durations[boot]
	for _, outage := range outages {
		if overlap := min(outage.End, bootTime) - outage.Begin; overlap > 0 {
			s.durations[boot] -= overlap
			s.durations[cause{kind: causeLedger}] += overlap
		}
	}
}

// findRepairWait returns from when the present wait of step, which is spent on spentOn, ends only through its repair.
// It returns scenario.Never for a wait that is progress.
func (r *capacityReplay) findRepairWait(step *pathStep, now time.Duration, spentOn cause) time.Duration {
	isStarting := *r.phases.Get(step.instance) == region.PhaseStarting
	switch {
	case now >= step.repairTime:
		return scenario.Never
	case step.endsWithLowering && r.phases.Get(step.instance).IsReady():
		return now
	case step.endsWithLowering:
		return scenario.Never
	case isStarting: // this attempt does not succeed
		return step.startTime + r.plan.GetService(step.instance.Original()).StartEstimate
	case spentOn.kind == causeOther, now >= step.startTime, spentOn.kind == causeBudget && r.surgeDraw[spentOn.subject] == 0:
		return now
	default:
		return scenario.Never
	}
}

func newCapacityReplay(log *eventLog) *capacityReplay {
	domainCount, machineCount, serviceCount := len(log.plan.Domains), len(log.plan.Machines), len(log.plan.Services)
	r := &capacityReplay{
		log: log, plan: log.plan,
		surgeDraw: make([]region.Milliwatts, domainCount), wasBinding: make([]bool, domainCount),
		machineStarts: make([]int, machineCount), bootTimes: make([]time.Duration, machineCount),
		serviceStarts: make([]int, serviceCount), dependentStarts: make([]int, log.plan.CountDependentLimits()),
		limiters: make([][]manifest.DependentLimitID, serviceCount), isOpen: make([]bool, serviceCount), gateTimes: make([]time.Duration, serviceCount),
	}
	r.phases.Extend(len(log.plan.Instances))
	for _, domain := range r.plan.Domains {
		r.budgets, r.steadyDraw = append(r.budgets, domain.Budget), append(r.steadyDraw, domain.IdleWatts)
	}
	for id := range r.limiters {
		r.limiters[id] = r.plan.FindDependentLimits(region.ServiceID(id))
	}
	for id := range machineCount {
		r.applyEntry(logEntry{kind: history.MachinePowerOff, subject: uint32(id)})
	}
	return r
}

func (r *capacityReplay) applyEntry(entry logEntry) {
	switch entry.kind {
	case history.MachineBoot:
		r.setBootTime(region.MachineID(entry.subject), entry.time)
	case history.MachinePowerOff:
		r.setBootTime(region.MachineID(entry.subject), scenario.Never)
	case history.PreparationStart, history.PreparationExit:
		r.applyPreparation(entry)
	case history.BudgetCommitted:
		change := &r.log.budgetChanges[entry.subject]
		r.budgets[change.Domain] = change.Budget
	default:
		placement := r.log.getPlacement(region.InstanceID(entry.subject))
		*r.phases.Get(region.InstanceID(entry.subject)) = entry.to
		r.addUsage(placement, entry.from, -1)
		r.addUsage(placement, entry.to, 1)
		if entry.togglesGate {
			r.isOpen[placement.Service], r.gateTimes[placement.Service] = entry.to.IsReady(), entry.time
		}
	}
}

// setBootTime takes scenario.Never for a dark machine, which holds the run_watts of its instances.
func (r *capacityReplay) setBootTime(machine region.MachineID, bootTime time.Duration) {
	wasDark := r.bootTimes[machine] == scenario.Never
	r.bootTimes[machine] = bootTime
	if wasDark == (bootTime == scenario.Never) {
		return
	}
	var change region.Milliwatts
	for _, id := range r.plan.Machines[machine].Instances {
		if service := r.plan.GetService(id); service.Type != manifest.TypeOneshot {
			change += service.RunWatts
		}
	}
	if wasDark {
		change = -change
	}
	for _, domain := range r.plan.GetDomainPath(machine) {
		r.steadyDraw[domain] += change
	}
}

func (r *capacityReplay) addUsage(placement plan.Instance, phase region.Phase, sign int) {
	service := &r.plan.Services[placement.Service]
	for _, domain := range r.plan.GetDomainPath(placement.Machine) {
		if phase.DrawsStartWatts() {
			r.surgeDraw[domain] += region.Milliwatts(sign) * service.StartWatts
			r.wasBinding[domain] = r.wasBinding[domain] || r.getPowerUtilization(domain, service) > bindingUtilization
		} else if phase.IsOpen() {
			r.steadyDraw[domain] += region.Milliwatts(sign) * service.RunWatts
		}
	}
	r.addToLimits(placement, phase, sign)
}

func (r *capacityReplay) addToLimits(placement plan.Instance, phase region.Phase, sign int) {
	if phase == region.PhaseStarting {
		r.machineStarts[placement.Machine] += sign
		r.serviceStarts[placement.Service] += sign
	}
	for _, limiter := range r.limiters[placement.Service] {
		if limiter.IsHeldIn(phase) {
			r.dependentStarts[limiter] += sign
		}
	}
}

// getPowerUtilization returns the share of the headroom in use after one more start of service.
func (r *capacityReplay) getPowerUtilization(domain region.DomainID, service *plan.Service) float64 {
	return float64(r.surgeDraw[domain]+service.StartWatts) / float64(max(1, r.budgets[domain]-r.steadyDraw[domain]))
}

// findSoftDeadline returns the end of the soft_timeout of a service that is eligible at now.
func (r *capacityReplay) findSoftDeadline(service *plan.Service, now time.Duration) time.Duration {
	begin := now
	for _, id := range service.Instances {
		begin = min(begin, r.bootTimes[r.plan.Instances[id].Machine])
	}
	for _, id := range service.Dependencies {
		if edge := r.plan.Edges[id]; !edge.Soft && !edge.MachineScope {
			begin = max(begin, r.gateTimes[edge.To])
		}
	}
	return begin + service.SoftTimeout
}

// findConstraint returns the capacity that a start of instance would fill most, if any is binding.
func (r *capacityReplay) findConstraint(instance region.InstanceID) (fullest cause) {
	placement, service, highest := r.log.getPlacement(instance), r.plan.GetService(instance.Original()), bindingUtilization
	compareUtilization := func(constraint cause, utilization float64) {
		if utilization > highest {
			fullest, highest = constraint, utilization
		}
	}
	compareLimit := func(constraint cause, count, limit int) {
		if limit > 0 && count > 0 {
			compareUtilization(constraint, float64(count+1)/float64(limit))
		}
	}
	for _, domain := range r.plan.GetDomainPath(placement.Machine) {
		compareUtilization(cause{causeBudget, uint32(domain)}, r.getPowerUtilization(domain, service))
	}
	compareLimit(cause{causeMachineLimit, uint32(placement.Machine)}, r.machineStarts[placement.Machine], r.plan.Machines[placement.Machine].MaxStarts)
	compareLimit(cause{causeServiceLimit, uint32(placement.Service)}, r.serviceStarts[placement.Service], service.MaxStarts)
	for _, limiter := range r.limiters[placement.Service] {
		compareLimit(cause{causeDependentLimit, uint32(limiter)}, r.dependentStarts[limiter], r.plan.GetDependentLimit(limiter))
	}
	return fullest
}

// sortConstraints returns the budgets and start limits with a wait of at least 1 s, the longest first.
func sortConstraints(durations map[cause]time.Duration) (constraints []cause) {
	for spentOn, duration := range durations {
		if spentOn.kind >= causeBudget && duration >= time.Second {
			constraints = append(constraints, spentOn)
		}
	}
	slices.SortFunc(constraints, func(a, b cause) int {
		return cmp.Or(cmp.Compare(durations[b], durations[a]), cmp.Compare(a.kind, b.kind), cmp.Compare(a.subject, b.subject))
	})
	return constraints
}

func describeConstraint(compiled *plan.Plan, constraint cause) string {
	switch constraint.kind {
	case causeBudget:
		return "budget_watts of " + compiled.Domains[constraint.subject].Name
	case causeMachineLimit:
		return "max_starts of machine " + compiled.Machines[constraint.subject].Name
	case causeServiceLimit:
		return "max_starts of " + compiled.Services[constraint.subject].Name
	default:
		return compiled.FormatDependentLimit(manifest.DependentLimitID(constraint.subject))
	}
}
