package doctor

import (
	"fmt"
	"time"

	"lumen.example/lumen.git/client"
)

// maxConfirmationAge is how long lumen sync may be deferred before the plan counts as outdated.
const maxConfirmationAge = maxColdStart

// CheckPlanDrift fails if lumen sync does not keep the plan current. Without a sync nothing shows that a plan is outdated.
func CheckPlanDrift(status client.PlanStatus) []client.Check {
	summary := fmt.Sprintf("plan version %d is %v old", status.Version, time.Duration(status.AgeSeconds)*time.Second)
	sync := status.Sync
	if sync == nil {
		return []client.Check{rule{name: "plan_age", passed: summary + "; no lumen sync compares it with a scheduler"}.buildCheck(nil)}
	}
	var findings []string
	confirmation, isRecent := "lumen sync has never confirmed it", false
	if seconds := sync.ConfirmationAgeSeconds; seconds != nil {
		age := time.Duration(*seconds) * time.Second
		confirmation, isRecent = fmt.Sprintf("lumen sync confirmed it %v ago", age), age <= maxConfirmationAge
	}
	if sync.State != client.SyncCurrent && (sync.State != client.SyncDeferred || !isRecent) {
		findings = []string{fmt.Sprintf("%s: %s", sync.State, sync.Problem)}
	}
	summary += "; " + confirmation
	items := rule{
		"plan_drift", "no invalid item is set aside", "the plan does not follow these items", "Correct each in the scheduler or in the base file.",
	}.buildCheck(sync.SetAside[:min(len(sync.SetAside), int(sync.SetAsideCount))])
	items.FindingCount = int(sync.SetAsideCount)
	return []client.Check{
		rule{"plan_age", summary, summary, "See the log of lumen sync. If you no longer use it, run lumen sync forget --reason TEXT."}.buildCheck(findings), items,
	}
}
