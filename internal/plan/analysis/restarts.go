package analysis

import (
	"fmt"

	"lumen.example/lumen.git/internal/plan"
)

// TightBudget is a domain in which an instance that dies may not fit again beside the others.
type TightBudget struct {
	Domain      string  `json:"domain"`
	BudgetWatts float64 `json:"budget_watts"`
	NeededWatts float64 `json:"needed_watts"`
}

// String formats the finding as lumen check prints it.
func (b TightBudget) String() string {
	return fmt.Sprintf("%s: budget_watts is %.15g, and %.15g would hold any restart", b.Domain, b.BudgetWatts, b.NeededWatts)
}

func findTightBudgets(compiled *plan.Plan) []TightBudget {
	tight := []TightBudget{}
	for id, demand := range compiled.ComputeDemands() {
		if domain := &compiled.Domains[id]; demand > getHeadroom(domain) {
			tight = append(tight, TightBudget{domain.Name, domain.Budget.Watts(), (domain.IdleWatts + demand).Watts()})
		}
	}
	return tight
}
