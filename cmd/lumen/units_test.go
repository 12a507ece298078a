package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const (
	localFileSystemCheck = `ExecStartPre=/bin/sh -c '[ "$$(systemctl show --value -p ActiveEnterTimestampMonotonic local-fs.target)" -gt 0 ] || { echo "local-fs.target has not been reached"; exit 1; }'`
	shutdownUnitStart    = "ExecStartPre=-/bin/systemctl start --no-block --job-mode=ignore-dependencies lumen-shutdown.service"
)

// deploy/test/boot-machine.sh shows the effect of these settings under real systemd.
func TestSystemdAcceptsUnitsThatLeaveInstancesRunning(t *testing.T) {
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip("systemd-analyze is not installed")
	}
	independence := []string{"DefaultDependencies=no", "IgnoreOnIsolate=yes", "StartLimitIntervalSec=0", "Before=basic.target"}
	directory, arguments := t.TempDir(), []string{"verify"}
	for name, settings := range map[string][]string{
		"lumen-server.service":       independence,
		"lumen-agent.service":        append(independence, "KillMode=process", "OOMPolicy=continue", "Wants=lumen-shutdown.service", localFileSystemCheck, shutdownUnitStart),
		"lumen-shutdown.service":     {"DefaultDependencies=no", "IgnoreOnIsolate=yes", "Conflicts=shutdown.target", "TimeoutStopSec=infinity"},
		"lumen-directory@.service":   {"DefaultDependencies=no", "TimeoutStartSec=infinity"},
		"lumen-stop-barrier@.target": {"DefaultDependencies=no", "IgnoreOnIsolate=yes", "Conflicts=shutdown.target", "Before=shutdown.target lumen-shutdown.service"},
		"lumen-sync.service":         {"Restart=always", "StartLimitIntervalSec=0"},
		"lumen-gate.service":         {"TimeoutStartSec=infinity"},
	} {
		unit, path := readFiles(t, "deploy/systemd/"+name), filepath.Join(directory, name)
		for _, setting := range settings {
			if !strings.Contains(unit, "\n"+setting+"\n") {
				t.Errorf("%s lacks %s", name, setting)
			}
		}
		if err := os.WriteFile(path, []byte(strings.NewReplacer("/usr/bin/lumend", "/bin/true", "/usr/bin/lumen", "/bin/true", "/usr/share/lumen/await-directory", "/bin/true").Replace(unit)), 0o644); err != nil {
			t.Fatal(err)
		}
		arguments = append(arguments, strings.Replace(path, "@.target", "@db.service.target", 1))
	}
	// An unknown key is only a warning.
	if output, err := exec.CommandContext(t.Context(), "systemd-analyze", arguments...).CombinedOutput(); err != nil || strings.Contains(string(output), "lumen-") {
		t.Errorf("systemd-analyze verify: %v\n%s", err, output)
	}
}

// A container, RT_GROUP_SCHED or a missing CAP_SYS_NICE makes chrt and ionice fail.
func TestAgentUnitStartsWhereRealTimeIsForbidden(t *testing.T) {
	unit := readFiles(t, "deploy/systemd/lumen-agent.service")
	for _, setting := range []string{"CPUSchedulingPolicy=", "IOSchedulingClass="} {
		if strings.Contains(unit, "\n"+setting) {
			t.Errorf("lumen-agent.service sets %s, which fails the unit on such a host", setting)
		}
	}
	_, script, _ := strings.Cut(unit, "\nExecStart=/bin/sh -c '")
	script, _, _ = strings.Cut(strings.ReplaceAll(script, "$$", "$"), "'")
	const failingCommands = "chrt() { return 1; }; ionice() { return 1; }; "
	output, err := exec.CommandContext(t.Context(), "/bin/sh", "-c", failingCommands+script, "sh", "echo", "started").CombinedOutput()
	if err != nil || string(output) != "started\n" {
		t.Errorf("ExecStart= printed %q with error %v, expected it to run its arguments", output, err)
	}
}

// The scripts in tests/regression show the effect of these settings under real systemd and a real API server.
func TestShippedFilesKeepTheirSettings(t *testing.T) {
	for name, settings := range map[string][]string{
		"systemd/lumen-agent.service":  {"Wants=lumen-directory@agent.service", "chrt --rr --pid 1", "Nice=-20", "OOMScoreAdjust=-900", "CPUWeight=100", "ExecStartPre=-/bin/mkdir -p /run/lumen"},
		"systemd/lumen-server.service": {"Wants=lumen-directory@node.service", "AF_INET6 AF_NETLINK"},
		"systemd/lumen-gate.service":   {"Requires=lumen-directory@agent.service", "After=lumen-directory@agent.service", "Restart=on-failure"},
		"debian/prerm":                 {"ln -s package-removed /run/lumen/gate-open"},
		"kubernetes/lumen-wait.yaml":   {"from: '/spec/containers/0/resources'", "mountPath: '/.lumen/run', readOnly: false"},
	} {
		for _, setting := range settings {
			if !strings.Contains(readFiles(t, "deploy/"+name), setting) {
				t.Errorf("%s lacks %s", name, setting)
			}
		}
	}
}
