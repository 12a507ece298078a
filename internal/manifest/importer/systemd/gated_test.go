package systemd_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/cli"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/importer/systemd"
	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/testsupport"
)

// The units of these tests run this executable under the name lumen.
func init() {
	if filepath.Base(os.Args[0]) == "lumen" {
		os.Exit(cli.Run(os.Args[1:]))
	}
}

const (
	// gatedBase has room for one start beside three running units.
	gatedBase = `version: 1
region: gated
orchestrator: {nodes: [{name: ledger, address: 127.0.0.2}]}
domains: [{name: site, budget_watts: 13}]
machines: [{name: host, address: 127.0.0.1, domain: site}]
service_defaults: {start_watts: 10, run_watts: 1, start_estimate: 1s}
services: [{name: batch, type: gated, replace: always, machines: [host], probe: {running: 10ms}}]
`
	// slowStart logs both ends of a start, which lasts while the file hold-NAME exists.
	slowStart = "[Service]\nRestart=always\nRestartSec=10ms\nExecStart=/bin/sleep infinity\n" +
		"ExecStartPre=/bin/sh -c 'echo +%N >>@ROOT@/log; sleep 0.2; while [ -e @ROOT@/hold-%N ]; do sleep 0.02; done; echo -%N >>@ROOT@/log'\n"
)

func (h *host) importGated(base string, units ...string) (*manifest.Manifest, string) {
	h.t.Helper()
	return h.importWithOptions(base, systemd.Options{Units: units})
}

// newGatedHost has a ledger node and an agent, and units that wait with the packaged drop-in. Each boot has a new boot ID.
func newGatedHost(t *testing.T, units map[string]string, changes ...func(*manifest.Service)) *host {
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	localize := strings.NewReplacer("/usr/bin/lumend", "@ROOT@/lumen", "/var/lib/lumen/agent", "@ROOT@/cluster/machines/host", "Wants=lumen-shutdown.service", "")
	h := newHost(t, map[string]string{
		"../lumen":            "-> " + executable,
		"boot-id.service":     "[Service]\nType=oneshot\nRemainAfterExit=yes\nExecStart=/bin/sh -c 'cat /proc/sys/kernel/random/uuid >/run/boot_id && mount --bind /run/boot_id /proc/sys/kernel/random/boot_id'\n",
		"ledger.service":      "[Service]\nExecStart=@ROOT@/lumen server @ROOT@/cluster/nodes/ledger\n",
		"lumen-agent.service": localize.Replace(readDeployFile(t, "systemd/lumen-agent.service")) + "[Unit]\nWants=boot-id.service\nAfter=boot-id.service\n",
		"local-fs.target":     "[Unit]\nDefaultDependencies=no\n",
		"multi-user.target.wants/local-fs.target":     "-> ../local-fs.target",
		"multi-user.target.wants/ledger.service":      "-> ../ledger.service",
		"multi-user.target.wants/lumen-agent.service": "-> ../lumen-agent.service",
		"multi-user.target.wants/web.service":         "-> ../web.service",
	})
	for name, content := range units {
		h.writeFiles(map[string]string{name: content, name + ".d/lumen-wait.conf": localize.Replace(readDeployFile(t, "systemd/lumen-wait.conf"))})
	}
	declared, notes := h.importGated(gatedBase, "web")
	inputtest.CheckEqual(t, false, strings.Contains(notes, "grant"))
	for index := range declared.Services {
		declared.Services[index].Launch.Probe.Interval = 100 * time.Millisecond
		for _, change := range changes {
			change(&declared.Services[index])
		}
	}
	path, err := manifest.Write(filepath.Join(h.directory, "region"), declared)
	h.checkError(err)
	if status := cli.Run([]string{"init", path, "--output", filepath.Join(h.directory, "cluster")}); status != 0 {
		t.Fatalf("lumen init exited with status %d", status)
	}
	return h
}

func (h *host) buildLumenArguments(arguments ...string) []string {
	return slices.Concat([]string{h.directory + "/lumen"}, arguments, []string{"--config", h.directory + "/cluster/operator.yaml"})
}

// waitForLumen repeats an operator's command until it succeeds and prints expected.
func (h *host) waitForLumen(expected string, arguments ...string) {
	h.t.Helper()
	var output []byte
	defer func() {
		if h.t.Failed() {
			h.t.Logf("last output of lumen %q:\n%s", arguments, output)
		}
	}()
	h.waitUntil(fmt.Sprintf("%q from lumen %q", expected, arguments), func() bool {
		var err error
		output, err = h.buildCommand(h.buildLumenArguments(arguments...)...).CombinedOutput()
		return err == nil && strings.Contains(string(output), expected)
	})
}

func (h *host) readStarts() []string {
	content, _ := os.ReadFile(h.directory + "/log")
	return strings.Fields(string(content))
}

// checkSerialStarts requires the start of each unit once, with no two at a time (P2, P3), and clears the log.
func (h *host) checkSerialStarts(expected ...string) (order []string) {
	h.t.Helper()
	starts := h.readStarts()
	for pair := range slices.Chunk(starts, 2) {
		order = append(order, pair[0][1:])
		if len(pair) != 2 || pair[0][0] != '+' || pair[1] != "-"+pair[0][1:] {
			h.t.Fatalf("starts overlap: %v", starts)
		}
	}
	inputtest.CheckEqual(h.t, expected, slices.Sorted(slices.Values(order)))
	h.checkError(os.Remove(h.directory + "/log"))
	return order
}

// P1, P2 and P3 hold for units that keep their Restart= and Wants=, through a crash, a handover and a power cut.
func TestGatedUnitsStartInOrderWithinTheBudget(t *testing.T) {
	h := newGatedHost(t, map[string]string{
		"db.service": slowStart, "cache.service": slowStart, "mailer.service": slowStart,
		"web.service": "[Unit]\nRequires=db.service\nAfter=db.service\nWants=cache.service mailer.service\n" + slowStart,
	})
	checkColdStart := func() {
		t.Helper()
		h.bootSystemd()
		for _, unit := range []string{"cache", "db", "mailer", "web"} {
			h.waitForState("active", unit)
		}
		if order := h.checkSerialStarts("cache", "db", "mailer", "web"); slices.Index(order, "web") < slices.Index(order, "db") {
			t.Errorf("web started before db: %v", order)
		}
	}
	checkColdStart()

	// Restart= waits for a grant, and for the budget, also across a restart of the agent.
	h.writeFiles(map[string]string{"../hold-cache": ""})
	h.runCommand("systemctl", "kill", "--signal=KILL", "cache")
	h.waitUntil("the restart of cache", func() bool { return slices.Contains(h.readStarts(), "+cache") })
	h.runCommand("systemctl", "kill", "--signal=KILL", "mailer")
	h.runCommand("systemctl", "restart", "lumen-agent")
	h.waitForLumen("site", "explain", "mailer")
	h.checkError(os.Remove(h.directory + "/hold-cache"))
	h.waitUntil("the restart of mailer", func() bool { return slices.Contains(h.readStarts(), "-mailer") })
	h.checkSerialStarts("cache", "mailer")

	// Of three wrapped commands, one has the declared instance, one takes the spare slot, and one waits until the handover.
	for _, id := range []string{"a", "b", "c"} {
		h.runCommand("systemd-run", "--unit", "batch-"+id, h.directory+"/lumen", "wait", "batch", "--id", id, "--", "sh", "-c", "touch /run/ran-"+id+"; exec sleep infinity")
		if id != "c" {
			h.waitUntil("the start of "+id, func() bool { return h.buildCommand("test", "-e", "/run/ran-"+id).Run() == nil })
		}
	}
	h.waitForLumen("c waits on host to start batch", "explain", "batch")
	h.runCommand("test", "!", "-e", "/run/ran-c")

	// In standby a start needs neither the ledger nor the agent.
	h.waitForLumen("", "handover", "--reason", "test")
	h.waitUntil("the start of c", func() bool { return h.buildCommand("test", "-e", "/run/ran-c").Run() == nil })
	h.runCommand("systemctl", "stop", "ledger", "lumen-agent")
	h.runCommand("systemctl", "restart", "cache")
	h.runCommand("systemctl", "kill", "--signal=KILL", "mailer")
	h.waitUntil("the restart of mailer in standby", func() bool { return slices.Contains(h.readStarts(), "-mailer") })
	h.checkSerialStarts("cache", "mailer")

	// No lumen gate runs on this machine: the callers alone show that it waits.
	h.cutPower()
	checkColdStart()
}

func TestGatedImportLeavesTargetsAndOneshotsToSystemd(t *testing.T) {
	h := newHost(t, map[string]string{
		"db@.service":     daemonSection + "Restart=always\n",
		"cache.service":   daemonSection,
		"data.target":     "[Unit]\nRequires=db@main.service\nWants=cache.service\n",
		"migrate.service": "[Unit]\nRequires=data.target\nAfter=data.target\n[Service]\nType=oneshot\nExecStart=/bin/true\n",
		"web.service":     "[Unit]\nRequires=migrate.service\nAfter=migrate.service\n" + daemonSection,
	})
	declared, notes := h.importGated("", "web")
	var actual []string
	for _, service := range declared.Services {
		actual = append(actual, fmt.Sprint(service.Name, " ", service.Type == manifest.TypeGated && len(service.Launch.Command) == 0))
		for _, edge := range service.DependsOn {
			actual = append(actual, fmt.Sprintf("%s -> %s, soft %t", service.Name, declared.Services[edge.Service].Name, edge.Soft))
		}
	}
	inputtest.CheckEqual(t, []string{"cache true", "db_main true", "web true", "web -> cache, soft true", "web -> db_main, soft false"}, actual)
	inputtest.CheckEqual(t, "db_main", input.ConvertName("db@main")) // what lumen wait makes of the drop-in's %N
	for _, expected := range []string{"migrate.service is left to systemd", "ln -sf /usr/share/lumen/lumen-wait.conf '/etc/systemd/system/db@main.service.d/zz-lumen-wait.conf'"} {
		if !strings.Contains(notes, expected) || strings.Contains(notes, "Restart=") {
			t.Errorf("expected a note with %q, and none on Restart=:\n%s", expected, notes)
		}
	}
}

func TestUnitStartsAgainAfterItsStartTimeout(t *testing.T) {
	h := newGatedHost(t, map[string]string{
		"web.service": "[Service]\nExecStart=/bin/sleep infinity\nExecStartPre=/bin/sh -c '! mkdir /run/tried || exec sleep infinity'\n",
	}, func(service *manifest.Service) { service.StartTimeout = time.Second })
	h.bootSystemd()
	h.waitForState("active", "web")
}

// The unit also has a private /run.
func TestUnitWaitsOnceItsDirectoryExists(t *testing.T) {
	h := newGatedHost(t, map[string]string{
		"web.service": "[Unit]\nStartLimitIntervalSec=0\n[Service]\nExecStart=/bin/sleep infinity\nRestart=always\nWorkingDirectory=@ROOT@/late\nTemporaryFileSystem=/run\n",
	})
	h.bootSystemd()
	h.waitUntil("a restart of web", func() bool {
		output, err := h.buildCommand("systemctl", "show", "--value", "--property", "NRestarts", "web").Output()
		return err == nil && strings.TrimSpace(string(output)) != "0"
	})
	h.checkError(os.Mkdir(h.directory+"/late", 0o755))
	h.waitForState("active", "web")
}

// The unit also has a private /run. Without a ledger it gets no grant.
func TestWaitingUnitRunsNothingAfterSignalsAndStopsAtOnce(t *testing.T) {
	h := newGatedHost(t, map[string]string{"web.service": slowStart + "TemporaryFileSystem=/run\nTimeoutStopSec=20\n"})
	h.checkError(os.Remove(h.directory + "/etc/multi-user.target.wants/ledger.service"))
	h.bootSystemd()
	waitForCaller := func(formerPID string) (pid string) {
		h.waitUntil("a new caller of web", func() bool {
			inputtest.CheckEqual(t, 0, len(h.readStarts()))
			output, _ := h.buildCommand("sh", "-c", `pid=$(systemctl show --value -p ControlPID web) && grep -q lumen /proc/$pid/comm &&
grep -aPq 'wait\x00--id' /proc/$pid/cmdline && echo $pid`).Output()
			pid = strings.TrimSpace(string(output))
			return t.Failed() || pid != "" && pid != formerPID
		})
		return pid
	}
	pid := waitForCaller("")
	for _, signal := range []string{"KILL", "TERM", "KILL"} {
		h.runCommand("systemctl", "kill", "--signal", signal, "web")
		pid = waitForCaller(pid)
	}
	h.runCommand("systemctl", "stop", "web")
	h.checkStates("inactive", "web") // it is failed after TimeoutStopSec=
}

// Each condition gets SIGKILL as soon as it runs. Without a ledger the unit gets no grant.
func TestKnownUnitWhoseConditionsAreBothKilledRunsItsExecStartPre(t *testing.T) {
	h := newGatedHost(t, map[string]string{"web.service": slowStart + "Restart=no\n"})
	h.checkError(os.Remove(h.directory + "/etc/multi-user.target.wants/ledger.service"))
	const dropInName = "web.service.d/lumen-wait.conf"
	dropIn, err := os.ReadFile(h.directory + "/etc/" + dropInName)
	h.checkError(err)
	h.writeFiles(map[string]string{
		"../kill-self": "#!/bin/sh\nkill -KILL $$\n",
		dropInName:     regexp.MustCompile(`(?m)^(ExecCondition=[-+]*)\S+`).ReplaceAllString(string(dropIn), "${1}@ROOT@/kill-self"),
	})
	h.bootSystemd()
	hasStarted := false
	h.waitUntil("the start or the failure of web", func() bool {
		hasStarted = len(h.readStarts()) > 0
		return hasStarted || h.buildCommand("systemctl", "is-failed", "web").Run() == nil
	})
	testsupport.ExpectKnownIssue(t, hasStarted, "ExecStartPre= runs without a grant")
}
