package verify

import "testing"

// P2 to P4 and P6.
func TestControls(t *testing.T) {
	runRuleCases(t, protocolHeader, protocolServices, databaseRecorded, []ruleCase{
		{"ordered stop", "5 control stop node=1 index=104; 6 stop db/0", ""},
		{"stop without an order", "5 control pause node=1 index=104; 6 stop db/0", "stop_order"},
		{"order of an earlier boot", "5 control stop node=1 index=104; 6 power_off+boot m1; 7 control stop node=1 index=104; 8 stop db/0", "stop_order"},
		{"grant of a held instance", "5 control hold db/0 node=1 index=104; 5 apply node=1 index=105; 6 exit+report db/0 exited sequence=9; 7 grant+start db/0 generation=2 index=105", "held_grant"},
		{"grant after the hold", "5 control hold db/0 node=1 index=104; 5 apply+control release db/0 node=1 index=105; 6 exit+report db/0 exited sequence=9; 7 grant+start db/0 generation=2 index=105", ""},
		{"fenced record", "5 power_off m1; 9 apply+suspend+control fence node=1 m1 index=104; 10 lookup db index=104", ""},
		{"automatic fence of a machine that is off", "5 power_off m1; 9 apply+suspend+control automatic_fence node=1 m1 index=104", ""},
		{"automatic fence of a machine that runs", "9 apply+suspend+control automatic_fence node=1 m1 index=104", "automatic_fence"},
		{"fence of another machine", "5 power_off m1; 9 apply+suspend node=1 m1 index=104; 9 control fence m2 index=104; 10 lookup db index=104", "empty_answer"},
	})
	const services = `{name: log, machines: [m1], start_watts: 95}, {name: app, machines: [m2], depends_on: [{service: log, kind: soft}]}`
	runRuleCases(t, protocolHeader, services, "1 register+accept m1 index=1; 1 register+accept m2 index=1", []ruleCase{
		{"waived edge", "2 control waive app index=2; 3 grant+start app/0", ""},
		{"waiver of another edge", "2 control waive app digest=1 index=2; 3 grant+start app/0", "soft_dependency"},
		{"raised budget", "2 control set_budget left watts=105 index=2; 3 grant+start log/0", ""},
		{"budget of another domain", "2 control set_budget right watts=105 index=2; 3 grant+start log/0", "budget"},
	})
}

// P1
func TestLoweredMinReady(t *testing.T) {
	const services = `{name: db, min_ready: 2, machines: [m1, m2]}, {name: app, machines: [m2], depends_on: [db]}`
	const lowering = "4 control min_ready db digest=1 index=4; "
	runRuleCases(t, protocolHeader, services, "1 register+accept m1 index=1; 1 register+accept m2 index=1; 2 grant+start db/0; 3 ready+report db/0 running sequence=1", []ruleCase{
		{"declared value", "5 grant+start app/0 index=5", "hard_dependency"},
		{"lowered value", lowering + "5 grant+start app/0 index=5", ""},
		{"another service", "4 control min_ready app digest=1 index=4; 5 grant+start app/0 index=5", "hard_dependency"},
		{"restored value", lowering + "5 apply node=1 index=5 sequence=1; 5 control min_ready db digest=2 index=5; 60 grant+start app/0 index=6", "hard_dependency"},
		{"after the handover", lowering + "5 apply node=1 index=5 sequence=1; 5 control handover index=5; 60 grant+start app/0 index=6", "hard_dependency"},
	})
}

// P1 to P3.
func TestProcessesOfTheNormalScheduler(t *testing.T) {
	const services = `{name: db, machines: [m1], start_watts: 50, run_watts: 50}, {name: app, machines: [m2], depends_on: [db]},
		{name: batch, machines: [m1], start_watts: 50}`
	runRuleCases(t, protocolHeader, services, "1 boot+register+accept m1 index=1; 1 register+accept m2 index=1", []ruleCase{
		{"observed dependency", "2 foreign_start+report db/0 observed sequence=1; 3 grant+start app/0 index=5", ""},
		{"observed without a process", "2 report db/0 observed sequence=1", "false_ready_report"},
		{"second process", "2 foreign_start db/0; 3 grant db/0", "duplicate"},
		{"uncharged draw", "2 foreign_start db/0; 3 grant+start batch/0", "budget"},
		{"after its exit", "2 foreign_start+foreign_exit db/0; 3 grant+start batch/0", ""},
	})
}
