package coordinator

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

const (
	// MaxFenceQueries bounds the fence agents that run at once on a ledger node. Each is an interpreter.
	MaxFenceQueries = 32
	// fenceQueryInterval is the time from an answer other than off to the next query of that target, before Speed.
	fenceQueryInterval = time.Minute
	// searchTimeout is how long lost machines keep their power after the first query, or the last answer of off.
	searchTimeout = 30 * time.Second
	// evidenceInterval spaces the reviews, which visit every machine, and gathers the readings into few entries.
	evidenceInterval = time.Second
)

// FenceQuery asks for one run of the fence agent, which must begin after TakeFenceQueries has returned it.
type FenceQuery struct {
	ledger.OffReading
	Revision plan.Revision // of the plan whose fence_options apply
}

// evidence is the leader's search for proof that lost machines are off (journal/power-evidence.md).
type evidence struct {
	reviewTime clock.Instant
	// isFeedJudged says that no confirmation has changed since the shared feeds were judged, for judgedLostCount lost machines.
	isFeedJudged    bool
	judgedLostCount int

	due          []target.Target
	queryTimes   map[target.Target]clock.Instant // the earliest next query; clock.Never while one runs
	runningCount int
	answered     []FenceQuery // those that have read off
	// searchEndTime is when the fence agent is taken to free nothing more.
	searchEndTime clock.Instant
}

func (c *Coordinator) getEvidenceDeadline() clock.Instant {
	if c.scheduler == nil || c.scheduler.CountLostMachines() == 0 || c.state.IsStandby() {
		return clock.Never
	}
	return c.evidence.reviewTime
}

func (c *Coordinator) fillEvidence(now clock.Instant, batch *ledger.Batch) {
	if now < c.getEvidenceDeadline() {
		return
	}
	e := &c.evidence
	for _, query := range e.answered {
		if query.Revision == c.state.Plan().Revision {
			batch.PowerEvidence.OffReadings = append(batch.PowerEvidence.OffReadings, query.OffReading)
		}
	}
	e.reviewTime, e.due = now.Add(evidenceInterval), c.listDueQueries(now)
	isFirstQueryDue := len(e.due) > 0 && e.queryTimes[e.due[0]] == 0
	if len(e.answered) > 0 || isFirstQueryDue && e.runningCount == 0 {
		e.searchEndTime = now.Add(searchTimeout)
	}
	if now < e.searchEndTime && (isFirstQueryDue || e.runningCount+len(e.answered) > 0) {
		c.scheduler.PostponeYield(now)
	}
	e.answered = nil
	if lostCount := c.scheduler.CountLostMachines(); !e.isFeedJudged || lostCount != e.judgedLostCount {
		e.isFeedJudged, e.judgedLostCount, batch.PowerEvidence.FeedOutages = true, lostCount, c.listFeedOutages()
	}
}

// listFeedOutages returns the domains whose shared feed frees machines, all of which are lost.
func (c *Coordinator) listFeedOutages() (domains []region.DomainID) {
	compiled := c.state.Plan()
	isJudged := make([]bool, len(compiled.Domains))
	isNotLost := func(id region.MachineID) bool { return !c.scheduler.IsMachineLost(id) }
	for id := range c.scheduler.ListLostMachines() {
		if machine := c.state.GetMachine(id); machine.IsFenced || machine.IsUnpowered {
			continue
		}
		for _, domain := range slices.Backward(compiled.GetDomainPath(id)) {
			if !isJudged[domain] {
				isJudged[domain] = true
				if machines := c.state.ListUnpoweredMachines(domain); len(machines) > 0 && !slices.ContainsFunc(machines, isNotLost) {
					domains = append(domains, domain)
				}
			}
			if slices.Contains(domains, domain) {
				break
			}
		}
	}
	return domains
}

// listDueQueries puts domains first, since a dark one has no power for its machines' controllers, and then the
// targets that have waited longest, so that slow answers starve none.
func (c *Coordinator) listDueQueries(now clock.Instant) []target.Target {
	compiled := c.state.Plan()
	var domains, machines []target.Target
	var isSkipped []bool // by domain: it has a machine that is not lost, or has been listed
	for id := range c.scheduler.ListLostMachines() {
		path := compiled.GetDomainPath(id)
		hasDomainQuery := slices.ContainsFunc(path, func(domain region.DomainID) bool { return compiled.Domains[domain].IsQueryable })
		if !hasDomainQuery && !compiled.Machines[id].IsQueryable || !c.scheduler.IsFenceNeeded(id) {
			continue
		}
		if compiled.Machines[id].IsQueryable {
			machines = append(machines, target.Target{Kind: target.Machine, ID: uint32(id)})
		}
		if hasDomainQuery && isSkipped == nil {
			isSkipped = c.findLiveDomains()
		}
		for _, domain := range path {
			if compiled.Domains[domain].IsQueryable && !isSkipped[domain] {
				isSkipped[domain], domains = true, append(domains, target.Target{Kind: target.Domain, ID: uint32(domain)})
			}
		}
	}
	queryTimes := c.evidence.queryTimes
	due := slices.DeleteFunc(append(domains, machines...), func(listed target.Target) bool { return now < queryTimes[listed] })
	slices.SortStableFunc(due, func(a, b target.Target) int { return int(queryTimes[a].Sub(queryTimes[b])) })
	return due
}

// findLiveDomains returns, by domain, whether it has a machine that is not lost.
func (c *Coordinator) findLiveDomains() []bool {
	compiled := c.state.Plan()
	isLive := make([]bool, len(compiled.Domains))
	for id := range region.MachineID(len(compiled.Machines)) {
		if !c.scheduler.IsMachineLost(id) && !compiled.Machines[id].IsRemoved {
			for _, domain := range compiled.GetDomainPath(id) {
				isLive[domain] = true
			}
		}
	}
	return isLive
}

// TakeFenceQueries returns the queries to begin now. Call it after ProposeBatch. Each needs one call of ReceiveFenceAnswer.
func (c *Coordinator) TakeFenceQueries() (queries []FenceQuery) {
	e := &c.evidence
	for ; c.IsLeading() && len(e.due) > 0 && e.runningCount < MaxFenceQueries; e.due = e.due[1:] {
		if next := e.due[0]; next.Kind != target.Machine || !c.state.GetMachine(region.MachineID(next.ID)).IsFenced {
			e.runningCount, e.queryTimes[next] = e.runningCount+1, clock.Never
			queries = append(queries, FenceQuery{ledger.OffReading{Target: next, ObservedIndex: c.state.Index()}, c.state.Plan().Revision})
		}
	}
	return queries
}

// ReceiveFenceAnswer takes the result of a query. An answer may be arbitrarily late: the ledger refuses it if the machine
// has been heard since.
func (c *Coordinator) ReceiveFenceAnswer(now clock.Instant, query FenceQuery, isOff bool) {
	e := &c.evidence
	e.runningCount--
	e.queryTimes[query.Target] = now.Add(max(2*evidenceInterval, c.config.Scheduler.Speed.ToClock(fenceQueryInterval)))
	if isOff && c.isLeader {
		e.answered = append(e.answered, query)
	}
}
