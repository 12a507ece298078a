package casetest

import (
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
)

// runDecision runs the command line of a decision as a shell would, with a reason of one word.
func runDecision(t *testing.T, cluster *drilltest.Cluster, decision client.Decision) (output string) {
	t.Helper()
	for command := range strings.SplitSeq(decision.Remedy.Command, " && ") {
		arguments, _, _ := strings.Cut(strings.TrimPrefix(command, "lumen "), " --reason")
		output += runControl(t, cluster, 0, arguments+" --reason test")
	}
	return output
}

func TestDecisionsOfStatusEndTheRecovery(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, drilltest.FormatRegion(3, 4, 1000, `
- {name: disk, machines: [m1, m2, m3, m4], start_estimate: 1s}
- {name: store, min_ready: 2, machines: [m1, m4], start_estimate: 1s}
- {name: api, depends_on: [store], machines: [m2], start_estimate: 1s}
- {name: web, depends_on: [api], machines: [m3], start_estimate: 1s}
- {name: queue, port: 7001, depends_on: [{service: disk, scope: machine}], machines: [m4], start_estimate: 1s}
- {name: rival, port: 7001, machines: [m1, m2], start_estimate: 1s}
- {name: mail, machines: [m4], start_estimate: 1s}`), "m4,never", ""))
	decisions := waitForProgress(cluster, func(progress *client.Progress) bool {
		return progress.DecisionCount == 2 && progress.Services.Ready == 2
	}).Decisions
	expectSubstrings(t, runControl(t, cluster, 1, "status"), "DECISION", "lumen min-ready store 1", "lumen move machine/m4")
	runControl(t, cluster, 2, "min-ready store 3 --reason test", "outside 1 to the declared 2")

	expectSubstrings(t, runDecision(t, cluster, decisions[0]), "min_ready 1, was 2")
	waitForProgress(cluster, func(progress *client.Progress) bool { return progress.Services.Ready == 2+decisions[0].FreedServices })
	expectSubstrings(t, runDecision(t, cluster, decisions[1]), "queue/0 on m3:7001", "other services need them on their own machine: disk/3")
	waitForProgress(cluster, func(progress *client.Progress) bool { return progress.State == client.StateServing })
	runControl(t, cluster, 0, "events", "set_min_ready service/store", "move machine/m4", "3 instances to region")

	restorePower := cutRegionPower(cluster)
	restorePower()
	cluster.WaitForEvent("web/0", history.ProcessReady, 2)
	progress := waitForProgress(cluster, func(progress *client.Progress) bool { return progress.State == client.StateServing })
	if len(progress.Holds) > 0 {
		t.Errorf("holds %+v after the next power cut, expected the declared min_ready", progress.Holds)
	}
}
