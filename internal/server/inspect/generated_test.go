package inspect

import (
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

func runGenerated(t testing.TB, options workload.Options, visit func(*observedLeader) bool) (simulation.Result, error) {
	declared, played, err := workload.Generate(options)
	if err != nil {
		return simulation.Result{}, err
	}
	return runObserved(t.Context(), simulation.NewConfig(declared, played), visit)
}

func TestEveryWaitHasOneRootCause(t *testing.T) {
	for seed, profile := range workload.ListProfiles() {
		t.Run(profile, func(t *testing.T) {
			options := workload.Options{Profile: profile, Machines: 40, Seed: uint64(seed), HardCycles: 1, Faults: 4}
			if _, err := runGenerated(t, options, func(leader *observedLeader) bool {
				if leader.elapsed%(200*time.Second) == 0 {
					checkDiagnosis(t, leader.diagnoseLedger())
				}
				return !t.Failed() && leader.elapsed < time.Hour
			}); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func checkDiagnosis(t *testing.T, d *Diagnosis) {
	// Concurrent callers, for the race detector.
	var group sync.WaitGroup
	blockerCount := len(d.blockers)
	for _, service := range d.plan.Services {
		group.Go(func() {
			explanation, err := d.Explain("service/" + service.Name)
			isWaiting := slices.ContainsFunc(service.Instances, func(id region.InstanceID) bool { return !d.state.ReadySet().IsReady(id) })
			if err != nil || isWaiting != (len(explanation.Chain) > 0) {
				t.Errorf("Explain(%s) = %+v, %v; expected a chain if and only if an instance waits", service.Name, explanation, err)
			} else if last := len(explanation.Chain) - 1; isWaiting && (explanation.Chain[last].Kind == client.CauseDependency || explanation.Chain[last].Summary == "") {
				t.Errorf("the chain of %s ends in %+v, expected a root cause", service.Name, explanation.Chain[last])
			}
		})
	}
	progress := d.GetProgress()
	group.Wait()
	waitingCount := 0
	for _, found := range d.rankBlockers() {
		waitingCount += found.instanceCount
	}
	text := formatStatus(t, &client.Status{Progress: progress})
	if _, err := json.Marshal(progress); err != nil || waitingCount != progress.Instances.Total-progress.Instances.Ready ||
		len(d.blockers) != blockerCount || strings.Count(text, "\n") > 45 {
		t.Errorf("JSON error %v, %d instances behind blockers, %d blockers added by readers:\n%s", err, waitingCount, len(d.blockers)-blockerCount, text)
	}
}

// BenchmarkSteps measures each step of an answer while all machines are dark, and near the peak of a recovery.
func BenchmarkSteps(b *testing.B) {
	if _, err := runGenerated(b, workload.Options{Seed: 101, Scale: *benchmarkScale}, func(leader *observedLeader) bool {
		if leader.elapsed != time.Minute && leader.elapsed != 15*time.Minute {
			return true
		}
		capture := NewCapture(len(leader.State().Plan().Instances))
		d := leader.diagnoseLedger()
		for _, step := range []struct {
			name string
			run  func()
		}{
			{"capture_under_lock", func() { leader.fillCapture(capture) }},
			{"diagnose", func() { Diagnose(capture) }},
			{"forecast", func() { d.predictRecovery() }},
			{"summarize", func() { d.summarizeProgress() }},
			{"explain_site", func() { _, _ = d.Explain("domain/site") }},
			{"search", func() { d.Search("a") }},
			{"cycles", func() { d.findCycles() }},
		} {
			b.Run(leader.elapsed.String()+"/"+step.name, func(b *testing.B) { inputtest.MeasureCPUTime(b, step.run) })
		}
		return leader.elapsed == time.Minute
	}); err != nil {
		b.Fatal(err)
	}
}
