package supervisor

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"lumen/client"
	"lumen/internal/probe"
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
		m.logMutex.Lock() // a rotation during a write loses its rest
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
	expectOutput(client.LogQuery{Offset: new(int64(3000))}, maxLogBytes+2000, true)
	m.reopen()
	expectOutput(client.LogQuery{TailLines: 700}, 700_000, false)
	expectOutput(client.LogQuery{Offset: new(int64(len(written)))}, 2000, true)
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
