package agent

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/network/agentclient"
	"lumen.example/lumen.git/internal/network/httpapi"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/plan"
)

// hostPath is the only route at which other agents may read.
const hostPath = "/v1/host"

const maxReportedLaunchProblems = 8

func (p *process) registerHostHandlers(mux *http.ServeMux) {
	mux.Handle("GET /v1/host", httpapi.Handler(p.handleGetHost))
	mux.Handle("GET /v1/plan", httpapi.Handler(p.handleGetPlan))
	mux.Handle("POST /v1/survey", httpapi.RequireRole(pki.RoleLedger, httpapi.Handler(p.handleSurvey)))
}

func (p *process) handleGetHost(*http.Request) (any, *client.Error) {
	report := p.directory.ReportHost()
	report.PlanFormat = int(plan.FormatVersion)
	var compiled *plan.Plan
	var inspector supervisor.Inspector
	if failure := p.inspectCore(func(core *Core, runner supervisor.Runner) {
		compiled, inspector, report.HasPassedGate = core.View().Plan(), runner, core.config.HasPassedGate
	}); failure != nil {
		return nil, failure
	}
	problems := inspector.CheckLaunches()
	report.PlanRevision, report.LaunchProblemCount = compiled.Revision.String(), len(problems)
	for _, instance := range slices.Sorted(maps.Keys(problems))[:min(len(problems), maxReportedLaunchProblems)] {
		report.LaunchProblems = append(report.LaunchProblems, fmt.Sprintf("%s: %v", compiled.FormatInstance(instance), problems[instance]))
	}
	return report, nil
}

// handleGetPlan returns a part of the applied plan, which has no secret. That of lumen init is empty.
func (p *process) handleGetPlan(request *http.Request) (any, *client.Error) {
	offset, err := strconv.ParseUint(request.URL.Query().Get("offset"), 10, 31)
	if err != nil {
		return nil, httpapi.NewError(http.StatusBadRequest, "invalid offset: %v", err)
	}
	var encoded []byte
	if files := p.plans.active.Load(); files != nil {
		encoded = files.EncodedPlan[min(int(offset), len(files.EncodedPlan)):]
	}
	return encoded[:min(len(encoded), agentclient.PlanPartBytes)], nil
}

func (p *process) handleSurvey(request *http.Request) (any, *client.Error) {
	var targets []agentclient.Target
	if failure := httpapi.DecodeBody(request, &targets); failure != nil {
		return nil, failure
	}
	if len(targets) > agentclient.MaxSurveyTargets {
		return nil, httpapi.NewError(http.StatusBadRequest, "the survey has %d targets, above the limit of %d", len(targets), agentclient.MaxSurveyTargets)
	}
	return p.newPeerClient().SurveyAgents(request.Context(), targets), nil
}

func (p *process) newPeerClient() agentclient.Client {
	return agentclient.Client{Port: p.directory.Config.AnnouncementPort, Credentials: p.directory.Credentials, Network: p.Network}
}
