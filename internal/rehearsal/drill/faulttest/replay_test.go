package faulttest

import (
	"log/slog"
	"reflect"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// replayServer takes the place of a ledger node. It replies with a recorded update, under a new
// index and a fresh proof, so that only the assignment's content can keep the agent from launching.
type replayServer struct {
	plan        *plan.Plan
	recorded    protocol.Update
	assignment  atomic.Pointer[protocol.Assignment]
	lastRequest atomic.Pointer[protocol.Request]
	lastIndex   atomic.Uint64
}

func (s *replayServer) serveStream(stream *transport.FrameConnection) error {
	defer stream.Close()
	for {
		var message lumenpb.FeedRequest
		if err := stream.Receive(&message); err != nil {
			return err
		}
		request, err := protocol.DecodeRequest(&message, s.plan)
		if err != nil {
			return err
		}
		if request.IsFromRelay {
			// The agent then dials this server, so that each acknowledgement is its own.
			return nil
		}
		s.lastRequest.Store(request)
		if !request.NeedsReply {
			continue
		}
		update := s.recorded
		update.Probe, update.Delta.Index = request.Probe, region.LedgerIndex(s.lastIndex.Add(1))
		update.Delta.FollowCount = request.Interest.FollowedOffset + len(request.Interest.Followed)
		update.Assignments = []protocol.Assignment{*s.assignment.Load()}
		if err := stream.Send(update.Encode()); err != nil {
			return err
		}
	}
}

// replaceLedger kills the ledger nodes, and serves assignment with the endpoint and credentials of the first.
func (c cluster) replaceLedger(assignment protocol.Assignment) *replayServer {
	_, _, recorded := c.callLeader("m1", protocol.Request{})
	replay := &replayServer{recorded: *recorded}
	replay.assignment.Store(&assignment)
	replay.lastRequest.Store(&protocol.Request{})
	replay.lastIndex.Store(uint64(recorded.Delta.Index) + 1000) // past any entry committed before the kill
	c.BeginNodeFault(scenario.PowerCut, c.listNodes()...)

	directory, err := datadir.Open(c.getNodeDirectory(1))
	requireNoError(c.t, err)
	replay.plan, _, err = directory.ReadPlan()
	requireNoError(c.t, err)
	listener, err := transport.Listen(c.t.Context(), nil, c.GetLayout().Cluster.Nodes[0].AgentEndpoint, slog.Default())
	requireNoError(c.t, err)
	server := transport.NewGRPCServer(transport.Config{
		Credentials: directory.Credentials, CheckPeer: pki.AllowRoles(pki.RoleAgent),
		ServeFrames: func(stream *transport.FrameConnection, _ pki.Identity) { _ = replay.serveStream(stream) },
	})
	go func() { _ = server.Serve(listener) }()
	c.t.Cleanup(server.Stop)
	return replay
}

// expectNoLaunch waits until the agent has acknowledged three more updates.
func (c cluster) expectNoLaunch(replay *replayServer, grant region.Grant) {
	c.t.Helper()
	expectedIndex := region.LedgerIndex(replay.lastIndex.Load() + 3)
	c.WaitUntil(func() bool { return replay.lastRequest.Load().Interest.Index >= expectedIndex })
	if pid := c.GetFakePID(grant.Instance); pid != 0 {
		c.t.Fatalf("the replayed grant %+v launched process %d", grant, pid)
	}
}

// P3
func TestReplayedGrantLaunchesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, loadRegion(t, 3, 1, 10, "- {name: db, start_estimate: 100ms, machines: [m1]}"))
	grant := region.Grant{Instance: c.FindInstance("db/0"), Generation: c.WaitForEvent("db/0", history.ProcessStart, 1).Generation}
	c.ExpectRecovery()
	assignment := c.fetchAssignment("m1")
	assignment.Grants = []region.Grant{grant}
	replay := c.replaceLedger(assignment)
	waitForReport := func(expected region.InstanceState) {
		c.WaitUntil(func() bool {
			return slices.ContainsFunc(replay.lastRequest.Load().Heartbeats, func(heartbeat protocol.Heartbeat) bool {
				return slices.Contains(heartbeat.Instances, expected)
			})
		})
	}
	pid := c.GetFakePID(grant.Instance)
	c.SignalProcess(pid, syscall.SIGKILL)
	c.WaitUntil(func() bool { return c.GetFakePID(grant.Instance) != pid })
	c.expectNoLaunch(replay, grant)

	// The control: with the next generation, the same message launches the instance.
	grant.Generation++
	assignment.Grants = []region.Grant{grant}
	replay.assignment.Store(&assignment)
	waitForReport(region.InstanceState{Grant: grant, Phase: region.PhaseRunning})

	c.BeginMachineFault(scenario.PowerCut, "m1")()
	c.expectNoLaunch(replay, grant)
}

// P1, P3: the messages claim that db/0 is ready under its present grant, while its process is stopped.
func TestMessagesFromEarlierBootChangeNothing(t *testing.T) {
	t.Parallel()
	config := loadRegion(t, 3, len(allMachines), 10, `
- {name: db, start_estimate: 5s, machines: [m6]}
- {name: api, depends_on: [db], start_estimate: 100ms, machines: [m1]}`)
	config.EmptyLedger = true // so that the first registration has no predecessor
	c := startCluster(t, config)
	c.WaitForEvent("db/0", history.ProcessStart, 1)
	earlier := c.fetchAssignment("m6")
	c.cutMachinePower("m6")()
	c.WaitForEvent("db/0", history.ProcessStart, 2)
	pid := c.GetFakePID(c.FindInstance("db/0"))
	c.SignalProcess(pid, syscall.SIGSTOP)
	expected := c.fetchAssignment("m6")
	if len(expected.Grants) != 1 || expected.Registration == earlier.Registration {
		t.Fatalf("assignment = %+v, expected one grant under a registration after %d", expected, earlier.Registration)
	}

	states := []region.InstanceState{{Grant: expected.Grants[0], Phase: region.PhaseRunning}}
	report := ledger.Report{Machine: earlier.Machine, Registration: earlier.Registration, Sequence: 1000, Instances: states}
	registration := ledger.Registration{Machine: earlier.Machine, BootID: "earlier", Nonce: earlier.Nonce, Inventory: states}
	restart := registration // of an agent that restarted just before the power cut
	restart.Previous, restart.Nonce = earlier.Registration, testNonce
	for _, request := range []protocol.Request{
		{Heartbeats: []protocol.Heartbeat{{Report: report}}},
		{Registrations: []ledger.Registration{registration}},
		{Registrations: []ledger.Registration{restart}},
	} {
		c.callLeader("m6", request)
		c.setSiteBudget(10 * region.Watt) // commits after anything that request made the leader propose
		if actual := c.fetchAssignment("m6"); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("assignment after %+v = %+v, expected %+v", request, actual, expected)
		}
	}
	c.SignalProcess(pid, syscall.SIGCONT)
	c.ExpectRecovery()

	// The control: under the present registration, the ledger accepts the same report.
	report.Registration = expected.Registration
	c.WaitUntil(func() bool {
		c.callLeader("m6", protocol.Request{Heartbeats: []protocol.Heartbeat{{Report: report}}})
		return c.fetchAssignment("m6").Sequence == report.Sequence
	})
}
