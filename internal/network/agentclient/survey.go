package agentclient

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// MaxSurveyTargets bounds one POST /v1/survey. It is above the size of a relay group.
	MaxSurveyTargets = 256
	// If no delegate works, the leader has at most the product of these two in handshakes at once.
	maxConcurrentGroups = 32
	maxConcurrentCalls  = 8
	// regionSurveyTimeout ends a survey in which most calls time out, as behind a firewall.
	regionSurveyTimeout = 30 * time.Second
)

// SurveyAgents returns the reports of targets, in the same order.
func (c Client) SurveyAgents(ctx context.Context, targets []Target) []client.HostReport {
	return c.completeReports(ctx, targets, make([]client.HostReport, len(targets)))
}

// completeReports calls each target whose report is empty or an error.
func (c Client) completeReports(ctx context.Context, targets []Target, reports []client.HostReport) []client.HostReport {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for i, target := range targets {
		if reports[i].Version != "" {
			continue
		}
		calls.Go(func() error {
			reports[i] = client.HostReport{}
			if err := c.Call(ctx, target, http.MethodGet, "/v1/host", nil, &reports[i]); err != nil {
				reports[i] = client.HostReport{Error: err.Error()}
			}
			return nil
		})
	}
	_ = calls.Wait()
	return reports
}

// SurveyRegion returns the reports of machines, in the same order. One agent of each relay group
// calls the others, so the caller makes one handshake per group (journal/doctor-survey.md).
func (c Client) SurveyRegion(ctx context.Context, compiled *plan.Plan, machines []region.MachineID) []client.HostReport {
	ctx, cancel := context.WithTimeout(ctx, regionSurveyTimeout)
	defer cancel()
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
	delegating.Timeout = 2 * cmp.Or(c.Timeout, DefaultTimeout)
	body, err := json.Marshal(targets)
	if err != nil || delegating.Call(ctx, targets[0], http.MethodPost, "/v1/survey", body, &reports) != nil || len(reports) != len(targets) {
		return c.SurveyAgents(ctx, targets)
	}
	return c.completeReports(ctx, targets, reports)
}
