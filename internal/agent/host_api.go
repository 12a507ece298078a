package agent

import (
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"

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
	mux.Handle("POST /v1/survey", httpapi.RequireRole(pki.RoleLedger, httpapi.Handler(p.handleSurvey)))
	mux.Handle("POST /v1/used-directories", httpapi.RequireRole(pki.RoleLedger, httpapi.Handler(p.handleListUsedDirectories)))
}

func (p *process) handleGetHost(*http.Request) (any, *client.Error) {
	report := p.directory.ReportHost()
	var compiled *plan.Plan
	var inspector supervisor.Inspector
	if failure := p.inspectCore(func(core *Core, runner supervisor.Runner) {
		compiled, inspector = core.View().Plan(), runner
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

func (p *process) handleListUsedDirectories(request *http.Request) (any, *client.Error) {
	var names []string
	if failure := httpapi.DecodeBody(request, &names); failure != nil {
		return nil, failure
	}
	for _, name := range names {
		if !filepath.IsLocal(name) || filepath.Base(name) != name {
			return nil, httpapi.NewError(http.StatusBadRequest, "%q is not the name of a data directory", name)
		}
	}
	var inspector supervisor.Inspector
	if failure := p.inspectCore(func(_ *Core, runner supervisor.Runner) { inspector = runner }); failure != nil {
		return nil, failure
	}
	existingNames, err := inspector.ListDirectoryNames()
	if err != nil {
		return nil, httpapi.NewError(http.StatusInternalServerError, "list the data directories: %v", err)
	}
	return slices.DeleteFunc(existingNames, func(name string) bool {
		isRequested := slices.ContainsFunc(names, func(pattern string) bool { return plan.MatchesDirectory(pattern, name) })
		return !isRequested || !inspector.IsDirectoryUsed(name)
	}), nil
}

func (p *process) newPeerClient() agentclient.Client {
	return agentclient.Client{Port: p.directory.Config.AnnouncementPort, Credentials: p.directory.Credentials, Network: p.Network}
}
