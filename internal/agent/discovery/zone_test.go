package discovery

import (
	"testing"

	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestRemovedMachineResolvesWhileItCanHostAReplacement(t *testing.T) {
	for state, expected := range map[string]bool{"removed": true, "revoked": false, "address reused": false} {
		compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+"services: [{name: web, replace: always, machines: [m1]}]")
		machine := &compiled.Machines[1]
		machine.IsRemoved, machine.IsRevoked = true, state == "revoked"
		if state == "address reused" {
			compiled.Machines[0].Address = machine.Address
		}
		if _, exists := newZone(compiled).findName("m2" + machineSuffix); exists != expected {
			t.Errorf("%s: the name of m2 exists = %t, expected %t", state, exists, expected)
		}
	}
}
