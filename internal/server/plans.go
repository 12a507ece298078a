package server

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/feed/link"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
)

// planState is what the node serves without the replica's lock. It is immutable.
type planState struct {
	plan           *plan.Plan
	active, staged storedFiles
	isCandidate    map[netip.Addr]bool
}

// storedFiles decodes a plan of the ledger on first use. Without stored it is the plan of lumen init.
type storedFiles struct {
	stored *ledger.StoredPlan
	load   func() (*datadir.PlanFiles, error)
}

// planPublisher makes the ledger's plans available without the replica's lock: to this node, to agents, and on disk.
type planPublisher struct {
	*process
	hasPlanChanged link.Signal
	diagnoses      *diagnosisCache // would keep a former plan in memory
}

func (p *planPublisher) wrapStoredPlan(stored *ledger.StoredPlan, previous *planState) storedFiles {
	switch stored {
	case nil:
		return storedFiles{load: func() (*datadir.PlanFiles, error) { return p.initial.loadFiles(), nil }}
	case previous.active.stored:
		return previous.active
	case previous.staged.stored:
		return previous.staged
	}
	load := sync.OnceValues(func() (*datadir.PlanFiles, error) {
		return datadir.LoadPlanFiles(stored.GetBundle(), stored.Decode)
	})
	go func() { _, _ = load() }() // so that the activation does not decode under the replica's lock
	return storedFiles{stored, load}
}

func (p *planPublisher) followPlans(state *ledger.State) {
	previous := p.plans.Load()
	if previous != nil && previous.active.stored == state.AppliedPlan() && previous.staged.stored == state.StagedPlan() {
		return
	}
	compiled, isCandidate := state.Plan(), map[netip.Addr]bool{}
	for machine := range region.MachineID(len(compiled.Machines)) {
		if group := compiled.GetRelayGroup(machine); group.Machines[0] == machine {
			for _, candidate := range group.Candidates {
				isCandidate[compiled.Machines[candidate].Address] = true
			}
		}
	}
	p.plans.Store(&planState{compiled, p.wrapStoredPlan(state.AppliedPlan(), previous), p.wrapStoredPlan(state.StagedPlan(), previous), isCandidate})
	p.hasPlanChanged.Raise()
}

// publishPlans revokes the removed machines of each active plan, and stores a copy of it for lumen recover.
func (p *planPublisher) publishPlans(ctx context.Context) error {
	// A node that replays its log, or has lost it, must not replace a newer copy.
	written, _ := p.directory.ReadAppliedPlan()
	for newest := written.Revision; ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-p.hasPlanChanged:
		}
		current := p.plans.Load()
		p.directory.Credentials.RevokeMachines(current.plan.RefusesAgent)
		p.reserveLocalPorts(current.plan)
		if stored := current.active.stored; stored != nil && stored.Revision.IsNewerThan(newest) {
			newest = stored.Revision
			if err := p.directory.WriteActivePlan(stored.GetBundle()); err != nil {
				p.Logger.Warn("the copy of the plan for lumen recover was not stored", "plan_version", newest.Version(), "error", err)
			}
			go releaseFormerPlan(p.diagnoses)
		}
	}
}

// serveFile is the node's link.FileSource. Any node may answer: a revision names one plan.
func (p *planPublisher) serveFile(ctx context.Context, request *lumenpb.FetchRequest) ([]byte, error) {
	current, revision := p.plans.Load(), plan.DecodeRevision(request.Revision)
	machine, err := link.GetCallingMachine(ctx, len(current.plan.Machines))
	if err != nil {
		return nil, err
	}
	source := current.active
	if staged := current.staged.stored; staged != nil && staged.Revision == revision {
		source = current.staged
	} else if !request.IsForActivePlan && current.plan.Revision != revision {
		return nil, fmt.Errorf("plan %s is neither active nor staged on this node", revision)
	}
	switch {
	case request.File == lumenpb.FetchRequest_PLAN && source.stored == nil:
		return p.initial.files.EncodedPlan, nil
	case request.File == lumenpb.FetchRequest_PLAN:
		return source.stored.GetBundle().Plan, nil
	case request.File == lumenpb.FetchRequest_PLAN_DIFFERENCE && source.stored == nil:
		return nil, nil
	case request.File == lumenpb.FetchRequest_PLAN_DIFFERENCE:
		return source.stored.GetDifference(), nil
	}
	files, err := source.load()
	if err != nil {
		return nil, err
	}
	if request.File == lumenpb.FetchRequest_REPLACEMENT_LAUNCHES {
		var replacements []region.InstanceID
		p.withReplica(func(_ clock.Instant, replica *Replica) {
			replacements = slices.Clone(replica.Coordinator().State().ListHostedReplacements(machine))
		})
		// A plan that was activated meanwhile may have added the original.
		return files.EncodeReplacementLaunches(slices.DeleteFunc(replacements, func(id region.InstanceID) bool { return !files.Plan.CanRunOn(id, machine) }))
	}
	bundle, err := files.BuildMachineBundle(machine)
	return bundle.Launches, err
}

// reserveLocalPorts keeps this node's connections off the ports of the machines that share its host.
func (p *planPublisher) reserveLocalPorts(compiled *plan.Plan) {
	isLocal := map[netip.Addr]bool{p.self.AgentEndpoint.Addr(): true}
	addresses, _ := net.InterfaceAddrs() // Without them, the node's own address still counts.
	for _, address := range addresses {
		if prefix, err := netip.ParsePrefix(address.String()); err == nil {
			isLocal[prefix.Addr()] = true
		}
	}
	for machine := range region.MachineID(len(compiled.Machines)) {
		if isLocal[compiled.Machines[machine].Address] {
			transport.ReservePorts(compiled.ListHostedPorts(machine))
		}
	}
}
