package fenceagent

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func runCommand(ctx context.Context, t *testing.T, command ...string) (bool, error) {
	fencing := &manifest.Fencing{Command: command, Options: map[string]manifest.FenceOptions{"machine/m2": {"password": "s3cret", "ip": "127.0.0.1"}}}
	return Run(ctx, fencing, regiontest.CompilePlan(t, regiontest.TwoMachines), target.Target{Kind: target.Machine, ID: 1})
}

// P2, P3: a broken script also exits with 2.
func TestOffNeedsItsExitStatusAndItsLine(t *testing.T) {
	for script, expected := range map[string]string{
		"echo warning; echo 'Status: OFF'; exit 2": "off",
		"echo 'Status: ON'":                        "on",
		"cat; exit 2":                              "exit status 2",
		"echo 'Status: OFF'":                       "exit status 0",
		"echo 'Status: OFF'; exit 1":               "exit status 1",
		"echo 'Status: OFF' >&2; exit 2":           "exit status 2",
		"echo 'Status: OFFLINE'; exit 2":           "exit status 2",
		"echo 'Status: OFF'; kill -INT $$":         "signal",
	} {
		isOff, err := runCommand(t.Context(), t, "sh", "-c", script)
		actual := map[bool]string{true: "off", false: "on"}[isOff]
		if err != nil {
			actual = err.Error()
		}
		if isOff != (expected == "off") || !strings.Contains(actual, expected) || strings.Contains(actual, "s3cret") {
			t.Errorf("Run(%q) = %v, %v; expected %q", script, isOff, err, expected)
		}
	}
}

func TestAgentGetsTheStatusActionOnBothOfItsInterfaces(t *testing.T) {
	path := filepath.Join(t.TempDir(), "input")
	if _, err := runCommand(t.Context(), t, "sh", "-c", `{ cat; echo "$1"; } >"$0"`, path); err != nil {
		t.Fatal(err)
	}
	const expected = "action=status\nnodename=m2\nip=127.0.0.1\npassword=s3cret\n--action=status\n"
	if actual, err := os.ReadFile(path); string(actual) != expected {
		t.Errorf("input = %q, %v; expected %q", actual, err, expected)
	}
}

// P6
func TestMissingOrHungAgentIsAnError(t *testing.T) {
	if isOff, err := runCommand(t.Context(), t, filepath.Join(t.TempDir(), "s3cret")); isOff || err == nil || strings.Contains(err.Error(), "s3cret") {
		t.Errorf("Run of a missing agent = %v, %v; expected an error without the command", isOff, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if isOff, err := runCommand(ctx, t, "sh", "-c", "echo 'Status: OFF'; sleep 1000; exit 2"); isOff || err == nil {
		t.Errorf("Run of a hung agent = %v, %v; expected an error", isOff, err)
	}
}
