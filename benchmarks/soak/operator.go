package main

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// playControl submits a random control, and later the one that undoes it.
func (s *soak) playControl(ctx context.Context, random *rand.Rand) error {
	clock.Sleep(ctx, drawDuration(random, maxActionDelay))
	duration, machine := drawDuration(random, 2*time.Second), drawElement(random, s.killableMachines)
	machineName, domain := s.cluster.GetPlan().Machines[machine].Name, s.cluster.GetPlan().Machines[machine].Domain
	submitPair := func(action, undoAction client.Action, target string) error {
		err := s.submitControl(ctx, client.Control{Action: action, Target: target})
		clock.Sleep(ctx, duration)
		return errors.Join(err, s.submitControl(ctx, client.Control{Action: undoAction, Target: target}))
	}
	switch random.IntN(7) {
	case 0:
		return submitPair(client.ActionPause, client.ActionResume, "region")
	case 1:
		return submitPair(client.ActionStop, client.ActionStart, drawElement(random, lookupServices))
	case 2:
		return submitPair(client.ActionStop, client.ActionStart, drawElement(random, []string{"region", "pd-0", machineName}))
	case 3:
		return s.submitControl(ctx, client.Control{Action: client.ActionRetry, Target: "region", Force: true})
	case 4:
		return s.submitControl(ctx, client.Control{Action: client.ActionWaive, Target: "web", Dependency: "api"})
	case 5:
		// The drill makes the calls, because the checker needs the time of each request.
		s.incrementCount("budgets lowered and restored")
		s.cluster.PlayFault(scenario.Fault{
			Action: scenario.SetBudget, Target: scenario.TargetDomain, Domain: domain, Budget: s.cluster.GetPlan().Domains[domain].Budget / 3, For: duration,
		})
		clock.Sleep(ctx, duration)
		return nil
	default:
		restorePower := s.cluster.BeginFault(scenario.PowerCut, nil, []region.MachineID{machine})
		defer restorePower()
		clock.Sleep(ctx, longFaultDuration)
		return s.submitControl(ctx, client.Control{Action: client.ActionFence, Target: machineName})
	}
}

// playPlanChanges applies the cycle's manifest, and then may move an instance or roll back.
func (s *soak) playPlanChanges(ctx context.Context, cycle int, random *rand.Rand) error {
	manifestRandom := random
	if s.manifestCount > 0 {
		cycle %= s.manifestCount
		manifestRandom = s.newRandom(cycle, planStream)
	}
	declared, err := writeManifest(s.getOutputPath("applied.yaml"), s.machineCount, cycle, manifestRandom)
	if err != nil {
		return err
	}
	bundle, err := datadir.NewPlanFiles(plan.Compile(declared), datadir.CollectLaunches(declared)).BuildBundle()
	if err != nil {
		return err
	}
	clock.Sleep(ctx, drawDuration(random, maxActionDelay))
	applied, err := s.changePlan(ctx, "apply", client.PlanChange{
		Manifest: &client.CompiledManifest{Plan: bundle.Plan, Launches: bundle.Launches}, AllowRefused: true, StopRemoved: random.IntN(2) == 0,
	})
	if err != nil {
		return err
	}
	switch random.IntN(4) {
	case 0:
		_, err = s.changePlan(ctx, "rollback", client.PlanChange{RollbackVersion: applied.BaseVersion, AllowRefused: true})
	case 1, 2:
		move := &client.Move{Instance: fmt.Sprint("web/", random.IntN(s.machineCount)), Machine: drawElement(random, declared.Machines).Name}
		stopErr := s.submitControl(ctx, client.Control{Action: client.ActionStop, Target: move.Instance})
		clock.Sleep(ctx, 500*time.Millisecond)
		_, err = s.changePlan(ctx, "move", client.PlanChange{Move: move})
		// A refused move leaves the instance held.
		err = errors.Join(stopErr, err, s.submitControl(ctx, client.Control{Action: client.ActionStart, Target: move.Instance}))
	}
	return err
}

func (s *soak) submitControl(ctx context.Context, control client.Control) error {
	control.Reason = cryptorand.Text()
	_, err := s.cluster.GetOperator().SubmitControl(ctx, control)
	return s.recordOutcome(string(control.Action), control.Target, control.Reason, err)
}

func (s *soak) changePlan(ctx context.Context, action string, change client.PlanChange) (*client.PlanChangeResult, error) {
	change.Reason = cryptorand.Text()
	result, err := s.cluster.GetOperator().ChangePlan(ctx, change)
	if err == nil && result.Version == result.BaseVersion {
		return result, nil // a change without a difference has no event
	}
	return result, s.recordOutcome(action, result.Summary, change.Reason, err)
}

// recordOutcome returns err unless it is a refusal, which a concurrent fault or control may rightly cause.
// A move to the present machine is an invalid request.
func (s *soak) recordOutcome(action, detail, reason string, err error) error {
	var refusal *client.Error
	if errors.As(err, &refusal) && (refusal.StatusCode == http.StatusConflict && action != "apply" ||
		refusal.StatusCode == http.StatusBadRequest && action == "move") {
		s.incrementCount("refused: " + action)
		s.logAction(fmt.Sprintf("%s %s is refused: %v", action, detail, err))
		return nil
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", action, detail, err)
	}
	s.incrementCount("accepted: " + action)
	s.logAction(fmt.Sprintf("%s %s, reason %s", action, detail, reason))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.acknowledgedReasons = append(s.acknowledgedReasons, reason)
	return nil
}
