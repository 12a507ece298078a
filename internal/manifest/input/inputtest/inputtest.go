// Package inputtest holds the helpers that the tests of the file readers share.
package inputtest

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
	"unicode"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/manifest/input"
)

// WriteFile creates a file in directory and returns its path.
func WriteFile(t testing.TB, directory, name, content string) string {
	t.Helper()
	path := filepath.Join(directory, name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// CheckErrors requires err to have one line for each expected substring, in order.
func CheckErrors(t rapid.TB, err error, expected ...string) {
	t.Helper()
	var lines []string
	if err != nil {
		lines = strings.Split(err.Error(), "\n")
	}
	if len(lines) != len(expected) {
		t.Fatalf("errors:\n%v\nexpected %q", err, expected)
	}
	for index, line := range lines {
		if !strings.Contains(line, expected[index]) {
			t.Errorf("error %d = %s\nexpected it to contain %s", index, line, expected[index])
		}
	}
}

// CheckPrintable requires err to be an ErrorList whose messages have no control characters.
func CheckPrintable(t testing.TB, err error) {
	t.Helper()
	list, ok := errors.AsType[*input.ErrorList](err)
	if !ok {
		t.Fatalf("error %v has type %T, expected *input.ErrorList", err, err)
	}
	for _, listed := range list.Errors {
		if listed.Position.File == "" || strings.ContainsFunc(listed.Message, unicode.IsControl) {
			t.Fatalf("error %q at %q has no file, or a control character", listed.Message, listed.Position)
		}
	}
}

// CheckEqual compares two values, except for their positions.
func CheckEqual(t rapid.TB, expected, actual any) {
	t.Helper()
	difference := cmp.Diff(expected, actual,
		cmpopts.IgnoreTypes(input.Position{}), cmpopts.EquateEmpty(), cmpopts.EquateComparable(netip.Addr{}))
	if difference != "" {
		t.Fatalf("-expected +actual:\n%s", difference)
	}
}

// DrawDuration draws a valid duration of at least minimum.
func DrawDuration(t *rapid.T, minimum time.Duration) time.Duration {
	unit := rapid.SampledFrom([]time.Duration{time.Nanosecond, time.Second, time.Hour}).Draw(t, "unit")
	return max(minimum, unit*time.Duration(rapid.Int64Range(0, int64(input.MaxDuration/unit)).Draw(t, "duration")))
}

// MeasureCPUTime benchmarks operation and adds the metric cpu-s/op, the user and system time of the
// process. Unlike wall time, it remains comparable on a busy machine.
func MeasureCPUTime(b *testing.B, operation func()) {
	readCPUTime := func() time.Duration {
		var usage syscall.Rusage
		CheckErrors(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	b.ReportAllocs()
	start := readCPUTime()
	for b.Loop() {
		operation()
	}
	b.ReportMetric((readCPUTime()-start).Seconds()/float64(b.N), "cpu-s/op")
}
