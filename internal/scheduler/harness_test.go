package scheduler

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// testLeader applies each of its scheduler's proposals at once.
type testLeader struct {
	*Scheduler
	t      *testing.T
	now    clock.Instant
	config Config
}

// newTestLeader returns a leader whose machines are all grantable.
func newTestLeader(t *testing.T, policy Policy, manifestBody string) *testLeader {
	state := ledger.NewState(regiontest.CompilePlan(t, manifestBody))
	config := Config{Speed: 1, Policy: policy}
	l := &testLeader{t: t, config: config, Scheduler: New(0, state, config)}
	l.bootRegion()
	return l
}

func (l *testLeader) bootRegion() {
	l.applyBatch(ledger.Batch{TermStart: ledger.TermStartCold})
	for id := range l.plan.Machines {
		l.bootMachine(region.MachineID(id))
	}
}

func runWithEachPolicy(t *testing.T, manifestBody string, test func(*testLeader)) {
	for policy, name := range policyNames {
		t.Run(name, func(t *testing.T) { test(newTestLeader(t, Policy(policy), manifestBody)) })
	}
}

func (l *testLeader) applyBatch(batch ledger.Batch) {
	batch.Time = l.now.Sub(0)
	decoded, err := ledger.DecodeBatch(l.plan, batch.Encode())
	if err != nil {
		l.t.Fatal(err)
	}
	changes := l.state.Apply(l.state.Index()+1, 1, decoded)
	if len(changes.Rejected) > 0 {
		l.t.Fatalf("the ledger rejected %v", changes.Rejected)
	}
	l.Observe(l.now, changes)
}

func (l *testLeader) bootMachine(id region.MachineID) {
	previous := l.state.GetMachine(id)
	l.applyBatch(ledger.Batch{Registrations: []ledger.Registration{{
		Machine: id, Previous: previous.Registration, BootID: region.BootID(fmt.Sprint(l.state.Index())), Nonce: previous.Nonce + 1,
	}}})
	l.applyBatch(ledger.Batch{Confirmations: []ledger.Confirmation{{Machine: id, HeardIndex: l.state.Index()}}})
	l.applyBatch(ledger.Batch{Watermark: l.state.Index()})
}

func (l *testLeader) advanceTime(duration time.Duration) {
	for end := l.now.Add(duration); l.now < end; {
		l.now = l.now.Add(500 * time.Millisecond)
		var batch ledger.Batch
		l.FillBatch(l.now, &batch)
		if !batch.IsEmpty() {
			l.applyBatch(batch)
		}
	}
}

// reportStarts moves every starting instance of a service to phase.
func (l *testLeader) reportStarts(serviceName string, phase region.Phase) {
	service, _ := l.plan.FindService(serviceName)
	for _, id := range l.plan.Services[service].Instances {
		if l.state.GetInstance(id).Phase == region.PhaseStarting {
			l.reportInstance(id, phase)
		}
	}
}

func (l *testLeader) reportInstance(id region.InstanceID, phase region.Phase) {
	machine := l.state.GetPlacement(id).Machine
	l.applyBatch(ledger.Batch{Reports: []ledger.Report{{
		Machine: machine, Registration: l.state.GetMachine(machine).Registration, Sequence: l.state.GetMachine(machine).Sequence + 1,
		Instances: []region.InstanceState{{Grant: region.Grant{Instance: id, Generation: l.state.GetInstance(id).Generation}, Phase: phase}},
	}}})
}

// startCounts holds the number of starting instances by service name.
type startCounts map[string]int

// expectStarting runs passes for 3 s, and compares what is starting then.
func (l *testLeader) expectStarting(expected startCounts) {
	l.t.Helper()
	l.advanceTime(3 * time.Second)
	actual := startCounts{}
	for id := range region.InstanceID(len(l.instances)) {
		if l.state.GetInstance(id).Phase == region.PhaseStarting {
			actual[l.plan.GetService(id).Name]++
		}
	}
	if !maps.Equal(actual, expected) {
		l.t.Fatalf("starting at %v: %v, expected %v", l.now.Sub(0), actual, expected)
	}
}

// repeatMachine returns the placement of count instances on m1.
func repeatMachine(count int) string { return "[" + strings.Repeat("m1, ", count-1) + "m1]" }
