// Package drilltest runs a drill inside a test. The ledger nodes, agents and fakes are processes of
// the test's executable, so importing this package is all the setup that a test needs.
package drilltest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/testsupport"
)

// Timeout bounds each wait. It leaves room for a heavily loaded host.
const Timeout = 3 * time.Minute

// logTailLines is how much of each log a failed test shows.
const logTailLines = 20

func init() {
	if len(os.Args) > 1 && os.Args[1] == child.CommandName {
		handleSyncFailureSignal()
		if err := child.Run(os.Args[2:]); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(2)
		}
		os.Exit(0)
	}
}

// FormatRegion returns a manifest with the ledger nodes ledger-1 and up, and the machines m1 and up.
// Odd machines are in the domain pd-1 and even ones in pd-2; these and their parent, site, each have
// budgetWatts. services is the YAML list of services.
func FormatRegion(nodeCount, machineCount, budgetWatts int, services string) string {
	var text strings.Builder
	text.WriteString("version: 1\nregion: test\norchestrator:\n  nodes:\n")
	for node := 1; node <= nodeCount; node++ {
		fmt.Fprintf(&text, "  - {name: ledger-%d, address: 127.0.1.%[1]d}\n", node)
	}
	fmt.Fprintf(&text, "domains:\n- {name: site, budget_watts: %d}\n- {name: pd-1, parent: site, budget_watts: %[1]d}\n"+
		"- {name: pd-2, parent: site, budget_watts: %[1]d}\nmachines:\n", budgetWatts)
	for machine := 1; machine <= machineCount; machine++ {
		fmt.Fprintf(&text, "- {name: m%d, address: 127.1.%d.%d, domain: pd-%d}\n", machine, machine/256, machine%256, 2-machine%2)
	}
	return text.String() + "services:\n" + services + "\n"
}

// LoadConfig returns the configuration of the drill whose input files have the given names and
// contents: region.yaml, optionally scenario.yaml, and the CSV files that these name.
func LoadConfig(t testing.TB, files map[string]string) (config drill.Config) {
	t.Helper()
	directory := t.TempDir()
	for name, content := range files {
		failOnError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	var err error
	config.Manifest, err = manifest.Load(filepath.Join(directory, "region.yaml"))
	if err == nil && files["scenario.yaml"] != "" {
		config.Scenario, err = scenario.Load(filepath.Join(directory, "scenario.yaml"), config.Manifest)
	}
	failOnError(t, err)
	return config
}

// Cluster is a running drill whose parts are addressed by name. A failure of a method ends the test.
type Cluster struct {
	*drill.Drill
	t      testing.TB
	mutex  sync.Mutex
	events []history.Event
}

// Start returns at power-on, with addresses from a free block. The drill is closed when the test
// ends, after its logs have been shown if the test has failed.
func Start(t testing.TB, config drill.Config) *Cluster {
	t.Helper()
	testsupport.SkipIfShort(t)
	acquireSlot(t)
	c := &Cluster{t: t}
	config.MapAllAddresses = true
	config.ReportAction = func(line string) { t.Log(line) }
	config.Recorder = func(event history.Event) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.events = append(c.events, event)
	}
	var err error
	c.Drill, err = drill.Start(c.newContext(), config)
	failOnError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			c.showLogs()
		}
		failOnError(t, c.Close())
	})
	return c
}

// Finish waits for the end of the run. The cluster keeps running, unchecked.
func (c *Cluster) Finish() rehearsal.Result {
	c.t.Helper()
	result, err := c.Wait(c.newContext())
	failOnError(c.t, err)
	return result
}

// ExpectRecovery is Finish for a run that must make every startable instance ready, in the ledger
// too, with no violation.
func (c *Cluster) ExpectRecovery() rehearsal.Result {
	c.t.Helper()
	result := c.Finish()
	if result.Violations > 0 || result.CompleteSeconds == nil || result.InstancesReady < result.InstancesStartable {
		var text strings.Builder
		failOnError(c.t, result.WriteText(&text))
		c.t.Fatalf("expected a full recovery without violations:\n%s", &text)
	}
	c.WaitUntil(func() bool {
		progress := c.GetStatus().Progress
		return progress != nil && progress.Instances.Ready == result.InstancesReady
	})
	return result
}

// ListEvents returns the events of the given kinds so far, in time order.
func (c *Cluster) ListEvents(kinds ...history.Kind) []history.Event {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var events []history.Event
	for index := range c.events {
		if slices.Contains(kinds, c.events[index].Kind) {
			events = append(events, c.events[index])
		}
	}
	return events
}

// ListInstanceEvents is ListEvents for the instance SERVICE/INDEX.
func (c *Cluster) ListInstanceEvents(name string, kinds ...history.Kind) []history.Event {
	instance := c.GetPlan().Instances[c.FindInstance(name)]
	return slices.DeleteFunc(c.ListEvents(kinds...), func(event history.Event) bool {
		return event.Service != instance.Service || event.Index != instance.Index
	})
}

func (c *Cluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *Cluster) showLogs() {
	c.t.Log(c.GetProgress())
	paths, _ := filepath.Glob(filepath.Join(c.GetLayout().Root, "*", "*", drill.LogFile))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		lines := strings.SplitAfter(string(content), "\n")
		c.t.Logf("%s ends with:\n%s", path, strings.Join(lines[max(0, len(lines)-logTailLines):], ""))
	}
}

func failOnError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
