package verify

import (
	"math"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// Layout returns the latest plan version.
func (c *Checker) Layout() *topology.Topology { return c.layout }

// GetProcessState returns what the events so far say of an instance of Layout.
func (c *Checker) GetProcessState(id region.InstanceID) (isLive, isStarting, isReady bool) {
	return c.instances[id].live, c.instances[id].live && c.instances[id].starting, c.instances[id].ready
}

func (c *Checker) activatePlan(event *history.Event) error {
	previous := c.layout
	if event.LedgerIndex <= previous.LedgerIndex {
		return nil // another node's record, or a replay
	}
	c.gateChangeTime = c.now
	next, err := previous.Succeed(event)
	if err != nil {
		return err
	}
	c.boundSoftDeadlines()
	c.layout = next
	c.instances = topology.Renumber(c.instances, previous, next, instanceState{readyEnd: distantPast, earliestGrant: c.now})
	c.extendTables()
	if p := c.protocol; p != nil {
		p.grants, p.records = topology.Renumber(p.grants, previous, next, grantState{}), topology.Renumber(p.records, previous, next, nil)
		addedCount := len(next.Machines) - len(previous.Machines)
		p.agents, p.log.statuses = append(p.agents, make([]agentState, addedCount)...), append(p.log.statuses, make([][]machineStatus, addedCount)...)
		p.gates = newGateCaches(next)
	}
	for id, domain := range previous.Domains {
		if budget := next.Domains[id].Budget; budget != domain.Budget || !strings.EqualFold(next.Domains[id].Name, domain.Name) {
			c.domains[id].commitBudget(budget, c.now)
		}
	}
	for id := range region.ServiceID(len(previous.Services)) {
		if previous.Services[id].MinReady != next.Services[id].MinReady {
			c.endMinReady(id)
		}
		if !strings.EqualFold(previous.Services[id].Name, next.Services[id].Name) { // another service has the ID
			c.services[id] = c.newServiceState()
		}
	}
	c.recountInstances()
	c.pairOneshots(next.Versions[len(next.Versions)-2])
	c.noteReplacementHost()
	c.checkMatching(next.Versions[len(next.Versions)-2])
	c.checkIdentities(next.Versions[len(next.Versions)-2])
	return nil
}

// boundSoftDeadlines keeps the deadlines of the outgoing version, whose waivers and timers may carry over.
func (c *Checker) boundSoftDeadlines() {
	c.boundSoftClocks()
	for id := range c.services {
		isPending := func(edge manifest.Dependency) bool {
			return !edge.MachineScope && c.services[edge.Service].firstReady == clock.Never
		}
		if !slices.ContainsFunc(c.layout.Hard[id], isPending) {
			c.services[id].softDeadlineBound = c.computeSoftDeadline(region.ServiceID(id))
		}
	}
}

// recountInstances derives the counts and the draw of a new version. Agents return the grants that they
// have not launched, so no group in progress can be judged.
func (c *Checker) recountInstances() {
	draws := slices.Clone(c.layout.IdleDraw)
	c.draws, c.groupChecks = append(c.draws, draws), nil
	for id := range c.services {
		service := &c.services[id]
		service.readyCount, service.holderCounts, service.hasGroupCheck, service.readyBegin = 0, [manifest.LimitsPerService]int{}, false, c.now
		if service.everReadyCount >= c.layout.Services[id].MinReady {
			service.firstReady = min(service.firstReady, c.now)
		}
	}
	for i := range c.instances {
		id, instance, serviceID := region.InstanceID(i), &c.instances[i], c.layout.ServiceOf[i]
		service := &c.services[serviceID]
		if instance.ready && c.layout.IsDeclared(id) {
			service.readyCount++
		}
		if c.machines[c.layout.MachineOf[id]].bootTime != distantPast {
			service.firstBoot = min(service.firstBoot, c.now)
		}
		c.recountPreparation(id, draws)
		c.addToLimiters(id, +1)
		if !instance.live {
			continue
		}
		watts := c.getPolicy(id).RunWatts
		if instance.surging {
			watts = c.getPolicy(id).StartWatts
		}
		c.layout.AddDraw(draws, c.getVersion(id).Machines[c.layout.MachineOf[id]].Domain, watts)
	}
}

// getVersion returns the version under which the latest process of an instance was started.
func (c *Checker) getVersion(id region.InstanceID) *topology.Topology {
	return c.layout.FindGrantVersion(c.instances[id].planGeneration)
}

func (c *Checker) getPolicy(id region.InstanceID) *manifest.Service {
	return &c.getVersion(id).Services[c.layout.ServiceOf[id]]
}

// checkMatching requires that an unchanged placement keeps its identity, and that a moved instance has no process.
func (c *Checker) checkMatching(previous *topology.Topology) {
	next, isRelocated := c.layout, map[region.InstanceID]bool{}
	isRollback := c.protocol.controls.rollbackIndex == next.LedgerIndex
	for _, move := range slices.Concat(previous.Moves, next.Moves) {
		from, to := locateOrigin(previous, move), locateOrigin(next, move)
		if isRelocated[from] || !previous.IsDeclared(from) || next.IsDeclared(from) || !next.IsDeclared(to) {
			continue
		}
		isRelocated[from], c.instances[from].vacatedGeneration = true, next.FirstGeneration
		if c.instances[from].live {
			c.reportViolation(ruleDuplicate, "%s is moved to %s while its process is live", next.FormatInstance(from), next.Machines[next.MachineOf[to]].Name)
		}
	}
	for _, move := range slices.Concat(previous.Moves, next.Moves) {
		isRelocated[next.GetInstanceID(move.Service, move.Origin)], isRelocated[next.GetInstanceID(move.Service, move.Destination)] = true, true
	}
	for service := range region.ServiceID(len(next.Services)) {
		isRemoved, hasReturned := map[manifest.Instance]bool{}, map[region.InstanceID]bool{}
		for ordinal, placement := range next.Services[service].Instances {
			switch id := next.GetInstanceID(service, region.InstanceIndex(ordinal)); {
			case isRelocated[id]:
			case previous.IsDeclared(id) && !next.IsDeclared(id):
				isRemoved[placement] = isRemoved[placement] || !c.returnsToFormerRow(id, hasReturned) && !slices.ContainsFunc(slices.Collect(next.ListOtherPlacements(id)), next.IsDeclared)
			case !isRemoved[placement] || ordinal < len(previous.Services[service].Instances):
			case next.HasUIDs() && hasChosenIdentity(next, id):
			case next.HasUIDs() || !isRollback || !restoresDirectories(next, service, placement):
				c.reportViolation(ruleDuplicate, "%s replaces an instance with the same machine and port", next.FormatInstance(id))
			}
		}
	}
}

// locateOrigin returns the instance that stands for the origin of move in version.
func locateOrigin(version *topology.Topology, move history.Move) region.InstanceID {
	for _, other := range version.Moves {
		if other.Service == move.Service && other.Origin == move.Origin {
			return version.GetInstanceID(move.Service, other.Destination)
		}
	}
	return version.GetInstanceID(move.Service, move.Origin)
}

// versionTables is what the checks read of a plan version.
type versionTables struct {
	layout *topology.Topology
	gates  []gateCache
}

// useVersion makes the checks read version until its result is passed to restoreVersion.
func (c *Checker) useVersion(version *topology.Topology) versionTables {
	latest := versionTables{layout: c.layout}
	if version != c.layout {
		latest.gates = c.protocol.gates
		c.layout, c.protocol.gates = version, newGateCaches(version)
	}
	return latest
}

func (c *Checker) restoreVersion(latest versionTables) {
	if latest.layout != c.layout {
		c.layout, c.protocol.gates = latest.layout, latest.gates
	}
}

func (c *Checker) usesLatestVersion() bool {
	versions := c.layout.Versions
	return versions == nil || c.layout == versions[len(versions)-1]
}

// checkStart judges a start by the plan version of its grant.
func (c *Checker) checkStart(id region.InstanceID, decision clock.Instant) {
	defer c.restoreVersion(c.useVersion(c.getVersion(id)))
	if instance := &c.instances[id]; !c.layout.IsDeclared(id) || instance.generation < instance.planGeneration {
		c.reportViolation(ruleGrant, "%s started in generation %d, whose plan version does not declare it", c.layout.FormatInstance(id), instance.generation)
	} else if instance.generation < instance.vacatedGeneration {
		c.reportViolation(ruleDuplicate, "%s started in generation %d after it was moved", c.layout.FormatInstance(id), instance.generation)
	}
	c.checkSiblings(id)
	c.checkOtherPlacements(id)
	if c.layout.IsReplacement(id) && c.layout.IsDeclared(id) {
		c.checkReplacement(id)
	}
	c.checkDependencies(id, decision)
	c.checkBudgets(id)
	if c.usesLatestVersion() { // the counts of starts are kept for no other
		c.checkStartLimits(id)
		c.scheduleGroupCheck(id)
	}
}

// convertToOrdinals returns an answer with the instances named as other events name them.
func (c *Checker) convertToOrdinals(service region.ServiceID, lookup *history.Lookup) *history.Lookup {
	version := c.layout.FindActiveVersion(lookup.LedgerIndex)
	if version.Ordinals == nil && len(c.layout.ListReplacements(service)) == 0 {
		return lookup
	}
	converted := *lookup
	converted.Instances = slices.Repeat([]region.InstanceIndex{math.MaxUint32}, len(lookup.Instances))
	if int(service) >= len(version.Services) {
		return &converted
	}
	for i, index := range lookup.Instances {
		switch ordinal, number := manifest.SplitIndex(index); {
		case number > 0:
			converted.Instances[i] = region.NewReplacementOrdinal(ordinal, number)
		case int(index) >= version.CountDeclared(service):
		case version.Ordinals == nil:
			converted.Instances[i] = index
		default:
			converted.Instances[i] = version.Ordinals[service][index]
		}
	}
	return &converted
}
