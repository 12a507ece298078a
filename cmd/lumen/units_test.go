package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const (
	localFileSystemCheck = `ExecStartPre=/bin/sh -c '[ -e /run/lumen-local-fs ] || systemctl --quiet is-active local-fs.target || { echo "local-fs.target is not active"; exit 1; }'`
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
		"lumen-server.service":   independence,
		"lumen-agent.service":    append(independence, "KillMode=process", "OOMPolicy=continue", "Wants=lumen-shutdown.service", localFileSystemCheck, shutdownUnitStart),
		"lumen-shutdown.service": {"DefaultDependencies=no", "IgnoreOnIsolate=yes", "Conflicts=shutdown.target", "TimeoutStopSec=infinity"},
		"lumen-sync.service":     {"Restart=always", "StartLimitIntervalSec=0"},
		"lumen-gate.service":     {"TimeoutStartSec=infinity"},
	} {
		unit, path := readFiles(t, "deploy/systemd/"+name), filepath.Join(directory, name)
		for _, setting := range settings {
			if !strings.Contains(unit, "\n"+setting+"\n") {
				t.Errorf("%s lacks %s", name, setting)
			}
		}
		if err := os.WriteFile(path, []byte(strings.NewReplacer("/usr/bin/lumend", "/bin/true", "/usr/bin/lumen", "/bin/true").Replace(unit)), 0o644); err != nil {
			t.Fatal(err)
		}
		arguments = append(arguments, path)
	}
	// An unknown key is only a warning.
	if output, err := exec.CommandContext(t.Context(), "systemd-analyze", arguments...).CombinedOutput(); err != nil || strings.Contains(string(output), "lumen-") {
		t.Errorf("systemd-analyze verify: %v\n%s", err, output)
	}
}
