package verify

import "testing"

// P6.
func TestPreemption(t *testing.T) {
	const services = `{name: db, machines: [m1]}, {name: app, machines: [m2], depends_on: [db]}`
	const started = `1 register+accept m1 index=1; 1 register+accept m2 index=1; 2 grant+start+ready db/0 index=2;
		2 report db/0 running sequence=1; 3 grant+start app/0 index=4`
	const crash, record, stop = "4 exit db/0; ", "5 control app/0 preempt node=1 index=6; ", "6 stop app/0 preempt"
	runRuleCases(t, protocolHeader, services, started, []ruleCase{
		{"after an exit of the dependency", crash + record + stop, ""},
		{"without a record", crash + stop, "preemption"},
		{"record of another grant", crash + "5 control app/0 preempt generation=2 node=1 index=6; " + stop, "preemption"},
		{"after a mere suspension", "4 agent_fault m1; " + record + stop, "preemption"},
		{"ready instance", "3.5 ready app/0; 3.5 report app/0 running sequence=1; " + crash + record + stop, "preemption"},
		{"as an operator's stop", crash + record + "6 stop app/0", "stop_order"},
	})
}

func TestPreemptionAfterARestoredMinReady(t *testing.T) {
	const services = `{name: db, min_ready: 2, machines: [m1, m2]}, {name: app, machines: [m2], depends_on: [db]}`
	const started = `1 register+accept m1 index=1; 1 register+accept m2 index=1; 2 grant+start+ready db/0 index=2; 2 grant+start+ready db/1 index=2;
		2 report db/0 running sequence=1; 2 report db/1 running sequence=1; 2 apply node=1 index=3; 2 acknowledge m2 sequence=1 index=3`
	const preempted = `3 control min_ready db digest=1 index=4; 3 grant+start app/0 index=5; 4 control min_ready db digest=2 index=6;
		5 control app/0 preempt node=1 index=7; 6 stop app/0 preempt`
	runRuleCases(t, protocolHeader, services, started, []ruleCase{
		{"one report is not acknowledged", preempted, ""},
		{"both are", "2 acknowledge m1 sequence=1 index=3; " + preempted, "preemption"},
	})
}
