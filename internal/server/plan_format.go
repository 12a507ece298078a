package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// maxSilentPercent of the machines may miss the survey. If one returns with an earlier build, it starts nothing until it is upgraded.
	maxSilentPercent = 2
	// syncSurveyInterval keeps the changes of a sync from surveying the region throughout an upgrade.
	syncSurveyInterval = 10 * time.Minute
)

// checkUIDSupport returns why the next plan cannot have UIDs. With isRequired, machines that are down do not count.
// The caller holds preparationMutex.
func (p *planChanger) checkUIDSupport(state *ledger.State, isSync, isRequired bool) error {
	if !state.HasRules(ledger.Version4) {
		return errors.New("a ledger node has not announced this release")
	}
	if isSync && !isRequired && p.surveyFailure != nil && time.Since(p.surveyTime) < syncSurveyInterval {
		return p.surveyFailure
	}
	var machines []region.MachineID
	for id := range region.MachineID(len(state.Plan().Machines)) {
		if !state.Plan().IsRevoked(id) {
			machines = append(machines, id)
		}
	}
	reports := p.newAgentClient().SurveyRegion(context.Background(), state.Plan(), machines)
	p.surveyFailure, p.surveyTime = judgePlanFormats(state, machines, reports, isRequired), time.Now()
	return p.surveyFailure
}

// judgePlanFormats takes the report of each of machines.
func judgePlanFormats(state *ledger.State, machines []region.MachineID, reports []client.HostReport, isRequired bool) error {
	silentCount := 0
	for i, report := range reports {
		switch machine := state.GetMachine(machines[i]); {
		case report.PlanFormat >= int(plan.FormatVersion):
		case report.Error == "":
			return fmt.Errorf("the agent of %s runs the earlier build %s", report.Name, report.Version)
		case machine.Status.IsConfirmed():
			return fmt.Errorf("the agent of %s does not answer: %s", report.Name, report.Error)
		case !machine.IsFenced:
			silentCount++
		}
	}
	if !isRequired && silentCount*100 > len(machines)*maxSilentPercent {
		return fmt.Errorf("%d of %d machines are silent", silentCount, len(machines))
	}
	return nil
}
