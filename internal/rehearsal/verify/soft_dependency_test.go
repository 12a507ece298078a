package verify

import "testing"

// P4.
func TestB4LaterDependentSharesTheClockOfItsTarget(t *testing.T) {
	const services = `{name: log, machines: [m1], start_estimate: 10s},
		{name: db, machines: [m1], soft_timeout: 1m, depends_on: [{service: log, kind: soft}]},
		{name: app, machines: [m2], soft_timeout: 100s, depends_on: [db, {service: log, kind: soft}]}`
	runRuleCases(t, processHeader, services, "0 boot m1; 0 boot m2; 70 start+ready db/0", []ruleCase{
		{"before the shared timeout", "99 start app/0", "soft_dependency"},
		{"at the shared timeout", "100 start app/0", ""},
		{"the target starts on time", "80 start log/0; 110 start app/0", "soft_dependency"},
		{"the target started after the timeout", "105 start log/0; 110 start app/0", ""},
		{"at its own timeout", "80 start log/0; 170 start app/0", ""},
	})
}

// P4: only exits within a minute of readiness are failed attempts, and so can end the wait for a soft dependency.
func TestExitAfterStableReadinessExcusesNoWaiver(t *testing.T) {
	const services = `{name: log, machines: [m1], max_attempts: 1},
		{name: app, machines: [m2], soft_timeout: 10m, depends_on: [{service: log, kind: soft}]}`
	const waiver = "300 start app/0"
	runRuleCases(t, processHeader, services, "0 boot m1; 0 boot m2; 1 start log/0; 10 ready log/0", []ruleCase{
		{"early exit", "69 exit log/0;" + waiver, ""},
		{"stable exit", "100 exit log/0;" + waiver, "soft_dependency"},
		{"stable exit after a pause", "30 agent_fault m1 pause_agent; 31 agent_return m1 pause_agent; 110 exit log/0;" + waiver, "soft_dependency"},
		{"readiness seen after a pause", "11 agent_fault m1 pause_agent; 50 agent_return m1 pause_agent; 100 exit log/0;" + waiver, ""},
	})
}
