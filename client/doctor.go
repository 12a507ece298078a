package client

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"
)

// HostReport is what a ledger node or an agent finds when it checks its own host.
type HostReport struct {
	Name         string `json:"name"`
	Version      string `json:"version"`
	PlanRevision string `json:"plan_revision"`
	// PlanFormat is the newest format version of a plan that an agent reads. It is 0 before version 3.
	PlanFormat int `json:"plan_format,omitempty"`
	// HasPassedGate says that the gate of an agent's machine has opened in this boot.
	HasPassedGate bool `json:"has_passed_gate,omitempty"`
	// StorageProblem says why the data directory might not serve a boot after a power cut.
	StorageProblem string `json:"storage_problem,omitempty"`
	// LaunchProblems has up to 8 of the LaunchProblemCount instances that could not be launched, each with the cause.
	LaunchProblems     []string `json:"launch_problems,omitempty"`
	LaunchProblemCount int      `json:"launch_problem_count,omitempty"`
	// Error says why there is no report. Only Name is then set besides.
	Error string `json:"error,omitempty"`
}

// CheckResult is the outcome of a Check.
type CheckResult string

// The outcomes.
const (
	CheckPassed  CheckResult = "passed"
	CheckFailed  CheckResult = "failed"
	CheckSkipped CheckResult = "skipped" // its input is not available
)

// Check is one check of lumen doctor.
type Check struct {
	Name    string      `json:"name"`
	Result  CheckResult `json:"result"`
	Summary string      `json:"summary"`
	// Findings has up to 100 of the FindingCount causes of a failure.
	Findings     []string `json:"findings,omitempty"`
	FindingCount int      `json:"finding_count"`
	// Advice says what to do, unless the check has passed.
	Advice string `json:"advice,omitempty"`
}

// CheckList is the body of GET /v1/doctor, and the output of lumen doctor --json.
type CheckList struct {
	Checks []Check `json:"checks"`
}

// CheckRegion has the named ledger node, which must lead, check the plan and survey all agents.
func (o *Operator) CheckRegion(ctx context.Context, leader string) (list CheckList, err error) {
	for _, node := range o.config.Load().Nodes {
		if node.Name == leader {
			err = o.call(ctx, node, http.MethodGet, "/v1/doctor", nil, &list)
			return list, err
		}
	}
	return list, fmt.Errorf("no ledger node is named %q", leader)
}

// nodeSurveyTimeout exceeds the 2 s after which a node reports that its disk hangs.
const nodeSurveyTimeout = 4 * time.Second

// SurveyNodes returns a report for each ledger node.
func (o *Operator) SurveyNodes(ctx context.Context) []HostReport {
	ctx, cancel := context.WithTimeout(ctx, nodeSurveyTimeout)
	defer cancel()
	nodes := o.config.Load().Nodes
	reports := make([]HostReport, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() {
			if err := o.call(ctx, node, http.MethodGet, "/v1/host", nil, &reports[i]); err != nil {
				reports[i] = HostReport{Name: node.Name, Error: err.Error()}
			}
		})
	}
	calls.Wait()
	return reports
}
