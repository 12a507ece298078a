package agent

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const (
	testNonce        region.Nonce       = 7
	testRegistration region.LedgerIndex = 2
	app              region.InstanceID  = 1
	wholeWithRecords byte               = 3
)

var testTopology = feed.Topology{RelayCount: 3, NodeCount: 3}

// testAgent plays the upstream of the agent of m2, where app depends on a database on m1.
type testAgent struct {
	*Core
	t   *testing.T
	now clock.Instant
}

func newTestAgent(t *testing.T, inventory ...region.InstanceState) *testAgent {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+
		`services: [{name: db, machines: [m1]}, {name: app, machines: [m2], depends_on: [db]}]`)
	a := &testAgent{t: t, Core: NewCore(0, CoreConfig{Plan: compiled, Machine: 1, BootID: "boot", Nonce: testNonce, Inventory: inventory})}
	a.SetUpstreams(0, testTopology, 0)
	return a
}

// buildUpdate returns the reply to a probe sent now: the database is ready, and app is granted.
func (a *testAgent) buildUpdate(generation region.Generation) *protocol.Update {
	return &protocol.Update{
		Delta: readyset.Delta{
			Index:       a.view.Index() + testRegistration,
			FollowCount: 1, Positions: []uint32{0}, ChangeAges: []uint64{0}, Flags: []byte{wholeWithRecords}, Lengths: []uint32{1}, Words: []uint64{1},
		},
		Assignments: []protocol.Assignment{{
			Machine: 1, IsConfirmed: true, Registration: testRegistration, Nonce: testNonce, Grants: []region.Grant{{Instance: app, Generation: generation}},
		}},
		Probe:    protocol.Probe{Nonce: testNonce, SendTime: a.now},
		HasProof: true, HasLeader: true,
	}
}

// expectLaunches delivers an update through its encoding, and compares the launched generations.
func (a *testAgent) expectLaunches(update *protocol.Update, expected ...region.Generation) Output {
	a.t.Helper()
	decoded, err := protocol.DecodeUpdate(update.Encode())
	if err == nil {
		err = a.ReceiveUpdate(a.now, 0, decoded)
	}
	if err != nil {
		a.t.Fatal(err)
	}
	output := a.Flush(a.now)
	if !slices.EqualFunc(output.Launches, expected, func(grant region.Grant, generation region.Generation) bool { return grant.Generation == generation }) {
		a.t.Fatalf("launches = %v, expected the generations %v", output.Launches, expected)
	}
	return output
}

func buildState(generation region.Generation, phase region.Phase) region.InstanceState {
	return region.InstanceState{Grant: region.Grant{Instance: app, Generation: generation}, Phase: phase}
}

// P3
func TestReplayedGrantLaunchesNothing(t *testing.T) {
	a := newTestAgent(t)
	first := a.buildUpdate(5)
	a.expectLaunches(first, 5)
	a.ReportState(a.now, buildState(5, region.PhaseExited))
	a.expectLaunches(first)
	a.expectLaunches(a.buildUpdate(5))
	a.expectLaunches(a.buildUpdate(4))
	a.expectLaunches(a.buildUpdate(6), 6)
}

// P3
func TestAdoptedProcessIsRegisteredAndNotDuplicated(t *testing.T) {
	adopted := buildState(3, region.PhaseAdopted)
	a := newTestAgent(t, adopted)
	earlierAgent := a.buildUpdate(3)
	earlierAgent.Assignments[0].Nonce++
	registration := a.expectLaunches(earlierAgent).Request.Registrations[0]
	if registration.Previous != testRegistration || !slices.Equal(registration.Inventory, []region.InstanceState{adopted}) {
		t.Errorf("registration = %+v, expected to replace %d with the inventory %v", registration, testRegistration, adopted)
	}
	a.expectLaunches(a.buildUpdate(4))
}

// P3
func TestAdoptedPreparationIsRegistered(t *testing.T) {
	adopted := buildState(3, region.PhaseAdopted)
	adopted.Instance = adopted.Instance.PreparationID()
	a := newTestAgent(t, adopted)
	earlierAgent := a.buildUpdate(3)
	earlierAgent.Assignments[0].Nonce++
	if inventory := a.expectLaunches(earlierAgent).Request.Registrations[0].Inventory; !slices.Equal(inventory, []region.InstanceState{adopted}) {
		t.Errorf("inventory = %v, expected %v", inventory, adopted)
	}
}

// P3
func TestGrantOfAnotherRegistrationIsNotLaunched(t *testing.T) {
	a := newTestAgent(t)
	update := a.buildUpdate(1)
	update.Assignments[0].Nonce++
	a.expectLaunches(update)
	a.expectLaunches(a.buildUpdate(2), 2)

	update = a.buildUpdate(3)
	update.Assignments[0].Nonce++
	if err := a.ReceiveUpdate(a.now, 0, update); !errors.Is(err, ErrSuperseded) {
		t.Errorf("ReceiveUpdate = %v, expected %v", err, ErrSuperseded)
	}
}

// P2, P5: an update that sat in a buffer through a pause proves nothing about the present.
func TestLaunchNeedsARecentProbeAndProof(t *testing.T) {
	a := newTestAgent(t)
	buffered := a.buildUpdate(1)
	a.now = a.now.Add(5 * time.Second)
	a.expectLaunches(buffered)

	oldProof := a.buildUpdate(1)
	oldProof.ProofAge = 5 * time.Second
	a.expectLaunches(oldProof)

	otherProcess := a.buildUpdate(1)
	otherProcess.Probe.Nonce++
	a.expectLaunches(otherProcess)
	a.expectLaunches(a.buildUpdate(1), 1)
}

// P1
func TestGrantWithABlockedLaunchIsReturnedUntilAcknowledged(t *testing.T) {
	a := newTestAgent(t)
	update := a.buildUpdate(1)
	update.Delta.Words[0] = 0
	expected := []region.InstanceState{buildState(1, region.PhaseReturned)}
	for _, output := range []Output{a.expectLaunches(update), a.expectLaunches(a.buildUpdate(1))} {
		if actual := output.Request.Heartbeats[0].Instances; !slices.Equal(actual, expected) {
			t.Errorf("reported states = %v, expected %v", actual, expected)
		}
	}
	update = a.buildUpdate(1)
	update.Assignments[0].Sequence = 1
	output := a.expectLaunches(update)
	if output.Request != nil {
		t.Errorf("request = %+v, expected the next heartbeat to acknowledge the grants", output.Request)
	}
	if actual := a.Flush(output.Deadline).Request.Heartbeats[0].Instances; len(actual) != 0 {
		t.Errorf("reported states after the acknowledgement = %v, expected none", actual)
	}
}

func TestAgentSearchesWithinTwoSecondsOfTheLastReply(t *testing.T) {
	a := newTestAgent(t)
	a.Flush(a.now)
	output := a.expectLaunches(a.buildUpdate(1), 1)
	for !output.Route.Send.Contains(1) {
		a.now = output.Deadline
		output = a.Flush(a.now)
	}
	if actual := a.now.Sub(0); actual != 2*time.Second {
		t.Errorf("the search began after %v, expected 2s", actual)
	}
}

func TestExitThatReplacesAReadyReportIsNoFailedAttempt(t *testing.T) {
	a := newTestAgent(t)
	a.expectLaunches(a.buildUpdate(1), 1)
	a.ReportState(a.now, buildState(1, region.PhaseRunning))
	a.now = a.now.Add(time.Minute)
	a.ReportState(a.now, buildState(1, region.PhaseExited))
	expected := []region.InstanceState{buildState(1, region.PhaseExitedAfterReady)}
	if actual := a.Flush(a.now.Add(time.Second)).Request.Heartbeats[0].Instances; !slices.Equal(actual, expected) {
		t.Errorf("reported states = %v, expected %v", actual, expected)
	}
}

// P3: after an automatic handover, a machine that returns is still Lumen's.
func TestGrantOfAHeldInstanceIsReturned(t *testing.T) {
	a := newTestAgent(t)
	update := a.buildUpdate(1)
	update.Assignments[0].Held = []region.InstanceID{app}
	expected := []region.InstanceState{buildState(1, region.PhaseReturned)}
	if actual := a.expectLaunches(update).Request.Heartbeats[0].Instances; !slices.Equal(actual, expected) {
		t.Errorf("reported states = %v, expected %v", actual, expected)
	}
}

func TestReportKeepsAnUnacknowledgedReadiness(t *testing.T) {
	a := newTestAgent(t)
	a.expectLaunches(a.buildUpdate(1), 1)
	a.ReportState(a.now, buildState(1, region.PhaseRunning))
	a.ReportState(a.now, buildState(1, region.PhaseUnready))
	expected := []region.InstanceState{buildState(1, region.PhaseWarming), buildState(1, region.PhaseUnready)}
	for acknowledged := range region.Sequence(2) {
		a.now = a.now.Add(feed.HeartbeatInterval)
		update := a.buildUpdate(1)
		update.Assignments[0].Sequence = acknowledged
		if actual := a.expectLaunches(update).Request.Heartbeats[0].Instances; !slices.Equal(actual, expected[acknowledged:]) {
			t.Errorf("states after sequence %d = %v, expected %v", acknowledged, actual, expected[acknowledged:])
		}
	}
}
