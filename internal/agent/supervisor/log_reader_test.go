package supervisor

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/agent/probe"
)

func TestReadLogContinuesAcrossRotations(t *testing.T) {
	m := newTestMachine(t, newShellSpec("true"))
	m.reopen()
	m.createFile("ready")
	path := m.buildPaths(0).log
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, fileMode)
	requireSuccess(t, err)
	defer file.Close()
	var written []byte
	appendLines := func(count int) {
		start := len(written)
		for range count {
			written = fmt.Appendf(written, "%999d\n", len(written))
		}
		m.logMutex.Lock() // a truncation during a write loses its rest
		_, err := file.Write(written[start:])
		m.logMutex.Unlock()
		requireSuccess(t, err)
		requireSuccess(t, m.rotateLog(path))
	}
	expectOutput := func(query client.LogQuery, expectedBytes int, expectsGap bool) {
		t.Helper()
		var actual []byte
		hasGap := false
		for hasMore := true; hasMore; {
			chunk, err := m.ReadLog(0, query)
			requireSuccess(t, err)
			actual, hasGap, hasMore, query.Offset = append(actual, chunk.Data...), hasGap || chunk.HasGap, chunk.HasMore, &chunk.NextOffset
		}
		if !bytes.Equal(actual, written[len(written)-expectedBytes:]) || hasGap != expectsGap {
			t.Errorf("read %d bytes with gap %t, expected the last %d with gap %t", len(actual), hasGap, expectedBytes, expectsGap)
		}
	}
	expectOutput(client.LogQuery{TailLines: 5}, 0, false)
	appendLines(3)
	expectOutput(client.LogQuery{TailLines: 0}, 0, false)
	expectOutput(client.LogQuery{TailLines: 5}, 3000, false)
	appendLines(9000)
	appendLines(2)
	expectOutput(client.LogQuery{TailLines: 700}, 700_000, false)
	expectOutput(client.LogQuery{Offset: new(int64(8_000_000))}, 1_005_000, false)
	current, err := file.Stat()
	requireSuccess(t, err)
	expectOutput(client.LogQuery{Offset: new(int64(3000))}, maxLogBytes+int(current.Size()), true)
	m.reopen()
	expectOutput(client.LogQuery{TailLines: 700}, 700_000, false)
	expectOutput(client.LogQuery{Offset: new(int64(8_000_000))}, 1_005_000, false)
	expectOutput(client.LogQuery{Offset: new(int64(len(written)))}, 0, false)
	expectOutput(client.LogQuery{Offset: new(int64(len(written) + 1))}, int(current.Size()), true)
}

func TestRotationLosesNoConcurrentOutput(t *testing.T) {
	path := filepath.Join(t.TempDir(), "output.log")
	requireSuccess(t, os.WriteFile(path, make([]byte, maxLogBytes+maxBlockBytes+1), fileMode))
	if err := removePrefix(path, maxBlockBytes); err != nil {
		t.Skipf("the file system cannot collapse a range: %v", err)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	requireSuccess(t, err)
	defer file.Close()
	s, result := &Supervisor{rotatedBytes: map[string]int64{}}, make(chan error, 1)
	go func() { result <- s.rotateLog(path) }()
	expected := int64(maxLogBytes + 1)
	for ; len(result) == 0; expected++ {
		_, err := file.WriteString("\n")
		requireSuccess(t, err)
	}
	info, err := file.Stat()
	requireSuccess(t, errors.Join(err, <-result))
	if s.rotatedBytes[path] < maxLogBytes || s.rotatedBytes[path]+info.Size() != expected {
		t.Errorf("%d bytes were rotated and %d remain, expected %d in all", s.rotatedBytes[path], info.Size(), expected)
	}
}

func TestDiagnosisBoundsProbeOutputAndNamesSignal(t *testing.T) {
	spec := newShellSpec("until test -e crash; do sleep 0.02; done; kill -KILL $$")
	spec.Probe.Command = []string{"sh", "-c", "yes | head -c 1000000; exit 7"}
	m := launchOne(t, spec)
	waitUntil(t, "a probe failure", func() bool { return m.GetDiagnosis(0).ProbeFailure != nil })
	failure, _ := errors.AsType[*probe.OutputError](m.GetDiagnosis(0).ProbeFailure)
	if failure.Error() != "exit status 7" || failure.Output != strings.Repeat("y\n", 512) {
		t.Errorf("probe failure = %v with %d bytes, expected exit status 7 with 1024", failure, len(failure.Output))
	}
	m.createFile("crash")
	waitUntil(t, "the exit", func() bool { return m.GetDiagnosis(0).LastExit == "killed by signal 9 (killed)" })
}
