package cli

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/localcluster"
	"lumen.example/lumen.git/internal/testsupport"
)

// The budget admits one start at a time, so an event out of its causal order breaks P1 or P2.
const recordedServices = `
- {name: db, machines: [m1, m2], start_watts: 10, start_estimate: 1s, command: [sleep, "600"], probe: {running: 100ms}}
- {name: app, machines: [m1, m2], start_watts: 10, start_estimate: 1s, command: [sleep, "600"], probe: {running: 100ms}, depends_on: [db]}
- {name: slow, machines: [m2], start_watts: 0, start_estimate: 1h, command: [sleep, "600"], probe: {running: 1h}}
- {name: prepared, machines: [m2], start_watts: 1, start_estimate: 1s, command: [sleep, "600"], depends_on: [slow], prepare: {command: ["true"], timeout: 1m}}`

// recordedCluster runs lumend server and lumend agent with --record.
type recordedCluster struct {
	*testing.T
	directory string
}

func (c recordedCluster) failOnError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c recordedCluster) buildCommand(arguments string) *exec.Cmd {
	command := exec.Command("lumen", strings.Fields(arguments)...)
	command.Dir = c.directory
	return command
}

func (c recordedCluster) expectOutput(arguments string, expectedStatus int, expected string) {
	c.Helper()
	command := c.buildCommand(arguments)
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != expectedStatus || !strings.Contains(string(output), expected) {
		c.Fatalf("lumen %s: %v, expected status %d and %q in:\n%s", arguments, command.ProcessState, expectedStatus, expected, output)
	}
}

func readRecord(path string) (header []byte, events []history.Event) {
	content, _ := os.ReadFile(path)
	header, content, _ = bytes.Cut(content, []byte("\n"))
	decoder := history.NewDecoder(bytes.NewReader(content))
	for event, err := decoder.Read(); err == nil; event, err = decoder.Read() {
		events = append(events, event)
	}
	return header, events
}

// skewClocks gives each node and machine a clock of its own, with an offset of days and a drift of up to 500 ppm.
func (c recordedCluster) skewClocks() {
	for index, owner := range []string{"machine-0", "node-1", "node-3", "machine-1", "node-2"} {
		paths, _ := filepath.Glob(filepath.Join(c.directory, "records", owner+"-*"))
		for _, path := range paths {
			header, events := readRecord(path)
			content := append(bytes.Replace(header, []byte(`"boot_id":"`), []byte(`"boot_id":"`+owner), 1), '\n')
			skew := func(moment *clock.Instant) {
				*moment += clock.Instant(index) * (clock.Instant(24*time.Hour) + *moment/8000)
			}
			for _, event := range events {
				skew(&event.Time)
				if event.Lookup != nil {
					skew(&event.Lookup.SendTime)
				}
				content = history.AppendEvent(content, event)
			}
			c.failOnError(os.WriteFile(path, content, 0o600))
		}
	}
}

func TestRecordsOfDifferentClocksMergeIntoOneHistory(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	c, block := recordedCluster{t, t.TempDir()}, fmt.Sprintf("127.%d.%d.", 2+rand.IntN(60), rand.IntN(256))
	declared := strings.NewReplacer("127.0.1.", block+"1", "127.1.0.", block).Replace(drilltest.FormatRegion(3, 2, 10, recordedServices))
	c.failOnError(os.WriteFile(filepath.Join(c.directory, "region.yaml"), []byte(declared), 0o600))
	c.expectOutput("init region.yaml --output cluster", 0, "")
	daemons := localcluster.Daemons{Program: []string{"lumend"}, WorkingDirectory: c.directory}
	t.Cleanup(func() { c.failOnError(daemons.Close()) })
	for node := 1; node <= 3; node++ {
		c.failOnError(daemons.Start("server", fmt.Sprint("cluster/nodes/ledger-", node), "--record=records"))
	}
	startAgent := func(machine string) {
		c.failOnError(daemons.Start("agent", "cluster/machines/m"+machine, "--record=records", "--discovery-address", block+machine))
	}
	startAgent("1")
	startAgent("2")
	operator, err := client.NewOperator(filepath.Join(c.directory, "cluster/operator.yaml"))
	c.failOnError(err)
	defer operator.Close()
	testsupport.WaitUntil(t, drilltest.Timeout, func() bool {
		status, err := operator.GetStatus(t.Context())
		return err == nil && status.Progress != nil && status.Progress.Instances.Ready == 4
	})
	daemons.Kill("cluster/machines/m1")
	startAgent("1")
	testsupport.WaitUntil(t, drilltest.Timeout, func() bool {
		_, events := readRecord(filepath.Join(c.directory, "records/machine-0-2.record"))
		return slices.ContainsFunc(events, func(event history.Event) bool { return event.Lookup != nil && event.Lookup.ReadyCount == 2 })
	})
	testsupport.WaitUntil(t, drilltest.Timeout, func() bool {
		_, events := readRecord(filepath.Join(c.directory, "records/machine-1-1.record"))
		return slices.ContainsFunc(events, func(event history.Event) bool { return event.Kind == history.ReportSent && !event.Phase.IsOpen() })
	})

	daemons.KillAll()
	c.skewClocks()
	c.expectOutput("merge region.yaml records --output run.history", 0, "merged 6 records")
	c.expectOutput("verify region.yaml run.history", 0, "0 (")

	merged, err := os.Open(filepath.Join(c.directory, "run.history"))
	c.failOnError(err)
	defer merged.Close()
	reader, err := history.NewReader(merged)
	c.failOnError(err)
	counts := map[history.Kind]int{}
	for event, err := reader.Read(); err == nil; event, err = reader.Read() {
		counts[event.Kind]++
	}
	if starts, exits := counts[history.PreparationStart], counts[history.PreparationExit]; starts != 1 || exits != 1 {
		t.Errorf("the history has %d starts and %d exits of preparations, expected 1 of each", starts, exits)
	}

	reversed := strings.NewReplacer(", depends_on: [db]", "", "{name: db,", "{name: db, depends_on: [app],").Replace(declared)
	c.failOnError(os.WriteFile(filepath.Join(c.directory, "reversed.yaml"), []byte(reversed), 0o600))
	c.expectOutput("verify reversed.yaml run.history", 1, "P1")
	c.expectOutput("merge region.yaml records records --output twice.history", 2, "given twice")
}
