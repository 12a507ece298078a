package verify

import (
	"testing"

	"lumen.example/lumen.git/internal/history/historytest"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

const replacedServices = `{name: web, replace: always, port: 80, start_watts: 50, machines: [m1]}, {name: app, depends_on: [web], machines: [m2]},
	{name: cron, replace: after_fence, machines: [m1]}, {name: db, machines: [m1]}, {name: rival, port: 80, start_watts: 60, machines: [m3]},
	{name: local, replace: always, depends_on: [{service: db, scope: machine}], machines: [m1]}`

// P1 to P3.
func TestReplacementProcesses(t *testing.T) {
	runRuleCases(t, processHeader, replacedServices, "", []ruleCase{
		{"beside its original", "1 start web/0; 2 start web/1 m2", ""},
		{"counts toward min_ready", "1 start+ready web/1 m2; 2 start app/0", ""},
		{"not before it is ready", "1 start web/1 m2; 2 start app/0", "hard_dependency"},
		{"nor after its power loss", "1 start+ready web/1 m2; 2 power_off+boot m2; 60 start app/0", "hard_dependency"},
		{"charged to its host's domain", "1 start rival/0; 2 start web/1 m2", "budget"},
		{"replace: never", "1 start db/1 m2", "replacement"},
		{"on the original's machine", "1 start web/1 m1", "replacement"},
		{"declared port", "1 start web/1 m3", "replacement"},
		{"missing local dependency", "1 start local/1 m2", "replacement"},
		{"second in one slot", "1 start web/1 m2; 2 start cron/1 m2", "replacement"},
		{"freed slot", "1 start+exit web/1 m2; 2 start cron/1 m2", ""},
		{"after_fence beside its original", "1 start cron/0; 2 start cron/1 m2", "duplicate"},
		{"original beside its replacement", "1 start cron/1 m2; 2 start cron/0", "duplicate"},
		{"two of after_fence", "1 start+ready cron/1 m2; 2 start cron/2 m3", "duplicate"},
		{"one index in one generation", "1 start+exit cron/1 m2; 2 start cron/1 m3", "generation"},
		{"one index after another", "1 start+exit cron/1 m2; 2 start cron/1 m3 generation=2", ""},
	})
	runRuleCases(t, processHeader, `{name: web, replace: always, machines: [m1]}`, "1 start web/1 m2", []ruleCase{
		{"one index twice", "2 start web/1 m3 generation=2", "duplicate"},
	})
}

func TestReplacementNeedsThePoolAndAFreePort(t *testing.T) {
	for name, pool := range map[string]string{"another pool": "gpu", "the port of another replacement": ""} {
		declared, _ := historytest.LoadRegion(t, `{name: a, replace: always, port: 80, machines: [m1]}, {name: b, replace: always, port: 80, machines: [m3]}`, "")
		declared.Machines[1].SpareSlots, declared.Machines[2].Pool, declared.Machines[1].Pool = 2, pool, pool
		checker := NewChecker(topology.New(declared), processHeader)
		for _, event := range historytest.ParseEvents(t, declared, "0 boot m2; 1 start a/1 m2; 3 start b/1 m2") {
			if err := checker.Observe(&event); err != nil {
				t.Fatal(err)
			}
		}
		if report := checker.Finish(); report.ViolationsByRule["replacement"] == 0 || pool != "" && report.FirstViolations[0].Seconds != 1 {
			t.Errorf("%s: expected a violation of the rule replacement:\n%s", name, report.FormatViolations())
		}
	}
}

// P3 and P5.
func TestReplacementGrantsAndAnswers(t *testing.T) {
	const registered = `1 apply node=1 index=100; 1 register+accept m1 index=101; 1 register+accept m2 index=101
		1 apply+confirm node=1 m1 index=101; 1 confirm node=1 m2 index=101; 2 apply node=1 index=102;`
	const replaced = "2 grant+start web/1 m2 index=102; 3 ready+report web/1 m2 running sequence=1; 4 apply node=1 index=103; 4 acknowledge m2 sequence=1 index=103;"
	runRuleCases(t, protocolHeader, replacedServices, registered, []ruleCase{
		{"without a grant", "3 start web/1 m2", "grant"},
		{"without a fence", "3 grant+start cron/1 m2 index=102", "replacement"},
		{"after a fence", "3 control fence m1 node=1 index=102; 3 grant+start cron/1 m2 index=102", ""},
		{"of a ready original", `2 grant+start+ready+report web/0 running sequence=1 index=102; 3 apply node=1 index=103; 3 acknowledge m1 sequence=1 index=103
			4 power_off+boot m2; 5 register+accept m2 nonce=2 index=103; 6 grant+start web/1 m2 nonce=2 index=103`, "replacement"},
		{"listed", replaced + "5 lookup web index=103 lists=20000000", ""},
		{"evicted without a conflict", replaced + "5 control web/1 m2 evict node=1 index=104", "stop_order"},
		{"omitted", replaced + "5 lookup web index=103", "empty_answer"},
		{"listed twice", replaced + "5 lookup web index=103 lists=20000000 lists=20000000 ready_count=1", "unready_answer"},
		{"another index", replaced + "5 lookup web index=103 lists=40000000", "unready_answer"},
		{"listed while starting", "2 grant+start web/1 m2 index=102; 5 lookup web index=102 lists=20000000", "unready_answer"},
		{"listed while suspended", replaced + "5 apply+suspend node=1 m2 index=104; 6 lookup web index=104 lists=20000000", "unready_answer"},
	})
}
