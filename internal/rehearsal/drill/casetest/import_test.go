package casetest

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
)

// supervisorStub stands for docker, systemctl and systemd-run. What it starts is ready 1 s later.
const supervisorStub = `#!/bin/sh
cd "${0%/*}"
for name; do :; done
case $1 in
compose | start) sleep 1; : >"$name.up"; : >"shop-$name-1.up" ;;
exec | top) test -e "$2.up" ;;
is-active) test -e "$name.up" ;;
esac`

// runImported imports the files of a directory, and runs the manifest's own commands. notes is the standard error.
func runImported(t *testing.T, files map[string]string, arguments ...string) (_ *drilltest.Cluster, manifest, notes string) {
	directory := t.TempDir()
	files["base.yaml"] = fmt.Sprintf("{version: 1, service_defaults: {env: {PATH: '%s:/usr/bin:/bin'}}}", directory)
	files["docker"], files["systemctl"], files["systemd-run"] = supervisorStub, supervisorStub, supervisorStub
	for name, content := range files {
		requireNoError(t, os.MkdirAll(filepath.Join(directory, filepath.Dir(name)), 0o700))
		requireNoError(t, os.Chmod(inputtest.WriteFile(t, directory, name, content), 0o700))
	}
	command := newSelfCommand(t, append([]string{"lumen", "import", "--base", "base.yaml"}, arguments...)...)
	var standardError strings.Builder
	command.Dir, command.Stderr = directory, io.MultiWriter(&standardError, t.Output())
	output, err := command.Output()
	requireNoError(t, err)
	cluster, _ := startRealServices(t, string(output))
	cluster.ExpectRecovery()
	return cluster, string(output), standardError.String()
}

func TestCase11aComposeConditionsBecomeHardEdges(t *testing.T) {
	t.Parallel()
	cluster, manifest, _ := runImported(t, map[string]string{"shop/compose.yaml": `services:
  db: {image: db, healthcheck: {test: [CMD, pg_isready]}}
  migrate: {image: migrate}
  worker: {image: worker}
  app:
    image: app
    depends_on:
      db: {condition: service_healthy}
      migrate: {condition: service_completed_successfully}
      worker: {condition: service_started}`}, "compose", "shop/compose.yaml")
	expectSubstrings(t, manifest, "depends_on: [db, migrate, worker]", "exec: [docker, exec, shop-db-1, pg_isready]", "name: migrate\n    type: oneshot")
	for _, dependency := range []string{"db/0", "migrate/0", "worker/0"} {
		expectStartAfterReady(t, cluster, "app/0", dependency, 1)
	}
}

func TestCase11bDropInAddsHardEdge(t *testing.T) {
	t.Parallel()
	cluster, manifest, notes := runImported(t, map[string]string{
		"lib/app.service":           "[Service]\nExecStart=/usr/bin/app",
		"lib/db.service":            "[Service]\nExecStart=/usr/bin/db",
		"etc/app.service.d/db.conf": "[Unit]\nRequires=db.service\nAfter=db.service\nConflicts=backup.service\nRequiresMountsFor=/data\nBindsTo=absent.service",
	}, "systemd", "--external", "etc", "lib")
	expectSubstrings(t, manifest, "name: app\n    type: external\n    depends_on: [db]")
	expectSubstrings(t, notes, "db.conf:4: Conflicts=", "db.conf:5: RequiresMountsFor=", "db.conf:6: app -> absent")
	expectStartAfterReady(t, cluster, "app/0", "db/0", 1)
}
