package supervisor

import (
	"context"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/testsupport"
)

func TestParseUnitNames(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"":                     {"pg_ctl", "stop", "db"},
		"db.service db.socket": {"/bin/systemctl", "--quiet", "stop", "--", "db", "db.socket"},
		"db@3.service":         {"systemctl", "start", "db@${LUMEN_INDEX}"},
		"php8.2-fpm.service":   {"sh", "-c", "systemctl stop 'php8.2-fpm' && sync now"},
		`a\x2db.service`:       {"sh", "-c", `exec systemctl stop --job-mode=ignore-requirements -- "$@"`, "sh", `a\x2db.service`, "part.service"},
	} {
		if actual := strings.Join(parseUnitNames(arguments, map[string]string{"LUMEN_INDEX": "3"}), " "); actual != expected {
			t.Errorf("parseUnitNames(%q) = %q, expected %q", arguments, actual, expected)
		}
	}
}

// The stop_command of api has timed out. Its stop job either ends after 14 polls, or waits for the shutdown itself.
func TestShutdownReleasesExternalUnitAfterStopJobOfDependent(t *testing.T) {
	t.Parallel()
	for state, expectedPollCount := range map[string]int{"running": 14, "waiting": maxIdlePollCount + 1} {
		t.Run(state, func(t *testing.T) {
			t.Parallel()
			m, _ := newGatedMachine(t)
			api, db := m.newAttempt(record{Caller: CallerRecord{ID: "api.service"}}), m.newAttempt(record{})
			api.spec.ServiceName, api.spec.DependencyNames = "api", []string{"db"}
			db.spec.ServiceName, db.spec.Type, db.spec.StopCommand = "db", manifest.TypeExternal, []string{"systemctl", "stop", "db"}
			api.finished.set()
			pollCount, releasePollCount := 0, -1
			requireSuccess(t, m.stopAttempts(t.Context(), []*attempt{db, api}, nil, func(_ context.Context, arguments ...string) ([]byte, error) {
				if slices.Contains(arguments, "lumen-stop-barrier@db.service.target") {
					releasePollCount = pollCount
				}
				if arguments[0] != "show" {
					return []byte("1 lumen-stop-barrier@db.service.target stop waiting\n2 lumen-shutdown.service stop running\n3 api.service stop " + state), nil
				} else if pollCount++; pollCount < 14 {
					return []byte("3\n"), nil
				}
				return nil, nil
			}))
			if releasePollCount != expectedPollCount {
				t.Errorf("db was released after %d polls, expected %d", releasePollCount, expectedPollCount)
			}
		})
	}
}

func TestSelectForeignUnits(t *testing.T) {
	paths := []string{
		"/", "/init.scope", "/system.slice/lumen-agent.service", "/system.slice/own.service",
		"/system.slice/system-db.slice/db@1.service", "/system.slice/system-db.slice/db@1.service/inner.service",
	}
	if actual, expected := selectForeignUnits(paths, "1:cpu:/\n0::/system.slice/own.service\n"), []string{"db@1.service"}; !slices.Equal(actual, expected) {
		t.Errorf("selectForeignUnits() = %q, expected %q", actual, expected)
	}
}

// OP3
func TestUnitOfAnExternalListenerIsHeldUntilItsShutdownStep(t *testing.T) {
	t.Parallel()
	if isSystemdRunning() {
		t.Skip("the agent would start a barrier in the host's systemd")
	}
	m := newTestMachine(t, newExternalSpec(": >ready"))
	m.reopen()
	m.findUnits = func(context.Context, []netip.AddrPort) []string { return []string{"lumen-test.service"} }
	m.Launch(firstGrant)
	waitUntil(t, "the barrier", func() bool {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return m.hasBarrier["lumen-test.service"]
	})
	isReleased := false
	requireSuccess(t, m.stopAttempts(t.Context(), m.listRunningAttempts(), nil, func(_ context.Context, arguments ...string) ([]byte, error) {
		isReleased = isReleased || slices.Contains(arguments, "lumen-stop-barrier@lumen-test.service.target")
		return []byte("1 lumen-stop-barrier@lumen-test.service.target stop waiting"), nil
	}))
	if !isReleased {
		t.Error("the shutdown did not release the barrier")
	}
}

func TestKnownExternalUnitWithoutNameOrPortIsNotHeld(t *testing.T) {
	t.Parallel()
	spec := newExternalSpec("control.sh start")
	spec.ServiceName, spec.StopCommand = "lumen-test-without-unit", []string{"control.sh", "stop"}
	m := newTestMachine(t, spec)
	m.reopen()
	simulateSystemd(t)
	testsupport.ExpectKnownIssue(t, len(m.listRunningAttempts()) == 0, "a shutdown finds no unit of the instance")
}
