package inspect

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// observedLeader follows the leader of a simulation as a ledger node follows its own ledger.
type observedLeader struct {
	*coordinator.Coordinator
	tracker *ProgressTracker
	elapsed time.Duration
}

func (l *observedLeader) fillCapture(capture *Capture) *Capture {
	capture.Fill(clock.Instant(l.elapsed), l.elapsed, l.State(), l.Scheduler(), l.tracker)
	return capture
}

func (l *observedLeader) diagnoseLedger() *Diagnosis { return Diagnose(l.fillCapture(NewCapture(0))) }

func (l *observedLeader) copyWithPlan(t *testing.T, manifestBody string) *observedLeader {
	state, now := l.State().Clone(nil), clock.Instant(l.elapsed)
	successor := plan.NewSuccessor(state.Plan(), 1)
	successor.Declare(regiontest.CompilePlan(t, manifestBody), true)
	next, err := successor.Build()
	if err != nil {
		t.Fatal(err)
	}
	bundle := plan.Bundle{Revision: next.Revision, Plan: next.Encode()}.Encode()
	changes := state.Apply(state.Index()+1, 1, &ledger.Batch{
		PlanChunk: &ledger.PlanChunk{Revision: next.Revision, Size: len(bundle), Data: bundle}, PlanActivation: &ledger.PlanActivation{Revision: next.Revision},
	})
	if changes.PlanRefusal != nil {
		t.Fatal(changes.PlanRefusal)
	}
	return &observedLeader{coordinator.New(now, state, coordinator.NewConfig()), NewProgressTracker(now, state, 1), l.elapsed}
}

// runObserved calls visit once per simulated second, until it returns false or the run ends.
func runObserved(ctx context.Context, config simulation.Config, visit func(*observedLeader) bool) (simulation.Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var leader observedLeader
	config.ObserveEntry = func(now clock.Instant, current *coordinator.Coordinator, changes *ledger.Changes) {
		leader.Coordinator = current
		if leader.tracker == nil {
			leader.tracker = NewProgressTracker(0, current.State(), 1)
		}
		leader.tracker.Observe(now, current.State(), changes)
	}
	config.ReportProgress = func(elapsed time.Duration, _ rehearsal.Progress) {
		leader.elapsed = elapsed
		if leader.tracker != nil && !visit(&leader) {
			cancel()
		}
	}
	result, err := simulation.Run(ctx, config)
	if errors.Is(err, context.Canceled) {
		err = nil
	}
	return result, err
}

// situation is a small region and what happens to it. The CSV rows have no header.
type situation struct {
	orchestrator, services, boot, durations, dependencies, capacities string
	// controls are applied after controlTime.
	controls    []ledger.Control
	controlTime time.Duration
	// changedServices replaces services just before the diagnosis, unless it is empty.
	changedServices string
}

const fourMachines = `
domains: [{name: site, budget_watts: 1000}, {name: pd-1, parent: site, budget_watts: 1000}, {name: pd-2, parent: site, budget_watts: 100}]
machines:
  - {name: m1, address: 127.1.0.1, domain: pd-1}
  - {name: m2, address: 127.1.0.2, domain: pd-1, max_starts: 1}
  - {name: m3, address: 127.1.0.3, domain: pd-2}
  - {name: m4, address: 127.1.0.4, domain: pd-2}
`

func (s situation) diagnoseAt(t *testing.T, elapsed time.Duration) (diagnosis *Diagnosis) {
	t.Helper()
	directory := t.TempDir()
	inputtest.WriteFile(t, directory, "boot.csv", "machine,boot_seconds\n"+s.boot)
	header := "service,index,seconds,failures"
	if strings.Contains(s.services, "prepare:") {
		header += ",prepare_seconds"
	}
	inputtest.WriteFile(t, directory, "durations.csv", header+"\n"+s.durations)
	inputtest.WriteFile(t, directory, "dependencies.csv", "service,dependency,behavior,evidence\n"+s.dependencies)
	inputtest.WriteFile(t, directory, "capacities.csv", "service,capacity,collapse_ratio,recovery_seconds,probe_fails\n"+s.capacities)
	declared, err := manifest.Load(inputtest.WriteFile(t, directory, "region.yaml", regiontest.Header+s.orchestrator+fourMachines+"services:"+s.services))
	if err != nil {
		t.Fatal(err)
	}
	// The fault only keeps the run going.
	played, err := scenario.Load(inputtest.WriteFile(t, directory, "scenario.yaml",
		"{version: 1, boot_file: boot.csv, durations_file: durations.csv, dependencies_file: dependencies.csv, capacities_file: capacities.csv, "+
			"faults: [{at: 10h, action: kill_leader}]}"), declared)
	if err != nil {
		t.Fatal(err)
	}
	_, err = runObserved(t.Context(), simulation.NewConfig(declared, played), func(leader *observedLeader) bool {
		if leader.elapsed == s.controlTime {
			for _, control := range s.controls {
				leader.QueueControl(control)
			}
		}
		if leader.elapsed == elapsed {
			if s.changedServices != "" {
				leader = leader.copyWithPlan(t, s.orchestrator+fourMachines+"services:"+s.changedServices)
			}
			diagnosis = leader.diagnoseLedger()
		}
		return diagnosis == nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return diagnosis
}

// expectInOrder requires text to have each of expected, one after the other.
func expectInOrder(t *testing.T, text string, expected ...string) {
	t.Helper()
	rest := text
	var isFound bool
	for _, part := range expected {
		_, rest, isFound = strings.Cut(rest, part)
		if !isFound {
			t.Errorf("expected %q, in the order %q, in:\n%s", part, expected, text)
			return
		}
	}
}
