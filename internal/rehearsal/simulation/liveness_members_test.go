package simulation

import (
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// addNeededMembers returns a random member of each group, and makes its starts last until finishMembers ends them. A group
// gets a start_timeout, unless it declares start_together: all under budgets that always hold all members.
func (g regionGenerator) addNeededMembers(config *Config, kind tightness) (needed []region.InstanceID) {
	for id := range g.declared.Services {
		service, members := &g.declared.Services[id], config.Plan.Services[id].Instances
		if service.StartTogether == manifest.TogetherNone {
			continue
		}
		if service.StartTogether == manifest.TogetherQuorum || kind == oneOrderWithKills {
			service.StartTimeout = time.Minute
		}
		for index := range members {
			config.Scenario.Starts[id][index].Duration = scenario.Never
		}
		needed = append(needed, chooseOneOf(g, members...))
	}
	config.Plan = plan.Compile(g.declared)
	return needed
}

// finishMembers ends the starts that have lasted their start_estimate, if needed runs or the group has formed.
func (r *livenessRun) finishMembers(needed region.InstanceID) {
	members := r.plan.GetService(needed).Instances
	isReady := func(id region.InstanceID) bool { return r.emulator.GetState(id).Phase.IsReady() }
	if !r.emulator.GetState(needed).Phase.IsOpen() && !slices.ContainsFunc(members, isReady) {
		return
	}
	for _, id := range members {
		if r.emulator.HasHungStart(id) && r.now.Sub(r.launchTimes[id]) >= r.plan.GetService(id).StartEstimate {
			r.emulator.FinishStart(r.now, id)
		}
	}
}

// group/0 begins before m2 has booted, and then holds the power of the disk that group/1 waits for.
func TestWholeGroupIsPreemptedForTheDependencyOfItsNeededMember(t *testing.T) {
	config := inputs{boot: "m2,60", durations: "group,0,never,0\ngroup,1,never,0", manifest: `
domains: [{name: site, budget_watts: 65}]` + threeMachines + `services:
  - {name: disk, min_ready: 1, start_watts: 60, machines: [m1, m2]}
  - {name: group, start_together: all, min_ready: 1, start_watts: 10, depends_on: [{service: disk, scope: machine}], machines: [m1, m2]}`}.loadConfig(t)
	members := config.Plan.Services[1].Instances
	run, missing := runUntilReady(config, members, members[1])
	if failure := run.describeFailure(missing); failure != "" || run.preemptionCount != 1 {
		t.Errorf("%d preemptions, expected 1 and a recovery\n%s", run.preemptionCount, failure)
	}
}

// rack needs db ahead of group, and site holds all of group only ahead of api. After api, a quorum would still fit.
func TestSequenceKeepsAGroupWholeIfSomeOrderDoes(t *testing.T) {
	config := inputs{boot: "m1,100", durations: "group,0,never,0\ngroup,1,never,0\ngroup,2,never,0", manifest: `
domains: [{name: site, budget_watts: 62}, {name: rack, parent: site, budget_watts: 31}]
machines: [{name: m1, address: 127.1.0.1, domain: rack}, {name: m2, address: 127.1.0.2, domain: site}]
services:
  - {name: db, min_ready: 1, start_watts: 31, run_watts: 1, machines: [m1, m2]}
  - {name: api, priority: 0, start_watts: 6, run_watts: 1, depends_on: [db], machines: [m2]}
  - {name: group, start_together: all, min_ready: 2, start_watts: 20, run_watts: 5, machines: [m2, m2, m1]}`}.loadConfig(t)
	members := config.Plan.Services[2].Instances
	run, missing := runUntilReady(config, slices.Concat(config.Plan.Services[1].Instances, members), members[2])
	if failure := run.describeFailure(missing); failure != "" {
		t.Error(failure)
	}
}

// site holds all of group only ahead of cache, for which its gate would wait until soft_timeout.
func TestWholeGroupDoesNotPrecedeItsSoftDependency(t *testing.T) {
	config := inputs{manifest: `
domains: [{name: site, budget_watts: 100}]
machines: [{name: m1, address: 127.1.0.1, domain: site}]
services:
  - {name: cache, start_watts: 20, run_watts: 20, machines: [m1]}
  - {name: group, start_together: all, min_ready: 2, start_watts: 30, run_watts: 5, machines: [m1, m1, m1],
     depends_on: [{service: cache, kind: soft}], soft_timeout: 1h}`}.loadConfig(t)
	if times := runTraced(t, config).times["start cache/0"]; len(times) == 0 || times[0] > 600 {
		t.Errorf("start times of cache = %v s, expected one long before soft_timeout", times)
	}
}
