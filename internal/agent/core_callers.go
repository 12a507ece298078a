package agent

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// Caller is one waiting lumen wait. Its address identifies it.
type Caller struct {
	Service, ID string
	Port        uint16 // if set, only an instance with this port or none fits
	HostPorts   manifest.HostPorts
	OwnerKind   string

	instance region.InstanceID
	isBound  bool
	// handledGeneration is that of the newest grant of instance for which an output has named the caller.
	handledGeneration region.Generation
}

// RepeatedCall is a call with the ID of an open grant. The runner releases the caller under that grant, or closes the grant.
type RepeatedCall struct {
	Grant  region.Grant
	Caller *Caller
	// MayJoin is false once the ledger has ordered the end of the grant.
	MayJoin bool
}

// callerTable assigns the callers to the machine's gated instances.
type callerTable struct {
	waiting []*Caller                    // in order of arrival
	ids     map[region.InstanceID]string // of the caller that each instance had last

	reported ledger.Callers
	// reportedUnder is the registration and the plan of reported. The ledger may drop callers when either changes.
	reportedUnder struct {
		registration region.LedgerIndex
		revision     plan.Revision
	}
	unacknowledged region.Sequence // that of reported, or 0
}

// AddCaller takes a call, which waits until RemoveCaller.
func (c *Core) AddCaller(caller *Caller) { c.callers.waiting = append(c.callers.waiting, caller) }

// RemoveCaller follows the release of a caller, or the end of its process.
func (c *Core) RemoveCaller(caller *Caller) {
	c.callers.waiting = slices.DeleteFunc(c.callers.waiting, func(other *Caller) bool { return other == caller })
}

// GetCaller returns the caller that waits for an instance, or nil.
func (c *Core) GetCaller(id region.InstanceID) *Caller {
	for _, caller := range c.callers.waiting {
		if caller.isBound && caller.instance == id {
			return caller
		}
	}
	return nil
}

// FindCallerGrant returns the open grant that was released to a caller with the same service and ID.
// An instance keeps its last caller ID after a change of its type.
func (c *Core) FindCallerGrant(caller *Caller) (region.Grant, bool) {
	for id, callerID := range c.callers.ids {
		if local := c.grants[id]; callerID == caller.ID && local.Phase.IsOpen() && c.isGated(id) && strings.EqualFold(c.getService(id).Name, caller.Service) {
			return local.Grant, true
		}
	}
	return region.Grant{}, false
}

func (c *Core) getService(id region.InstanceID) *plan.Service {
	return &c.config.Plan.Services[c.config.Plan.GetServiceID(id)]
}

func (c *Core) isGated(id region.InstanceID) bool { return c.getService(id).Type == manifest.TypeGated }

// isOwnedByLumen is as in ledger.State.
func (c *Core) isOwnedByLumen(id region.InstanceID) bool {
	owner := c.GetOwner()
	return owner == ledger.OwnerLumen || owner == ledger.OwnerUndecided && c.isOwn(region.Grant{Instance: id}) && c.isGated(id)
}

// lacksCaller reports whether a grant must be returned, because its caller has gone.
func (c *Core) lacksCaller(id region.InstanceID) bool {
	return !id.IsPreparation() && c.isGated(id) && !c.config.AssumesCallers && c.GetCaller(id) == nil
}

// handleCaller records that an output gives a grant to the caller of its instance, if there is one.
func (c *Core) handleCaller(grant region.Grant) {
	if caller := c.GetCaller(grant.Instance); caller != nil {
		caller.handledGeneration, c.callers.ids[grant.Instance] = grant.Generation, caller.ID
	}
}

// listCallableInstances returns the gated instances of a service here, the declared ones first.
func (c *Core) listCallableInstances(serviceName string) []region.InstanceID {
	compiled := c.config.Plan
	service, isDeclared := compiled.FindService(serviceName)
	if !isDeclared || compiled.Services[service].Type != manifest.TypeGated {
		return nil
	}
	return slices.DeleteFunc(slices.Concat(compiled.Machines[c.config.Machine].Instances, c.assignment.Replacements), func(id region.InstanceID) bool {
		return !c.isOwn(region.Grant{Instance: id}) || compiled.GetServiceID(id) != service
	})
}

// bindCallers gives each caller an instance, as far as there are any, and returns the new calls for open grants.
func (c *Core) bindCallers() (repeats []RepeatedCall) {
	if c.registration == 0 || c.GetOwner() == ledger.OwnerScheduler {
		return nil
	}
	callable := map[string][]region.InstanceID{}
	for index, caller := range c.callers.waiting {
		if _, isListed := callable[caller.Service]; !isListed {
			callable[caller.Service] = c.listCallableInstances(caller.Service)
		}
		caller.isBound = caller.isBound && (c.grants[caller.instance].Phase.IsOpen() || slices.Contains(callable[caller.Service], caller.instance) && c.fitsInstance(caller, caller.instance))
		if !caller.isBound && !c.isDuplicate(index) {
			caller.instance, caller.isBound = c.chooseInstance(caller, callable[caller.Service])
			caller.handledGeneration = 0
		}
		if local := c.grants[caller.instance]; caller.isBound && local.Phase.IsOpen() && caller.handledGeneration != local.Generation {
			c.handleCaller(local.Grant)
			// A join is a start, which the present plan must allow.
			mayStart := slices.Contains(callable[caller.Service], caller.instance) && c.fitsInstance(caller, caller.instance) &&
				c.config.Plan.Services[c.config.Plan.GetServiceID(caller.instance)].Admission == plan.Admitted
			repeats = append(repeats, RepeatedCall{local.Grant, caller, mayStart && local.stoppedGeneration != local.Generation && local.preemptedGeneration != local.Generation})
		}
	}
	c.rebindAddedCallers(callable)
	return repeats
}

// rebindAddedCallers moves callers from added instances without a grant to declared ones that no other caller has taken.
// A declared instance keeps its power without a caller, so the added one might never be admitted beside it.
func (c *Core) rebindAddedCallers(callable map[string][]region.InstanceID) {
	for _, caller := range c.callers.waiting {
		if !caller.isBound || !caller.instance.IsReplacement() || c.grants[caller.instance].Phase.IsOpen() {
			continue
		}
		if id, isFound := c.chooseInstance(caller, callable[caller.Service]); isFound && !id.IsReplacement() && !c.grants[id].Phase.IsOpen() {
			caller.instance, caller.handledGeneration = id, 0
		}
	}
}

func (c *Core) fitsInstance(caller *Caller, id region.InstanceID) bool {
	port := c.config.Plan.GetInstance(id.Original()).Port
	return manifest.FitsCallerPort(port, caller.Port) && caller.HostPorts.FitsPort(port) && c.getService(id).FitsOwnerKind(caller.OwnerKind)
}

// formatCalledService gives the pod of a namesake a name that no service has, so that the ledger adds no instance for it.
func (c *Core) formatCalledService(caller *Caller) string {
	if id, isDeclared := c.config.Plan.FindService(caller.Service); isDeclared && !c.config.Plan.Services[id].FitsOwnerKind(caller.OwnerKind) {
		return fmt.Sprintf("%.*s", ledger.MaxCallerNameLength, caller.OwnerKind+"/"+caller.Service)
	}
	return caller.Service
}

// isDuplicate reports whether an earlier caller that still waits has the same service and ID.
func (c *Core) isDuplicate(index int) bool {
	caller := c.callers.waiting[index]
	return slices.ContainsFunc(c.callers.waiting[:index], func(other *Caller) bool {
		return other.ID == caller.ID && strings.EqualFold(other.Service, caller.Service)
	})
}

// chooseInstance prefers the caller's own open grant, then a free declared instance, then a free added one. An open grant whose
// caller ID has been lost with the agent's records comes last: without it, that caller could never start again in this boot.
func (c *Core) chooseInstance(caller *Caller, callable []region.InstanceID) (region.InstanceID, bool) {
	if grant, isOpen := c.FindCallerGrant(caller); isOpen {
		return grant.Instance, c.GetCaller(grant.Instance) == nil
	}
	candidates := slices.DeleteFunc(slices.Clone(callable), func(id region.InstanceID) bool {
		return !c.fitsInstance(caller, id) || c.GetCaller(id) != nil || c.grants[id].Phase.IsOpen() && c.callers.ids[id] != ""
	})
	if len(candidates) == 0 {
		return 0, false
	}
	computeCost := func(id region.InstanceID) (cost int) {
		hasOtherPort := caller.Port != 0 && c.config.Plan.GetInstance(id.Original()).Port != caller.Port
		for _, isWorse := range []bool{c.grants[id].Phase.IsOpen(), id.IsReplacement(), hasOtherPort, c.callers.ids[id] != caller.ID, c.callers.ids[id] != ""} {
			cost *= 2
			if isWorse {
				cost++
			}
		}
		return cost
	}
	return slices.MinFunc(candidates, func(a, b region.InstanceID) int { return cmp.Compare(computeCost(a), computeCost(b)) }), true
}

// listCallers returns what the ledger must know. Nothing waits behind an open gate.
func (c *Core) listCallers() (callers ledger.Callers) {
	if c.GetOwner() == ledger.OwnerScheduler {
		return callers
	}
	if c.config.AssumesCallers {
		callers.Instances = c.config.Plan.ListGatedInstances(c.config.Machine)
	}
	for index, caller := range c.callers.waiting {
		if caller.isBound {
			callers.Instances = append(callers.Instances, caller.instance)
		} else if !c.isDuplicate(index) {
			callers.Unplanned = append(callers.Unplanned, ledger.UnplannedCaller{Service: c.formatCalledService(caller), ID: caller.ID, Port: caller.Port})
		}
	}
	callers.Unplanned = c.selectUnplannedCallers(callers.Unplanned)
	return callers
}

// selectUnplannedCallers returns those that a report has room for. Callers that can get an added instance come first, and
// services take turns. Callers of unknown services have no watts, so they never fill the list, which would keep the gate closed.
func (c *Core) selectUnplannedCallers(callers []ledger.UnplannedCaller) []ledger.UnplannedCaller {
	const addableRank, declaredRank, unknownRank = 0, 1, 2
	ranks, turns, counts := map[string]int{}, map[ledger.UnplannedCaller]int{}, map[string]int{}
	for index := range callers {
		caller, rank := &callers[index], unknownRank
		if id, isDeclared := c.config.Plan.FindService(caller.Service); isDeclared {
			service := &c.config.Plan.Services[id]
			caller.Service, rank = service.Name, declaredRank
			if service.Type == manifest.TypeGated && service.Replace == manifest.ReplaceAlways {
				rank = addableRank
			}
		}
		ranks[caller.Service], turns[*caller] = rank, counts[caller.Service]
		counts[caller.Service]++
	}
	if len(callers) < ledger.MaxUnplannedCallers {
		return callers
	}
	slices.SortStableFunc(callers, func(a, b ledger.UnplannedCaller) int {
		return cmp.Or(cmp.Compare(ranks[a.Service], ranks[b.Service]), cmp.Compare(turns[a], turns[b]))
	})
	if last := ledger.MaxUnplannedCallers - 1; ranks[callers[last].Service] == unknownRank {
		return callers[:last]
	}
	return callers[:ledger.MaxUnplannedCallers]
}

// reportCallers has the next reports carry the callers, if the ledger may hold others.
func (c *Core) reportCallers() {
	table, under := &c.callers, &c.callers.reportedUnder
	isSameLedger := under.registration == c.registration && under.revision == c.config.Plan.Revision
	if c.registration == 0 || isSameLedger && c.config.AssumesCallers && c.GetOwner() != ledger.OwnerScheduler {
		return
	}
	under.registration, under.revision = c.registration, c.config.Plan.Revision
	callers := c.listCallers()
	isSame := slices.Equal(callers.Instances, table.reported.Instances) && slices.Equal(callers.Unplanned, table.reported.Unplanned)
	if isSame && (isSameLedger || len(callers.Instances)+len(callers.Unplanned) == 0) {
		return
	}
	c.sequence++
	table.reported, table.unacknowledged = callers, c.sequence
	c.subscription.NoteReport()
}

func (t *callerTable) acknowledge(sequence region.Sequence) {
	if sequence >= t.unacknowledged {
		t.unacknowledged = 0
	}
}

// getUnacknowledged returns Report.Callers.
func (t *callerTable) getUnacknowledged() *ledger.Callers {
	if t.unacknowledged == 0 {
		return nil
	}
	return new(t.reported)
}

// AdoptCaller takes the caller ID that an earlier agent has recorded for an instance.
func (c *Core) AdoptCaller(id region.InstanceID, callerID string) { c.callers.ids[id] = callerID }

// departureTimeout is how long a caller that the plan has lost may take to pass its first probe.
const departureTimeout = 2 * time.Minute

// ListDepartedGrants returns the open grants of callers that the normal scheduler has deleted or moved: behind the open
// gate, the plan no longer declares them or they have a stop order, and they fail their probes. A deleted pod reports no exit, and would keep its watts
// and its row until the next boot.
func (c *Core) ListDepartedGrants(now clock.Instant) (departed []region.Grant) {
	if !c.config.HasPassedGate {
		return nil
	}
	for id := range c.callers.ids {
		local, exists := c.grants[id]
		switch {
		case !exists:
			continue
		case !local.Phase.IsOpen() || local.Phase.IsReady() || !c.isGated(id) ||
			local.stoppedGeneration != local.Generation && slices.Contains(c.config.Plan.Machines[c.config.Machine].Instances, id):
			local.departureTime = 0
		case local.Phase.IsUnready() || local.departureTime != 0 && now >= local.departureTime:
			departed = append(departed, local.Grant)
		case local.departureTime == 0:
			local.departureTime = now.Add(departureTimeout)
		}
		c.grants[id] = local
	}
	return departed
}

// ListGatedRows returns the states of the gated instances that count here: the added ones with an open grant, and the declared ones.
func (c *Core) ListGatedRows() (rows []region.InstanceState) {
	for id, local := range c.grants {
		if id.IsReplacement() && local.Phase.IsOpen() && c.isOwn(local.Grant) && c.isGated(id) {
			rows = append(rows, local.InstanceState)
		}
	}
	slices.SortFunc(rows, func(a, b region.InstanceState) int { return cmp.Compare(a.Instance, b.Instance) })
	for _, id := range c.config.Plan.ListGatedInstances(c.config.Machine) {
		rows = append(rows, region.InstanceState{Grant: region.Grant{Instance: id, Generation: c.grants[id].Generation}, Phase: c.grants[id].Phase})
	}
	return rows
}
