package verify

import "testing"

// P2
func TestGatesOpenWithinTheBudgets(t *testing.T) {
	const services = `{name: web, machines: [m2, m3], start_watts: 60, run_watts: 10, start_estimate: 10s}`
	const first = "1 boot+register+accept m2 index=1; 1 boot+register+accept m3 index=1; 2 control open_gate m2 index=2"
	runRuleCases(t, protocolHeader, services, first, []ruleCase{
		{"in one entry", "2 control open_gate m3 index=2", "gate_budget"},
		{"while the first may be starting", "120 control open_gate m3 index=3", "gate_budget"},
		{"replayed by a node", "3 control open_gate m2 index=2", ""},
		{"after the first is ready", "3 foreign_start web/0; 4 control open_gate m3 index=3", ""},
		{"after the first is overdue", "132 control open_gate m3 index=3", ""},
		{"after the first has lost power", "3 power_off m2; 4 control open_gate m3 index=3", ""},
	})
}
