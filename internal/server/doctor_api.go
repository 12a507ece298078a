package server

import (
	"net/http"
	"slices"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server/doctor"
	"lumen.example/lumen.git/internal/server/forecast"
	"lumen.example/lumen.git/internal/server/planchange"
)

// doctorService runs the checks of lumen doctor.
type doctorService struct{ *process }

func (s *doctorService) registerHandlers(mux *http.ServeMux) {
	mux.Handle("GET /v1/doctor", operatorHandler(s.handleDoctor))
	mux.Handle("GET /v1/host", operatorHandler(s.handleGetHost))
}

func (s *doctorService) handleGetHost(*http.Request) (any, *client.Error) {
	report := s.directory.ReportHost()
	s.withReplica(func(_ clock.Instant, replica *Replica) {
		report.PlanRevision = replica.Coordinator().State().Plan().Revision.String()
	})
	return report, nil
}

// doctorInput is what the checks need of the ledger.
type doctorInput struct {
	plan              plan.Plan // with the present budgets
	state             *ledger.State
	planStatus        client.PlanStatus
	confirmed, silent []region.MachineID
}

func (s *doctorService) captureDoctorInput() *doctorInput {
	state, _, isCurrent := s.copyLedger()
	if !isCurrent {
		return nil
	}
	input := &doctorInput{plan: *state.Plan(), state: state}
	s.withReplica(func(now clock.Instant, replica *Replica) {
		input.planStatus = planchange.DescribePlan(state, replica.GetLedgerTime(now))
	})
	input.plan.Domains = slices.Clone(input.plan.Domains)
	for id := range input.plan.Domains {
		input.plan.Domains[id].Budget = state.GetBudget(region.DomainID(id))
	}
	for id := range region.MachineID(len(input.plan.Machines)) {
		switch {
		case input.plan.Machines[id].IsRemoved:
		case state.GetMachine(id).Status.IsConfirmed():
			input.confirmed = append(input.confirmed, id)
		default:
			input.silent = append(input.silent, id)
		}
	}
	return input
}

func (s *doctorService) handleDoctor(request *http.Request) (any, *client.Error) {
	input := s.captureDoctorInput()
	if input == nil {
		return nil, errNotLeader
	}
	predicted := make(chan *forecast.Prediction, 1)
	go func() { predicted <- forecast.PredictColdStart(&input.plan) }()
	powerChecks := make(chan []client.Check, 1)
	go func() { powerChecks <- s.surveyPower(request.Context(), &input.plan, input.confirmed) }()
	// A call to a silent machine would only add its timeout.
	reports := s.newAgentClient().SurveyRegion(request.Context(), &input.plan, input.confirmed)
	for _, id := range input.silent {
		reports = append(reports, client.HostReport{Name: input.plan.Machines[id].Name, Error: "the ledger does not hear its agent"})
	}
	current, _ := s.getMembership()
	nodes := s.describePresentCluster().Nodes
	prediction := <-predicted
	return client.CheckList{Checks: slices.Concat([]client.Check{
		doctor.CheckNodeDomains(&input.plan, current.Members, nodes),
		doctor.CheckWitnesses(s.node.GetStatus(), s.findWitnessDomains(), &input.plan, nodes),
		doctor.CheckAdmissions(&input.plan),
		doctor.CheckFeasibility(&input.plan),
		doctor.CheckPlanRows(&input.plan),
		doctor.CheckForecast(time.Duration(prediction.ServingSeconds*float64(time.Second)), prediction.Bottleneck),
	}, doctor.CheckPlanDrift(input.planStatus), doctor.CheckState(input.state), doctor.CheckAgents(reports, input.plan.Revision.String()), <-powerChecks)}, nil
}
