package drill

import (
	"net/netip"
	"os"
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/drill/fake"
	"lumen.example/lumen.git/internal/rehearsal/drill/ipc"
)

// startPairMonitor returns a monitor of one start_together service, which needs both its instances.
func startPairMonitor(t *testing.T, recorder history.Recorder) *monitor {
	declared := &manifest.Manifest{Machines: []manifest.Machine{{Name: "m", Address: netip.MustParseAddr("127.0.0.1")}}}
	declared.Domains = []manifest.Domain{{Name: "site", Parent: region.NoDomain}}
	declared.Services = []manifest.Service{{
		Name: "pair", Policy: manifest.Policy{MinReady: 2, StartTogether: manifest.TogetherQuorum}, Instances: make([]manifest.Instance, 2),
	}}
	config := Config{Manifest: declared, Recorder: recorder}
	if err := config.normalize(); err != nil {
		t.Fatal(err)
	}
	m, _, err := newMonitor(&cluster{plan: plan.Compile(declared), runtimeDirectory: t.TempDir()}, config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := m.close(); err != nil {
			t.Error(err)
		}
	})
	return m
}

func TestQuorumMemberWaitsForMinReadyProcesses(t *testing.T) {
	m := startPairMonitor(t, nil)
	member := fake.Attempt{Pipe: m.pipe, Table: m.table, Grant: region.Grant{Instance: 0, Generation: 1}}
	peer := fake.Attempt{Pipe: m.pipe, Grant: region.Grant{Instance: 1, Generation: 1}}
	pollCount := 0
	member.SleepUntil = func(ipc.Nanoseconds) bool {
		pollCount++
		if pollCount == 5 {
			peer.RecordPhase(region.PhaseStarting)
		}
		m.flush()
		return pollCount <= 5
	}
	member.RecordPhase(region.PhaseStarting)
	if phase := member.FinishStart(ipc.ReadClock(), ipc.Never); phase != region.PhaseWarming || pollCount != 5 {
		t.Errorf("FinishStart() = %v after %d polls, expected warming after the 5th, when the peer started", phase, pollCount)
	}
}

// P3
func TestReportedExitOfLiveFakeDoesNotHideDuplicate(t *testing.T) {
	var kinds []history.Kind
	m := startPairMonitor(t, func(event history.Event) { kinds = append(kinds, event.Kind) })
	attempt := fake.Attempt{Pipe: m.pipe, Grant: region.Grant{Generation: 1}, PID: int32(os.Getpid())}
	attempt.RecordPhase(region.PhaseStarting)
	m.pipe.Send(ipc.Header{Kind: ipc.KindReportedExit, State: region.InstanceState{Grant: attempt.Grant, Phase: region.PhaseExited}}, nil)
	attempt.Grant.Generation++
	attempt.RecordPhase(region.PhaseStarting)
	m.flush()
	if expected := []history.Kind{history.ProcessStart, history.ProcessStart}; !slices.Equal(kinds, expected) {
		t.Errorf("event kinds = %v, expected two starts and no exit", kinds)
	}
}

func TestTableHidesTheAttemptOfAnotherMachine(t *testing.T) {
	table := startPairMonitor(t, nil).table
	running := region.InstanceState{Grant: region.Grant{Generation: 1}, Phase: region.PhaseRunning}
	table.SetState(running, 5, 0)
	if own, other := table.GetHostedState(0, 5), table.GetHostedState(0, 1); own != running || other.Phase != region.PhaseIdle {
		t.Errorf("GetHostedState = %v on its machine and %v on another, expected running and idle", own, other)
	}
}
