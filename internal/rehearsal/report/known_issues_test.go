package report

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// The region serves with 99 of 100 instances, and the last one is still starting at the apply.
func TestKnownServiceThatIsAddedSoonAfterServingCountsTowardTheRecovery(t *testing.T) {
	body := regiontest.TwoMachines + "services:\n- {name: web, min_ready: 1, machines: [" + strings.Repeat("m1, ", 99) + "m1]}\n"
	log := newBootedLog(t, body, 0, 1)
	for id := range region.InstanceID(99) {
		log.startInstance(0, time.Second, id)
	}
	log.grantInstances(time.Minute, 99)
	expected := *log.buildReport(t).ServingSeconds
	log.activatePlan(t, body+"- {name: added, machines: [m2]}")
	log.startInstance(0, time.Minute, regiontest.FindInstance(log.Plan(), "added/0"))
	actual := *log.buildReport(t).ServingSeconds
	testsupport.ExpectKnownIssue(t, actual > expected, fmt.Sprintf("an apply changes serving_seconds from %v to %v", expected, actual))
}
