package formattest

import (
	"bytes"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/agent/relay"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server"
	"lumen.example/lumen.git/internal/server/coordinator"
)

func readFixtureLog(t testing.TB) (*plan.Plan, consensus.StoredLog) {
	compiled, planErr := plan.Decode(readFile(t, currentFixture, nodeDirectory, datadir.PlanFile))
	logs, logErr := consensus.ReadStoredLogs(filepath.Join(currentFixture, nodeDirectory, datadir.RaftDirectory))
	requireNoError(t, errors.Join(planErr, logErr))
	return compiled, logs[0]
}

// checkSnapshot requires that state survives a restart.
func checkSnapshot(t *testing.T, initial *plan.Plan, state *ledger.State) {
	expected := state.CaptureSnapshot().Encode()
	restored, err := ledger.RestoreState(initial, expected)
	requireNoError(t, err)
	if !bytes.Equal(restored.CaptureSnapshot().Encode(), expected) {
		t.Fatal("the restored state has another snapshot")
	}
}

func FuzzSnapshot(f *testing.F) {
	compiled, log := readFixtureLog(f)
	var seed lumenpb.LedgerSnapshot
	requireNoError(f, proto.Unmarshal(log.Snapshot.Data, &seed))
	seed.Plans.FormerWatts = []*lumenpb.PlanRecords_FormerCharge{{Id: 1, EndGeneration: 2}}
	seed.Plans.FormerDomains = []*lumenpb.PlanRecords_FormerCharge{{EndGeneration: 2}}
	addMessageVariants(f, &seed, marshalMessage(f, &seed))
	f.Add(ledger.NewState(compiled).CaptureSnapshot().Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		limitAllocation(t, len(encoded))
		if state, err := ledger.RestoreState(compiled, encoded); err == nil {
			checkSnapshot(t, compiled, state)
		}
	})
}

// An entry that decodes must apply: a panic would repeat on every ledger node.
func FuzzLedgerEntry(f *testing.F) {
	compiled, log := readFixtureLog(f)
	for _, entry := range log.Entries {
		addMessageVariants(f, &lumenpb.LedgerBatch{}, entry.Data)
	}
	request := buildRequest()
	addMessageVariants(f, &lumenpb.LedgerBatch{}, (&ledger.Batch{
		Registrations: request.Registrations, Reports: []ledger.Report{request.Heartbeats[0].Report}, Suspensions: []region.MachineID{1},
		Waivers: []ledger.Waiver{{Edge: 2, Cause: ledger.WaivedByTimeout}}, Generation: 2, Wave: ledger.Wave{Generation: 2, Instances: []region.InstanceID{0, 2, 4}},
		PlanChunk: &ledger.PlanChunk{Size: 4, Data: []byte("plan")}, PlanActivation: &ledger.PlanActivation{}, TrustChanges: []ledger.TrustChange{{}},
	}).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		limitAllocation(t, len(encoded))
		state, err := ledger.RestoreState(compiled, log.Snapshot.Data)
		requireNoError(t, err)
		if batch, err := ledger.DecodeBatch(state.Plan(), encoded); err == nil {
			state.Apply(state.Index()+1, state.Term(), batch)
			checkSnapshot(t, compiled, state)
		}
	})
}

func buildRequest() *protocol.Request {
	states := []region.InstanceState{{Grant: region.Grant{Generation: 1}, Phase: region.PhaseRunning}}
	return &protocol.Request{
		Probe: protocol.Probe{Nonce: 7, SendTime: 5}, NeedsReply: true,
		Interest:      readyset.Interest{Index: 1, HeldCount: 1, Followed: []region.ServiceID{0, 1}},
		Registrations: []ledger.Registration{{BootID: bootID, Nonce: 7, Inventory: states}},
		Heartbeats:    []protocol.Heartbeat{{Report: ledger.Report{Registration: 2, Sequence: 1, Instances: states}, ViewIndex: 2, Age: time.Millisecond}},
	}
}

// immediateLog stands for the consensus of a single node.
type immediateLog struct {
	consensus.Log
	lastIndex region.LedgerIndex
	events    []consensus.Event
}

func (l *immediateLog) NeedsSnapshot() bool { return false }

func (l *immediateLog) SetReach(_, _ int) {}

func (l *immediateLog) GetTransfer() (clock.Instant, int) { return 0, 0 }

func (l *immediateLog) GetUpgradeStage() consensus.UpgradeStage { return consensus.UpgradeComplete }

func (l *immediateLog) SetPrefersOldLeader(bool) {}

func (l *immediateLog) RequestRead(id consensus.ReadID) {
	l.events = append(l.events, consensus.ReadConfirmed{ID: id})
}

func (l *immediateLog) Propose(term region.Term, data []byte) {
	l.lastIndex++
	l.events = append(l.events, consensus.Committed{Index: l.lastIndex, Term: term, Data: data})
}

// Whatever an agent sends, the leader and a relay must produce only entries and messages that decode.
func FuzzRequest(f *testing.F) {
	compiled := plan.Compile(loadManifest(f))
	addMessageVariants(f, &lumenpb.FeedRequest{}, marshalMessage(f, buildRequest().Encode()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		limitAllocation(t, len(encoded))
		decodeRequest := func() *protocol.Request {
			var message lumenpb.FeedRequest
			unmarshalErr := proto.Unmarshal(encoded, &message)
			request, err := protocol.DecodeRequest(&message, compiled)
			if unmarshalErr != nil || err != nil {
				t.SkipNow()
			}
			return request
		}
		checkUpdate := func(update *protocol.Update) {
			_, err := protocol.DecodeUpdate(update.Encode())
			requireNoError(t, err)
		}
		decodeRequest()
		now, log := clock.Instant(time.Hour), &immediateLog{events: []consensus.Event{consensus.LeaderChanged{Leader: 1, Term: 2}}}
		leader := server.NewReplica(now, server.ReplicaConfig{Node: 1, Plan: compiled, Log: log, Coordinator: coordinator.NewConfig(), Logger: slog.New(slog.DiscardHandler)})
		relayCore := relay.NewCore(now, relay.CoreConfig{Plan: compiled, Nonce: 1, NodeCount: 1})
		leaderStream, relayStream := feed.NewSubscriber(0, checkUpdate), feed.NewSubscriber(0, checkUpdate)
		for range 8 {
			for ; len(log.events) > 0; log.events = log.events[1:] {
				requireNoError(t, leader.HandleEvent(now, log.events[0]))
			}
			if errors.Join(leader.ReceiveRequest(now, leaderStream, decodeRequest()), relayCore.ReceiveRequest(now, relayStream, decodeRequest())) != nil {
				return
			}
			if forwarded := relayCore.Flush(now).Request; forwarded != nil {
				_, err := protocol.DecodeRequest(forwarded.Encode(), compiled)
				requireNoError(t, err)
			}
			leader.Flush(now)
			now = now.Add(700 * time.Millisecond)
		}
		checkSnapshot(t, compiled, leader.Coordinator().State())
	})
}

// Whatever a relay sends, an agent must launch only its own instances, and count its ready set correctly.
func FuzzUpdate(f *testing.F) {
	compiled, err := plan.DecodeForMachine(plan.Compile(loadManifest(f)).Encode(), 0)
	requireNoError(f, err)
	grants := []region.Grant{{Instance: 2, Generation: 1}, {Instance: 4, Generation: 1}}
	addMessageVariants(f, &lumenpb.FeedUpdate{}, marshalMessage(f, (&protocol.Update{
		Delta: readyset.Delta{
			Index: 3, FollowCount: 2, Positions: []uint32{0, 1}, ChangeAges: []uint64{0, 1}, Flags: []byte{3, 2}, Lengths: []uint32{1, 1}, Words: []uint64{1}, Changes: []uint32{1},
		},
		Assignments: []protocol.Assignment{{
			IsConfirmed: true, Registration: 2, Nonce: 7, Grants: grants, Stops: grants[:1], Completions: buildRequest().Registrations[0].Inventory,
		}},
		Acknowledgements: []protocol.Acknowledgement{{Sequence: 1}}, Probe: protocol.Probe{Nonce: 7}, HasProof: true, HasLeader: true,
	}).Encode()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		limitAllocation(t, len(encoded))
		var message lumenpb.FeedUpdate
		unmarshalErr := proto.Unmarshal(encoded, &message)
		update, err := protocol.DecodeUpdate(&message)
		if unmarshalErr != nil || err != nil {
			return
		}
		agentCore := agent.NewCore(0, agent.CoreConfig{Plan: compiled, BootID: bootID, Nonce: 7})
		agentCore.SetUpstreams(0, feed.Topology{NodeCount: 1}, 0)
		relayCore := relay.NewCore(0, relay.CoreConfig{Plan: compiled, Nonce: 7, NodeCount: 1})
		requireNoError(t, relayCore.ReceiveRequest(0, feed.NewSubscriber(0, func(*protocol.Update) {}), buildRequest()))
		for range 2 {
			_, _ = relayCore.ReceiveUpdate(0, 0, update), agentCore.ReceiveUpdate(0, 0, update)
			relayCore.Flush(0)
			output := agentCore.Flush(0)
			for _, grant := range slices.Concat(output.Launches, output.ExternalGrants) {
				if !compiled.IsPlacedOn(grant.Instance, 0) {
					t.Fatalf("the agent of machine 0 runs %+v", grant)
				}
			}
		}
		readyCounts := make([]int, len(compiled.Services))
		for id := range region.InstanceID(compiled.CountInstances()) {
			if agentCore.View().IsReady(id) {
				readyCounts[compiled.GetInstance(id).Service]++
			}
		}
		for service, expected := range readyCounts {
			if actual := agentCore.View().CountReady(region.ServiceID(service)); actual != expected {
				t.Fatalf("CountReady(%d) = %d, expected %d", service, actual, expected)
			}
		}
	})
}
