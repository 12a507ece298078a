package doctor

import (
	"slices"
	"testing"

	"lumen.example/lumen.git/client"
)

func TestPlanDriftFailsOnlyIfThePlanMayBeWrong(t *testing.T) {
	recent, old := new(60.0), new(2*maxConfirmationAge.Seconds())
	for name, test := range map[string]struct {
		sync     *client.SyncStatus
		expected []string
	}{
		"no sync":       {nil, nil},
		"pending pod":   {&client.SyncStatus{State: client.SyncCurrent, ConfirmationAgeSeconds: recent, Drift: client.Drift{SetAside: []string{"a"}, UnplacedCount: 1}}, nil},
		"invalid item":  {&client.SyncStatus{State: client.SyncCurrent, ConfirmationAgeSeconds: recent, Drift: client.Drift{SetAside: []string{"a"}, SetAsideCount: 1}}, []string{"plan_drift"}},
		"recovery":      {&client.SyncStatus{State: client.SyncDeferred, ConfirmationAgeSeconds: recent}, nil},
		"long deferral": {&client.SyncStatus{State: client.SyncDeferred, ConfirmationAgeSeconds: old}, []string{"plan_age"}},
		"silent":        {&client.SyncStatus{State: client.SyncSilent, ConfirmationAgeSeconds: recent}, []string{"plan_age"}},
	} {
		var actual []string
		for _, check := range CheckPlanDrift(client.PlanStatus{Sync: test.sync}) {
			if check.Result == client.CheckFailed {
				actual = append(actual, check.Name)
			}
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: failed checks = %v, expected %v", name, actual, test.expected)
		}
	}
}
