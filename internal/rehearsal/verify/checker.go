// Package verify checks the record of a run against the promises P1 to P6. It shares no decision code
// with the system that it checks. docs/history.md states each rule and derives each tolerance.
package verify

import (
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// Checker checks a stream of events. It is not safe for concurrent use.
type Checker struct {
	gateChangeTime clock.Instant // of the last plan change or change of a min_ready; 0 without one

	layout      *topology.Topology
	header      history.Header
	now         clock.Instant
	eventNumber int
	report      Report

	instances []instanceState
	services  []serviceState
	machines  []machineState
	domains   []domainState
	// draws is indexed by plan version and domain. It counts the processes that were granted up to that version.
	draws     [][]region.Milliwatts
	ledger    ledgerHealth
	hasBooted bool // any machine
	detection detectionState
	// stayOffEnds has, for each machine that was attested to stay off, when that ended, or clock.Never.
	stayOffEnds map[region.MachineID]clock.Instant
	// silentMachines have had an agent fault or a suspension.
	silentMachines []region.MachineID
	groupChecks    []groupCheck   // in time order
	protocol       *protocolState // nil without protocol events
}

// NewChecker returns a checker for the run that header describes.
func NewChecker(layout *topology.Topology, header history.Header) *Checker {
	c := &Checker{
		layout: layout.Fork(), header: header, now: distantPast, stayOffEnds: map[region.MachineID]clock.Instant{},
		report:    Report{ViolationsByRule: map[string]int{}, FirstViolations: []Violation{}},
		instances: slices.Repeat([]instanceState{{readyEnd: distantPast, earliestGrant: header.Origin}}, len(layout.ServiceOf)),
		ledger:    ledgerHealth{nodes: map[region.NodeID]nodeState{}, majorityLoss: clock.Never},
		draws:     [][]region.Milliwatts{slices.Clone(layout.IdleDraw)},
	}
	c.extendTables()
	if header.Detail == history.DetailProtocol {
		c.protocol = newProtocolState(layout)
	}
	return c
}

func (c *Checker) newServiceState() serviceState {
	return serviceState{
		firstReady: clock.Never, firstBoot: clock.Never, readyEnd: distantPast, lastLoss: distantPast, softTimerReset: c.header.Origin, softDeadlineBound: clock.Never,
		softClockBegin: clock.Never,
	}
}

// extendTables adds the services, machines and domains that are new in the layout.
func (c *Checker) extendTables() {
	for range c.layout.Services[len(c.services):] {
		c.services = append(c.services, c.newServiceState())
	}
	for range c.layout.Machines[len(c.machines):] {
		c.machines = append(c.machines, machineState{bootTime: distantPast, rebootTime: distantPast, powerOffTime: distantPast})
		c.ledger.unavailableMachines++
	}
	for _, domain := range c.layout.Domains[len(c.domains):] {
		initial := budgetPeriod{budget: domain.Budget, requested: distantPast, committed: distantPast, end: clock.Never}
		c.domains = append(c.domains, domainState{budgets: []budgetPeriod{initial}})
	}
}

// Observe checks the next event. An event that is earlier than its predecessor takes that one's time.
// An error means that the event does not fit the manifest or the record; it then has no effect.
func (c *Checker) Observe(event *history.Event) error {
	c.eventNumber++
	if err := c.checkEvent(event); err != nil {
		return fmt.Errorf("event %d: %w", c.eventNumber, err)
	}
	return nil
}

func (c *Checker) checkEvent(event *history.Event) error {
	if err := c.validateEvent(event); err != nil {
		return err
	}
	c.report.EventsChecked++
	c.now = max(c.now, event.Time)
	c.checkDueGroups()
	switch {
	case event.Kind <= history.ProcessExit:
		c.observeProcess(event)
	case event.Kind.IsPreparation():
		c.observePreparation(event)
	case event.Kind <= history.UnexpectedExit:
		c.observeEnvironment(event)
	case event.Kind >= history.DependencyLookup && event.Kind <= history.DomainPowerOn, event.Kind == history.WindowChanged: // only the measures read these
	case event.Kind == history.EdgeObserved || event.Kind == history.EdgeDropped:
		c.observeEdge(event)
	case c.protocol == nil && event.Kind == history.ControlApplied && event.Detail == history.DetailMinReady:
		c.applyMinReady(event)
	case c.protocol == nil && event.IsStayOffChange():
		c.applyStayOff(event.Machine, event.Detail == history.DetailStayOff)
	case c.protocol != nil && event.Kind == history.PlanActivated:
		return c.activatePlan(event)
	case c.protocol != nil:
		c.observeProtocol(event)
	}
	return nil
}

// CountViolations returns the number of violations so far.
func (c *Checker) CountViolations() int { return c.report.Violations }

// Finish returns the verdict on the events so far.
func (c *Checker) Finish() Report { return c.report }

func (c *Checker) validateEvent(event *history.Event) error {
	switch event.Kind {
	case history.ProcessStart, history.ProcessReady, history.ProcessUnready, history.ProcessWarm, history.ProcessExit,
		history.GrantReceived, history.ReportSent, history.StopReceived, history.ForeignStart, history.ForeignExit, history.DependencyLookup:
		return c.validateInstance(event)
	case history.PreparationStart, history.PreparationExit:
		if _, number := region.SplitOrdinal(event.Index); number != 0 {
			return fmt.Errorf("a replacement of service ID %d is prepared", event.Service)
		}
		return c.validateInstance(event)
	case history.ControlApplied:
		return c.validateControl(event)
	case history.LookupCompleted:
		if event.Lookup == nil {
			return fmt.Errorf("the lookup of service ID %d has no result", event.Service)
		}
		if err := validateID("service", int(event.Service), len(c.services)); err != nil {
			return err
		}
		fallthrough
	case history.MachineBoot, history.MachinePowerOff, history.AgentFaultBegin, history.AgentFaultEnd, history.RegistrationSent,
		history.RegistrationAccepted, history.ReportAcknowledged, history.MachineSuspended, history.MachineConfirmed:
		return validateID("machine", int(event.Machine), len(c.machines))
	case history.EdgeObserved, history.EdgeDropped:
		if err := validateID("service", int(event.Digest), len(c.services)); err != nil {
			return err
		}
		fallthrough
	case history.CollapseBegin, history.CollapseEnd, history.WindowChanged:
		return validateID("service", int(event.Service), len(c.services))
	case history.DomainPowerOff, history.DomainPowerOn:
		if event.Domain == region.NoDomain {
			return nil
		}
		fallthrough
	case history.BudgetRequested, history.BudgetCommitted, history.BreakerTrip, history.ThermalTrip, history.RatingChanged:
		return validateID("domain", int(event.Domain), len(c.domains))
	case history.UnexpectedExit:
		if event.Node == 0 {
			return validateID("machine", int(event.Machine), len(c.machines))
		}
		return nil
	case history.NodeFaultBegin, history.NodeFaultEnd, history.EntryApplied, history.OperatorEvent, history.PlanActivated, history.MessageDelayed:
		return nil
	default:
		return fmt.Errorf("unknown kind %d", event.Kind)
	}
}

func (c *Checker) validateInstance(event *history.Event) error {
	if err := validateID("service", int(event.Service), len(c.services)); err != nil {
		return err
	}
	service := &c.layout.Services[event.Service]
	if original, _ := region.SplitOrdinal(event.Index); int(original) >= len(service.Instances) {
		return fmt.Errorf("index %d is out of range: service %s has %d instances", event.Index, service.Name, len(service.Instances))
	}
	if err := validateID("machine", int(event.Machine), len(c.machines)); err != nil {
		return err
	}
	id := c.locateInstance(event)
	if machine := c.layout.MachineOf[id]; machine != event.Machine {
		return fmt.Errorf("the machine of %s differs from %s, where the manifest places it", c.layout.FormatInstance(id), c.layout.Machines[machine].Name)
	}
	if event.Kind == history.ProcessReady && event.Generation > c.instances[id].highestGeneration {
		return fmt.Errorf("%s is ready in generation %d, which has no start", c.layout.FormatInstance(id), event.Generation)
	}
	return nil
}

func validateID(kind string, id, count int) error {
	if id < 0 || id >= count {
		return fmt.Errorf("%s ID %d is out of range: the manifest declares %d", kind, id, count)
	}
	return nil
}
