package server

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/hugepage"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/server/coordinator"
)

// immediateLeader commits each proposal at once.
type immediateLeader struct{ testReplica }

// commitProposal returns the size of the entry, which is 0 if there was nothing to propose.
func (r *immediateLeader) commitProposal(b testing.TB) int {
	r.now, r.proposal = r.now.Add(5*time.Millisecond), nil
	r.Flush(r.now)
	if r.proposal != nil {
		if err := r.HandleEvent(r.now, consensus.Committed{Index: r.source.CommitIndex() + 1, Term: 1, Data: r.proposal}); err != nil {
			b.Fatal(err)
		}
	}
	return len(r.proposal)
}

func (r *immediateLeader) sendReport(machine region.MachineID, states []region.InstanceState) {
	record := r.coordinator.State().GetMachine(machine)
	r.coordinator.ReceiveHeartbeat(r.now, &protocol.Heartbeat{ViewIndex: r.source.CommitIndex(), Report: ledger.Report{
		Machine: machine, Registration: record.Registration, Sequence: record.Sequence + region.Sequence(len(states)), Instances: states,
	}})
}

// grantFullRegion returns the leader of a full region in which every instance is starting.
func grantFullRegion(b *testing.B) *immediateLeader { return grantRegion(b, workload.Options{Seed: 1}) }

func grantRegion(b *testing.B, options workload.Options) *immediateLeader {
	declared, _, err := workload.Generate(options)
	if err != nil {
		b.Fatal(err)
	}
	for i := range declared.Services {
		declared.Services[i].Policy, declared.Services[i].DependsOn = manifest.NewPolicy(), nil
	}
	for i := range declared.Machines {
		declared.Machines[i].MaxStarts = 0
	}
	for i := range declared.Domains {
		declared.Domains[i].Budget *= 1000
	}
	r, compiled := &immediateLeader{testReplica{now: clock.Instant(time.Hour)}}, plan.Compile(declared)
	r.Replica = NewReplica(r.now, ReplicaConfig{Node: 1, Log: r, Coordinator: coordinator.NewConfig(), Logger: slog.New(slog.DiscardHandler), Plan: compiled})
	r.changeLeader(r.now, consensus.LeaderChanged{Term: 1, Leader: 1})
	r.commitProposal(b)
	for startCount := 0; startCount < len(compiled.Instances); r.commitProposal(b) {
		startCount, r.now = 0, r.now.Add(50*time.Millisecond)
		for id := range region.MachineID(len(compiled.Machines)) {
			r.coordinator.ReceiveRegistration(&ledger.Registration{Machine: id, Nonce: 1})
			r.sendReport(id, nil)
			startCount += r.coordinator.State().CountMachineStarts(id)
		}
	}
	return r
}

// commitReadyRecords returns the size of the entries.
func (r *immediateLeader) commitReadyRecords(b *testing.B, instances []int, machines []region.MachineID) (byteCount int) {
	const recordsPerEntry = 10_000
	states := make([][]region.InstanceState, len(r.coordinator.State().Plan().Machines))
	for chunk := range slices.Chunk(machines, recordsPerEntry) {
		for i, machine := range chunk {
			grant := region.Grant{Instance: region.InstanceID(instances[i]), Generation: 1}
			states[machine] = append(states[machine], region.InstanceState{Grant: grant, Phase: region.PhaseRunning})
			r.sendReport(machine, states[machine])
		}
		byteCount, instances = byteCount+r.commitProposal(b), instances[len(chunk):]
		for _, machine := range chunk {
			states[machine] = states[machine][:0]
		}
		if clock.Instant(r.readID) == r.now {
			r.source.advanceView(nil)
		}
	}
	return byteCount
}

// BenchmarkReadyRecords measures the leader's serial work for scattered ready records, without disk or network.
func BenchmarkReadyRecords(b *testing.B) {
	go func() { _ = hugepage.AdviseHeap(b.Context()) }()
	for _, machineCount := range []int{2000, 40_000} {
		b.Run(fmt.Sprintf("machines=%d", machineCount), func(b *testing.B) { measureReadyRecords(b, machineCount) })
	}
}

func measureReadyRecords(b *testing.B, machineCount int) {
	for range b.N {
		b.StopTimer()
		r := grantRegion(b, workload.Options{Seed: 1, Machines: machineCount, Instances: 2_100_000})
		state := r.coordinator.State()
		instances := rand.New(rand.NewPCG(1, 1)).Perm(len(state.Plan().Instances))
		machines := make([]region.MachineID, len(instances))
		for i, instance := range instances {
			machines[i] = state.Plan().Instances[instance].Machine
		}
		b.StartTimer()
		byteCount := r.commitReadyRecords(b, instances, machines)
		b.StopTimer()
		if slices.ContainsFunc(instances, func(id int) bool { return !state.ReadySet().IsReady(region.InstanceID(id)) }) {
			b.Fatal("an instance has no ready record")
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(instances)), "ns/record")
		b.ReportMetric(float64(byteCount)/float64(len(instances)), "B/record")
	}
}
