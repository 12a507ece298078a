package inspect

import (
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestHoldNamesASilentRemovedMachineWithIdleWatts(t *testing.T) {
	const services = "services: [{name: db, machines: [m1]}]"
	state := ledger.NewState(regiontest.CompilePlan(t, regiontest.TwoMachines+"  - {name: m3, address: 127.1.0.3, domain: site, idle_watts: 50}\n"+services))
	leader := &observedLeader{Coordinator: coordinator.New(0, state, coordinator.NewConfig())}
	holds := leader.copyWithPlan(t, regiontest.TwoMachines+services).diagnoseLedger().listHolds()
	index := slices.IndexFunc(holds, func(hold client.Cause) bool { return hold.Kind == client.CauseRemovedMachine })
	if index < 0 || !strings.HasPrefix(holds[index].Summary, "50 W") || !strings.Contains(holds[index].Remedies[0].Command, "lumen stay-off machine/m3") {
		t.Errorf("listHolds() = %+v, expected 50 W and lumen stay-off machine/m3", holds)
	}
}
