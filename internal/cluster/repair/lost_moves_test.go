package repair

import (
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// P3. The lost version moves db/1 and the stateless web/0, and changes the port of db/0.
func TestInstanceOfALostMoveIsHeld(t *testing.T) {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1, m1]}, {name: web, machines: [m1], replace: always}]")
	for _, recovered := range []*plan.Plan{compiled, compiled.WithoutUIDs()} {
		placements := []plan.Placement{{ID: 0}, {ID: 1}, {ID: 2}}
		placements[0].Port, placements[1].Machine, placements[2].Machine = 80, 1, 1
		successor := plan.NewSuccessor(recovered, 1)
		successor.MoveAll(placements)
		later, err := successor.Build()
		if err != nil {
			t.Fatal(err)
		}
		r := Recovery{plan: recovered, lostState: ledger.NewState(recovered), budgets: ledger.NewState(recovered).CarryBudgets(recovered)}
		if r.lostMoves, err = plan.ListLostMoves(recovered, later); err != nil || !slices.Equal(r.lostMoves, []plan.LostMove{{Instance: 1, MachineName: "m2"}}) {
			t.Fatalf("ListLostMoves() = %v, %v; expected only db/1 on m2", r.lostMoves, err)
		}
		state, err := ledger.RestoreState(recovered, r.buildSnapshot(1).Encode())
		if err != nil || state.GetInstance(0).IsHeldAfterDowntime() || !state.GetInstance(1).IsHeldAfterDowntime() {
			t.Errorf("the recovered ledger does not hold exactly db/1; error: %v", err)
		}
	}
}
