package supervisor

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest"
)

func TestCheckLaunchesFindsWhatFailsAfterTheFork(t *testing.T) {
	directory := t.TempDir()
	requireSuccess(t, PermitSearch(directory))
	requireSuccess(t, PermitSearch(filepath.Dir(directory)))
	path := filepath.Join(directory, "program")
	m := newUserMachine(t, Spec{Launch: manifest.Launch{Command: []string{path}}})
	for _, test := range []struct {
		content, expected string
		mode              os.FileMode
	}{{"#!/bin/sh\n", "<nil>", 0o755}, {"#!/bin/sh\n", "its user cannot execute", 0o750}, {"#!/bin/sh\r\n", "interpreter", 0o755}} {
		requireSuccess(t, os.WriteFile(path, []byte(test.content), 0))
		requireSuccess(t, os.Chmod(path, test.mode))
		if err := m.CheckLaunches()[0]; !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("CheckLaunches() of %q with mode %v = %v, expected %q", test.content, test.mode, err, test.expected)
		}
	}
}
