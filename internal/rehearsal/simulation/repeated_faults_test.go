package simulation

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
)

func expectAllReady(t *testing.T, config Config) {
	t.Helper()
	var expected []region.InstanceID
	for id := range region.InstanceID(len(config.Plan.Instances)) {
		expected = append(expected, id)
	}
	run, missing := runUntilReady(config, expected)
	if failure := run.describeFailure(missing); failure != "" {
		t.Error(failure)
	}
}

// app has been preempted once, and is spared at the second kill. It would become ready beside 2 instances of db, and lock out the third.
func TestDependencyWaitsUntilAnObstructingStartCanBePreemptedAgain(t *testing.T) {
	expectAllReady(t, inputs{
		faults: "{at: 100s, action: kill_instance, service: db}, {at: 160s, action: kill_instance, service: db}",
		manifest: `
domains: [{name: site, budget_watts: 60}]` + threeMachines + `services:
  - {name: db, min_ready: 2, start_watts: 20, run_watts: 15, start_estimate: 10s, machines: [m1, m1, m2]}
  - {name: app, depends_on: [db], start_watts: 15, run_watts: 15, start_estimate: 5m, machines: [m3]}`}.loadConfig(t))
}

// After the power cuts, every order that fits starts one member of the group s0 later than the other.
func TestWholeGroupStartsAsAQuorumIfNoOrderFitsItWhole(t *testing.T) {
	expectAllReady(t, inputs{
		boot: "m1,2.067", durations: "s0,0,8.157,0\ns0,1,24.793,0\ns1,0,13.159,3\ns1,1,13.159,3\ns1,2,13.74,0\ns2,0,20.039,0\ns3,0,22.751,0",
		faults: `{at: 107.686s, action: power_cut, machine: m1, for: 512ms}, {at: 145.743s, action: power_cut, machine: m2, for: 10.385s},
  {at: 190.116s, action: isolate, machine: m1, for: 8.603s}, {at: 190.545s, action: power_cut, domain: hall, for: 19.589s}`,
		manifest: `
domains: [{name: site, budget_watts: 63}, {name: hall, parent: site, budget_watts: 63}]
machines:
  - {name: m0, address: 127.1.0.1, domain: site}
  - {name: m1, address: 127.1.0.2, domain: hall, max_starts: 2}
  - {name: m2, address: 127.1.0.3, domain: hall}
  - {name: m3, address: 127.1.0.4, domain: hall, max_starts: 1}
services:
  - {name: s0, start_together: all, min_ready: 1, start_watts: 15, run_watts: 15, warmup: 30s, start_estimate: 8.012s, max_dependent_starts: 1, machines: [m1, m1]}
  - {name: s1, depends_on: [s0], start_watts: 31, run_watts: 1, warmup: 5s, start_estimate: 13.159s, max_dependent_starts: 2, machines: [m2, m2, m2]}
  - {name: s2, start_together: all, run_watts: 1, warmup: 5s, start_estimate: 3.308s, start_timeout: 1m, max_starts: 2, machines: [m2, m0]}
  - {name: s3, depends_on: [s0], min_ready: 2, start_watts: 20, run_watts: 5, warmup: 5s, start_estimate: 5.654s, start_timeout: 1m, machines: [m3, m2]}
  - {name: s4, depends_on: [s1], start_together: true, priority: 0, start_watts: 6, run_watts: 1, warmup: 30s, start_estimate: 5.332s, machines: [m2, m2]}`}.loadConfig(t))
}
