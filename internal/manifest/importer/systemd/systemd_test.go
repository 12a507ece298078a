package systemd_test

import (
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
)

const hangingSection = "[Service]\nType=oneshot\nExecStart=/bin/sleep infinity\n"

// P2: a start must not pull in a service that has its own grant.
func TestF1StartPullsInOnlyUnitsWithoutAGrant(t *testing.T) {
	h := newHost(t, map[string]string{
		"front.service": "[Unit]\nWants=cache.service group.target a\\x2db.service slow.service\nAfter=cache.service slow.service\n" +
			"Requires=early\\x2done.service omitted.service\nAfter=early\\x2done.service omitted.service\n" + daemonSection,
		"group.target":         "[Unit]\nWants=member.service\n",
		"omitted.service":      "[Unit]\nRequires=member.service\n" + daemonSection,
		`early\x2done.service`: "[Unit]\nDefaultDependencies=no\n" + daemonSection,
		"slow.service":         hangingSection,
		"cache.service":        daemonSection, "member.service": daemonSection, `a\x2db.service`: daemonSection,
		"bound.service": "[Unit]\nBindsTo=cache.service\n" + daemonSection,
		"db.service":    "[Unit]\nWants=cache.service\nRequires=disk.service\nAfter=disk.service\n" + daemonSection,
		"disk.service":  "[Unit]\nDefaultDependencies=no\n[Service]\nType=oneshot\nExecStart=/bin/false\n",
	})
	services, _ := h.importUnits("version: 1\nomit: [omitted]", "front", "db", "bound")
	h.bootSystemd()
	h.runCommand("systemctl", "start", "--no-block", "slow.service")
	h.runCommand(services["front"].Launch.Command...)
	h.checkStates("active", "front", `early\x2done`, "omitted", "group.target")
	if h.buildCommand(services["db"].Launch.Command...).Run() == nil {
		t.Error("the command of db succeeded, although disk.service failed")
	}
	h.checkStates("inactive", "cache", "member", `a\x2db`, "db")
	// systemd would stop it at once if it started before cache.
	inputtest.CheckEqual(t, 1, len(services["bound"].DependsOn))
}

// startDrill runs a real cluster whose commands enter the host's namespaces.
func (h *host) startDrill(declared *manifest.Manifest) *drilltest.Cluster {
	for index := range declared.Services {
		launch := &declared.Services[index].Launch
		for _, command := range []*[]string{&launch.Command, &launch.StopCommand, &launch.Probe.Command} {
			if len(*command) > 0 {
				*command = slices.Concat(h.buildEnterCommand(), *command)
			}
		}
	}
	return drilltest.Start(h.t, drill.Config{Manifest: declared, Services: child.RealServices, EmptyLedger: true})
}

// P2: the grant must not close, which frees its power, while the unit runs.
func TestF1StoppedOneshotKeepsItsPowerUntilItsUnitEnds(t *testing.T) {
	h := newHost(t, map[string]string{
		"job.service": "[Service]\nType=oneshot\nExecStart=/bin/sh -c 'trap \"sleep 1; exit\" TERM; touch @ROOT@/started; sleep infinity & wait'\n",
	})
	declared, _ := h.importManifest("", "job")
	h.bootSystemd()
	cluster := h.startDrill(declared)
	cluster.WaitUntil(func() bool { _, err := os.Stat(h.directory + "/started"); return err == nil })
	_, err := cluster.GetOperator().SubmitControl(t.Context(), client.Control{Action: client.ActionStop, Target: "job", Reason: "test"})
	h.checkError(err)
	cluster.WaitUntil(func() bool {
		progress := cluster.GetStatus().Progress
		return progress != nil && progress.Instances.Waiting == 1
	})
	if state := h.getState("job"); state != "failed" && state != "inactive" {
		t.Errorf("job is %s after its grant has closed", state)
	}
}

func TestC2DeadUnitRestartsWithoutItsDependents(t *testing.T) {
	h := newHost(t, map[string]string{"db.service": daemonSection, "app.service": "[Unit]\nRequires=db.service\nAfter=db.service\n" + daemonSection})
	declared, _ := h.importManifest("", "app")
	h.bootSystemd()
	for index := range declared.Services {
		service := &declared.Services[index]
		service.Launch.Probe.Interval, service.UnreadyTimeout = 100*time.Millisecond, service.UnreadyTimeout/20
	}
	cluster := h.startDrill(declared)
	cluster.WaitForEvent("app/0", history.ProcessReady, 1)
	getAppPID := func() string {
		output, err := h.buildCommand("systemctl", "show", "-p", "MainPID", "app").Output()
		h.checkError(err)
		return string(output)
	}
	expected := getAppPID()
	h.runCommand("systemctl", "kill", "--signal=KILL", "db")
	cluster.WaitForEvent("db/0", history.ProcessReady, 2)
	h.checkStates("active", "db", "app")
	inputtest.CheckEqual(t, expected, getAppPID())
}

// P2: the parts of a unit draw its power, unless they have their own grants.
func TestStopReachesOnlyPartsWithoutAGrant(t *testing.T) {
	const part = "[Unit]\nPartOf=db.service\n" + daemonSection
	h := newHost(t, map[string]string{"db.service": daemonSection, `db\x2dmain.service`: part, "exporter.service": part})
	services, _ := h.importUnits("", "db", "exporter")
	h.bootSystemd()
	h.runCommand(services["db"].Launch.StopCommand...)
	h.runCommand("systemctl", "start", "db", `db\x2dmain`, "exporter")
	h.runCommand(services["db"].Launch.StopCommand...)
	h.checkStates("inactive", "db", `db\x2dmain`)
	h.checkStates("active", "exporter")
}

func TestF2AdviceKeepsAliasesAndTheNextImport(t *testing.T) {
	h := newHost(t, map[string]string{
		"shop.target":          "[Unit]\n[Install]\nWantedBy=multi-user.target\n",
		"redis-server.service": daemonSection + "[Install]\nAlias=redis.service\nWantedBy=multi-user.target\n",
		"app.service":          "[Unit]\nRequires=redis.service\nAfter=redis.service\n" + daemonSection + "[Install]\nWantedBy=shop.target\n",
		"retired.service":      daemonSection + "[Install]\nWantedBy=shop.target\n",
		"redis.service":        "-> redis-server.service", "shop.target.wants/app.service": "-> ../app.service",
		"multi-user.target.wants/shop.target":          "-> ../shop.target",
		"multi-user.target.wants/redis-server.service": "-> ../redis-server.service",
	})
	before, notes := h.importUnits("", "shop.target")
	advice := regexp.MustCompile(`mask this link: (.*)`).FindAllStringSubmatch(notes, -1)
	if len(advice) != 2 || !strings.Contains(notes, "retired.service is left out") {
		t.Fatalf("expected advice for 2 links, and a note on retired.service:\n%s", notes)
	}
	h.bootSystemd()
	h.waitForState("active", "app")
	for _, match := range advice {
		h.runCommand("sh", "-c", match[1])
	}
	after, notes := h.importUnits("", "shop.target")
	inputtest.CheckEqual(t, before, after)
	inputtest.CheckEqual(t, false, strings.Contains(notes, "without a grant"))

	h.bootSystemd()
	h.waitForState("active", "multi-user.target")
	h.checkStates("inactive", "app", "redis")
	h.runCommand(after["redis-server"].Launch.Command...)
	h.runCommand(after["app"].Launch.Command...)
	h.checkStates("active", "app", "redis")
}

func readDeployFile(t *testing.T, name string) string {
	content, err := os.ReadFile("../../../../deploy/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// releasedDropIn is the gate's drop-in as the first release told operators to copy it.
const releasedDropIn = "# A drop-in.\n[Unit]\nRequires=lumen-gate.service\nAfter=lumen-gate.service\n"

func TestF3GateDoesNotHoldTheBootTarget(t *testing.T) {
	h := newHost(t, map[string]string{
		"lumen-gate.service": hangingSection, "kubelet.service": daemonSection,
		"kubelet.service.d/lumen-gate.conf":       readDeployFile(t, "systemd/lumen-gate.conf"),
		"multi-user.target.wants/kubelet.service": "-> ../kubelet.service",
	})
	h.bootSystemd()
	h.waitForState("active", "multi-user.target")
	h.waitForState("activating", "lumen-gate")
	h.checkStates("inactive", "kubelet")
}

func TestF3ImportedUnitDoesNotWaitForTheHandover(t *testing.T) {
	h := newHost(t, map[string]string{
		"lumen-gate.service": hangingSection, "kubelet.service": daemonSection, "kubelet.service.d/lumen-gate.conf": releasedDropIn,
		"multi-user.target.wants/kubelet.service": "-> ../kubelet.service",
		"late.service": "[Unit]\nAfter=multi-user.target\n" + daemonSection, "helper.service": "[Unit]\nAfter=kubelet.service\n" + daemonSection,
	})
	services, _ := h.importUnits("", "late", "helper")
	h.bootSystemd()
	h.waitForState("activating", "lumen-gate")
	h.runCommand(services["late"].Launch.Command...)
	h.runCommand(services["helper"].Launch.Command...)
	h.checkStates("inactive", "kubelet", "multi-user.target")
}

func TestF3SchedulerStartsAfterThePackageIsRemoved(t *testing.T) {
	h := newHost(t, map[string]string{
		"lumen-gate.service": hangingSection, "kubelet.service": daemonSection, "kubelet.service.d/lumen-gate.conf": releasedDropIn,
		"../share/lumen/lumen-gate.conf":    readDeployFile(t, "systemd/lumen-gate.conf"),
		"../share/lumen/link-gate-drop-ins": readDeployFile(t, "debian/link-gate-drop-ins"),
		"../prerm":                          readDeployFile(t, "debian/prerm"),
		"lumen-agent.service":               daemonSection, "lumen-server.service": daemonSection,
	})
	h.bootSystemd()
	h.runCommand(h.directory+"/prerm", "remove")
	h.checkError(os.RemoveAll(h.directory + "/share/lumen"))
	h.checkError(os.Remove(h.directory + "/etc/lumen-gate.service"))
	h.runCommand("systemctl", "daemon-reload")
	h.runCommand("systemctl", "start", "kubelet")
}

func TestF4LinksMeanWhatTheyDoToSystemd(t *testing.T) {
	h := newHost(t, map[string]string{
		"shop.target": "[Unit]\n", "../opt/app-v2.service": daemonSection, "app.service": "-> @ROOT@/opt/app-v2.service",
		"old.service": daemonSection, "gone.service": "-> @ROOT@/opt/absent.service",
		"shop.target.wants/app.service": "-> ../app.service", "shop.target.wants/old.service": "-> /dev/null",
	})
	services, notes := h.importUnits("", "shop.target")
	inputtest.CheckEqual(t, []string{"app", "shop.target"}, slices.Sorted(maps.Keys(services)))
	inputtest.CheckEqual(t, true, strings.Contains(notes, "gone.service: left out"))
	h.bootSystemd()
	h.runCommand("systemctl", "start", "shop.target")
	h.checkStates("active", "app")
	h.checkStates("inactive", "old")
}
