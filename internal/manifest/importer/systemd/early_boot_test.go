package systemd_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/importer/systemd"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

func TestImportGatesNoUnitThatAGrantNeeds(t *testing.T) {
	const early = "[Unit]\nDefaultDependencies=no\n"
	for name, test := range map[string]struct {
		pool, other string
		isGated     bool
	}{
		"file systems":            {pool: early + "Before=local-fs.target\n"},
		"sysinit":                 {pool: early + "Before=sysinit.target\n"},
		"mount of fstab":          {pool: early + "Before=srv-data.mount\n"},
		"unit of systemd":         {pool: early + "Before=systemd-tmpfiles-setup.service\n"},
		"firewall":                {pool: early + "Before=network-pre.target\n"},
		"network":                 {pool: "[Unit]\nBefore=network.target\n"},
		"agent":                   {pool: "[Unit]\nBefore=lumen-agent.service\n"},
		"before an early unit":    {pool: early + "Before=other.service\n", other: early + "Before=local-fs.target\n"},
		"awaited by an early one": {pool: early, other: early + "After=pool.service\nBefore=local-fs.target\n"},
		"after an early unit":     {pool: early + "After=other.service\n", other: early + "Before=local-fs.target\n", isGated: true},
		"no order":                {pool: early + "Before=shutdown.target\n", isGated: true},
		"server of a mount":       {pool: "[Unit]\nBefore=srv-data.mount\n", isGated: true},
	} {
		directory := t.TempDir()
		inputtest.WriteFile(t, directory, "pool.service", test.pool+daemonSection)
		inputtest.WriteFile(t, directory, "other.service", test.other+daemonSection)
		for _, units := range [][]string{nil, {"pool"}} {
			imported, err := systemd.Import(systemd.Options{Paths: []string{directory}, Units: units})
			inputtest.CheckErrors(t, err)
			if actual := slices.ContainsFunc(imported.Services, func(service *manifest.ImportedService) bool { return service.Name == "pool" }); actual != test.isGated {
				t.Errorf("%s, with the units %q: pool is gated: %t, expected %t", name, units, actual, test.isGated)
			}
		}
		inputtest.WriteFile(t, directory, "pool.service", test.pool+daemonSection+"ExecCondition=/usr/bin/lumend wait pool\n")
		if _, err := systemd.Import(systemd.Options{Paths: []string{directory}}); strings.Contains(fmt.Sprint(err), "pool.service:1: pool.service calls lumen wait") == test.isGated {
			t.Errorf("%s, with the drop-in: error = %v", name, err)
		}
	}
}
