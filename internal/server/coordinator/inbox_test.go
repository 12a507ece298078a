package coordinator

import (
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

func TestBatchOmitsOnlyTheStatesThatTheLastBatchApplied(t *testing.T) {
	type states = []region.InstanceState
	buildState := func(instance region.InstanceID, phase region.Phase) region.InstanceState {
		return region.InstanceState{Grant: region.Grant{Instance: instance, Generation: 1}, Phase: phase}
	}
	first, second, third := buildState(0, region.PhaseRunning), buildState(2, region.PhaseRunning), buildState(3, region.PhaseRunning)
	exited, observed := buildState(0, region.PhaseExitedAfterReady), buildState(0, region.PhaseObserved)
	for name, test := range map[string]struct {
		inFlight, queued, expected states
		losesFirstBatch            bool
	}{
		"repeated":         {inFlight: states{first, second}, queued: states{second, third}, expected: states{third}},
		"changed":          {inFlight: states{first, second}, queued: states{exited, second}, expected: states{exited, second}},
		"observation":      {inFlight: states{observed}, queued: states{observed, third}, expected: states{observed, third}},
		"lost with a term": {inFlight: states{first}, queued: states{first, third}, expected: states{first, third}, losesFirstBatch: true},
	} {
		t.Run(name, func(t *testing.T) {
			l, reusedBuffer := newTestLeader(t), make(states, 0, 2)
			sendReport := func(sequence region.Sequence, reported states) {
				heartbeat := l.buildHeartbeat(m1)
				heartbeat.Sequence, heartbeat.Instances = sequence, append(reusedBuffer[:0], reported...)
				l.ReceiveHeartbeat(l.now, heartbeat)
			}
			sendReport(1, test.inFlight)
			if batch := l.ProposeBatch(l.now); test.losesFirstBatch {
				l.startTerm(ledger.TermStartWarm)
			} else {
				l.Apply(l.now, l.state.Index()+1, 1, batch)
			}
			sendReport(2, test.queued)
			if actual := l.ProposeBatch(l.now).Reports[0].Instances; !slices.Equal(actual, test.expected) {
				t.Errorf("proposed states = %v, expected %v", actual, test.expected)
			}
		})
	}
}

func TestHeartbeatThatArrivesWhileItsReportIsInFlightConfirmsTheMachine(t *testing.T) {
	l := newTestLeader(t)
	heartbeat := l.buildHeartbeat(m1)
	heartbeat.Sequence = 1
	l.startTerm(ledger.TermStartWarm)
	l.ReceiveHeartbeat(l.now, heartbeat)
	inFlight := l.ProposeBatch(l.now)
	heartbeat.ViewIndex = l.state.Index()
	l.ReceiveHeartbeat(l.now, heartbeat)
	l.Apply(l.now, l.state.Index()+1, 1, inFlight)
	l.expectStatus(m1, ledger.StatusUnheard)
	l.commitProposals()
	l.expectStatus(m1, ledger.StatusHeard)
}
