package scheduler

import (
	"math"
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// needScope selects the instances of a need: those on the machine with that ID, or one of the constants.
type needScope int64

const (
	minReadyScope needScope = math.MinInt64 + iota // any min_ready instances
	memberScope                                    // all members of the admitted set
)

type needKey struct {
	service region.ServiceID
	scope   needScope
}

// need is a set of instances that blocked starts wait for, directly or through other needs.
type need struct {
	needKey
	// candidates lack nothing but capacity. missingCount of them must start, all at once if isGroup.
	candidates   []region.InstanceID
	missingCount int
	isGroup      bool
	isAdmitted   bool // some of them fit without a victim
	// These three describe its starts that are not blocked.
	timelyCount int
	isUnderway  bool // enough are on time, or one is about to be granted
	hungCount   int
	// isProgressing means that a start is on time or will be granted, for this need or for one that it waits for.
	isProgressing bool
	parents       []*need
	waiters       []*blockedStart
}

// blockedStart is a start that has lost a hard dependency or its quorum.
type blockedStart struct {
	instance     region.InstanceID
	isRecovering bool // one of its needs is progressing
	isVictim     bool
}

// needGraph is what the blocked starts wait for at one moment.
type needGraph struct {
	*Scheduler
	now       clock.Instant
	blockages *ledger.BlockageCache
	starts    []*blockedStart
	needs     []*need // in the order of their discovery
	byKey     map[needKey]*need
	stepCount int
	// scannedCount is the part of stepCount that addPrecedingNeeds took.
	scannedCount int
}

func (s *Scheduler) buildNeedGraph(now clock.Instant, blockages *ledger.BlockageCache, blocked []region.InstanceID) *needGraph {
	g := &needGraph{Scheduler: s, now: now, blockages: blockages, byKey: map[needKey]*need{}}
	for _, id := range blocked {
		start := &blockedStart{instance: id}
		g.starts = append(g.starts, start)
		for _, awaited := range g.listAwaitedNeeds(id) {
			awaited.waiters = append(awaited.waiters, start)
		}
	}
	for index := 0; index < len(g.needs); index++ {
		g.expandNeed(g.needs[index])
	}
	return g
}

func (g *needGraph) getNeed(service region.ServiceID, scope needScope) *need {
	key := needKey{service, scope}
	if g.byKey[key] == nil {
		g.byKey[key] = &need{needKey: key}
		g.needs = append(g.needs, g.byKey[key])
	}
	return g.byKey[key]
}

// listAwaitedNeeds returns the hard dependencies that an instance lacks, and the members that its start waits for.
func (g *needGraph) listAwaitedNeeds(id region.InstanceID) (awaited []*need) {
	placement := g.state.GetPlacement(id)
	for _, edgeID := range g.plan.Services[placement.Service].Dependencies {
		if edge := g.plan.Edges[edgeID]; g.blockages.IsEdgeLost(edge, placement.Machine) {
			awaited = append(awaited, g.getNeed(edge.To, getScope(edge, placement.Machine)))
		}
	}
	if g.state.GetInstance(id).Phase == region.PhaseStarting && g.state.CountMissingMembers(placement.Service) > 0 {
		awaited = append(awaited, g.getNeed(placement.Service, minReadyScope))
	}
	if len(awaited) == 0 && g.blockages.MayAwaitMember(id) {
		awaited = append(awaited, g.getNeed(placement.Service, memberScope))
	}
	return awaited
}

func getScope(edge plan.Edge, machine region.MachineID) needScope {
	if edge.MachineScope {
		return needScope(machine)
	}
	return minReadyScope
}

func (n *need) addChildren(children ...*need) {
	for _, child := range children {
		if len(child.parents) == 0 || child.parents[len(child.parents)-1] != n {
			child.parents = append(child.parents, n)
		}
	}
}

func (g *needGraph) listMembers(n *need) (members []region.InstanceID, requiredCount int) {
	switch service := &g.plan.Services[n.service]; n.scope {
	case minReadyScope:
		return service.Instances, g.state.GetMinReady(n.service)
	case memberScope:
		members = slices.DeleteFunc(slices.Clone(service.Instances), g.IsLeftOut)
	default:
		members = g.plan.ListLocalInstances(region.MachineID(n.scope), n.service)
	}
	return members, len(members)
}

// expandNeed finds the candidates of a need, and the needs that its other instances wait for.
func (g *needGraph) expandNeed(n *need) {
	missingMemberCount := g.state.CountMissingMembers(n.service)
	n.isGroup = missingMemberCount > 0
	if n.isGroup && n.scope != minReadyScope {
		n.addChildren(g.getNeed(n.service, minReadyScope))
		return
	}
	members, missingCount := g.listMembers(n)
	g.stepCount += len(members)
	var idle []region.InstanceID
	for _, id := range members {
		switch tracked := &g.instances[id]; {
		case !tracked.isConfirmed:
		case tracked.phase.IsReady():
			missingCount--
		case g.blockages.IsBlocked(id):
			missingCount--
			n.addChildren(g.listAwaitedNeeds(id)...)
		case tracked.isTimely():
			missingCount--
			n.timelyCount++
		case tracked.isOverdue:
			n.hungCount++
		case tracked.phase != region.PhaseIdle:
			n.addChildren(g.listAwaitedNeeds(id)...)
		case g.IsLeftOut(id) || g.isAbandoned(id):
		case g.awaitsLedger(id):
			n.isUnderway = true
		case !g.lacksOnlyCapacity(id):
			n.addChildren(g.listAwaitedNeeds(id)...)
		default:
			idle = append(idle, id)
		}
	}
	n.missingCount = missingCount
	if n.isGroup {
		n.missingCount = missingMemberCount
	}
	var replacements []region.InstanceID
	if n.scope == minReadyScope {
		replacements = g.addReplacements(n)
	}
	g.addCandidates(n, idle)
	n.candidates = append(replacements, n.candidates...)
	n.isUnderway = n.isUnderway || n.timelyCount >= g.computeConcurrency(n)
}

// maxRestartRounds bounds how often the restarts of a large service reuse the same room, one round after another.
const maxRestartRounds = 8

// computeConcurrency returns how many candidates of a need must fit at once, groups apart.
func (g *needGraph) computeConcurrency(n *need) int {
	count := min((n.missingCount+maxRestartRounds-1)/maxRestartRounds, len(n.candidates))
	for count > 1 && isAboveServiceLimits(g.state, n.service, count) {
		count--
	}
	if n.isGroup || n.scope == memberScope {
		return 1
	}
	return max(1, count)
}

// addCandidates adds the instances that the start order does not postpone.
func (g *needGraph) addCandidates(n *need, idle []region.InstanceID) {
	idleCount := len(idle)
	n.candidates = g.sortByFailures(slices.DeleteFunc(idle, func(id region.InstanceID) bool { return !g.isAdmitted(id) }))
	if len(n.candidates) < idleCount && g.scannedCount < maxSelectionSteps && (n.isGroup || len(n.candidates) < n.missingCount) {
		g.addPrecedingNeeds(n)
	}
}

// awaitsLedger reports whether an idle instance on a confirmed machine can only be judged after the next
// generation or watermark, which takes seconds at most. A crash loop is there too often to count.
func (s *trackedState) awaitsLedger(id region.InstanceID) bool {
	reason := s.state.CheckStart(id).Reason
	return (reason == ledger.ReasonGeneration || reason == ledger.ReasonMachine) && !s.instances[id].isFailing
}

// lacksOnlyCapacity takes an idle instance. It ignores a backoff, which ends by itself.
func (s *trackedState) lacksOnlyCapacity(id region.InstanceID) bool {
	reason := s.state.CheckStart(id).Reason
	return s.services[s.plan.GetServiceID(id)].isGateOpen && (reason == ledger.ReasonNone || reason.IsCapacity())
}

// addPrecedingNeeds adds the services for which the start order may postpone an instance.
func (g *needGraph) addPrecedingNeeds(n *need) {
	isPreceding := func(id region.InstanceID) bool {
		return g.instances[id].isIdle() && g.isAdmitted(id) && g.isInTightDomain(g.plan.Instances[id].Machine)
	}
	for _, service := range g.plan.Order {
		if g.services[service].idleCount > 0 && slices.ContainsFunc(g.plan.Services[service].Instances, isPreceding) {
			n.addChildren(g.getNeed(service, memberScope))
		}
	}
	g.stepCount += len(g.plan.Instances)
	g.scannedCount += len(g.plan.Instances)
}
