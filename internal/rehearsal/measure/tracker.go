package measure

import (
	"slices"
	"sync"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// maxUnplannedExits is how often an instance may exit, beyond the scenario's failures, before its
// events stop counting as progress. A real command in a crash loop must not keep a run going.
const maxUnplannedExits = 3

// Progress holds the counts of a live progress line.
type Progress struct {
	MachinesBooted     int
	MachinesDeclared   int
	InstancesStarting  int
	InstancesReady     int
	InstancesStartable int
	ServicesReady      int
	ServicesDeclared   int
	Settled            bool // the condition of settled_seconds holds now
}

type instanceState struct {
	failureCount, exitCount int32 // since the machine's boot
	live, starting, ready   bool
	isPreparing             bool
	isStopped               bool // by an order, so that its exit is no failed attempt
	isPreemptedOnEvidence   bool // that order is an advisory preemption
	isExpectedStart         bool // it is starting, and that start counted as progress
	// isPremature means that its latest process was launched without an undeclared dependency. The exits of such
	// starts are in prematureExitCount, and not in exitCount.
	isPremature        bool
	prematureExitCount uint8
	excusableCount     uint16 // of those exits, which are not in failureCount either
	// Both are of its latest process.
	startTime, firstReadyTime time.Duration
}

type serviceState struct {
	minReady     int // the present value, where the layout has the lowest of the run
	readyCount   int
	pendingCount int // startable instances that are not ready
	// When an instance last stopped being ready, and when that last took the service below min_ready; else 0.
	lossTime, outageTime time.Duration
	// Starts that never end hold these shares of max_starts and of the limits on dependents permanently.
	hungCount              int
	hungHolderCounts       [manifest.LimitsPerService]int
	isServing, isCollapsed bool
	collapseCount          int
	hasExcusedSuccess      bool // an attempt beyond max_attempts has become ready, which excuses the other instances
}

type machineState struct {
	powered   bool
	hungCount int
	lossTime  time.Duration // of its first permanent fault
	// strandedSurge is the most that its last power cut can have left charged above the steady draw.
	strandedSurge region.Milliwatts
}

// Tracker follows the events of one run. Its times are scenario time.
type Tracker struct {
	layout        *topology.Topology // with the scenario's undeclared dependencies as hard edges
	declaredGraph *topology.Graph
	actual        *scenario.Scenario
	analysis      Analysis
	replacements  *idealReplacements
	getBounds     func() Bounds
	origin        clock.Instant
	speed         clock.Speed
	now           time.Duration

	instances []instanceState
	services  []serviceState
	machines  []machineState
	budgets   []region.Milliwatts
	// steadyDraw is the part of each domain's draw that only a fault releases.
	steadyDraw []region.Milliwatts
	fullDraws  []region.Milliwatts // the result of sumFullDraws
	lostNodes  map[region.NodeID]bool
	// silencedMachines lose their agent permanently while their instances keep running.
	silencedMachines []region.MachineID

	progress         Progress
	pendingInstances int // startable and not ready
	// The services that serving_seconds, settled_seconds and priority0_seconds require.
	admittedServices, reachableServices, priority0Services serviceSet
	serving, settled, priority0, complete                  condition
	updateTime                                             time.Duration // of the last change of a ready count or of min_ready
	// expectedProgress is the latest time of any progress so far, or of one that is due.
	expectedProgress time.Duration
	// expectedStartCount omits the starts of a crash loop, which would move the stall deadline back and forth.
	expectedStartCount int
	// maxFailureCount is the most failed attempts of any startable instance. A crash loop counts as
	// progress until shortly after that many, since each attempt may hold capacity that others wait for.
	maxFailureCount int
	// candidate is the instance that last showed that the run is incomplete.
	candidate region.InstanceID
	// replacedService last had a replacement that was due.
	replacedService region.ServiceID
	// claims is set, by domain, once a run has ended with instances that wait.
	claims        []domainClaims
	describeOrder OrderDescriber
	hasEnded      bool // set by Finish

	edges          map[servicePair]edgeRecord
	totals         Totals
	collapsedCount int
	yieldingCount  int           // of the starts that never end, and that Lumen may preempt
	resetTime      time.Duration // of the last thermal breaker that has tripped
}

// NewTracker returns a tracker for a run whose power returns at origin.
func NewTracker(layout *topology.Topology, actual *scenario.Scenario, origin clock.Instant, speed clock.Speed) *Tracker {
	t := newTracker(layout, actual, origin, speed)
	go t.getBounds() // takes seconds at full size, so it overlaps the run
	return t
}

// NewTrackerWithoutTightBounds is NewTracker for a caller that needs only bound_seconds. The other bounds are nil.
func NewTrackerWithoutTightBounds(layout *topology.Topology, actual *scenario.Scenario, origin clock.Instant, speed clock.Speed) *Tracker {
	t := newTracker(layout, actual, origin, speed)
	t.getBounds = func() Bounds { return Bounds{BoundSeconds: new(ToSeconds(t.analysis.Bound))} }
	return t
}

func newTracker(layout *topology.Topology, actual *scenario.Scenario, origin clock.Instant, speed clock.Speed) *Tracker {
	ideal := newIdealSchedule(layout, actual)
	t := &Tracker{
		layout: ideal.layout.Fork(), declaredGraph: &layout.Graph, totals: Totals{BreakerTrips: []BreakerTrip{}, Collapses: []Collapse{}, Windows: []Window{}}, actual: actual, analysis: ideal.Analysis, replacements: &ideal.replacements, origin: origin, speed: speed,
		getBounds:  sync.OnceValue(ideal.computeBounds),
		instances:  make([]instanceState, len(layout.ServiceOf)),
		services:   make([]serviceState, len(layout.Services)),
		machines:   slices.Repeat([]machineState{{lossTime: never}}, len(layout.Machines)),
		steadyDraw: slices.Clone(layout.IdleDraw),
		fullDraws:  sumFullDraws(layout),
		lostNodes:  map[region.NodeID]bool{},
		edges:      map[servicePair]edgeRecord{},
	}
	t.analysis.Startable = slices.Clip(t.analysis.Startable) // the bounds read it on another goroutine
	for _, domain := range layout.Domains {
		t.budgets = append(t.budgets, domain.Budget)
	}
	for id, startable := range t.analysis.Startable {
		if startable {
			t.services[layout.ServiceOf[id]].pendingCount++
			t.maxFailureCount = max(t.maxFailureCount, int(t.getStart(region.InstanceID(id)).Failures))
		}
	}
	for id := range layout.Services {
		t.services[id].minReady = layout.Services[id].MinReady
		t.visitServiceSets(region.ServiceID(id), func(set *serviceSet) { set.totalCount++ })
	}
	for _, fault := range actual.Faults {
		if fault.For == never && !fault.Action.ChangesWatts() && !fault.Action.IsDegradation() {
			for _, machine := range actual.ListMachines(&fault, layout.Manifest) {
				if fault.Action != scenario.PowerCut && t.machines[machine].lossTime == never {
					t.silencedMachines = append(t.silencedMachines, machine)
				}
				t.machines[machine].lossTime = min(t.machines[machine].lossTime, fault.At)
			}
		}
	}
	t.pendingInstances = t.analysis.StartableCount
	t.progress = Progress{MachinesDeclared: len(layout.Machines), InstancesStartable: t.pendingInstances, ServicesDeclared: len(layout.Services)}
	t.updateConditions()
	return t
}

// GetProgress returns the present counts.
func (t *Tracker) GetProgress() Progress { return t.progress }

// Observe takes the next event, whose IDs must be valid.
func (t *Tracker) Observe(event *history.Event) {
	t.now = max(t.now, t.toScenarioTime(event.Time))
	switch event.Kind {
	case history.ProcessStart, history.ProcessReady, history.ProcessUnready, history.ProcessExit:
		t.observeProcess(event)
	case history.PreparationStart, history.PreparationExit:
		t.observePreparation(event)
	case history.StopReceived:
		id := t.locateInstance(event)
		t.countStop(&t.instances[id], event.Detail)
		t.instances[id].isStopped, t.instances[id].isPreemptedOnEvidence = true, event.Detail == history.DetailAdvisoryPreemption
	case history.MachineBoot:
		t.progress.MachinesBooted += setFlag(&t.machines[event.Machine].powered, true)
		t.expectProgress(0)
	case history.MachinePowerOff:
		t.progress.MachinesBooted += setFlag(&t.machines[event.Machine].powered, false)
		t.noteStrandedStarts(event.Machine)
		for _, id := range t.layout.Hosted[event.Machine] {
			t.setState(id, t.layout.ServiceOf[id], event.Machine, instanceState{})
		}
	case history.BudgetCommitted:
		t.budgets[event.Domain] = event.Budget
		t.expectProgress(0)
	case history.BreakerTrip:
		t.countTrip(event.Domain)
		t.loseDomain(event.Domain)
	case history.ThermalTrip:
		t.countTrip(event.Domain)
		t.resetTime = t.now + scenario.TripDuration
	case history.CollapseBegin, history.CollapseEnd:
		t.setCollapsed(event.Service, event.Kind == history.CollapseBegin)
	case history.EdgeObserved, history.EdgeDropped:
		t.observeEdge(event)
	case history.WindowChanged:
		t.observeWindow(event)
	case history.NodeFaultBegin:
		if t.isPermanentFault(scenario.Action(event.Detail), event.Node) {
			t.lostNodes[event.Node] = true
		}
	case history.NodeFaultEnd:
		delete(t.lostNodes, event.Node)
		t.expectProgress(0)
	case history.AgentFaultEnd:
		t.expectProgress(0)
	}
}

// loseDomain notes the permanent power cut that follows the trip of a domain's breaker.
func (t *Tracker) loseDomain(domain region.DomainID) {
	cut := scenario.Fault{Action: scenario.PowerCut, Target: scenario.TargetDomain, Domain: domain}
	for _, machine := range t.actual.ListMachines(&cut, t.layout.Manifest) {
		t.machines[machine].lossTime = min(t.machines[machine].lossTime, t.now)
	}
	for _, node := range cut.ListUnpoweredNodes(t.layout.Manifest) {
		t.lostNodes[node] = true
	}
}

func (t *Tracker) toScenarioTime(instant clock.Instant) time.Duration {
	return t.speed.ToScenario(instant.Sub(t.origin))
}

// hasPassed allows for the rounding of a conversion to clock time and back.
func (t *Tracker) hasPassed(moment time.Duration) bool { return moment <= t.now+time.Microsecond }

// isPermanentFault reports whether the latest fault that can have hit node is permanent.
func (t *Tracker) isPermanentFault(action scenario.Action, node region.NodeID) bool {
	for _, fault := range slices.Backward(t.actual.Faults) {
		if fault.Action == action && t.hasPassed(fault.At) &&
			(action != scenario.PowerCut || slices.Contains(fault.ListUnpoweredNodes(t.layout.Manifest), node)) {
			return fault.For == never && action != scenario.SlowDisk && action != scenario.CutLeader
		}
	}
	return false
}

func (t *Tracker) expectProgress(delay time.Duration) {
	t.expectedProgress = max(t.expectedProgress, addTimes(t.now, delay))
}

func (t *Tracker) observeProcess(event *history.Event) {
	id, service := t.locateInstance(event), &t.layout.Services[event.Service]
	next := t.instances[id]
	var delay time.Duration
	switch event.Kind {
	case history.ProcessStart:
		next.live, next.starting, next.ready, next.isStopped, next.startTime = true, true, false, false, t.now
		next.isPremature = t.lacksUndeclaredDependency(event.Service)
		delay = t.estimateAttempt(service, id)
		if event.Detail == "" { // a recording marks the processes that it finds running
			t.totals.AttemptCount++
		}
	case history.ProcessReady:
		if next.starting {
			next.firstReadyTime = t.now
			if next.excusableCount > 0 && exceedsAttempts(service, int(next.failureCount)+int(next.excusableCount)) {
				t.services[event.Service].hasExcusedSuccess = true
			}
		}
		next.starting, next.isPremature, next.ready = false, false, next.ready || next.live
		delay = service.Warmup
	case history.ProcessUnready:
		next.ready = false
	case history.ProcessExit:
		if failureCount := t.countFailuresAfterExit(id); failureCount > next.failureCount && next.isPremature && int(next.excusableCount) < countExcusableAttempts(service) {
			next.excusableCount++
		} else {
			next.failureCount = failureCount
		}
		if next.isPremature {
			next.prematureExitCount = min(next.prematureExitCount+1, maxUnplannedExits)
		} else if !next.isStopped || !next.isPreemptedOnEvidence || !t.analysis.Startable[id] { // the spare time doubles, so a start that can finish has few of those
			next.exitCount++
		}
		next.live, next.starting, next.ready = false, false, next.ready && service.Type == manifest.TypeOneshot
	}
	isProgress := next.exitCount-maxUnplannedExits <= t.getStart(id).Failures
	if !t.analysis.Startable[id] {
		isProgress = delay != never && int(t.instances[id].exitCount) < t.maxFailureCount+failedAttemptCount
	}
	isProgress = isProgress && (!next.isPremature || next.prematureExitCount < maxUnplannedExits)
	if isProgress {
		t.expectProgress(delay)
	}
	next.isExpectedStart = isProgress
	t.setState(id, event.Service, event.Machine, next)
}

// estimateAttempt returns the time after its launch by which an attempt should have ended.
func (t *Tracker) estimateAttempt(service *manifest.Service, id region.InstanceID) time.Duration {
	if t.actual.HasRealStarts { // speed does not shorten a real start
		return max(service.StartEstimate, t.speed.ToScenario(service.StartEstimate+stallTimeout)-stallTimeout)
	}
	return max(service.StartEstimate, getAttemptDuration(service, t.getStart(id)))
}

// setState replaces the state of an instance and updates every count that follows from it.
func (t *Tracker) setState(id region.InstanceID, serviceID region.ServiceID, machine region.MachineID, next instanceState) {
	state, service, counts := &t.instances[id], &t.layout.Services[serviceID], &t.services[serviceID]
	startingChange, readyChange := setFlag(&state.starting, next.starting), setFlag(&state.ready, next.ready)
	next.isExpectedStart = next.isExpectedStart && next.starting
	t.expectedStartCount += setFlag(&state.isExpectedStart, next.isExpectedStart)
	*state = next
	t.progress.InstancesStarting += startingChange
	if startingChange != 0 && service.StartTimeout == 0 && !t.analysis.Startable[id] && t.getStart(id).Duration == never {
		t.addHungStart(id, startingChange)
	}
	if readyChange == 0 {
		return
	}
	if service.Type != manifest.TypeOneshot {
		t.addSteadyDraw(machine, region.Milliwatts(readyChange)*service.RunWatts)
	}
	if !t.layout.IsReplacement(id) {
		t.progress.InstancesReady += readyChange
		if !t.analysis.Startable[id] { // as after lumen min-ready
			t.progress.InstancesStartable += readyChange
		}
	}
	if t.analysis.Startable[id] {
		t.pendingInstances -= readyChange
		counts.pendingCount -= readyChange
	}
	if readyChange < 0 {
		counts.lossTime = t.now
	}
	t.setServiceCounts(serviceID, counts.readyCount+readyChange, counts.minReady)
}

func (t *Tracker) setServiceCounts(serviceID region.ServiceID, readyCount, minReady int) {
	counts := &t.services[serviceID]
	if counts.readyCount >= counts.minReady && readyCount < minReady {
		counts.outageTime = t.now
	}
	counts.readyCount, counts.minReady = readyCount, minReady
	serviceChange := setFlag(&counts.isServing, readyCount >= minReady && !counts.isCollapsed)
	t.progress.ServicesReady += serviceChange
	t.visitServiceSets(serviceID, func(set *serviceSet) { set.readyCount += serviceChange })
	t.updateConditions()
}

// addHungStart counts (change 1) or discounts (change -1) what a start that never ends holds.
func (t *Tracker) addHungStart(id region.InstanceID, change int) {
	service, machine := t.layout.ServiceOf[id], t.layout.MachineOf[id]
	t.addSteadyDraw(machine, region.Milliwatts(change)*t.layout.Services[service].StartWatts)
	t.machines[machine].hungCount += change
	t.services[service].hungCount += change
	if getYieldDelay(&t.layout.Services[service]) > 0 {
		t.yieldingCount += change
	}
	for _, limiter := range t.layout.Limiters[service] {
		*t.getHungHolderCount(limiter) += change
	}
}

func (t *Tracker) getHungHolderCount(limit manifest.DependentLimitID) *int {
	return &t.services[limit.Service()].hungHolderCounts[limit%manifest.LimitsPerService]
}

func (t *Tracker) getStart(id region.InstanceID) scenario.Start {
	if t.layout.IsReplacement(id) {
		return t.replacements.starts[t.layout.ServiceOf[id]]
	}
	return getStart(t.layout, t.actual, id)
}

func (t *Tracker) addSteadyDraw(machine region.MachineID, change region.Milliwatts) {
	for _, domain := range t.layout.Ancestors[machine] {
		t.steadyDraw[domain] += change
	}
}

// setFlag assigns value and returns the change of a count of set flags: -1, 0 or 1.
func setFlag(flag *bool, value bool) int {
	if *flag == value {
		return 0
	}
	*flag = value
	if value {
		return 1
	}
	return -1
}
