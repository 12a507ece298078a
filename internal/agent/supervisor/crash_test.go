package supervisor

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/testsupport"
)

var (
	crashSeed   = flag.Uint64("crash-seed", 1, "seed of the faults in TestKilledAgentNeverStartsDuplicates")
	crashRounds = flag.Int("crash-rounds", 60, "number of agents that it kills")
)

const crashInstanceCount = 8

// A crashTest runs agents as child processes. Each instance and its worker hold a file lock outside
// the agent's directory, so the kernel, and not the code under test, detects a duplicate.
type crashTest struct {
	*testing.T
	settings      testAgentSettings
	lockDirectory string
}

func newCrashTest(t *testing.T) *crashTest {
	testsupport.SkipIfShort(t)
	lockDirectory := t.TempDir()
	var specs []Spec
	for index := range region.InstanceIndex(crashInstanceCount) {
		spec := newShellSpec(`cd "$LOCKS"; exec 9>$LUMEN_INDEX; flock -n -E 77 9
			[ $? = 77 ] && echo $LUMEN_INDEX >>duplicates
			: >$LUMEN_INDEX-$LUMEN_GENERATION; (setsid sleep 600 &); exec sleep 600`)
		spec.Index, spec.Env, spec.StopTimeout = index, map[string]string{"LOCKS": lockDirectory}, time.Second
		spec.Probe = manifest.Probe{Kind: manifest.ProbeRunning, Running: time.Millisecond}
		specs = append(specs, spec)
	}
	config := newTestMachine(t, specs...).settings
	return &crashTest{t, testAgentSettings{Identity: config.Identity, Directory: config.Directory, Specs: config.Specs}, lockDirectory}
}

// runAgent starts an agent, and kills it delay after it has printed lineCount lines.
func (c *crashTest) runAgent(lineCount int, delay time.Duration) {
	c.settings.Generation += 1000
	encoded, err := json.Marshal(c.settings)
	requireSuccess(c, err)
	agent := exec.Command(getTestExecutable(c), "agent", string(encoded))
	agent.Stderr = os.Stderr
	output, err := agent.StdoutPipe()
	requireSuccess(c, err)
	requireSuccess(c, agent.Start())
	killTimer := time.AfterFunc(testTimeout, func() { _ = agent.Process.Kill() })
	lines := bufio.NewScanner(output)
	for index := range lineCount {
		if !lines.Scan() {
			c.Fatalf("agent ended after %d lines, expected %d: %v", index, lineCount, agent.Wait())
		}
	}
	killTimer.Reset(delay)
	_ = agent.Wait()
}

func (c *crashTest) readDuplicates() string {
	content, _ := os.ReadFile(filepath.Join(c.lockDirectory, "duplicates"))
	return string(content)
}

// killRandomProcesses kills about half of the main processes and workers.
func (c *crashTest) killRandomProcesses(random *rand.Rand) {
	marked, err := scanMarkers()
	requireSuccess(c, err)
	for m, pids := range marked {
		for _, pid := range pids {
			if m.identity == hashIdentity(c.settings.Identity) && random.IntN(2) == 0 {
				requireSuccess(c, killBatch([]int{pid}, map[int]marker{pid: m}))
			}
		}
	}
}

// waitUntilAllHaveStarted waits until each instance's newest attempt has tried its lock.
func (c *crashTest) waitUntilAllHaveStarted() {
	for index := range crashInstanceCount {
		r, err := readRecord(filepath.Join(c.settings.Directory, stateDirectoryName, fmt.Sprint(index, recordSuffix)))
		requireSuccess(c, err)
		waitUntil(c, fmt.Sprint("the start of ", r.getGrant()), func() bool {
			_, err := os.Stat(filepath.Join(c.lockDirectory, fmt.Sprintf("%d-%d", index, r.Generation)))
			return err == nil
		})
	}
}

// P3: no instance has two live attempts, wherever its agent is killed.
func TestKilledAgentNeverStartsDuplicates(t *testing.T) {
	t.Logf("repeat with: go test ./internal/agent/supervisor -run %s -crash-seed %d -crash-rounds %d", t.Name(), *crashSeed, *crashRounds)
	c := newCrashTest(t)
	for round := range uint64(*crashRounds) {
		random := rand.New(rand.NewPCG(*crashSeed, round))
		c.runAgent(min(random.IntN(6), 1), time.Duration(random.IntN(12_000))*time.Microsecond)
		if choice := random.IntN(2 * len(stateDamages)); choice < len(stateDamages) {
			stateDamages[choice].apply(t, c.settings.Identity, c.settings.Directory)
		}
		c.killRandomProcesses(random)
	}
	c.runAgent(2, 0)
	c.waitUntilAllHaveStarted()
	if duplicates := c.readDuplicates(); duplicates != "" {
		t.Errorf("instances with two live attempts: %q", duplicates)
	}
}

func TestDuplicateCheckDetectsAnAgentThatDoesNotAdopt(t *testing.T) {
	c := newCrashTest(t)
	c.runAgent(2, 0)
	c.settings.Identity = newTestMachine(t).settings.Identity
	c.runAgent(2, 0)
	waitUntil(t, "a duplicate", func() bool { return c.readDuplicates() != "" })
}
