package agentclient

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lumen/client"
	"lumen/internal/column"
	"lumen/internal/plan"
	"lumen/internal/region"
)

const (
	// MaxSurveyTargets bounds one POST /v1/survey. It is above the size of a relay group.
	MaxSurveyTargets = 256
	// maxConcurrentGroups bounds the caller's sockets if it must call every agent itself.
	maxConcurrentGroups = 32
)

// FetchReport returns the report of one agent.
func (c Client) FetchReport(ctx context.Context, target Target) (report client.HostReport) {
	if err := c.Call(ctx, target, http.MethodGet, "/v1/host", nil, &report); err != nil {
		return client.HostReport{Error: err.Error()}
	}
	return report
}

// SurveyAgents calls all targets at once, and returns their reports in the same order.
func (c Client) SurveyAgents(ctx context.Context, targets []Target) []client.HostReport {
	reports := make([]client.HostReport, len(targets))
	var calls sync.WaitGroup
	for i, target := range targets {
		calls.Go(func() { reports[i] = c.FetchReport(ctx, target) })
	}
	calls.Wait()
	return reports
}

// SurveyRegion returns the reports of machines, in the same order. One agent of each relay group
// calls the others, so the caller makes one handshake per group (journal/doctor-survey.md).
func (c Client) SurveyRegion(ctx context.Context, compiled *plan.Plan, machines []region.MachineID) []client.HostReport {
	indexesByGroup := map[*plan.RelayGroup][]int{}
	for i, machine := range machines {
		group := compiled.GetRelayGroup(machine)
		indexesByGroup[group] = append(indexesByGroup[group], i)
	}
	reports := make([]client.HostReport, len(machines))
	var surveys errgroup.Group
	surveys.SetLimit(maxConcurrentGroups)
	for _, groupIndexes := range indexesByGroup {
		for indexes := range slices.Chunk(groupIndexes, MaxSurveyTargets) {
			surveys.Go(func() error {
				targets := column.Map(indexes, func(i int) Target { return Locate(compiled, machines[i]) })
				for i, report := range c.surveyGroup(ctx, targets) {
					report.Name = compiled.Machines[targets[i].Machine].Name
					reports[indexes[i]] = report
				}
				return nil
			})
		}
	}
	_ = surveys.Wait()
	return reports
}

// surveyGroup itself calls each agent that the delegate has not reached, so a faulty delegate causes no finding.
func (c Client) surveyGroup(ctx context.Context, targets []Target) []client.HostReport {
	var reports []client.HostReport
	delegating := c
	delegating.Timeout = 2 * DefaultTimeout
	body, err := json.Marshal(targets)
	if err != nil || delegating.Call(ctx, targets[0], http.MethodPost, "/v1/survey", body, &reports) != nil || len(reports) != len(targets) {
		return c.SurveyAgents(ctx, targets)
	}
	var retries sync.WaitGroup
	for i := range reports {
		if reports[i].Error != "" {
			retries.Go(func() { reports[i] = c.FetchReport(ctx, targets[i]) })
		}
	}
	retries.Wait()
	return reports
}
