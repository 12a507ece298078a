package server

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

// BenchmarkSuspensionDelta measures what the suspension of some machines of a full, serving region costs one relay and one agent.
// "watch" is the agent's further time if a client then asks for every service that it follows.
func BenchmarkSuspensionDelta(b *testing.B) {
	declared, _, err := workload.Generate(workload.Options{Seed: 1})
	compiled := plan.Compile(requireValue(declared, err))
	set, agentPlan := readyset.NewSet(compiled), requireValue(plan.DecodeForMachine(compiled.Encode(), 1000))
	machines := column.Map(rand.New(rand.NewPCG(1, 1)).Perm(len(compiled.Machines)), func(id int) region.MachineID { return region.MachineID(id) })
	for id := range region.InstanceID(len(compiled.Instances)) {
		set.SetRecorded(id, true)
		set.SetConfirmed(compiled.Instances[id].Machine, true)
	}
	for _, machineCount := range []int{1, 100, 2000, len(machines)} {
		b.Run(fmt.Sprint(machineCount), func(b *testing.B) {
			node, relay := readyset.NewMirror(set, 1), readyset.NewSourceView(compiled)
			view := agent.NewCore(0, agent.CoreConfig{Plan: agentPlan, Machine: 1000}).View()
			totals := map[string]float64{}
			measureTime := func(name string, run func()) {
				startTime := time.Now()
				run()
				totals["µs/"+name] += float64(time.Since(startTime).Nanoseconds()) / 1e3
			}
			sendDelta := func(name string, source, subscriber *readyset.View) {
				var encoded []byte
				measureTime("to-"+name, func() {
					shared := &protocol.SharedDelta{Delta: source.BuildDelta(subscriber.GetInterest(0)), IsPacked: subscriber == relay}
					encoded = requireValue(proto.Marshal((&protocol.Update{SharedDelta: shared}).Encode()))
				})
				totals["B/"+name] += float64(len(encoded))
				measureTime(name, func() {
					var message lumenpb.FeedUpdate
					requireValue(0, proto.Unmarshal(encoded, &message))
					requireValue(0, subscriber.Apply(&requireValue(protocol.DecodeUpdate(&message)).Delta))
				})
			}
			changeMachines := func(isConfirmed bool) {
				for _, id := range machines[:machineCount] {
					set.SetConfirmed(id, isConfirmed)
				}
				measureTime("mirror", func() { node.Mirror(set, node.Index()+1, nil, machines[:machineCount]) })
				sendDelta("relay", node, relay)
				sendDelta("agent", relay, view)
				measureTime("watch", func() {
					for _, service := range view.GetInterest(0).Followed {
						if actual, expected := view.CountReady(service), set.CountReady(service); actual != expected {
							b.Fatalf("CountReady(%d) = %d, expected %d", service, actual, expected)
						}
					}
				})
			}
			changeMachines(true)
			clear(totals)
			for b.Loop() {
				changeMachines(false)
				changeMachines(true)
			}
			for unit, total := range totals {
				b.ReportMetric(total/float64(2*b.N), unit)
			}
			followedCount := 0
			for _, service := range view.GetInterest(0).Followed {
				followedCount += compiled.CountServiceInstances(service)
			}
			b.ReportMetric(float64(followedCount), "followed-instances")
		})
	}
}
