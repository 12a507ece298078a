package supervisor

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// testReplacement is a replacement of instance 0.
const testReplacement = region.MaxPlanInstanceID + 1

func TestStopReachesWorkerThatIsForkedAfterTheSignal(t *testing.T) {
	t.Parallel()
	spec := newShellSpec(`work() { trap 'echo signaled >worker; exit' TERM; while :; do sleep 0.05; done; }
trap 'work & sleep 1 && echo finished >cleanup; wait; exit' TERM; echo >started; while :; do sleep 0.05; done`)
	spec.StopTimeout = 10 * time.Second
	m := launchOne(t, spec)
	m.readFile("started")
	m.Stop(firstGrant)
	m.expectPhases(region.PhaseExited)
	for _, name := range []string{"worker", "cleanup"} {
		_, err := os.Stat(m.getDataPath(name))
		requireSuccess(t, err)
	}
}

func TestStopSparesChildThatSavesAfterTheSignal(t *testing.T) {
	t.Parallel()
	spec := newShellSpec(`save() { trap exit TERM; sleep 1; echo >saved; }
trap 'save & wait; exit' TERM; echo >started; while :; do sleep 0.05; done`)
	spec.StopTimeout = time.Minute
	m := launchOne(t, spec)
	m.readFile("started")
	m.Stop(firstGrant)
	m.expectPhases(region.PhaseExited)
	_, err := os.Stat(m.getDataPath("saved"))
	requireSuccess(t, err)
}

func TestStopAllFollowsSavedSettingsWithoutPlan(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	logExit := func(name string) string { return fmt.Sprintf("echo %s >>%s/order", name, directory) }
	newDaemon := func(name, delay string, dependencyNames ...string) Spec {
		spec := newShellSpec(fmt.Sprintf("trap 'sleep %s; %s; exit' TERM; : >ready; while :; do sleep 0.05; done", delay, logExit(name)))
		spec.ServiceName, spec.DependencyNames = name, dependencyNames
		return spec
	}
	newExternal := func(name string, stopCommand []string, dependencyNames ...string) Spec {
		spec := newShellSpec(": >ready")
		spec.ServiceName, spec.Type, spec.StopCommand, spec.DependencyNames = name, manifest.TypeExternal, stopCommand, dependencyNames
		return spec
	}
	m := newTestMachine(t, newDaemon("disk", "0"),
		newExternal("proxy", []string{"sh", "-c", "sleep 0.4; " + logExit("proxy") + "; exit 1"}, "app"),
		newExternal("unrelated", []string{"sh", "-c", logExit("unrelated")}))
	m.settings.Specs[testReplacement] = newDaemon("app", "0.2", "disk")
	m.settings.Specs[testReplacement+1] = newExternal("unstoppable", nil, "disk")
	m.reopen()
	for id := range m.settings.Specs {
		grant := region.Grant{Instance: id, Generation: 1}
		m.Launch(grant)
		m.expectGrantPhases(grant, region.PhaseRunning)
	}
	m.closeSupervisor()
	m.settings.Specs, m.settings.Identity = nil, ""
	requireSuccess(t, m.settings.RestoreMachine())
	m.reopen()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	requireSuccess(t, m.StopAll(ctx, nil))
	if order, _ := os.ReadFile(filepath.Join(directory, "order")); string(order) != "proxy\napp\ndisk\n" {
		t.Errorf("exit order = %q, expected proxy, app, disk", order)
	}
}

func TestShutdownReleasesBarriersInOrderAndNeverReordersUnit(t *testing.T) {
	t.Parallel()
	m, _ := newGatedMachine(t)
	newUnit := func(name string, dependencyNames ...string) *attempt {
		a := m.newAttempt(record{Caller: CallerRecord{ID: name + ".service"}})
		a.spec.ServiceName, a.spec.DependencyNames = name, dependencyNames
		a.finished.set()
		return a
	}
	var commands []string
	systemctl := func(_ context.Context, arguments ...string) ([]byte, error) {
		if arguments[0] == "show" {
			return nil, nil
		}
		commands = append(commands, strings.Join(arguments, " "))
		return []byte(`1 lumen-stop-barrier@db.service.target stop waiting
2 lumen-stop-barrier@api.service.target stop waiting
3 lumen-stop-barrier@unknown.service.target stop waiting
4 lumen-stop-barrier@late.service.target start waiting
`), nil
	}
	api := newUnit("api", "db")
	requireSuccess(t, m.stopAttempts(t.Context(), []*attempt{newUnit("db"), api}, nil, systemctl))
	expected := []string{
		"stop --job-mode=ignore-dependencies -- lumen-stop-barrier@api.service.target lumen-stop-barrier@unknown.service.target",
		"stop --job-mode=ignore-dependencies -- lumen-stop-barrier@db.service.target",
	}
	if !slices.Equal(commands[1:], expected) || slices.Contains(api.getStopCommand(), "--job-mode=ignore-dependencies") {
		t.Errorf("commands = %q and stop command = %q, expected %q and an ordered stop", commands[1:], api.getStopCommand(), expected)
	}
}

func TestShutdownOmitsCallerThatHasExited(t *testing.T) {
	t.Parallel()
	m, _ := newGatedMachine(t)
	caller := CallerRecord{Service: "db", ID: "db-0"}
	m.MatchCallers([]region.InstanceState{{}})
	m.NotePassedCaller(caller)
	runningCount := len(m.listRunningAttempts())
	m.ForgetCaller(caller)
	if remainingCount := len(m.listRunningAttempts()); runningCount != 1 || remainingCount != 0 {
		t.Errorf("%d attempts before the exit and %d after it, expected 1 and 0", runningCount, remainingCount)
	}
}

func TestShutdownOrderPrefersActivePlanInCycle(t *testing.T) {
	steps := orderShutdown([]*attempt{
		{spec: Spec{ServiceName: "a", DependencyNames: []string{"b"}}},
		{grant: region.Grant{Instance: 1}, spec: Spec{ServiceName: "b"}},
	}, map[region.InstanceID]Spec{1: {DependencyNames: []string{"a"}}})
	if len(steps["a"].dependents) != 1 || len(steps["b"].dependents) != 0 {
		t.Errorf("a has %d dependents and b has %d, expected 1 and 0", len(steps["a"].dependents), len(steps["b"].dependents))
	}
}

func TestOrderCancelsBlockedLaunchWithoutStopCommand(t *testing.T) {
	for _, order := range []func(*Supervisor, region.Grant){(*Supervisor).Stop, (*Supervisor).Preempt} {
		spec := newShellSpec(": >ready")
		spec.Type = manifest.TypeExternal
		m := newTestMachine(t, spec)
		m.reopen()
		m.newAttempt(record{}).getBuildSlot([]string{"sh"}).occupied <- struct{}{}
		m.Launch(firstGrant)
		order(m.Supervisor, firstGrant)
		m.expectPhases(region.PhaseReturned)
	}
}

func TestStopSparesProcessThatHasLeftTheInstance(t *testing.T) {
	m := launchOne(t, newShellSpec(getTestExecutable(t)+" leave & echo $! >node; "+idleScript))
	node := m.openPIDFile("node")
	defer node.sendSignal(unix.SIGKILL)
	m.readFile("left")
	m.Stop(firstGrant)
	m.expectPhases(region.PhaseExited)
	expectExited(t, false, node)
}
