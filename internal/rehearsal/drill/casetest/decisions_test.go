package casetest

import (
	"path/filepath"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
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
	expectSubstrings(t, runControl(t, cluster, 1, "status"), "DECISION", "lumen min-ready store 1", "lumen move machine/m4 --needed")
	runControl(t, cluster, 2, "min-ready store 3 --reason test", "outside 1 to the declared 2")

	expectSubstrings(t, runDecision(t, cluster, decisions[0]), "min_ready 1, was 2")
	waitForProgress(cluster, func(progress *client.Progress) bool { return progress.Services.Ready == 2+decisions[0].FreedServices })
	expectSubstrings(t, runDecision(t, cluster, decisions[1]), "queue/0 on m3:7001", "moves +2")
	waitForProgress(cluster, func(progress *client.Progress) bool { return progress.State == client.StateServing })
	expectSubstrings(t, runReport(t, cluster), "(10 startable, 12 declared)", "lowered min_ready")
	runControl(t, cluster, 2, "move machine/m2 --reason test", "has an open grant")
	runControl(t, cluster, 0, "move machine/m4 pd-1 --reason test", "store/1 on m3", "other services need them on their own machine: disk/3")
	runControl(t, cluster, 0, "events", "set_min_ready service/store", "move machine/m4", ": 2 instances", "1 instance to domain/pd-1")

	cutRegionPower(cluster)()
	cluster.WaitForEvent("web/0", history.ProcessReady, 2)
	progress := waitForProgress(cluster, func(progress *client.Progress) bool { return progress.State == client.StateServing })
	if len(progress.Holds) > 0 {
		t.Errorf("holds %+v after the next power cut, expected the declared min_ready", progress.Holds)
	}
}

// P3: pd-2 has m2 and m4. Each start of a real process appends a line to the file of its instance.
func TestMoveOfADarkDomainRestartsEachInstanceOnceElsewhere(t *testing.T) {
	t.Parallel()
	shared := t.TempDir()
	launch := `start_estimate: 1s, probe: {running: 10ms}, command: [sh, -c, "echo $LUMEN_MACHINE >>` + shared + `/$LUMEN_SERVICE$LUMEN_INDEX; exec sleep 600"]`
	config := loadConfig(t, drilltest.FormatRegion(3, 5, 1000, strings.ReplaceAll(`
- {name: store, min_ready: 2, port: 7001, machines: [m2, m4], LAUNCH}
- {name: rival, port: 7001, machines: [m1], LAUNCH}
- {name: api, depends_on: [store], machines: [m4], LAUNCH}`, "LAUNCH", launch)), "", "")
	config.Services, config.Speed = child.RealServices, 1
	cluster := drilltest.Start(t, config)
	waitForReadyCount(cluster, 4)
	runControl(t, cluster, 2, "move pd-2 --reason test", "has an open grant")
	endOutage := cluster.BeginFault(scenario.PowerCut, nil, []region.MachineID{cluster.FindMachine("m2"), cluster.FindMachine("m4")})
	waitForProgress(cluster, func(progress *client.Progress) bool { return progress.Machines.Confirmed == 3 })
	runControl(t, cluster, 2, "move pd-2 --reason test", "lumen fence")
	runControl(t, cluster, 0, "fence pd-2 --reason test")
	runControl(t, cluster, 0, "move pd-2 --reason test", "moves +3")
	waitForIndexes(cluster, "api", 0)
	waitForIndexes(cluster, "store", 0, 1)

	endOutage()
	waitForProgress(cluster, func(progress *client.Progress) bool {
		return progress.Machines.Confirmed == 5 && progress.State == client.StateServing
	})
	if actual := readText(shared, "store0") + readText(shared, "store1"); actual != "m2\nm3\nm4\nm5\n" && actual != "m2\nm5\nm4\nm3\n" {
		t.Errorf("store started on %q, expected one move of each instance, to m3 and m5", actual)
	}
	if starts, verdict := cluster.ListEvents(history.ProcessStart), cluster.GetVerdict(); len(starts) != 7 || verdict.Violations > 0 {
		t.Errorf("%d starts, expected 7\n%s", len(starts), verdict.FormatViolations())
	}
}

// runReport requires that the report from the nodes' recordings has no unserved service and no broken promise.
func runReport(t *testing.T, cluster *drilltest.Cluster) string {
	t.Helper()
	return runControl(t, cluster, 0, "report --output "+filepath.Join(t.TempDir(), "report.html"))
}

func TestOperatorSeesAndControlsAReplacement(t *testing.T) {
	t.Parallel()
	cluster, _, _ := startWithDeadMachine(t, child.RealServices)
	progress := waitForProgress(cluster, func(progress *client.Progress) bool { return progress.State == client.StateServing })
	if progress.Instances.Ready != 1 || progress.Instances.Total != 2 || progress.Replacements != (client.ReplacementCounts{Total: 1, Ready: 1}) {
		t.Errorf("instances %+v and replacements %+v, expected 1 of 2 and one ready replacement", progress.Instances, progress.Replacements)
	}
	runControl(t, cluster, 0, "status", "SERVING", "Replacements:  1 of 1 ready")
	runControl(t, cluster, 0, "explain auth/20000000", "on m1, it replaces auth/0 and is ready")
	runControl(t, cluster, 0, "logs auth/20000000")
	runControl(t, cluster, 0, "logs auth", "showing auth/20000000")
	runControl(t, cluster, 0, "events", "replace region, by lumen", "creates auth/20000000 on m1, for auth/0")
	runControl(t, cluster, 2, "stop auth/40000000 --dry-run", `"auth/40000000" names no`)
	runControl(t, cluster, 2, "move auth/20000000 m2 --dry-run", "is a replacement")
	runControl(t, cluster, 2, "move machine/m4 --dry-run", "their replacements serve")
	expectSubstrings(t, runReport(t, cluster), "replacements_ready      1")

	runControl(t, cluster, 0, "stop auth/20000000 --reason test", "holds 1 instance", "this leaves 1 service (auth) below min_ready")
	waitForProgress(cluster, func(progress *client.Progress) bool {
		return progress.Replacements.Held == 1 && progress.Replacements.UnplacedServices == 1
	})
	runControl(t, cluster, 1, "explain auth", "no replacement of the lost auth/0 on m4 can be placed", "lumen start auth/20000000")
	runControl(t, cluster, 0, "start auth/20000000 --reason test", "releases 1 held instance")
	waitForProgress(cluster, func(progress *client.Progress) bool { return progress.Replacements.Ready == 1 })
	runControl(t, cluster, 0, "handover --reason test")
	runControl(t, cluster, 0, "plans", "Replacement: auth/20000000 on m1, for auth/0.")
}
