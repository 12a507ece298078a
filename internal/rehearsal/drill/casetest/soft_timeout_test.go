package casetest

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
)

// formatSoftChain returns 13 services of 10 s on m1, each behind the last and with a soft edge to metrics on m2.
func formatSoftChain(softTimeout string) string {
	services, previous := "\n- {name: metrics, start_estimate: 10s, machines: [m2]}", "orchestrator"
	for index := range 13 {
		services += fmt.Sprintf("\n- {name: s%d, start_estimate: 10s, soft_timeout: %s, machines: [m1], depends_on: [%s, {service: metrics, kind: soft}]}", index, softTimeout, previous)
		previous = fmt.Sprint("s", index)
	}
	return formatRegion(services)
}

func TestB4SoftTimeoutIsPaidOnce(t *testing.T) {
	type testCase struct {
		manifest, bootRows, durationRows string
		expectedSeconds                  float64
	}
	runVariants(t, map[string]testCase{
		"target hangs":    {formatSoftChain("5m"), "", "metrics,0,never,0\n", 300 + 130},
		"machine is dead": {formatSoftChain("5m"), "m2,never\n", "", 300 + 130},
		// app waits from 310 s, and until 450 s, because storage and then metrics are on time.
		"target is on time": {formatRegion(`
- {name: storage, start_estimate: 400s, machines: [m2]}
- {name: metrics, start_estimate: 50s, machines: [m2], depends_on: [storage]}
- {name: db, start_estimate: 10s, machines: [m1], depends_on: [{service: metrics, kind: soft}]}
- {name: app, start_estimate: 200s, machines: [m1], depends_on: [db, {service: metrics, kind: soft}]}`), "", "", 450 + 200},
	}, func(t *testing.T, test testCase) {
		directory := t.TempDir()
		for name, content := range map[string]string{
			"region.yaml": test.manifest, "scenario.yaml": "{version: 1, boot_file: boot.csv, durations_file: durations.csv}",
			"boot.csv": "machine,boot_seconds\n" + test.bootRows, "durations.csv": "service,index,seconds,failures\n" + test.durationRows,
		} {
			requireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		}
		command := newSelfCommand(t, "lumen", "simulate", "region.yaml", "--scenario", "scenario.yaml", "--json")
		command.Dir = directory
		output, _ := command.Output() // an unserved service gives exit status 1
		var actual struct {
			CompleteSeconds float64 `json:"complete_seconds"`
			Violations      int     `json:"violations"`
		}
		requireNoError(t, json.Unmarshal(output, &actual))
		if actual.Violations > 0 || actual.CompleteSeconds < test.expectedSeconds || actual.CompleteSeconds > test.expectedSeconds+10 {
			t.Errorf("result = %+v, expected no violation, and completion within 10 s after %v s", actual, test.expectedSeconds)
		}
	})
}

func TestB4WaiveAcceptsRegion(t *testing.T) {
	t.Parallel()
	config := loadConfig(t, formatSoftChain("10h"), "", "metrics,0,never,0\n")
	config.Speed = 100
	cluster := drilltest.Start(t, config)
	expectSubstrings(t, runControl(t, cluster, 2, "waive region s0 --reason test"), "no service has a soft edge to s0")
	runControl(t, cluster, 0, "waive region metrics --reason test")
	cluster.ExpectRecovery()
}
