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
