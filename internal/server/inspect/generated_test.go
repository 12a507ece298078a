package inspect

import (
	"encoding/json"
	"io"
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
	"lumen.example/lumen.git/internal/testsupport"
)

// wrongManifest stands for the default profile with undeclared edges and capacities.
const wrongManifest = "wrong-manifest"

func runGenerated(t testing.TB, options workload.Options, visit func(*observedLeader) bool) (simulation.Result, error) {
	if options.Profile == wrongManifest {
		options.Profile, options.Errors = "", []string{workload.EdgeErrors, workload.CapacityErrors}
	}
	declared, played, err := workload.Generate(options)
	if err != nil {
		return simulation.Result{}, err
	}
	return runObserved(t.Context(), simulation.NewConfig(declared, played), visit)
}

func TestEveryWaitHasOneRootCause(t *testing.T) {
	testsupport.SkipIfShort(t)
	for seed, profile := range append(workload.ListProfiles(), wrongManifest, wrongManifest, wrongManifest) {
		t.Run(profile, func(t *testing.T) {
			options := workload.Options{Profile: profile, Machines: 40, Seed: uint64(seed), HardCycles: 1, Faults: 4}
			if _, err := runGenerated(t, options, func(leader *observedLeader) bool {
				if leader.elapsed%(200*time.Second) == 0 {
					diagnosis := leader.diagnoseLedger()
					checkDiagnosis(t, diagnosis)
					checkShardsAgree(t, diagnosis)
					checkBootingCounts(t, diagnosis)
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

// checkBootingCounts compares the count of each booting machine's blocker with the instances that name it.
func checkBootingCounts(t *testing.T, d *Diagnosis) {
	expected := make([]int, len(d.blockers))
	for id := range region.InstanceID(len(d.plan.Instances)) {
		expected[d.getInstanceBlocker(id)]++
	}
	for index, found := range d.blockers {
		if found.isBooting() && (found.instanceCount != expected[index] || uint32(d.plan.Instances[found.instance].Machine) != found.subject) {
			t.Errorf("blocker is %+v, expected an instance of its machine and instanceCount %d", found, expected[index])
		}
	}
}

// checkShardsAgree compares the diagnosis of a region that is too small to be split with one by several workers.
func checkShardsAgree(t *testing.T, whole *Diagnosis) {
	split := diagnoseInShards(whole.capture, slices.Collect(slices.Chunk(whole.shards[0], 3)))
	encodeAnswers := func(d *Diagnosis) string {
		explanation, err := d.Explain("domain/" + d.plan.Domains[0].Name)
		encoded, encodingError := json.Marshal([]any{d.GetProgress(), explanation})
		if err != nil || encodingError != nil {
			t.Fatal(err, encodingError)
		}
		return string(encoded)
	}
	if actual, expected := encodeAnswers(split), encodeAnswers(whole); actual != expected {
		t.Errorf("the answers from %d shards are\n%s\nexpected\n%s", len(split.shards), actual, expected)
	}
}

// BenchmarkSteps measures each step of an answer while all machines are dark, while they boot, near the peak of a recovery,
// and at its end, which with lost machines is a stall. Compare -scale 1 and -scale 5 for the growth.
func BenchmarkSteps(b *testing.B) {
	moments := []time.Duration{time.Minute, 4 * time.Minute, 15 * time.Minute}
	for _, profile := range []string{"mixed", workload.LostMachinesProfile, wrongManifest} {
		b.Run(profile, func(b *testing.B) {
			var last *observedLeader
			_, err := runGenerated(b, workload.Options{Profile: profile, Seed: 101, Scale: *benchmarkScale}, func(leader *observedLeader) bool {
				if slices.Contains(moments, leader.elapsed) {
					measureSteps(b, leader)
				}
				last = leader
				return leader.elapsed < 2*time.Hour
			})
			if err != nil {
				b.Fatal(err)
			}
			last.elapsed += 2 * stallSeconds * time.Second // so that what still waits is overdue
			measureSteps(b, last)
		})
	}
}

func measureSteps(b *testing.B, leader *observedLeader) {
	capture := leader.fillCapture(NewCapture(0))
	d := Diagnose(capture)
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"whole_status", func() { leader.diagnoseLedger().GetProgress() }},
		{"capture_under_lock", func() { leader.fillCapture(capture) }},
		{"diagnose", func() { Diagnose(capture) }},
		{"forecast", func() { d.predictRecovery() }},
		{"summarize", func() { d.summarizeProgress() }},
		{"explain_site", func() { _, _ = d.Explain("domain/site") }},
		{"search", func() { d.Search("a") }},
		{"cycles", func() { d.findCycles() }},
		{"dependencies", func() {
			dependencies := d.listDependencies()
			_ = json.NewEncoder(io.Discard).Encode(dependencies)
			_ = WriteDependencies(io.Discard, &dependencies)
		}},
	} {
		b.Run(formatText("%v_%s/%s", leader.elapsed, d.GetProgress().State, step.name), func(b *testing.B) { inputtest.MeasureCPUTime(b, step.run) })
	}
}
