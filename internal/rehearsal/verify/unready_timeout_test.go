package verify

import "testing"

// P6: without an operator, only an unready_timeout that has passed permits a stop.
func TestStopAfterUnreadyTimeout(t *testing.T) {
	const services = `{name: web, machines: [m1], unready_timeout: 10s}, {name: db, machines: [m1]}`
	runRuleCases(t, protocolHeader, services, "1 register+accept m1 index=1", []ruleCase{
		{"after the timeout", "2 report web/0 unready sequence=1; 12 stop web/0", ""},
		{"before the timeout", "2 report web/0 unready sequence=1; 10 stop web/0", "stop_order"},
		{"never unready", "12 stop web/0", "stop_order"},
		{"another grant", "2 report web/0 unready sequence=1; 12 stop web/0 generation=2", "stop_order"},
		{"no timeout", "2 report db/0 unready sequence=1; 12 stop db/0", "stop_order"},
	})
}
