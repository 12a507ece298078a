package agent

import (
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// pacedAgent is the agent of m2, with grants for the instances 0 to 7 of a bulk service, and for the small service 8.
type pacedAgent struct {
	*testAgent
	assignment protocol.Assignment
	launched   []region.InstanceID
	hasBacklog bool // in the last heartbeat
}

func newPacedAgent(t *testing.T) *pacedAgent {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+
		`services: [{name: bulk, machines: [m2, m2, m2, m2, m2, m2, m2, m2]}, {name: small, machines: [m2]}]`)
	a := &pacedAgent{
		testAgent:  &testAgent{t: t, Core: NewCore(0, CoreConfig{Plan: compiled, Machine: 1, BootID: "boot", Nonce: testNonce, PacesLaunches: true})},
		assignment: protocol.Assignment{Machine: 1, IsConfirmed: true, Registration: testRegistration, Nonce: testNonce},
	}
	a.SetUpstreams(0, testTopology, 0)
	return a
}

func (a *pacedAgent) addGrants(instances ...region.InstanceID) {
	for _, id := range instances {
		a.assignment.Grants = append(a.assignment.Grants, region.Grant{Instance: id, Generation: 1})
	}
}

// runFor wakes the agent lateness after each deadline, with a fresh view.
func (a *pacedAgent) runFor(duration, lateness time.Duration) {
	for end := a.now.Add(duration); a.now < end; {
		if err := a.ReceiveUpdate(a.now, 0, &protocol.Update{
			Delta: readyset.Delta{Index: a.view.Index() + testRegistration}, Assignments: []protocol.Assignment{a.assignment},
			Probe: protocol.Probe{Nonce: testNonce, SendTime: a.now}, HasProof: true, HasLeader: true,
		}); err != nil {
			a.t.Fatal(err)
		}
		output := a.Flush(a.now)
		for _, grant := range output.Launches {
			a.launched = append(a.launched, grant.Instance)
		}
		if output.Request != nil {
			a.hasBacklog = output.Request.Heartbeats[0].HasLaunchBacklog
		}
		a.now = max(output.Deadline, a.now+1).Add(lateness)
	}
}

func (a *pacedAgent) expectLaunched(expected ...region.InstanceID) {
	a.t.Helper()
	if !slices.Equal(a.launched, expected) {
		a.t.Fatalf("launched %v after %v, expected %v", a.launched, a.now.Sub(0), expected)
	}
}

func TestPunctualAgentLaunchesAWaveAtOnceAndTheSmallServiceFirst(t *testing.T) {
	a := newPacedAgent(t)
	a.runFor(5*time.Second, time.Millisecond)
	a.addGrants(0, 1, 2, 3, 4, 5, 6, 7, 8)
	a.runFor(100*time.Millisecond, time.Millisecond)
	a.expectLaunched(8, 0, 1, 2, 3, 4, 5, 6, 7)
}

func TestLateAgentSpacesBulkLaunchesAndReportsTheBacklog(t *testing.T) {
	const lateness = 300 * time.Millisecond
	a := newPacedAgent(t)
	a.runFor(5*time.Second, lateness)
	a.addGrants(0, 1, 2, 3)
	a.runFor(3*time.Second, lateness)
	a.expectLaunched(0)
	if !a.hasBacklog {
		t.Error("the heartbeat has no backlog beside 3 queued grants")
	}
	a.addGrants(8)
	a.runFor(1, lateness)
	a.expectLaunched(0, 8)

	a.assignment.Stops = []region.Grant{{Instance: 2, Generation: 1}}
	a.runFor(4*maxLaunchInterval, lateness)
	a.expectLaunched(0, 8, 1, 3)
	if phase := a.grants[2].Phase; phase != region.PhaseReturned || a.hasBacklog {
		t.Errorf("the stopped grant has phase %v and the backlog is %t, expected %v and false", phase, a.hasBacklog, region.PhaseReturned)
	}
}

// Crash loops of small services can supply an urgent grant for each interval.
func TestUrgentLaunchesDelayABulkLaunchForABoundedTime(t *testing.T) {
	const lateness = 300 * time.Millisecond
	a := newPacedAgent(t)
	a.runFor(5*time.Second, lateness)
	a.addGrants(8, 0)
	for range 100 {
		a.runFor(1, lateness)
		if restarted := &a.assignment.Grants[0]; a.grants[8].Generation == restarted.Generation {
			a.ReportState(a.now, region.InstanceState{Grant: *restarted, Phase: region.PhaseExited})
			restarted.Generation++
		}
	}
	if !slices.Contains(a.launched, 0) {
		t.Errorf("launched %v after %v, expected the bulk instance 0 among them", a.launched, a.now.Sub(0))
	}
}
