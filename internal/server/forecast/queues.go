package forecast

import (
	"math"
	"slices"
	"sort"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/scheduler"
)

const (
	// The scheduler starts by descending yield: surge energy per steady watt. Classes are half an octave wide.
	yieldClassCount, classesPerOctave = 32, 2
	// minRemainingRatio is the part of a start that is expected to remain once it has outlasted its mean.
	minRemainingRatio = 0.2
)

// load is work that waits for a capacity.
type load struct {
	count  float64
	work   float64 // milliwatt seconds, or seconds of a start limit
	steady float64 // milliwatts
}

func (l *load) add(other load) {
	l.count += other.count
	l.work += other.work
	l.steady += other.steady
}

// domainLoad is the load of one domain, by yield class.
type domainLoad struct {
	classes    [yieldClassCount]load
	steadyDraw region.Milliwatts
}

func (l *domainLoad) add(other *domainLoad) {
	l.steadyDraw += other.steadyDraw
	addLoads(l.classes[:], other.classes[:])
}

func addLoads(sums, others []load) {
	for index, other := range others {
		sums[index].add(other)
	}
}

// machineLoad is the load of a machine's start limit. It repeats the domain, so that an instance reads one row of its machine.
type machineLoad struct {
	seconds float64
	count   int32
	domain  region.DomainID
}

// queues sums the remaining work by budget and by start limit.
type queues struct {
	state        *ledger.State
	plan         *plan.Plan
	domains      []domainLoad // without their subdomains
	machines     []machineLoad
	dependencies []load // by manifest.DependentLimitID
	// startableCount counts the instances that are ready or will be.
	startableCount int
}

func newQueues(state *ledger.State) *queues {
	compiled := state.Plan()
	q := &queues{
		state: state, plan: compiled, domains: make([]domainLoad, len(compiled.Domains)),
		machines: make([]machineLoad, len(compiled.Machines)), dependencies: make([]load, compiled.CountDependentLimits()),
	}
	for id := range q.machines {
		q.machines[id].domain = compiled.GetDomain(region.MachineID(id))
	}
	return q
}

func (q *queues) add(other *queues) {
	q.startableCount += other.startableCount
	for id := range other.domains {
		q.domains[id].add(&other.domains[id])
	}
	for id, waiting := range other.machines {
		q.machines[id].seconds += waiting.seconds
		q.machines[id].count += waiting.count
	}
	addLoads(q.dependencies, other.dependencies)
}

func (q *queues) addSteadyDraw(machine region.MachineID, watts region.Milliwatts) {
	q.domains[q.machines[machine].domain].steadyDraw += watts
}

// start is what one instance of a service needs.
type start struct {
	seconds, warmupSeconds float64
	surge, steady          region.Milliwatts
	yieldClass             int
	limits                 []manifest.DependentLimitID
}

func (q *queues) newStart(id region.ServiceID, seconds float64) start {
	s := start{seconds: seconds, warmupSeconds: q.plan.Services[id].Warmup.Seconds(), limits: q.state.ListDependentLimits(id)}
	s.surge, s.steady = scheduler.SplitStartWatts(&q.plan.Services[id])
	yield := float64(s.surge) * (seconds + s.warmupSeconds) / float64(s.steady+1)
	s.yieldClass = min(int(classesPerOctave*math.Log2(1+yield)), yieldClassCount-1)
	return s
}

func (q *queues) addWarmup(s *start, machine region.MachineID, age float64) {
	if age < s.warmupSeconds {
		q.domains[q.machines[machine].domain].classes[yieldClassCount-1].work += float64(s.surge) * (s.warmupSeconds - age)
	}
}

func (s *start) getPowerLoad(seconds float64) load {
	return load{1, float64(s.surge) * (seconds + s.warmupSeconds), float64(s.steady)}
}

func (q *queues) removeFromBudget(s *start, machine region.MachineID) {
	single := s.getPowerLoad(s.seconds)
	q.domains[q.machines[machine].domain].classes[s.yieldClass].add(load{-1, -single.work, -single.steady})
}

func (q *queues) addPending(s *start, machine region.MachineID, age float64) {
	seconds := max(s.seconds-age, minRemainingRatio*s.seconds)
	q.domains[q.machines[machine].domain].classes[s.yieldClass].add(s.getPowerLoad(seconds))
	q.machines[machine].seconds += seconds
	q.machines[machine].count++
	for _, limit := range s.limits {
		q.dependencies[limit].add(load{count: 1, work: seconds})
		if limit.IsLoad() {
			q.dependencies[limit].work += s.warmupSeconds
		}
	}
}

// segment says that count instances pass a capacity evenly from begin to end.
type segment struct{ begin, end, count float64 }

// findQuantile returns the first second at which at most spareCount instances have yet to pass.
func findQuantile(segments []segment, spareCount float64) float64 {
	const maxSeconds = 1 << 20
	return float64(sort.Search(maxSeconds, func(second int) bool {
		now, remainingCount := float64(second), 0.0
		for _, part := range segments {
			if now < part.end {
				remainingCount += part.count * min(1, (part.end-now)/(part.end-part.begin))
			}
		}
		return remainingCount <= spareCount
	}))
}

// findDrainSeconds returns when the slowest kind of capacity has passed all but its spare instances, and its name.
func (q *queues) findDrainSeconds(limitSpareCount, budgetSpareCount float64) (seconds float64, bottleneck string) {
	compareWith := func(segments []segment, spareCount float64, name string) {
		if other := findQuantile(segments, spareCount); other > seconds {
			seconds, bottleneck = other, name
		}
	}
	for _, level := range q.mergeByDepth(q.drainDomains()) {
		compareWith(level.segments, budgetSpareCount, "the budget of "+q.plan.Domains[level.domain].Name)
	}
	var segments []segment
	for id, waiting := range q.machines {
		if limit := q.plan.Machines[id].MaxStarts; limit > 0 && waiting.count > 0 {
			segments = append(segments, segment{0, waiting.seconds / float64(limit), float64(waiting.count)})
		}
	}
	compareWith(segments, limitSpareCount, "the machines' max_starts")
	for id, waiting := range q.dependencies {
		if limit := manifest.DependentLimitID(id); waiting.count > 0 {
			compareWith([]segment{{0, waiting.work / float64(q.plan.GetDependentLimit(limit)), waiting.count}}, limitSpareCount, q.plan.FormatDependentLimit(limit))
		}
	}
	return seconds, bottleneck
}

// domainDrain is how a domain's budget passes its load.
type domainDrain struct {
	domain   region.DomainID
	segments []segment
	total    load
	end      float64
}

// drainDomains returns a result that is indexed by domain.
func (q *queues) drainDomains() (drains []domainDrain) {
	totals := make([]domainLoad, len(q.domains))
	for id := range q.domains {
		for _, ancestor := range q.plan.Domains[id].Path {
			totals[ancestor].add(&q.domains[id])
		}
	}
	for id := range region.DomainID(len(totals)) {
		drain := domainDrain{domain: id}
		headroom := float64(q.state.GetBudget(id) - q.state.GetIdleDraw(id) - totals[id].steadyDraw)
		for _, waiting := range slices.Backward(totals[id].classes[:]) {
			if end := drain.end + scheduler.ComputeDrainSeconds(waiting.work, waiting.steady, headroom); end > drain.end {
				drain.segments, drain.end = append(drain.segments, segment{drain.end, end, waiting.count}), end
			}
			drain.total.add(waiting)
			headroom -= waiting.steady
		}
		drains = append(drains, drain)
	}
	return drains
}

// mergeByDepth joins the domains of each depth, which share no instance, under the slowest of them.
func (q *queues) mergeByDepth(drains []domainDrain) (levels []domainDrain) {
	for _, drain := range drains {
		depth := len(q.plan.Domains[drain.domain].Path)
		for len(levels) < depth {
			levels = append(levels, domainDrain{})
		}
		level := &levels[depth-1]
		level.segments = append(level.segments, drain.segments...)
		if drain.end > level.end {
			level.domain, level.end = drain.domain, drain.end
		}
	}
	return levels
}
