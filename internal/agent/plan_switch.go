package agent

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
)

// When a plan changes a relay group, the old relay first gets time to tell its agents of the
// activation, and the new one to listen.
const (
	relayRestartDelay = 100 * time.Millisecond
	reconnectDelay    = 300 * time.Millisecond
)

// planSwitch holds the plans that the agent has loaded. Only the goroutine that drives the core changes it.
type planSwitch struct {
	active, next atomic.Pointer[datadir.PlanFiles] // active is that of the view
	nextSpecs    map[region.InstanceID]supervisor.Spec
	// incomplete is the plan of the fetch in progress. The relay serves it while the machine waits for its own launch fields.
	incomplete atomic.Pointer[datadir.PlanFiles]
	difference atomic.Pointer[planDifference] // that of incomplete or next, if it came as one
	upstream   atomic.Int32                   // the feed.UpstreamIndex in use

	needed      plan.Revision // of next, or of the fetch in progress
	cancelFetch context.CancelFunc
	fetched     chan fetchedPlan // nil without a fetch
	fetches     sync.WaitGroup
	fetchMutex  sync.Mutex // keeps a canceled fetch from overwriting the staged file of a later one

	disk  diskQueue
	store datadir.PlanStore // only operations of disk use it
}

// planDifference is the bytediff that leads to a plan from the one before.
type planDifference struct {
	revision plan.Revision
	content  []byte
}

func (s *planSwitch) findDifference(revision plan.Revision) []byte {
	if difference := s.difference.Load(); difference != nil && difference.revision == revision {
		return difference.content
	}
	return nil
}

type fetchedPlan struct {
	files *datadir.PlanFiles
	specs map[region.InstanceID]supervisor.Spec
}

func (s *planSwitch) discardNext() {
	if s.cancelFetch != nil {
		s.cancelFetch()
	}
	s.needed, s.cancelFetch, s.fetched, s.nextSpecs = plan.Revision{}, nil, nil, nil
	s.next.Store(nil)
	s.difference.Store(nil)
}

func (s *planSwitch) close() {
	s.discardNext()
	s.fetches.Wait()
	s.disk.addAndWait(func() {})
}

func (p *process) setActiveFiles(files *datadir.PlanFiles) {
	p.plans.active.Store(files)
	p.directory.Credentials.RevokeMachines(files.Plan.RefusesAgent)
	transport.ReservePorts(files.Plan.ListHostedPorts(p.machine))
}

// followPlans must be called between each input of the core and its Flush.
func (p *process) followPlans(ctx context.Context, core *Core, runner supervisor.Runner) {
	s := &p.plans
	s.upstream.Store(int32(core.subscription.GetUpstream()))
	if core.View().Plan() != s.active.Load().Plan {
		p.activateNextPlan(runner)
		p.offerPlans(core)
	}
	switch revision, isNeeded := core.GetNeededPlan(); {
	case isNeeded && revision != s.needed:
		s.discardNext()
		p.offerPlans(core)
		p.startFetch(ctx, revision)
	case !isNeeded && s.cancelFetch != nil:
		s.discardNext()
		p.offerPlans(core)
	}
	if s.fetched != nil {
		p.usesRelay.Store(core.subscription.UsesRelay())
	}
}

func (p *process) activateNextPlan(runner supervisor.Runner) {
	files := p.plans.next.Load()
	revision := files.Plan.Revision
	p.plans.disk.add(func() {
		if err := p.plans.store.ActivatePlan(revision); err != nil {
			p.Logger.Warn("plan not stored", "error", err)
		}
	})
	p.replacements.forgetReclaimed(p.plans.active.Load().Plan, files.Plan)
	p.setActiveFiles(files)
	runner.SetSpecs(p.replacements.addSpecs(p.plans.nextSpecs))
	p.plans.discardNext()
	p.Logger.Info("plan changed", "plan_version", revision.Version())
	// By then the relay has dropped the old plan too.
	time.AfterFunc(time.Second, p.releaseMemory)
}

// startFetch ignores the end of ctx, so that the fetch survives a change of the upstreams.
func (p *process) startFetch(ctx context.Context, revision plan.Revision) {
	s, active, fetched := &p.plans, p.plans.active.Load(), make(chan fetchedPlan, 1)
	ctx, s.cancelFetch = context.WithCancel(context.WithoutCancel(ctx))
	s.needed, s.fetched = revision, fetched
	p.usesRelay.Store(true)
	s.fetches.Go(func() {
		s.fetchMutex.Lock()
		defer s.fetchMutex.Unlock()
		defer p.releaseMemory()
		defer s.incomplete.Store(nil)
		files, err := p.fetchSuccessor(ctx, active, revision)
		if err != nil {
			return // it was canceled
		}
		// Without the file the agent fetches the plan again after a restart.
		s.disk.addAndWait(func() {
			if err := p.stagePlan(active.Plan.Revision, files); err != nil {
				p.Logger.Warn("plan not stored", "error", err)
			}
		})
		fetched <- fetchedPlan{files, p.buildSpecs(files)}
	})
}

func (p *process) acceptFetchedPlan(core *Core, fetched fetchedPlan) {
	p.plans.next.Store(fetched.files)
	p.plans.nextSpecs, p.plans.fetched = fetched.specs, nil
	p.offerPlans(core)
}

func (p *process) offerPlans(core *Core) {
	p.store.Update(func() { core.OfferPlans(p.listLoadedPlans()...) })
	p.hasPlans.Raise()
}

func (p *process) listLoadedPlans() []*plan.Plan {
	// In this order a plan that is being activated is seen at least once.
	next, active := p.plans.next.Load(), p.plans.active.Load()
	if next == nil {
		return []*plan.Plan{active.Plan}
	}
	return []*plan.Plan{active.Plan, next.Plan}
}

// routeWatch notices that the active plan gives the machine another relay group.
type routeWatch struct {
	plan    *plan.Plan       // one with the group that is in use
	expired <-chan time.Time // nil until the group changes
}

func (p *process) checkRoutes(core *Core, watch *routeWatch) {
	switch current := core.GetRoutingPlan(); {
	case current == watch.plan || watch.expired != nil:
	case current.HasRelayGroupOf(watch.plan, p.machine):
		watch.plan = current
	case slices.Contains(current.GetRelayGroup(p.machine).Candidates, p.machine):
		watch.expired = time.After(relayRestartDelay)
	default:
		watch.expired = time.After(reconnectDelay)
	}
}
