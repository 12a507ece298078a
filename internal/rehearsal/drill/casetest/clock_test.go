package casetest

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/testsupport"
)

// buildWithShiftedClock builds lumen with a time.Now that adds the offset of setWallOffset.
func buildWithShiftedClock(t *testing.T) (executable string) {
	directory := t.TempDir()
	output, err := exec.Command("go", "list", "-f", "{{.Dir}}", "time").Output()
	requireNoError(t, err)
	timePackage := strings.TrimSpace(string(output))
	addition, err := filepath.Abs("testdata/wall_offset.go")
	requireNoError(t, err)
	replacement, overlayPath := filepath.Join(directory, "time.go"), filepath.Join(directory, "overlay.json")
	source := strings.ReplaceAll(readText(timePackage, "time.go"), ":= runtimeNow()", ":= readShiftedClock()")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {
		filepath.Join(timePackage, "time.go"): replacement, filepath.Join(timePackage, "wall_offset.go"): addition,
	}})
	requireNoError(t, errors.Join(err, os.WriteFile(replacement, []byte(source), 0o600), os.WriteFile(overlayPath, overlay, 0o600)))

	executable = filepath.Join(directory, "lumen")
	// Nearly every package imports time, so the first build compiles them all. The flags shorten that.
	build := exec.Command("go", "build", "-buildvcs=false", "-gcflags=all=-l -dwarf=false", "-ldflags=-w",
		"-overlay", overlayPath, "-o", executable, "lumen.example/lumen.git/cmd/lumen")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return executable
}

// setWallOffset shifts the wall clock of the process of a data directory. The first call must
// precede the start of the process.
func setWallOffset(t *testing.T, directory string, offset time.Duration) {
	file, err := os.OpenFile(filepath.Join(directory, drill.LogFile+".clock"), os.O_WRONLY|os.O_CREATE, 0o600)
	requireNoError(t, err)
	requireNoError(t, errors.Join(binary.Write(file, binary.NativeEndian, int64(offset.Seconds())), file.Close()))
}

func listDirectories(t *testing.T, cluster *drilltest.Cluster) []string {
	directories, err := filepath.Glob(filepath.Join(cluster.GetLayout().Root, "nodes", "*"))
	requireNoError(t, err)
	return append(directories, cluster.GetLayout().GetMachineDirectory("m1"), cluster.GetLayout().GetMachineDirectory("m2"))
}

// P6
func TestCase10WallClocks(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	executable := buildWithShiftedClock(t)
	t.Run("10a_wrong_dates", func(t *testing.T) { testWrongDates(t, executable) })
	t.Run("10b_steps", func(t *testing.T) { testClockSteps(t, executable) })
}

func testWrongDates(t *testing.T, executable string) {
	config := loadConfig(t, formatRegion(storeAndClient), "", "")
	config.Executable = executable
	cluster := drilltest.Start(t, config)
	waitForReadyCount(cluster, 2)
	revokedUser := revokeNewUser(t, cluster)
	restorePower := cutRegionPower(cluster)
	years := []int{1970, time.Now().Year() + 10}
	for index, directory := range listDirectories(t, cluster) {
		setWallOffset(t, directory, time.Until(time.Date(years[index%2], time.January, 1, 0, 0, 5, 0, time.Local)))
	}
	restorePower()
	expectStartAfterReady(t, cluster, "client/0", "store/0", 2)
	cluster.ExpectRecovery()
	ledgerIndex := waitForReadyCount(cluster, 2).LedgerIndex
	for node := range cluster.GetLayout().Cluster.Nodes {
		cluster.WaitUntil(func() bool { return cluster.GetStatus().Nodes[node].CommitIndex >= ledgerIndex })
	}
	for index, directory := range listDirectories(t, cluster) {
		expectSubstrings(t, readText(directory, drill.LogFile), fmt.Sprintf("time=%d-01-01", years[index%2]))
	}
	expectRefusal(t, cluster, listOperatorEndpoints(cluster), revokedUser, cluster.GetLayout().Root)
}

func testClockSteps(t *testing.T, executable string) {
	config := loadConfig(t, formatRegion(`
- {name: warm, start_estimate: 1s, warmup: 10s, machines: [m1]}
- {name: limited, start_timeout: 10s, max_attempts: 1, machines: [m1]}
- {name: hung, machines: [m1]}
- {name: soft, start_estimate: 1s, depends_on: [{service: hung, kind: soft}], soft_timeout: 10s, machines: [m1]}
- {name: failing, machines: [m1]}`), "m1,2\nm2,2", "limited,0,never,0\nhung,0,never,0\nfailing,0,0.01,3")
	config.Executable, config.Speed = executable, 1
	cluster := drilltest.Start(t, config)
	restorePower := cutRegionPower(cluster)
	for _, directory := range listDirectories(t, cluster) {
		setWallOffset(t, directory, 0)
	}
	restorePower()
	getTime := func(instance string, kind history.Kind, count int) clock.Instant {
		return cluster.WaitForEvent(instance, kind, count).Time
	}

	backoffStart := getTime("failing/0", history.ProcessExit, 3)
	leaderID, _ := cluster.WaitForLeader()
	leader := cluster.GetLayout().Cluster.Nodes[leaderID-1]
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		setWallOffset(t, cluster.GetLayout().GetNodeDirectory(leader.Name), offset)
		setWallOffset(t, cluster.GetLayout().GetMachineDirectory("m1"), offset)
		header, err := requestStatus(leader.OperatorEndpoint, loadClientConfig(t, cluster.GetLayout().GetOperatorDirectory()))
		requireNoError(t, err)
		if date, _ := time.Parse(time.RFC1123, header.Get("Date")); time.Until(date).Round(time.Hour) != offset {
			t.Fatalf("the leader's Date is %v, expected an offset of %v", date, offset)
		}
		time.Sleep(1500 * time.Millisecond)
	}

	expectDuration := func(name string, expected time.Duration, start, end clock.Instant) {
		// Both events are recorded some time after the timer's own instants.
		actual := end.Sub(start)
		t.Logf("%s lasted %v", name, actual)
		if actual < expected*8/10 || actual > 2*expected {
			t.Errorf("%s lasted %v, expected %v", name, actual, expected)
		}
	}
	expectDuration("the third backoff", 4*time.Second, backoffStart, getTime("failing/0", history.ProcessStart, 4))
	expectDuration("warmup", 10*time.Second, getTime("warm/0", history.ProcessReady, 1), getTime("warm/0", history.ReportSent, 2))
	expectDuration("start_timeout", 10*time.Second, getTime("limited/0", history.GrantReceived, 1), getTime("limited/0", history.ProcessExit, 1))
	expectDuration("soft_timeout", 10*time.Second, cluster.ListEvents(history.RegistrationAccepted)[0].Time, getTime("soft/0", history.ProcessStart, 1))
	cluster.ExpectRecovery()
	for _, event := range cluster.ListEvents(history.MachineSuspended, history.LookupCompleted) {
		if event.Kind == history.MachineSuspended && event.Time > backoffStart {
			t.Errorf("machine %d was suspended at ledger index %d", event.Machine, event.LedgerIndex)
		} else if event.Lookup != nil && (event.Lookup.Age < 0 || event.Lookup.Age > maxStaleness) {
			t.Errorf("age = %v, expected 0 to %v", event.Lookup.Age, maxStaleness)
		}
	}
}
