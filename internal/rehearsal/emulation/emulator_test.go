package emulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

func TestEmulatorFollowsScenario(t *testing.T) {
	type step struct {
		second   int
		instance region.InstanceID
		kill     bool
	}
	tenSeconds := scenario.Start{Duration: 10 * time.Second}
	quorum := manifest.Policy{StartTogether: manifest.TogetherQuorum, MinReady: 2}
	for _, test := range []struct {
		name     string
		policy   manifest.Policy
		start    scenario.Start
		steps    []step
		expected string // events as KIND/INDEX@SECOND, and reported phases
	}{
		{"warmup", manifest.Policy{Warmup: 5 * time.Second}, tenSeconds, []step{{}},
			"start/0@0 ready/0@10 warming warm/0@15 running"},
		{"oneshot", manifest.Policy{Type: manifest.TypeOneshot}, tenSeconds, []step{{}, {second: 20, kill: true}},
			"start/0@0 ready/0@10 exit/0@10 completed"},
		{"hung start", manifest.Policy{}, scenario.Start{Duration: scenario.Never}, []step{{}}, "start/0@0"},
		{"start_timeout", manifest.Policy{StartTimeout: 4 * time.Second}, tenSeconds, []step{{}, {second: 8}},
			"start/0@0 exit/0@4 exited start/0@8 exit/0@12 exited"},
		{"ready at start_timeout", manifest.Policy{StartTimeout: 10 * time.Second}, tenSeconds, []step{{}},
			"start/0@0 ready/0@10 running"},
		{"failures span power cuts", manifest.Policy{}, scenario.Start{Duration: 10 * time.Second, Failures: 1},
			[]step{{}, {second: 2, kill: true}, {second: 3}, {second: 14, kill: true}, {second: 15}},
			"start/0@0 exit/0@2 start/0@3 exit/0@13 exited start/0@15 ready/0@25 running"},
		{"quorum waits for min_ready members", quorum, tenSeconds, []step{{}, {second: 30, instance: 1}},
			"start/0@0 start/1@30 ready/0@30 running ready/1@40 running"},
		{"quorum loses a member", quorum, tenSeconds, []step{{}, {instance: 1}, {second: 5, instance: 1, kill: true}},
			"start/0@0 start/1@0 exit/1@5"},
	} {
		t.Run(test.name, func(t *testing.T) {
			const speed = clock.Speed(4)
			kindNames := map[history.Kind]string{
				history.ProcessStart: "start", history.ProcessReady: "ready", history.ProcessWarm: "warm", history.ProcessExit: "exit",
			}
			var outputs []string
			emulator := New(Config{
				Plan: &plan.Plan{
					Services:  []plan.Service{{Policy: test.policy, Instances: []region.InstanceID{0, 1}}},
					Instances: []plan.Instance{{Index: 0}, {Index: 1}},
				},
				Scenario: &scenario.Scenario{Starts: [][]scenario.Start{{test.start, test.start}}},
				Speed:    speed,
				Record: func(event history.Event) {
					seconds := speed.ToScenario(event.Time.Sub(0)).Seconds()
					outputs = append(outputs, fmt.Sprintf("%s/%d@%v", kindNames[event.Kind], event.Index, seconds))
				},
				Report: func(state region.InstanceState) { outputs = append(outputs, state.Phase.String()) },
			})
			advanceBefore := func(limit clock.Instant) {
				for emulator.GetDeadline() < limit {
					emulator.Advance(emulator.GetDeadline())
				}
			}
			for _, step := range test.steps {
				now := clock.Instant(speed.ToClock(time.Duration(step.second) * time.Second))
				advanceBefore(now)
				if step.kill {
					emulator.Kill(now, step.instance)
				} else {
					emulator.Launch(now, region.Grant{Instance: step.instance, Generation: 1})
				}
			}
			advanceBefore(clock.Never)
			if actual := strings.Join(outputs, " "); actual != test.expected {
				t.Errorf("outputs = %q, expected %q", actual, test.expected)
			}
		})
	}
}
