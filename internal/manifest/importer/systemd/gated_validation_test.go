package systemd_test

import (
	"fmt"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest/importer"
	"lumen.example/lumen.git/internal/manifest/importer/systemd"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

func TestImportRefusesUnitThatTheDropInWouldBlock(t *testing.T) {
	const (
		noError    = "<nil>"
		root       = "[Service]\nRootDirectory=/srv/jail\n"
		rootError  = "web.service:2: web.service cannot run lumend wait behind RootDirectory="
		order      = "[Unit]\nAfter=metrics.service\n"
		orderError = "web.service:2: the soft edge web -> metrics cannot be waived: systemd holds web while metrics waits for "
	)
	for name, test := range map[string]struct{ unit, base, expected string }{
		"root":              {root, "", rootError},
		"read-only socket":  {root + "BindReadOnlyPaths=/usr /run\n", "", noError},
		"no socket":         {root + "BindReadOnlyPaths=/usr\n", "", rootError},
		"reset mounts":      {root + "BindPaths=/usr /run\nBindReadOnlyPaths=\n", "", rootError},
		"bind mounts":       {root + "BindReadOnlyPaths=/usr/bin/lumend\nBindPaths=-/run:/run\n", "", noError},
		"start only":        {root + "RootDirectoryStartOnly=yes\n", "", noError},
		"omitted":           {root, "omit: [web]", noError},
		"order":             {order, "", noError},
		"added requirement": {order, "services: [{name: metrics, depends_on: [db]}]", orderError + "db"},
		"cycle":             {order, "services: [{name: metrics, depends_on: [web]}]", orderError + "web"},
		"shared":            {order, "services: [{name: metrics, depends_on: [db]}, {name: web, depends_on: [db]}]", noError},
		"hard edge":         {order, "services: [{name: metrics, depends_on: [db]}, {name: web, depends_on: [metrics]}]", noError},
		"other machine": {order, "domains: [{name: site, budget_watts: 1000}]\n" +
			"machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: m2, address: 127.1.0.2, domain: site}]\n" +
			"services: [{name: metrics, machines: [m2], depends_on: [db]}, {name: db, machines: [m2]}, {name: web, machines: [m1]}]", noError},
		"orchestrator": {order, "services: [{name: metrics, depends_on: [orchestrator]}]", noError},
	} {
		directory := t.TempDir()
		for unit, prefix := range map[string]string{"web": test.unit, "metrics": "", "db": ""} {
			inputtest.WriteFile(t, directory, unit+".service", prefix+daemonSection)
		}
		imported, err := systemd.Import(systemd.Options{Paths: []string{directory}})
		inputtest.CheckErrors(t, err)
		_, err = importer.BuildManifest(imported, inputtest.WriteFile(t, directory, "base.yaml", "version: 1\n"+test.base))
		if !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("%s: error = %v, expected %s", name, err, test.expected)
		}
	}
}
