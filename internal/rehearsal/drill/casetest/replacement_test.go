package casetest

import (
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/miekg/dns"

	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// formatPooledRegion returns four machines, of which only m1 can take a replacement for m4.
func formatPooledRegion(services string) string {
	return strings.NewReplacer(
		"orchestrator:\n", "orchestrator:\n  replace_after: 2s\n", "{name: m1,", "{name: m1, pool: spare,", "{name: m4,", "{name: m4, pool: spare,",
	).Replace(drilltest.FormatRegion(3, 4, 1000, services))
}

const (
	webService = "\n- {name: web, depends_on: [auth], machines: [m2], start_estimate: 1s, command: [sleep, '600'], probe: {running: 10ms}}"
	// replacedServices needs real processes. Each start of auth appends a line to SHARED/starts.
	replacedServices = `
- {name: auth, replace: always, port: 8080, machines: [m4], start_estimate: 1s, env: {TOKEN: token-of-auth},
   command: [sh, -c, "echo $LUMEN_INDEX $LUMEN_MACHINE $LUMEN_PORT $TOKEN >>SHARED/starts; echo $$ >>SHARED/pids; exec sleep 600"],
   probe: {exec: [test, -s, SHARED/pids], interval: 100ms}}` + webService
)

// startWithDeadMachine returns once web runs on a replacement of auth. m4 boots when endOutage is called.
func startWithDeadMachine(t *testing.T, services child.ServiceMode) (cluster *drilltest.Cluster, shared string, endOutage func()) {
	shared = t.TempDir()
	config := loadConfig(t, strings.ReplaceAll(formatPooledRegion(replacedServices), "SHARED", shared), "m4,1", "")
	config.Services, config.Speed = services, 1
	cluster = drilltest.Start(t, config)
	endOutage = cluster.BeginMachineFault(scenario.PowerCut, "m4")
	cluster.WaitForEvent("web/0", history.ProcessReady, 1)
	return cluster, shared, endOutage
}

func listReplacementEvents(cluster *drilltest.Cluster, kind history.Kind) []history.Event {
	cluster.GetProgress() // flushes the events
	return slices.DeleteFunc(cluster.ListEvents(kind), func(event history.Event) bool {
		_, number := region.SplitOrdinal(event.Index)
		return number == 0
	})
}

func waitForIndexes(cluster *drilltest.Cluster, service string, expected ...region.InstanceIndex) {
	cluster.WaitUntil(func() bool {
		lookup, _ := cluster.LookUpService("m3", service, 0)
		return lookup.Answered && slices.Equal(slices.Sorted(slices.Values(lookup.Instances)), expected)
	})
}

func expectReplacementStarts(t *testing.T, cluster *drilltest.Cluster, expected int) {
	t.Helper()
	if starts := listReplacementEvents(cluster, history.ProcessStart); len(starts) != expected {
		t.Errorf("starts of replacements = %+v, expected %d", starts, expected)
	}
}

// P1, P5, P6
func TestReplacementOfADeadMachineIsFoundAndItsCommandReachesOnlyItsHost(t *testing.T) {
	t.Parallel()
	cluster, shared, endOutage := startWithDeadMachine(t, child.RealServices)
	if starts := readText(shared, "starts"); starts != "20000000 m1 8080 token-of-auth\n" {
		t.Errorf("starts of auth = %q, expected one with index 20000000 on m1", starts)
	}
	waitForIndexes(cluster, "auth", 20000000)
	machines := cluster.GetPlan().Machines
	for recordType, expected := range map[uint16]string{dns.TypeA: machines[0].Address.String(), dns.TypeSRV: " 8080 "} {
		reply, err := dns.Exchange(new(dns.Msg).SetQuestion("auth.service.lumen.", recordType), netip.AddrPortFrom(machines[2].Address, discovery.DefaultDNSPort).String())
		if err != nil || len(reply.Answer) != 1 || !strings.Contains(reply.Answer[0].String(), expected) {
			t.Errorf("error %v, expected one record with %q:\n%v", err, expected, reply)
		}
	}
	for _, machine := range []string{"m2", "m3"} {
		requireNoError(t, filepath.WalkDir(cluster.GetLayout().GetMachineDirectory(machine), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() && strings.Contains(readText(path), "token-of-auth") {
				return fmt.Errorf("%s holds the env of auth", path)
			}
			return err
		}))
	}

	// The late original runs beside it, and after that an exit of the replacement is its end.
	endOutage()
	waitForIndexes(cluster, "auth", 0, 20000000)
	requireNoError(t, syscall.Kill(readPIDs(shared, "pids")[0], syscall.SIGKILL))
	waitForIndexes(cluster, "auth", 0)
	cluster.ExpectRecovery()
	expectReplacementStarts(t, cluster, 1)
}

// P3
func TestRestartedAgentAdoptsItsReplacement(t *testing.T) {
	type variant struct {
		services child.ServiceMode
		damage   damageFunc
	}
	runVariants(t, map[string]variant{
		"intact": {child.RealServices, directoryVariants["intact"]}, "emptied": {child.RealServices, os.Remove},
		"fake": {child.FakeServices, os.Remove}, "inline": {child.InlineServices, os.Remove},
	}, func(t *testing.T, test variant) {
		cluster, shared, _ := startWithDeadMachine(t, test.services)
		endFault := cluster.BeginMachineFault(scenario.KillAgent, "m1")
		damageState(t, cluster, test.damage)
		endAgentFault(cluster, endFault)
		waitForIndexes(cluster, "auth", 20000000)
		expectReplacementStarts(t, cluster, 1)
		if test.services == child.RealServices {
			requireNoError(t, syscall.Kill(readPIDs(shared, "pids")[0], syscall.SIGKILL))
		} else {
			cluster.BeginMachineFault(scenario.PowerCut, "m1")()
		}
		cluster.WaitUntil(func() bool { return len(listReplacementEvents(cluster, history.ProcessReady)) == 2 })
		waitForIndexes(cluster, "auth", 20000000)
		if verdict := cluster.GetVerdict(); verdict.Violations > 0 {
			t.Error(verdict.FormatViolations())
		}
	})
}

// P3
func TestReplacementSurvivesLeaderKillPlanChangeAndHandover(t *testing.T) {
	t.Parallel()
	cluster, shared, _ := startWithDeadMachine(t, child.RealServices)
	leader, _ := cluster.WaitForLeader()
	cluster.BeginNodeFault(scenario.KillLeader, leader)
	path := filepath.Join(t.TempDir(), "region.yaml")
	grown := strings.NewReplacer("SHARED", shared, "machines: [m4]", "min_ready: 2, machines: [m4, m3]").Replace(formatPooledRegion(replacedServices))
	requireNoError(t, os.WriteFile(path, []byte(grown), 0o600))
	runControl(t, cluster, 0, "apply --reason test "+path)
	waitForIndexes(cluster, "auth", 1, 20000000)
	cluster.WaitUntil(func() bool {
		return readText(shared, "starts") == "20000000 m1 8080 token-of-auth\n1 m3 8080 token-of-auth\n"
	})

	runControl(t, cluster, 0, "handover --reason serving")
	waitForOpenGate(cluster, "m1", 1)
	expectReplacementStarts(t, cluster, 1)
	if exits, verdict := listReplacementEvents(cluster, history.ProcessExit), cluster.GetVerdict(); len(exits) > 0 || verdict.Violations > 0 {
		t.Errorf("exits of replacements = %+v, expected none\n%s", exits, verdict.FormatViolations())
	}
}

func TestInstanceThatHangsOnOneMachineIsReplacedAcrossALeaderKill(t *testing.T) {
	t.Parallel()
	config := loadConfig(t, formatPooledRegion(replacedServices), "", "auth,0,never,0")
	config.Speed = 40
	cluster := drilltest.Start(t, config)
	cluster.WaitForEvent("auth/0", history.ProcessStart, 1)
	leader, _ := cluster.WaitForLeader()
	cluster.BeginNodeFault(scenario.KillLeader, leader)
	if result := cluster.ExpectRecovery(); result.HasFindings() || result.ReplacementsReady != 1 {
		t.Errorf("result = %+v, expected one replacement and no finding", result)
	}
	expectEventCount(t, cluster, "auth/0", history.ProcessExit, 0)
}
