package ledger

import (
	"testing"

	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// P1, P5
func TestProbePortIsTakenByANeighbor(t *testing.T) {
	for neighbor, expected := range map[string]bool{
		"port: 9090": true, "port: 8000, probe: {tcp: true, port: 9090}": true, "port: 8000, probe: {tcp: true, port: 8080}": true, "port: 9091": false,
	} {
		l := newRunningLedger(t, regiontest.TwoMachines+`services:
- {name: auth, machines: [m1], replace: always, port: 8080, probe: {http: /ready, port: 9090}}
- {name: metrics, machines: [m2], `+neighbor+"}")
		if actual := l.IsPortTaken(1, regiontest.FindInstance(l.plan, "auth/0")); actual != expected {
			t.Errorf("IsPortTaken beside {%s} = %t, expected %t", neighbor, actual, expected)
		}
	}
}
