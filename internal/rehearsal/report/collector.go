package report

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/planning"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
	"lumen.example/lumen.git/internal/server/timeline"
)

// A ledger keeps recording after a recovery, so the recovery is taken to end this long after the region began
// serving: with every admitted service, or without some that cannot start.
const (
	stragglerPeriod = 10 * time.Minute
	unservedPeriod  = time.Hour
)

// collector derives all of a report but its verdict from the events.
type collector struct {
	*run
	layout    *topology.Topology
	plan      *plan.Plan
	processes *processTable
	tracker   *measure.Tracker
	path      planning.PathRecorder
	endTime   time.Duration // events after it count only as actions and incidents

	series        *timeline.Series
	seriesIndexes []int // by domain; -1 if the series omits it
	power         []timeline.Power
	machines      []machineRow
	machinesUp    int
	lossTimes     []time.Duration // of listLossTimes; nil except for KindLedger

	actions      []Action
	knownActions map[actionKey]bool
	incidents    incidentLog
}

type actionKey struct {
	index  region.LedgerIndex
	detail string
}

type machineRow struct {
	isPowered  bool
	faultCount int
}

func (m machineRow) isUp() bool { return m.isPowered && m.faultCount == 0 }

func newCollector(r *run, layout *topology.Topology, tracker *measure.Tracker, lossTimes []time.Duration) *collector {
	compiled := plan.Compile(r.manifest)
	c := &collector{
		run: r, layout: layout, plan: compiled, processes: newProcessTable(layout, r.header), tracker: tracker,
		path: planning.NewPathRecorder(compiled), endTime: scenario.Never,
		series: timeline.NewSeries(compiled, scenario.Never), seriesIndexes: slices.Repeat([]int{-1}, len(layout.Domains)),
		power: make([]timeline.Power, len(layout.Domains)), machines: make([]machineRow, len(layout.Machines)),
		actions: []Action{}, knownActions: map[actionKey]bool{}, lossTimes: lossTimes,
	}
	if r.loweredManifest != nil {
		for id := range layout.Services {
			tracker.SetMinReady(region.ServiceID(id), layout.Services[id].MinReady)
		}
	}
	for index, id := range c.series.Domains {
		c.seriesIndexes[id] = index
	}
	for id, domain := range layout.Domains {
		c.setPower(region.DomainID(id), timeline.Power{Draw: layout.IdleDraw[id], Budget: domain.Budget})
	}
	return c
}

func (c *collector) observeEvent(event *history.Event) {
	now := c.processes.convertTime(event)
	c.incidents.observeEvent(now, event, c.manifest)
	if event.Kind == history.OperatorEvent || event.Kind == history.BudgetCommitted {
		c.collectAction(now, event)
	}
	if now > c.endTime {
		return
	}
	if now >= c.series.GetEnd() {
		c.sampleCounts()
		c.series.Advance(now)
	}
	c.tracker.Observe(event)
	from, to := c.processes.observeEvent(event)
	if from != to {
		policy := &c.layout.Services[event.Service].Policy
		c.addDraw(event.Machine, getDraw(policy, to)-getDraw(policy, from))
	}
	if from == region.PhaseStarting && to == region.PhaseIdle {
		if id := c.processes.locateInstance(event); c.processes.instances[id].failureCount == brokenFailureCount {
			c.incidents.addIncident(now, fmt.Sprintf("%d failed attempts", brokenFailureCount), c.processes.layout.FormatInstance(id))
		}
	}
	isPreparation := c.processes.observePreparation(event)
	if isPreparation {
		watts := c.layout.Services[event.Service].Prepare.Watts
		if event.Kind == history.PreparationExit {
			watts = -watts
		}
		c.addDraw(event.Machine, watts)
	}
	isProbeChange := to != region.PhaseIdle && (event.Kind == history.ProcessReady || event.Kind == history.ProcessUnready)
	if from != to || isProbeChange || isPreparation || c.observeEnvironment(event) {
		inScenarioTime := *event
		inScenarioTime.Time = clock.Instant(now)
		c.path.RecordEvent(inScenarioTime)
	}
	if c.kind == KindLedger {
		c.observeLedgerEvent(now, event)
	}
}

// observeLedgerEvent follows what lumen status allows for, and the measures of a rehearsal do not.
func (c *collector) observeLedgerEvent(now time.Duration, event *history.Event) {
	switch {
	case event.Kind == history.ControlApplied && event.Detail == history.DetailMinReady && c.processes.lowerMinReady(event.Service, int(event.Digest)):
		c.tracker.SetMinReady(event.Service, int(event.Digest))
		c.path.LowerMinReady(now, event.Service, int(event.Digest))
	case (event.Kind == history.AgentFaultBegin || event.Kind == history.MachinePowerOff) && now == c.lossTimes[event.Machine]:
		c.lossTimes[event.Machine] = scenario.Never
		c.tracker.AbandonMachine(event.Machine)
		return
	case event.IsStayOffChange():
		watts := c.layout.Machines[event.Machine].IdleWatts
		if event.Detail == history.DetailStayOff {
			watts = -watts
		}
		c.addDraw(event.Machine, watts)
		return
	case event.Kind != history.ProcessReady:
		return
	}
	c.updateEndTime(now)
}

func (c *collector) addDraw(machine region.MachineID, change region.Milliwatts) {
	for _, domain := range c.layout.Ancestors[machine] {
		c.setPower(domain, timeline.Power{Draw: c.power[domain].Draw + change, Budget: c.power[domain].Budget})
	}
}

func getDraw(policy *manifest.Policy, phase region.Phase) region.Milliwatts {
	if phase == region.PhaseIdle {
		return 0
	} else if phase.DrawsStartWatts() {
		return policy.StartWatts
	}
	return policy.RunWatts
}

// collectAction takes a drill's actions from its ledger, which each node reports, and a simulation's from its scenario.
func (c *collector) collectAction(now time.Duration, event *history.Event) {
	action, key := Action{Seconds: measure.ToSeconds(now)}, actionKey{event.LedgerIndex, event.Detail}
	switch {
	case event.Kind == history.OperatorEvent && !c.knownActions[key] && json.Unmarshal([]byte(event.Detail), &action) == nil:
		c.knownActions[key] = true
	case event.Kind == history.BudgetCommitted && c.kind == KindSimulation:
		action.Action, action.Target, action.Effect = "set_budget", "domain/"+c.layout.Domains[event.Domain].Name, "budget_watts is "+event.Budget.String()
	default:
		return
	}
	c.actions = append(c.actions, action)
}

// observeEnvironment reports whether the event is a change of a machine or a budget.
func (c *collector) observeEnvironment(event *history.Event) bool {
	switch event.Kind {
	case history.BudgetCommitted:
		c.setPower(event.Domain, timeline.Power{Draw: c.power[event.Domain].Draw, Budget: event.Budget})
	case history.MachineBoot, history.MachinePowerOff:
		c.setMachine(event.Machine, machineRow{event.Kind == history.MachineBoot, c.machines[event.Machine].faultCount})
	case history.AgentFaultBegin:
		c.setMachine(event.Machine, machineRow{c.machines[event.Machine].isPowered, c.machines[event.Machine].faultCount + 1})
	case history.AgentFaultEnd:
		c.setMachine(event.Machine, machineRow{c.machines[event.Machine].isPowered, max(0, c.machines[event.Machine].faultCount-1)})
	default:
		return false
	}
	return true
}

func (c *collector) setMachine(id region.MachineID, row machineRow) {
	if c.machines[id].isUp() {
		c.machinesUp--
	}
	c.machines[id] = row
	if row.isUp() {
		c.machinesUp++
	}
}

func (c *collector) setPower(domain region.DomainID, power timeline.Power) {
	c.power[domain] = power
	if c.seriesIndexes[domain] >= 0 {
		c.series.SetPower(c.seriesIndexes[domain], power)
	}
}

func (c *collector) sampleCounts() {
	progress := c.tracker.GetProgress()
	c.series.SetCounts(timeline.Counts{
		MachinesUp: c.machinesUp, InstancesStarting: progress.InstancesStarting, InstancesReady: progress.InstancesReady, ServicesReady: progress.ServicesReady,
	})
}

func (c *collector) updateEndTime(now time.Duration) {
	switch progress := c.tracker.GetProgress(); {
	case !progress.Settled:
	case progress.ServicesReady < len(c.layout.Order):
		c.endTime = min(c.endTime, now+unservedPeriod)
	case progress.InstancesReady < progress.InstancesStartable:
		c.endTime = min(c.endTime, now+stragglerPeriod)
	default:
		c.endTime = now
	}
}

func (c *collector) finishReport() *Report {
	end := min(c.endTime, max(c.processes.now, c.duration))
	c.sampleCounts()
	c.series.Advance(end)
	var outages []planning.LedgerOutage
	if c.kind == KindLedger {
		audit := c.waitForAudit()
		c.actions, outages = audit.actions, audit.outages
		c.tracker.SetOrders(describeOrders(c.plan, c.actions, c.isPaused(end), end))
	}
	measures := c.tracker.Finish(c.header.Origin.Add(c.header.Speed.ToClock(end)))
	var repairs []planning.Repair
	if c.kind != KindSimulation { // whose actions are faults of its scenario
		repairs = listRepairs(c.plan, c.actions)
	}
	path, machinesDown := c.path.FindCriticalPath(measures.SettledSeconds, repairs, outages), []string{}
	for id, machine := range c.layout.Machines {
		if !c.machines[id].isUp() {
			machinesDown = append(machinesDown, machine.Name)
		}
		if c.processes.bootTimes[id] == scenario.Never {
			c.incidents.addIncident(end, "machine has not booted", machine.Name)
		}
	}
	return &Report{
		EndSeconds: measure.ToSeconds(end), MachinesDeclared: len(c.machines), MachinesDown: machinesDown, Measures: measures,
		CriticalPath: path, EndedStalls: listEndedStalls(path, c.actions), Actions: c.actions, Incidents: c.incidents.listIncidents(),
		Services: c.processes.listServices(), Timeline: c.series.Export(c.plan, 1, timeline.Selection{}),
	}
}
