package server

import (
	"fmt"
	"weak"

	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/plan"
)

// initialPlan holds the files of lumen init. After a plan change only a rollback or a snapshot needs their
// decoded form, which takes 60 MiB in a full region, so it does not keep that alive.
type initialPlan struct {
	files   datadir.PlanFiles // without Plan
	decoded weak.Pointer[plan.Plan]
}

func newInitialPlan(files datadir.PlanFiles) initialPlan {
	decoded := weak.Make(files.Plan)
	files.Plan = nil
	return initialPlan{files, decoded}
}

func (p initialPlan) loadPlan() *plan.Plan {
	if decoded := p.decoded.Value(); decoded != nil {
		return decoded
	}
	decoded, err := plan.Decode(p.files.EncodedPlan)
	if err != nil {
		panic(fmt.Sprintf("the plan of lumen init was valid when the node started: %v", err))
	}
	return decoded
}

func (p initialPlan) loadFiles() *datadir.PlanFiles {
	files := p.files
	files.Plan = p.loadPlan()
	return &files
}
