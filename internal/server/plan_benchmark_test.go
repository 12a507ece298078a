package server

import (
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/server/planchange"
)

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func (r *testReplica) commitEntry(data []byte) {
	r.proposal = nil
	r.deliverEvent(consensus.Committed{Index: r.Coordinator().State().Index() + 1, Term: r.term, Data: data})
}

// newRecoveringReplica returns a leader on which the first runningCount services of the start order run.
func newRecoveringReplica(b *testing.B, compiled *plan.Plan, runningCount int) *testReplica {
	r := &testReplica{t: b, now: clock.Instant(time.Hour)}
	config := coordinator.NewConfig()
	config.MachineTimeout = time.Hour // no agent sends heartbeats
	r.Replica = NewReplica(r.now, ReplicaConfig{Node: 1, Log: r, Coordinator: config, Logger: slog.New(slog.DiscardHandler), Plan: compiled})
	r.takeOffice(consensus.LeaderChanged{Term: 2})
	var registrations, confirmations ledger.Batch
	for id := range region.MachineID(len(compiled.Machines)) {
		registrations.Registrations = append(registrations.Registrations, ledger.Registration{Machine: id, BootID: "boot", Nonce: 1})
		confirmations.Confirmations = append(confirmations.Confirmations, ledger.Confirmation{Machine: id, HeardIndex: 2})
	}
	for _, service := range compiled.Order[:runningCount] {
		for _, id := range compiled.Services[service].Instances {
			inventory := &registrations.Registrations[compiled.Instances[id].Machine].Inventory
			*inventory = append(*inventory, region.InstanceState{Grant: region.Grant{Instance: id, Generation: 1}, Phase: region.PhaseRunning})
		}
	}
	confirmations.Watermark = 2
	r.commitEntry(registrations.Encode())
	r.commitEntry(confirmations.Encode())
	return r
}

func movePlacements(declared *manifest.Manifest, ratio float64) *client.CompiledManifest {
	moved, random := *declared, rand.New(rand.NewPCG(1, 1))
	moved.Services = slices.Clone(moved.Services)
	for id := range moved.Services {
		instances := slices.Clone(moved.Services[id].Instances)
		for index := range instances {
			if random.Float64() < ratio {
				instances[index].Machine = region.MachineID(random.IntN(len(moved.Machines)))
			}
		}
		moved.Services[id].Instances = instances
	}
	bundle := requireValue(datadir.NewPlanFiles(plan.Compile(&moved), datadir.CollectLaunches(&moved)).BuildBundle())
	return &client.CompiledManifest{Plan: bundle.Plan, Launches: bundle.Launches}
}

// BenchmarkPlanChange moves 1% of the placements of the full region. pause-ms is the time from the
// commit of the activation to the proposal of the next wave. Grants go on during the other steps.
func BenchmarkPlanChange(b *testing.B) {
	declared, _, err := workload.Generate(workload.Options{})
	active := datadir.NewPlanFiles(plan.Compile(requireValue(declared, err)), datadir.CollectLaunches(declared))
	request := &client.PlanChange{Manifest: movePlacements(declared, 0.01), AllowRefused: true}
	for _, stage := range []struct {
		name    string
		divisor int
	}{{"recovering", 2}, {"serving", 1}} {
		b.Run(stage.name, func(b *testing.B) {
			for b.Loop() {
				measurePlanChange(b, newRecoveringReplica(b, active.Plan, len(active.Plan.Order)/stage.divisor), active, request)
			}
		})
	}
}

func measurePlanChange(b *testing.B, r *testReplica, active *datadir.PlanFiles, request *client.PlanChange) {
	reportTime := func(unit string, start time.Time) { b.ReportMetric(float64(time.Since(start).Milliseconds()), unit) }
	state, start := r.Coordinator().State(), time.Now()
	change := requireValue(planchange.Prepare(planchange.Base{State: state, Active: active, Cluster: &datadir.Cluster{}}, request, 1))
	reportTime("prepare-ms", start)
	b.ReportMetric(float64(len(change.Bundle)), "bundle-bytes")

	commitUntil := func(isDone func() bool) {
		for ; !isDone(); r.now = r.now.Add(time.Second) {
			r.commitEntry(r.proposal)
		}
	}
	var isDistributed, isActive bool
	r.Coordinator().ChangePlan(coordinator.PlanChange{
		Bundle: change.Bundle, Activation: change.Activation,
		OnDistributed: func() { isDistributed = true }, OnFinished: func(err error) { isActive = requireValue(true, err) },
	})
	commitUntil(func() bool { return isDistributed })
	start = time.Now()
	_, _ = state.StagedPlan().Decode() // the activation reports any error
	reportTime("decode-ms", start)

	start = time.Now()
	r.Coordinator().PrepareSuccessor(r.now)()
	reportTime("successor-ms", start)
	r.Coordinator().ActivatePlan(change.Activation.Revision)
	getProposal := func() *ledger.Batch { return requireValue(ledger.DecodeBatch(state.Plan(), r.proposal)) }
	commitUntil(func() bool { return getProposal().PlanActivation != nil })

	runtime.GC()
	formerIndex, start := state.Index(), time.Now()
	commitUntil(func() bool { return isActive && len(getProposal().Wave.Instances) > 0 })
	reportTime("pause-ms", start)
	b.ReportMetric(measureDeltaBytes(r, formerIndex), "delta-bytes")
	b.ReportMetric(measureDeltaBytes(r, 0), "view-bytes")
}

// measureDeltaBytes returns the mean size of the update for an agent whose view is at fromIndex.
func measureDeltaBytes(r *testReplica, fromIndex region.LedgerIndex) float64 {
	const machineCount = 1000
	byteCount := 0
	for machine := range region.MachineID(machineCount) {
		interest := agent.NewCore(r.now, agent.CoreConfig{Plan: r.source.view.Plan(), Machine: machine}).View().GetInterest(0)
		interest.Index, interest.HeldCount = fromIndex, len(interest.Followed)
		byteCount += proto.Size((&protocol.Update{Delta: r.source.view.BuildDelta(interest)}).Encode())
	}
	return float64(byteCount) / machineCount
}
