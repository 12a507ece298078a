package supervisor

import (
	"strings"
	"testing"
)

func TestD10ReopenedStandardErrorAppendsToTheLog(t *testing.T) {
	t.Parallel()
	m := launchOne(t, newShellSpec("echo first; echo second >/dev/stderr; echo third >/dev/stdout; "+idleScript))
	waitUntil(t, "the last line", func() bool { return strings.HasSuffix(m.readFile("../output.log"), "third") })
	if actual, expected := m.readFile("../output.log"), "first\nsecond\nthird"; actual != expected {
		t.Errorf("output.log = %q, expected %q", actual, expected)
	}
}
