package agent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/feed/link"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
)

// relayFetchTimeout is how long an agent asks only its relay candidates for a plan. They get it from the
// ledger nodes, whose load therefore grows with the groups and not with the machines.
const relayFetchTimeout = 8 * time.Second

// A relay tells its agents of a plan before it has fetched it, and delays its replies until it has. The timeout is below that of link.FetchFile.
const planArrivalTimeout, planArrivalPollInterval = time.Second, 10 * time.Millisecond

// fetchSuccessor returns the files of a later plan than active.
func (p *process) fetchSuccessor(ctx context.Context, active *datadir.PlanFiles, revision plan.Revision) (*datadir.PlanFiles, error) {
	if err := p.Plans.awaitTurn(ctx); err != nil {
		return nil, err
	}
	var files datadir.PlanFiles
	err := p.fetchFromAny(ctx, p.selectPlanSources(active.Plan), func(source link.Upstream) (err error) {
		fetch := func() (datadir.PlanFiles, error) { return p.fetchPlan(ctx, source, active, revision) }
		if p.Plans != nil {
			files, err = p.Plans.findOrFetch(ctx, revision, fetch)
		} else {
			files, err = fetch()
		}
		if err != nil {
			return err
		}
		return files.Plan.CheckDescent(active.Plan, p.machine)
	})
	if err != nil {
		return nil, err
	}
	p.plans.incomplete.Store(new(files))
	files.Launches = (datadir.Launches{})
	if p.needsLaunches(active, files.Plan) {
		if p.Plans == nil { // those take turns
			clock.Sleep(ctx, rand.N(files.Plan.ComputeFetchWindow(active.Plan, len(p.getLedgerNodes().upstreams))+1))
		}
		err = p.fetchFromAny(ctx, p.listNodesInRandomOrder, func(node link.Upstream) error {
			_, err := p.fetchLaunches(ctx, node, &files)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	// The rest is unchanged, or belongs to removed instances, which may still need their probe or stop_command.
	for _, id := range files.Plan.ListHostedInstances(p.machine) {
		service := files.Plan.GetServiceID(id)
		_, isFetched := files.Launches[service]
		if launch, isKnown := active.Launches[service]; isKnown && !isFetched && active.Plan.HasService(service, files.Plan.Services[service].Name) {
			files.Launches[service] = launch
		}
	}
	return &files, nil
}

func (p *process) selectPlanSources(active *plan.Plan) func() []link.Upstream {
	relays, startTime := p.listRelays(active), time.Now()
	if p.Plans != nil || len(relays) == 0 || slices.Contains(active.GetRelayGroup(p.machine).Candidates, p.machine) {
		return p.listNodesInRandomOrder
	}
	return func() []link.Upstream {
		if time.Since(startTime) < relayFetchTimeout && p.usesRelay.Load() {
			return orderRelays(relays, int(p.plans.upstream.Load()))
		}
		return slices.Concat(p.listNodesInRandomOrder(), relays)
	}
}

// orderRelays begins with the relay in use, if that is one of them. Any other may be dead, and would delay the change by a timeout.
func orderRelays(relays []link.Upstream, usedIndex int) []link.Upstream {
	first := max(0, usedIndex) % len(relays)
	return slices.Concat(relays[first:], relays[:first])
}

func (p *process) fetchPlan(ctx context.Context, source link.Upstream, active *datadir.PlanFiles, revision plan.Revision) (files datadir.PlanFiles, err error) {
	encoded, err := p.fetchEncodedPlan(ctx, source, active, revision)
	if err == nil {
		files, err = p.decodePlan(encoded, active)
	}
	if err == nil && files.Plan.Revision != revision {
		err = fmt.Errorf("got plan %s, expected %s", files.Plan.Revision, revision)
	}
	return files, err
}

// fetchEncodedPlan asks for the whole plan only if no difference leads to it from active.
func (p *process) fetchEncodedPlan(ctx context.Context, source link.Upstream, active *datadir.PlanFiles, revision plan.Revision) ([]byte, error) {
	if revision.Follows(active.Plan.Revision) && active.EncodedPlan != nil {
		difference, err := link.FetchFile(ctx, source, &lumenpb.FetchRequest{File: lumenpb.FetchRequest_PLAN_DIFFERENCE, Revision: revision.Encode()})
		if err != nil {
			return nil, err
		}
		encoded, err := plan.ApplyDifference(active.EncodedPlan, difference)
		if err == nil {
			p.plans.difference.Store(&planDifference{revision, difference})
			return encoded, nil
		}
	}
	return link.FetchFile(ctx, source, &lumenpb.FetchRequest{Revision: revision.Encode()})
}

func (p *process) needsLaunches(active *datadir.PlanFiles, next *plan.Plan) bool {
	for _, id := range next.Machines[p.machine].Instances {
		service := next.GetInstance(id).Service
		if int(service) >= len(active.Plan.Services) || len(active.Plan.ListLocalInstances(p.machine, service)) == 0 ||
			active.Plan.Services[service].LaunchChangeCount != next.Services[service].LaunchChangeCount || next.IsOfLaterEpoch(active.Plan) {
			return true
		}
	}
	return false
}

func (p *process) stagePlan(base plan.Revision, files *datadir.PlanFiles) error {
	bundle, err := files.BuildBundle()
	if err != nil {
		return err
	}
	if p.Plans != nil {
		bundle.Plan = nil
	}
	return p.plans.store.StagePlan(bundle, base, p.plans.findDifference(bundle.Revision))
}

// servePlan is the link.FileSource of the machine's relay. Launch fields never pass through a relay.
func (p *process) servePlan(ctx context.Context, request *lumenpb.FetchRequest) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, planArrivalTimeout)
	defer cancel()
	revision, isDifference := plan.DecodeRevision(request.Revision), request.File == lumenpb.FetchRequest_PLAN_DIFFERENCE
	for isDifference || request.File == lumenpb.FetchRequest_PLAN {
		encoded, difference := p.plans.findEncodedPlan(revision), p.plans.findDifference(revision)
		switch {
		case isDifference && (encoded != nil || difference != nil):
			return difference, nil
		case encoded != nil:
			return encoded, nil
		}
		isWaiting := revision.IsNewerThan(p.plans.active.Load().Plan.Revision) && clock.Sleep(ctx, planArrivalPollInterval)
		if !isWaiting {
			break
		}
	}
	return nil, fmt.Errorf("this relay does not serve the file %s of plan %s", request.File, revision)
}

func (s *planSwitch) findEncodedPlan(revision plan.Revision) []byte {
	for _, files := range []*datadir.PlanFiles{s.incomplete.Load(), s.next.Load(), s.active.Load()} {
		if files != nil && files.Plan.Revision == revision {
			return files.EncodedPlan
		}
	}
	return nil
}
