package manifest_test

import (
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

func loadFencing(t *testing.T, command, domainFields, cell string) (*manifest.Manifest, error) {
	directory := t.TempDir()
	inputtest.WriteFile(t, directory, "machines.csv", "name,address,domain,fence_options\nM1,127.1.0.1,site,"+cell+"\nm2,127.1.0.2,site,\n")
	return manifest.Load(inputtest.WriteFile(t, directory, "region.yaml", `version: 1
orchestrator: {nodes: [{name: n, address: 127.0.1.1}], fence_command: `+command+`}
domains: [{name: site, budget_watts: 1, `+domainFields+`}]
machines_file: machines.csv`))
}

func TestFenceOptionsAreReadAndWrittenAsTheyAre(t *testing.T) {
	declared, err := loadFencing(t, "fence_ipmilan", "shared_feed: true, fence_options: {plug: 07}", "\"ip=10.0.0.1\u00a0"+`password=""a \""b, c"" empty= path=a=b"`)
	inputtest.CheckErrors(t, err)
	expected := manifest.Fencing{Command: []string{"fence_ipmilan"}, Options: map[string]manifest.FenceOptions{
		"domain/site": {"plug": "07"}, "machine/m1": {"ip": "10.0.0.1", "password": `a "b, c`, "empty": "", "path": "a=b"},
	}}
	path, err := manifest.Write(t.TempDir(), declared)
	inputtest.CheckErrors(t, err)
	reloaded, err := manifest.Load(path)
	inputtest.CheckErrors(t, err)
	for _, actual := range []*manifest.Manifest{declared, reloaded} {
		inputtest.CheckEqual(t, expected, actual.Fencing)
		inputtest.CheckEqual(t, []bool{true, true, false}, []bool{actual.Domains[0].HasSharedFeed, actual.Fencing.CanQuery("machine", "M1"), actual.Fencing.CanQuery("machine", "m2")})
	}
}

func TestFencingThatCouldSwitchPowerIsRefusedWithoutItsSecrets(t *testing.T) {
	for _, test := range []struct{ command, domainFields, cell, expected string }{
		{"agent", "fence_options: {Action: s3cret}", "", "region.yaml:3: fence_options sets the action"},
		{"agent", "", "action=s3cret", "machines.csv:2: fence_options sets the action"},
		{"agent", `fence_options: {ip: "s3cret\naction=off"}`, "", "line break"},
		{"agent", `fence_options: {"s3cret\naction": off}`, "", "repeated or invalid"},
		{"agent", "", `"username=""corp\s3cret"""`, "invalid escape"},
		{"agent", "", "s3cret", "invalid fence_options"},
		{"[/usr/sbin/fence_ipmilan, --password=s3cret]", "", "", "region.yaml:2: fence_command passes flags"},
	} {
		_, err := loadFencing(t, test.command, test.domainFields, test.cell)
		inputtest.CheckErrors(t, err, test.expected)
		if strings.Contains(err.Error(), "s3cret") {
			t.Errorf("the error quotes a secret: %v", err)
		}
	}
}
