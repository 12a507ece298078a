package verify

import "testing"

const inferenceServices = `{name: app, start_estimate: 20s, max_attempts: 2, machines: [m1]}, {name: single, max_attempts: 1, machines: [m1]},
	{name: migrate, type: oneshot, max_attempts: 2, machines: [m1]}, {name: quorum, start_together: true, machines: [m1]}, {name: unlimited, machines: [m1]}`

const inferenceStarts = `1 register+accept m1 index=1; 2 grant+start app/0 index=2; 2 grant+start single/0 index=2; 2 grant+start migrate/0 index=2;
	2 grant+start quorum/0 index=2; 2 grant+start unlimited/0 index=2`

// P6.
func TestAdvisoryPreemption(t *testing.T) {
	const first = "3 control app/0 preempt_overload node=1 index=3; 4 stop app/0 preempt_advisory; "
	const second = first + "4 exit app/0; 4 report app/0 returned sequence=1; 5 grant+start app/0 generation=2 index=5; "
	runRuleCases(t, protocolHeader, inferenceServices, inferenceStarts, []ruleCase{
		{"of a start", first, ""},
		{"without a record", "4 stop app/0 preempt_advisory", "preemption"},
		{"obeyed like that of a blocked start", "3 control app/0 preempt_overload node=1 index=3; 4 stop app/0 preempt", "preemption"},
		{"of a ready instance", "2 ready app/0; 2 report app/0 running sequence=1; " + first, "preemption"},
		{"of a oneshot", "3 control migrate/0 preempt_yield node=1 index=3", "preemption"},
		{"of a member", "3 control quorum/0 preempt_yield node=1 index=3", "preemption"},
		{"while disabled", "2 control disable_inference digest=2 node=1 index=2; " + first, "preemption"},
		{"while another kind is disabled", "2 control disable_inference digest=3 node=1 index=1; 2 control enable_inference digest=2 node=1 index=2; " + first, ""},
		{"within the spare time", second + "10 control app/0 preempt_overload generation=2 node=1 index=6", "preemption"},
		{"after the spare time", second + "20 control app/0 preempt_overload generation=2 node=1 index=6", ""},
		{"within the spare time of a yield", second + "60 control app/0 preempt_yield generation=2 node=1 index=6", "preemption"},
	})
}

func TestExcuse(t *testing.T) {
	const twoExcused = "3 control app/0 excuse digest=2 node=1 index=3; "
	runRuleCases(t, protocolHeader, inferenceServices, inferenceStarts, []ruleCase{
		{"up to max_attempts, with a replay", twoExcused + twoExcused, ""},
		{"beyond max_attempts", twoExcused + "4 control app/0 excuse digest=1 node=1 index=4", "excuse"},
		{"in the next boot", twoExcused + `4 power_off+boot m1; 5 register+accept m1 nonce=2 index=4; 6 grant app/0 generation=2 nonce=2 index=5;
			7 control app/0 excuse digest=1 generation=2 node=1 index=6`, ""},
		{"with max_attempts 1", "3 control single/0 excuse digest=1 node=1 index=3", "excuse"},
		{"of a oneshot", "3 control migrate/0 excuse digest=1 node=1 index=3", "excuse"},
		{"without max_attempts", "3 control unlimited/0 excuse digest=16 node=1 index=3", ""},
		{"beyond the limit without max_attempts", "3 control unlimited/0 excuse digest=17 node=1 index=3", "excuse"},
		{"while disabled", "2 control disable_inference digest=3 node=1 index=2; " + twoExcused, "excuse"},
	})
}
