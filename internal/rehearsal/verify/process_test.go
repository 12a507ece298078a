package verify

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/history/historytest"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// ruleCase continues a common history. expected names the broken rules in alphabetical order.
type ruleCase struct{ name, events, expected string }

var processHeader = history.Header{Speed: 1}

func runRuleCases(t *testing.T, header history.Header, services, common string, cases []ruleCase) {
	t.Helper()
	declared, _ := historytest.LoadRegion(t, services, "")
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			checker := NewChecker(topology.New(declared), header)
			for _, event := range historytest.ParseEvents(t, declared, "0 boot m1; 0 boot m2; 0 boot m3;"+common+";"+test.events) {
				if err := checker.Observe(&event); err != nil {
					t.Fatal(err)
				}
			}
			report := checker.Finish()
			if actual := strings.Join(slices.Sorted(maps.Keys(report.ViolationsByRule)), " "); actual != test.expected {
				t.Errorf("broken rules = %q, expected %q\n%s", actual, test.expected, report.FormatViolations())
			}
		})
	}
}

const databaseAndApp = `{name: db, machines: [m1, m3], min_ready: 2}, {name: app, machines: [m2], depends_on: [db, orchestrator]}`

// P1.
func TestHardDependencies(t *testing.T) {
	runRuleCases(t, processHeader, databaseAndApp, "1 start+ready db/0; 1 start db/1", []ruleCase{
		{"below min_ready", "2 start app/0", "hard_dependency"},
		{"equal times in causal order", "2 ready db/1; 2 start app/0", ""},
		{"equal times in reverse order", "2 start app/0; 2 ready db/1", "hard_dependency"},
		{"unnoticed exit completes min_ready", "50 exit db/0; 51 ready db/1; 52 start app/0", ""},
		{"noticed exit does not", "10 exit db/0; 51 ready db/1; 52 start app/0", "hard_dependency"},
	})
}

// P1.
func TestDeadDependencyCountsForBoundedTime(t *testing.T) {
	const common = "1 start+ready db/0; 1 start+ready db/1; 2 start+exit app/0; 100 exit db/0"
	const restart = " start app/0 generation=2"
	runRuleCases(t, processHeader, databaseAndApp, common, []ruleCase{
		{"at the limit", "111" + restart, ""},
		{"past the limit", "111.1" + restart, "hard_dependency"},
		{"paused after the check", "105 agent_fault m2 pause_agent; 500 agent_return m2 pause_agent; 501" + restart, ""},
		{"paused too late", "120 agent_fault m2 pause_agent; 500 agent_return m2 pause_agent; 501" + restart, "hard_dependency"},
		{"long after a pause", "105 agent_fault m2 pause_agent; 500 agent_return m2 pause_agent; 503" + restart, "hard_dependency"},
		{"isolated agent checks again", "101 agent_fault m2 isolate; 500 agent_return m2 isolate; 500" + restart, "hard_dependency"},
		{"failover restarts the timeout", "103 node_fault node=1; 115" + restart, ""},
		{"long after a failover", "103 node_fault node=1; 130" + restart, "hard_dependency"},
		{"late failover", "200 node_fault node=1; 201" + restart, "hard_dependency"},
		{"reboot after the power loss", "100 power_off m1; 100 power_off m2; 101 boot m2; 102" + restart, "hard_dependency"},
		{"reboot before the power loss", "100 power_off+boot m2; 101 power_off m1; 102" + restart, ""},
	})
	runRuleCases(t, history.Header{Speed: 60}, databaseAndApp, common, []ruleCase{{"the limit is clock time", "110" + restart, ""}})
	runRuleCases(t, processHeader, databaseAndApp, "1 start+ready db/0; 1 start+ready db/1", []ruleCase{
		{"probes take time", "100 unready db/0; 130 start app/0", ""},
		{"probes have failed", "100 unready db/0; 135 start app/0", "hard_dependency"},
		{"exit behind a paused agent", "9 agent_fault m1 pause_agent; 10 exit db/0; 99 agent_return m1 pause_agent; 100 start app/0", "hard_dependency"},
		{"first start after a region-wide cut", `9 power_off m1; 9 power_off m2; 9 node_fault node=1 power_cut
			9 node_fault node=2 power_cut; 9 node_fault node=3 power_cut; 10 boot m2; 11 start app/0`, "hard_dependency"},
	})
}

// P1.
func TestMachineScopeAndOneshots(t *testing.T) {
	const services = `{name: tune, type: oneshot, machines: [m1, m2]}, {name: app, machines: [m1, m2, m3], depends_on: [{service: tune, scope: machine}]}`
	runRuleCases(t, processHeader, services, "1 start+ready+exit tune/0", []ruleCase{
		{"ready after its exit", "900 start app/0", ""},
		{"other machine", "2 start app/1", "hard_dependency"},
		{"no local instance", "2 start app/2", ""},
		{"next boot", "2 power_off+boot m1; 3 start app/0", "hard_dependency"},
	})
}

// P4.
func TestRefusedAndBlockedServices(t *testing.T) {
	const services = `{name: a, machines: [m1], depends_on: [b]}, {name: b, machines: [m1], depends_on: [a]},
		{name: self, machines: [m1], depends_on: [self]}, {name: blocked, machines: [m2], depends_on: [{service: a, scope: machine}]},
		{name: soft, machines: [m1], depends_on: [{service: blocked, kind: soft}]}`
	runRuleCases(t, processHeader, services, "", []ruleCase{
		{"cycle", "1 start a/0", "refused_start"},
		{"self-edge", "1 start self/0", "refused_start"},
		{"blocked", "1 start blocked/0", "refused_start"},
		{"soft dependent", "1 start soft/0", ""},
	})
}

// P4.
func TestSoftDependencies(t *testing.T) {
	const services = `{name: db, machines: [m1]}, {name: log, machines: [m1]},
		{name: app, machines: [m2], soft_timeout: 1m, depends_on: [db, {service: log, kind: soft}]},
		{name: a, machines: [m1], depends_on: [{service: b, kind: soft}]}, {name: b, machines: [m1], depends_on: [a]}`
	const twoFailures = "11 start+exit log/0; 12 start+exit log/0 generation=2;"
	runRuleCases(t, processHeader, services, "10 start+ready db/0", []ruleCase{
		{"ready", "11 start+ready log/0; 11 start app/0", ""},
		{"before soft_timeout", "69 start app/0", "soft_dependency"},
		{"beyond clock drift", "69.96 start app/0", "soft_dependency"},
		{"within clock drift", "69.98 start app/0", ""},
		{"at soft_timeout", "70 start app/0", ""},
		{"two failures", twoFailures + "20 start app/0", "soft_dependency"},
		{"three failures", twoFailures + "14 start+exit log/0 generation=3; 20 start app/0", ""},
		{"on a cycle", "11 start a/0", ""},
		{"after a region-wide cut", `11 start+ready log/0; 100 power_off m1; 100 power_off m2; 100 node_fault node=1 power_cut
			100 node_fault node=2 power_cut; 100 node_fault node=3 power_cut; 101 boot m1; 101 boot m2
			102 start+ready db/0 generation=2; 103 start app/0 generation=2`, "soft_dependency"},
	})
	runRuleCases(t, history.Header{Speed: 60}, services, "10 start+ready db/0", []ruleCase{{"soft_timeout is scenario time", "11 start app/0", ""}})
}

// P2.
func TestBudgets(t *testing.T) {
	const services = `{name: a, machines: [m1, m1, m1, m2, m2], start_watts: 45, run_watts: 1},
		{name: cache, machines: [m2, m2], start_watts: 60, warmup: 10s}`
	const lowered = "50 request_budget+commit_budget left watts=20;"
	runRuleCases(t, processHeader, services, "", []ruleCase{
		{"exactly full", "1 start a/0; 1 start a/1", ""},
		{"run_watts count", "1 start+ready a/2; 1 start a/0; 1 start a/1", "budget"},
		{"exit releases", "1 start+ready+exit a/2; 1 start a/0; 1 start a/1", ""},
		{"parent", "1 start a/0; 1 start a/1; 1 start a/3; 1 start a/4", "budget"},
		{"warming", "1 start+ready cache/0; 2 start cache/1", "budget"},
		{"warm", "1 start+ready cache/0; 11 warm cache/0; 11 start cache/1", ""},
		{"lowered below the draw", "1 start a/0;" + lowered, ""},
		{"granted before the change", lowered + "51 start a/0", ""},
		{"granted after the change", lowered + "62 start a/0", "budget"},
		{"grant waits for its agent", "49 agent_fault m1 isolate;" + lowered + "200 agent_return m1 isolate; 203 start a/0", ""},
		{"raised before the call returns", "1 request_budget right watts=120; 1 start cache/0; 1 start cache/1", ""},
		{"breaker", "1 trip left", "breaker_trip"},
	})
}

// P2.
func TestDependentLoad(t *testing.T) {
	const services = `{name: db, machines: [m1], max_dependent_load: 1}, {name: api, machines: [m1, m2], depends_on: [db], warmup: 1m},
		{name: report, machines: [m2], depends_on: [{service: db, kind: soft}]}`
	runRuleCases(t, processHeader, services, "1 start+ready db/0; 2 start+ready api/0", []ruleCase{
		{"during a warmup", "3 start api/1", "start_limit"},
		{"by a soft edge", "3 start report/0", "start_limit"},
		{"after the warmup", "62 warm api/0; 62 start api/1", ""},
		{"after an exit", "3 exit api/0; 3 start api/1", ""},
		{"after a long suspension", "3 agent_fault m1 isolate; 37 start report/0", ""},
	})
}

// P2.
func TestStartLimits(t *testing.T) {
	const services = `{name: registry, machines: [m1], max_dependent_starts: 1}, {name: a, machines: [m1], depends_on: [registry]},
		{name: b, machines: [m2], depends_on: [registry]}, {name: serial, machines: [m1, m2], max_starts: 1}, {name: local, machines: [m3, m3]}`
	runRuleCases(t, processHeader, services, "1 start+ready registry/0", []ruleCase{
		{"machine", "2 start local/0; 2 start local/1", "start_limit"},
		{"service", "2 start serial/0; 99 start serial/1", "start_limit"},
		{"dependents", "2 start a/0; 2 start b/0", "start_limit"},
		{"in sequence", "2 start+ready a/0; 2 start b/0; 2 start+exit local/0; 2 start local/1", ""},
		{"short suspension", "2 start serial/0; 3 agent_fault m1 isolate; 20 start serial/1", "start_limit"},
		{"long suspension", "2 start serial/0; 2 start a/0; 3 agent_fault m1 isolate; 37 start serial/1; 37 start b/0", ""},
		{"late launch", "3 agent_fault m1 pause_agent; 37 start serial/1; 50 agent_return m1 pause_agent; 50 start serial/0", ""},
		{"after the suspension", "3 agent_fault m1 isolate; 50 agent_return m1 isolate; 90 start serial/0; 90 start serial/1", "start_limit"},
		{"machine limit stays", "2 start local/0; 3 agent_fault m3 isolate; 50 agent_return m3 isolate; 50 start local/1", "start_limit"},
	})
}

// P2.
func TestStartTogether(t *testing.T) {
	runRuleCases(t, processHeader, `{name: mon, machines: [m1, m2, m3], start_together: true}`, "100 start mon/0", []ruleCase{
		{"one wave", "101 start mon/1; 200 start mon/2", ""},
		{"alone", "200 start mon/1", "start_together"},
		{"paused member", "100 agent_fault m2 pause_agent; 200 agent_return m2 pause_agent; 200 start mon/1", ""},
		{"failed member", "100 start+exit mon/1; 200 start mon/2", ""},
	})
}

// P3 and P6.
func TestProcessIdentity(t *testing.T) {
	runRuleCases(t, processHeader, databaseAndApp, "1 start db/0 generation=7", []ruleCase{
		{"restart", "2 exit db/0 generation=7; 3 start db/0 generation=9", ""},
		{"two processes", "3 start db/0 generation=8", "duplicate"},
		{"same generation", "2 exit db/0 generation=7; 3 start db/0 generation=7", "generation"},
		{"earlier generation after a reboot", "2 power_off+boot m1; 3 start db/0 generation=6", "generation"},
		{"ledger node exits", "2 unexpected_exit node=2", "unexpected_exit"},
		{"agent exits", "2 unexpected_exit m2", "unexpected_exit"},
	})
}
