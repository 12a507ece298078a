package verify

import "testing"

// P1, P2, P3.
func TestPreparationRules(t *testing.T) {
	const services = `{name: disk, machines: [m1]}, {name: auth, machines: [m2]},
		{name: db, machines: [m1, m1, m1], max_starts: 2, depends_on: [auth, {service: disk, scope: machine}], prepare: {}},
		{name: big, machines: [m1, m1], prepare: {watts: 100000}}`
	const disk, both = "1 start+ready disk/0;", "1 start+ready disk/0; 1 start+ready auth/0;"
	runRuleCases(t, processHeader, services, "", []ruleCase{
		{"before a regional dependency", disk + "2 prepare+prepared db/0; 3 start+ready auth/0; 4 start db/0", ""},
		{"before a local dependency", "2 prepare db/0", "preparation_dependency"},
		{"start before its exit", both + "2 prepare db/0; 3 start db/0", "preparation_overlap"},
		{"beside its instance", both + "2 start db/0; 3 prepare db/0", "preparation_overlap"},
		{"twice in a boot", disk + "2 prepare+prepared db/0; 3 prepare db/0", "repeated_preparation"},
		{"after a start", both + "2 start+exit db/0; 3 prepare db/0", "repeated_preparation"},
		{"after a reboot", disk + "2 prepare db/0; 3 power_off+boot m1; 4 start+ready disk/0 generation=2; 5 prepare db/0", ""},
		{"holds a start limit", both + "2 prepare db/0; 2 prepare db/1; 3 start db/2", "start_limit"},
		{"releases a start limit", both + "2 prepare+prepared db/0; 2 prepare db/1; 3 start db/2", ""},
		{"above a budget", "2 prepare big/0", "budget"},
		{"undeclared", "2 prepare auth/0", "grant"},
	})
}
