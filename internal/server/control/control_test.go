package control

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// buildTestState returns a ledger in which db/0 runs on m1, and web/0 on m2, which is silent.
func buildTestState(t *testing.T) *ledger.State {
	state := ledger.NewState(regiontest.CompilePlan(t, regiontest.TwoMachines+`services:
  - {name: db, machines: [m1], start_watts: 9, run_watts: 5}
  - {name: web, machines: [m2, m2], min_ready: 2, start_watts: 9, run_watts: 3, depends_on: [db, {service: cache, kind: soft}]}
  - {name: cache, machines: [m1]}`))
	var registrations []ledger.Registration
	for machine := range region.MachineID(2) {
		inventory := []region.InstanceState{{Grant: region.Grant{Instance: region.InstanceID(machine), Generation: 1}, Phase: region.PhaseRunning}}
		registrations = append(registrations, ledger.Registration{Machine: machine, BootID: "boot", Nonce: 1, Inventory: inventory})
	}
	state.Apply(1, 1, &ledger.Batch{Registrations: registrations})
	state.Apply(2, 1, &ledger.Batch{Confirmations: []ledger.Confirmation{{Machine: 0, HeardIndex: 1}}})
	return state
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected %q", err, expected)
	}
}

func TestAttributionNeedsABoundedReasonAndRequestID(t *testing.T) {
	for _, test := range []struct{ requestID, reason, expected string }{
		{"id", " \n", "a reason is required"},
		{"id", strings.Repeat("x", maxReasonBytes+1), "reason has 501 bytes"},
		{"", "test", "request_id has 0 bytes"},
		{strings.Repeat("x", maxRequestIDBytes+1), "test", "request_id has 65 bytes"},
	} {
		_, err := NewAttribution(test.requestID, "operator", test.reason, nil, time.Time{})
		expectError(t, err, test.expected)
	}
	expected := client.Event{Actor: "operator", Reason: strings.Repeat("x", maxReasonBytes), Time: time.UnixMilli(1500).UTC()}
	attribution, err := NewAttribution("id", expected.Actor, expected.Reason, nil, expected.Time)
	if actual := ConvertEvent(ledger.Event{Attribution: attribution}); err != nil || actual != expected {
		t.Errorf("the event is %+v, %v; expected %+v", actual, err, expected)
	}
}

func TestResolveRejectsInvalidRequests(t *testing.T) {
	state := buildTestState(t)
	for _, test := range []struct {
		request  client.Control
		expected string
	}{
		{client.Control{Action: "restart"}, `action "restart" is unknown`},
		{client.Control{Action: client.ActionStop, Target: "absent"}, "absent"},
		{client.Control{Action: client.ActionFence, Target: "service/db", DryRun: true}, "db"},
		{client.Control{Action: client.ActionSetBudget, Target: "site"}, "needs budget_milliwatts"},
		{client.Control{Action: client.ActionSetBudget, Target: "site", BudgetMilliwatts: new(int64(-1))}, "needs budget_milliwatts"},
		{client.Control{Action: client.ActionSetBudget, Target: "site", BudgetMilliwatts: new(int64(math.MaxInt64))}, "needs budget_milliwatts"},
		{client.Control{Action: client.ActionSetMinReady, Target: "web"}, "at least 1, not 0"},
		{client.Control{Action: client.ActionWaive, Target: "web", Dependency: "absent"}, "absent"},
		{client.Control{Action: client.ActionDisableInference, Target: "region"}, `inference "" is unknown`},
		{client.Control{Action: client.ActionFence, Target: "m2"}, "fence needs observed_index"},
		{client.Control{Action: client.ActionStayOff, Target: "m2", ObservedIndex: 3}, "stay_off needs observed_index"},
	} {
		_, err := Resolve(state, &test.request)
		expectError(t, err, test.expected)
	}
}

func TestEffectNamesTheOutcomeAndItsRisks(t *testing.T) {
	state := buildTestState(t)
	for expected, request := range map[string]client.Control{
		"the region is not paused":                                          {Action: client.ActionResume, Target: "region"},
		"3 instances of 2 services (db, web); ends the 2 that run":          {Action: client.ActionStop, Target: "db"},
		"1 service (db); ends the 1 that run, all at once, which frees 5 W": {Action: client.ActionStop, Target: "db", Only: true, Force: true},
		"this leaves 1 service (db) below min_ready":                        {Action: client.ActionStop, Target: "m1"},
		"silent machines hold 1 grant":                                      {Action: client.ActionStop, Target: "web"},
		"no stop order holds the target":                                    {Action: client.ActionStart, Target: "db"},
		"no instance of the target has failed":                              {Action: client.ActionRetry, Target: "db"},
		"budget 7 W, was 1000 W; the draw is 8 W [the draw exceeds":         {Action: client.ActionSetBudget, Target: "site", BudgetMilliwatts: new(int64(7000))},
		"the manifest declares 1000 W":                                      {Action: client.ActionSetBudget, Target: "site", BudgetMilliwatts: new(int64(2_000_000))},
		"closes 1 grant on 1 machine, which frees 3 W":                      {Action: client.ActionFence, Target: "m2"},
		"run lumen allow-on machine/m2 first":                               {Action: client.ActionStayOff, Target: "m2"},
		"starts without waiting for cache []":                               {Action: client.ActionWaive, Target: "web", Dependency: "cache"},
		"min_ready 1, was 2; 0 ready; the declared 2 returns":               {Action: client.ActionSetMinReady, Target: "web", MinReady: 1},
		"windows: off until lumen inference enable":                         {Action: client.ActionDisableInference, Target: "region", Inferences: "windows"},
		"that inference is not disabled":                                    {Action: client.ActionEnableInference, Target: "region", Inferences: "all"},
		"the region is not in standby":                                      {Action: client.ActionArm, Target: "region"},
	} {
		request.DryRun = true
		command, err := Resolve(state, &request)
		if err := errors.Join(err, state.CheckControl(&command)); err != nil {
			t.Fatalf("%s %s: %v", request.Action, request.Target, err)
		}
		if actual := fmt.Sprint(DescribeEffect(state, &command)); !strings.Contains(actual, expected) {
			t.Errorf("the effect of %s %s is %s, expected %q", request.Action, request.Target, actual, expected)
		}
	}
}
