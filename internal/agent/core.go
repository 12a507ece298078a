// Package agent is the machine side of Lumen: it launches grants, reports their state and keeps
// the view that discovery answers from. Core holds the logic, and Run connects it to the host.
package agent

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/plan"
)

// reportInterval bounds a relay's message rate by the size of its group. The first report after a pause does not wait.
const reportInterval = 20 * time.Millisecond

// ErrSuperseded means that another agent process has registered for this machine.
var ErrSuperseded = errors.New("another agent has registered for this machine")

// CoreConfig describes one agent process.
type CoreConfig struct {
	Plan              *plan.Plan
	Machine           region.MachineID
	BootID            region.BootID
	Nonce             region.Nonce
	Inventory         []region.InstanceState
	Recorder          history.Recorder
	FollowAllServices bool
	// FirstReadyTimes holds when the grants of Inventory first became ready, as far as that is known.
	FirstReadyTimes map[region.Grant]clock.Instant
	// UnreadyTimeouts holds the unready_timeout of the open grants that an earlier plan may have launched.
	UnreadyTimeouts map[region.Grant]time.Duration
	// RecordsPreparations adds the grants and reports of prepare commands, under the ordinal of their ID. Only a merge of records reads them.
	RecordsPreparations bool
	// HasPassedGate means that the machine's gate has opened in this boot.
	HasPassedGate bool
	// HasOutlivedContact and StoppedBootID are as in ledger.Registration.
	HasOutlivedContact bool
	StoppedBootID      region.BootID
	// AssumesCallers stands for a lumen wait that always waits for each declared gated instance.
	AssumesCallers bool
	// PacesLaunches is set if launches cost the machine CPU time. See launchPacer.
	PacesLaunches bool
	// Speed scales the durations of the manifest. 0 means 1.
	Speed clock.Speed
}

// Output is the work that a Core asks of its driver.
type Output struct {
	// HasRegistered is true in one output. ExternalGrants is then the argument of Runner.AdoptExternal.
	HasRegistered  bool
	ExternalGrants []region.Grant

	// Observed is the argument of Runner.Observe, if HasObservedChanged.
	Observed           []region.InstanceID
	HasObservedChanged bool

	Stops         []region.Grant
	Preemptions   []region.Grant
	Advisories    []region.Grant // as in protocol.Assignment
	Launches      []region.Grant // Core.GetCaller has the caller of each gated one
	RepeatedCalls []RepeatedCall
	Request       *protocol.Request // nil if none is due
	Route         feed.Route
	Deadline      clock.Instant // when Flush must be called again, even without new input
}

// localGrant is the newest grant of one instance that this machine knows.
type localGrant struct {
	region.InstanceState
	sequence            region.Sequence   // of its last change
	readySequence       region.Sequence   // of its last change to a ready phase
	receivedGeneration  region.Generation // the newest that an assignment has shown
	stoppedGeneration   region.Generation // the newest whose stop has been output
	preemptedGeneration region.Generation // the newest whose preemption has been output
	advisedGeneration   region.Generation // likewise, for an advisory one
	departureTime       clock.Instant     // see ListDepartedGrants; 0 if none is due
	suspensionTime      clock.Instant     // see awaitsSuspendedMachines; 0 until the newest grant has waited
	exits               ledger.ExitClassifier
}

// Core is all the protocol logic of an agent. It does no I/O, and is not safe for concurrent use.
type Core struct {
	config       CoreConfig
	view         *readyset.View
	subscription *feed.Subscription

	epoch              region.Epoch         // of the only ledger that the agent believes
	assignment         *protocol.Assignment // as of the view's index; nil before the first update
	registration       region.LedgerIndex   // 0 until the ledger has accepted this process
	hasAdopted         bool                 // an output has had HasRegistered
	grants             map[region.InstanceID]localGrant
	sequence           region.Sequence
	acknowledged       region.Sequence
	unreported         []region.InstanceID // changed after the acknowledged sequence number
	observed           []region.InstanceID // probed without a grant
	previousStops      []region.Grant      // the orders that takeStops saw last
	unreadyTimers      []unreadyTimer
	isAtGate           bool
	isUnchecked        bool
	mayAwaitSuspension bool // unchecked since a pause that exceeded feed.MachineTimeout

	loadedReplacements ReplacementSet
	callers            callerTable
	pacer              launchPacer
	lookups            lookupState
}

// NewCore returns an agent that has not registered. Call SetUpstreams next.
func NewCore(now clock.Instant, config CoreConfig) *Core {
	config.Speed = cmp.Or(config.Speed, 1)
	view := readyset.NewView(config.Plan)
	if config.FollowAllServices {
		view = readyset.NewCompleteView(config.Plan)
	}
	c := &Core{
		config:  config,
		view:    view,
		grants:  map[region.InstanceID]localGrant{},
		pacer:   launchPacer{isEnabled: config.PacesLaunches},
		callers: callerTable{ids: map[region.InstanceID]string{}},
	}
	c.followViewPlan()
	for _, state := range config.Inventory {
		var exits ledger.ExitClassifier
		if readyTime, isKnown := config.FirstReadyTimes[state.Grant]; isKnown {
			exits.NoteFirstReadiness(readyTime, config.Speed, state.Generation)
			if classified := exits.ClassifyState(now, config.Speed, region.InstanceState{}, state); classified.Phase == region.PhaseExitedEarly {
				state = classified
			}
		}
		c.grants[state.Instance] = localGrant{InstanceState: state, receivedGeneration: state.Generation, exits: exits}
		c.updateUnreadyTimer(state)
	}
	c.recordRegistration(now, config.Inventory)
	return c
}

func (c *Core) recordRegistration(now clock.Instant, inventory []region.InstanceState) {
	c.recordEvent(now, history.Event{Kind: history.RegistrationSent})
	for _, state := range inventory {
		c.recordGrantEvent(now, state.Grant, history.Event{Kind: history.ReportSent, Phase: state.Phase})
	}
}

// View returns the agent's view. Only ReceiveUpdate, FollowService and SetUpstreams change it.
func (c *Core) View() *readyset.View { return c.view }

// IsConfirmed reports whether the machine's ready records count at the view's index.
func (c *Core) IsConfirmed() bool { return c.assignment != nil && c.assignment.IsConfirmed }

// SetUpstreams replaces the upstreams by those of a membership that is on disk. In a later epoch the
// agent believes nothing more from the lost ledger, and registers again with everything that runs.
func (c *Core) SetUpstreams(now clock.Instant, topology feed.Topology, epoch region.Epoch) {
	if epoch > c.epoch {
		c.epoch, c.registration, c.assignment = epoch, 0, nil
		c.view.ReplacePlan(c.view.Plan())
		c.subscription = nil
	}
	earlier := c.subscription
	c.subscription = feed.NewSubscription(now, feed.SubscriptionConfig{
		Topology: topology, View: c.view, Nonce: c.config.Nonce, Epoch: c.epoch, HeartbeatInterval: feed.HeartbeatInterval,
		ReportInterval: reportInterval, IsAgent: true,
	})
	if earlier != nil {
		c.subscription.InheritPlans(earlier)
	}
	if c.IsConfirmed() || len(c.grants) > 0 || c.config.HasPassedGate {
		c.subscription.SkipBootDelays()
	}
}

// SetDialTime follows the sending of a request, and returns when the next is due.
func (c *Core) SetDialTime(dialTime clock.Instant) (deadline clock.Instant) {
	c.subscription.SetDialTime(dialTime)
	return c.subscription.GetDeadline()
}

// FollowService adds a service that a client has asked for to the view.
func (c *Core) FollowService(service region.ServiceID) {
	if c.view.Follow(service) {
		c.subscription.MarkDirty()
	}
}

// ReceiveUpdate takes a message from an upstream. After an error the agent must exit.
func (c *Core) ReceiveUpdate(now clock.Instant, from feed.UpstreamIndex, update *protocol.Update) error {
	advanced, err := c.subscription.Receive(now, from, update)
	c.acceptAcknowledgements(now, update)
	if !advanced {
		return err
	}
	if former := c.config.Plan; c.view.Plan() != former {
		c.retainUnreadyTimeouts()
		c.followViewPlan()
		if c.config.Plan.Revision.ChangeCount > former.Revision.ChangeCount+1 {
			c.repeatObservations(now)
		}
	}
	for i := range update.Assignments {
		if assignment := &update.Assignments[i]; assignment.Machine == c.config.Machine {
			return c.acceptAssignment(now, assignment)
		}
	}
	return nil
}

func (c *Core) acceptAcknowledgements(now clock.Instant, update *protocol.Update) {
	accept := func(acknowledgement protocol.Acknowledgement) {
		if acknowledgement.Machine != c.config.Machine || acknowledgement.Registration != c.registration {
			return
		}
		c.callers.acknowledge(acknowledgement.Sequence)
		c.acknowledged = max(c.acknowledged, acknowledgement.Sequence)
		unreportedCount := len(c.unreported)
		c.unreported = slices.DeleteFunc(c.unreported, func(id region.InstanceID) bool { return c.grants[id].sequence <= acknowledgement.Sequence })
		if len(c.unreported) < unreportedCount {
			c.recordEvent(now, history.Event{Kind: history.ReportAcknowledged, Sequence: acknowledgement.Sequence, LedgerIndex: max(update.CommitIndex, update.Delta.Index)})
		}
	}
	for _, acknowledgement := range update.Acknowledgements {
		accept(acknowledgement)
	}
	for i := range update.Assignments {
		accept(update.Assignments[i].GetAcknowledgement())
	}
}

func (c *Core) acceptAssignment(now clock.Instant, assignment *protocol.Assignment) error {
	c.assignment = new(*assignment)
	c.assignment.Grants = slices.Clone(assignment.Grants) // takeLaunches removes those that it has handled
	c.sortGrants(c.assignment.Grants)
	c.followReplacements()
	if assignment.Nonce != c.config.Nonce {
		if c.registration != 0 && !assignment.IsFenced {
			return ErrSuperseded
		}
		if c.registration != 0 { // a false fence: the next registration has what runs charged again
			c.registration = 0
			c.recordRegistration(now, c.listStates(c.listHosted()))
		}
		return nil
	}
	if c.registration == 0 {
		c.registration = assignment.Registration
		c.recordEvent(now, history.Event{Kind: history.RegistrationAccepted, LedgerIndex: c.registration})
	}
	c.config.HasPassedGate = c.config.HasPassedGate || assignment.Owner == ledger.OwnerScheduler

	// A recovered ledger learns of finished oneshots only from the inventory.
	for _, state := range assignment.Completions {
		if c.isOwn(state.Grant) && state.Generation > c.grants[state.Instance].Generation {
			c.grants[state.Instance] = localGrant{InstanceState: state, receivedGeneration: state.Generation}
		}
	}
	for _, grant := range assignment.Grants {
		if local := c.grants[grant.Instance]; c.isOwn(grant) && grant.Generation > local.receivedGeneration {
			local.receivedGeneration, local.suspensionTime = grant.Generation, 0
			c.grants[grant.Instance] = local
			c.recordGrantEvent(now, grant, history.Event{Kind: history.GrantReceived, LedgerIndex: c.view.Index()})
		}
	}
	return nil
}

func (c *Core) isOwn(grant region.Grant) bool {
	return c.config.Plan.CanRunOn(grant.Instance, c.config.Machine)
}

// ReportState takes a phase change from the supervisor.
func (c *Core) ReportState(now clock.Instant, state region.InstanceState) {
	local := c.grants[state.Instance]
	if state.Phase.IsObservation() {
		state.Generation = local.Generation
		if !slices.Contains(c.observed, state.Instance) {
			return
		}
	}
	state = local.exits.ClassifyState(now, c.config.Speed, local.InstanceState, state)
	isAlreadyClosed := state.Phase == region.PhaseReturned && state.Generation == local.Generation && local.Phase.IsObservation()
	if state.Generation < local.Generation || state == local.InstanceState || isAlreadyClosed {
		return
	}
	c.updateUnreadyTimer(state)
	c.followLookupState(state)
	if !slices.Contains(c.unreported, state.Instance) {
		c.unreported = append(c.unreported, state.Instance)
	}
	c.sequence++
	local.InstanceState, local.sequence = state, c.sequence
	if state.Phase.IsReady() {
		local.readySequence = c.sequence
	}
	c.grants[state.Instance] = local
	c.subscription.NoteReport()
	c.recordGrantEvent(now, state.Grant, history.Event{Kind: history.ReportSent, Phase: state.Phase, Sequence: c.sequence})
}

// Flush returns the work that is due. Call it after each input and at the output's deadline.
func (c *Core) Flush(now clock.Instant) Output {
	var output Output
	c.pacer.beginFlush(now)
	if c.registration != 0 && !c.hasAdopted {
		c.hasAdopted, output.HasRegistered, output.ExternalGrants = true, true, c.takeExternalGrants()
	}
	// These return the grants that must no longer be launched.
	output.Stops = c.takeStops(now)
	output.Preemptions, output.Advisories = c.takePreemptions(now)
	output.Observed, output.HasObservedChanged = c.updateObserved(now)
	output.RepeatedCalls = c.bindCallers()
	output.Launches = c.takeLaunches(now)
	c.reportCallers()
	c.advanceUnreadyTimers(now)
	output.Request, output.Route = c.subscription.BuildRequest(now)
	if output.Request != nil {
		c.addMachineState(output.Request)
	}
	output.Deadline = c.pacer.endFlush(now, c.subscription.GetDeadline())
	return output
}

// takeExternalGrants returns the grants that the registration has kept although the inventory lacks
// them. An earlier agent may have launched them, so this one must not (P3).
func (c *Core) takeExternalGrants() (grants []region.Grant) {
	for _, grant := range c.assignment.Grants {
		local := c.grants[grant.Instance]
		if c.isOwn(grant) && grant.Generation > local.Generation && !grant.Instance.IsPreparation() &&
			c.getService(grant.Instance).Type.HasOtherSupervisor() {
			delete(c.callers.ids, grant.Instance)
			local.InstanceState = region.InstanceState{Grant: grant, Phase: region.PhaseAdopted}
			c.grants[grant.Instance] = local
			c.followLookupState(local.InstanceState)
			grants = append(grants, grant)
		}
	}
	return grants
}

// takeLaunches returns the grants that a fresh view shows open for this registration, with their
// hard dependencies still ready (P1). It returns to the ledger those whose dependencies are lost.
func (c *Core) takeLaunches(now clock.Instant) (launches []region.Grant) {
	if _, isFresh := c.view.GetAge(now); !isFresh || c.registration == 0 || !c.IsConfirmed() {
		return nil
	}
	for _, grant := range c.assignment.Grants {
		local := c.grants[grant.Instance]
		switch {
		case !c.isOwn(grant) || grant.Generation <= local.Generation || local.Phase.IsOpen() || c.isPreparing(grant.Instance):
		case slices.Contains(c.assignment.Held, grant.Instance), c.isLatePreparation(grant.Instance) || c.lacksCaller(grant.Instance):
			c.ReportState(now, region.InstanceState{Grant: grant, Phase: region.PhaseReturned})
		case c.isOfActivePlan(grant) && !c.canLaunch(grant.Instance):
		case c.isOfActivePlan(grant) && c.view.AreHardDependenciesReady(grant.Instance, c.config.Machine):
			if !c.pacer.admitLaunch(now, c.isUrgent(grant)) {
				continue
			}
			local.InstanceState = region.InstanceState{Grant: grant, Phase: region.PhaseStarting}
			c.grants[grant.Instance] = local
			c.followLookupState(local.InstanceState)
			c.handleCaller(grant)
			launches = append(launches, grant)
		case !c.isOfActivePlan(grant) || c.holdsDependencies(grant.Instance) && !c.awaitsSuspendedMachines(now, grant.Instance):
			c.ReportState(now, region.InstanceState{Grant: grant, Phase: region.PhaseReturned})
		}
	}
	c.assignment.Grants = slices.DeleteFunc(c.assignment.Grants, func(grant region.Grant) bool { return grant.Generation <= c.grants[grant.Instance].Generation })
	return launches
}

func (c *Core) addMachineState(request *protocol.Request) {
	switch {
	case c.registration != 0 && c.withholdsHeartbeats():
	case c.registration != 0:
		report := ledger.Report{
			Machine: c.config.Machine, Registration: c.registration, Sequence: c.sequence, Instances: c.appendRestartRequests(c.listUnreportedStates()),
			IsAtGate: c.isAtGate, Callers: c.callers.getUnacknowledged(),
		}
		request.Heartbeats = append(request.Heartbeats, protocol.Heartbeat{
			Report: report, ViewIndex: c.getAttestedIndex(), StagedVersion: c.getStagedVersion(), HasLaunchBacklog: c.pacer.hasBacklog(),
			Lookups: c.lookups.table.List(),
		})
	case c.assignment != nil:
		request.Registrations = append(request.Registrations, ledger.Registration{
			Machine:       c.config.Machine,
			Previous:      c.assignment.Registration,
			BootID:        c.config.BootID,
			Nonce:         c.config.Nonce,
			Inventory:     c.listStates(c.listHosted()),
			HasPassedGate: c.config.HasPassedGate,

			HasOutlivedContact: c.config.HasOutlivedContact, StoppedBootID: c.config.StoppedBootID,
		})
	}
}

// listUnreportedStates puts an unacknowledged readiness before the unready phase that has followed it. The ledger ends a start
// only on readiness, because an adopted instance can be unready without ever having been ready. It applies both in one entry.
func (c *Core) listUnreportedStates() (states []region.InstanceState) {
	for _, id := range c.unreported {
		if local := c.grants[id]; local.Phase.IsUnready() && local.readySequence > c.acknowledged {
			states = append(states, region.InstanceState{Grant: local.Grant, Phase: region.PhaseWarming})
		}
	}
	return append(states, c.listStates(c.unreported)...)
}

func (c *Core) listStates(instances []region.InstanceID) (states []region.InstanceState) {
	for _, id := range instances {
		if local := c.grants[id]; local.Generation != 0 || local.Phase.IsObservation() {
			states = append(states, local.InstanceState)
		}
	}
	return states
}

func (c *Core) recordEvent(now clock.Instant, event history.Event) {
	event.Time, event.Machine, event.Nonce = now, c.config.Machine, c.config.Nonce
	c.config.Recorder.Record(event)
}

func (c *Core) recordGrantEvent(now clock.Instant, grant region.Grant, event history.Event) {
	if compiled := c.config.Plan; c.config.Recorder != nil && (c.config.RecordsPreparations || !grant.Instance.IsPreparation()) {
		event.Service, event.Index, event.Generation = compiled.GetServiceID(grant.Instance), compiled.GetOrdinal(grant.Instance), grant.Generation
		c.recordEvent(now, event)
	}
}
