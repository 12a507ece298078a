package drill_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/builtin"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// chainServices needs about 3 s, and 20 watts bind its starts.
const chainServices = `
- {name: store, start_estimate: 300ms, start_watts: 10, run_watts: 1, port: 5432, machines: [m1, m2]}
- {name: api, depends_on: [store], start_estimate: 500ms, warmup: 100ms, start_watts: 7, run_watts: 1, machines: [m1, m2, m3, m4]}
- {name: web, depends_on: [api], start_estimate: 500ms, start_watts: 7, machines: [m1, m2, m3, m4]}`

func loadChain(t *testing.T, faults string) drill.Config {
	return drilltest.LoadConfig(t, map[string]string{
		"region.yaml": drilltest.FormatRegion(3, 4, 20, chainServices), "scenario.yaml": "version: 1\nfaults: [" + faults + "]",
	})
}

func expectProcessEvents(t *testing.T, cluster *drilltest.Cluster, instance string, expected ...history.Kind) []history.Event {
	t.Helper()
	events := cluster.ListInstanceEvents(instance, history.ProcessStart, history.ProcessReady, history.ProcessWarm, history.ProcessExit)
	if actual := column.Map(events, func(event history.Event) history.Kind { return event.Kind }); !slices.Equal(actual, expected) {
		t.Fatalf("event kinds of %s = %v, expected %v", instance, actual, expected)
	}
	return events
}

func TestBuiltinRegionSurvivesLeaderKillAndDeadMachine(t *testing.T) {
	t.Parallel()
	declared, played, err := builtin.Load()
	if err != nil {
		t.Fatal(err)
	}
	// A slow host may have started nothing by the time of the kill, which then waits for the first start.
	leaderKill := played.Faults[0]
	played.Faults = played.Faults[1:]
	cluster := drilltest.Start(t, drill.Config{Manifest: declared, Scenario: played})
	time.Sleep(leaderKill.At)
	cluster.WaitUntil(func() bool { return len(cluster.ListEvents(history.ProcessStart)) > 0 })
	cluster.PlayFault(leaderKill)
	if result := cluster.ExpectRecovery(); result.HasFindings() || result.InstancesReady != 285 || result.ReplacementsReady != 1 || result.LookupsChecked == 0 {
		t.Errorf("result = %+v, expected 285 ready instances, a replacement, checked lookups and no finding", result)
	}
	events := cluster.ListEvents(history.ProcessStart, history.NodeFaultBegin)
	if index := slices.IndexFunc(events, func(event history.Event) bool { return event.Kind == history.NodeFaultBegin }); index <= 0 || index >= 285 {
		t.Errorf("the leader was killed after %d of 286 starts, expected some before and some after", index)
	}
}

// P5
func TestAnswersStopWithoutMajorityAndWaitingLookupCompletes(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadChain(t, ""))
	cluster.WaitUntil(func() bool {
		lookup, _ := cluster.LookUpService("m3", "store", time.Second)
		return len(lookup.Instances) == 2
	})
	queryDNS := func() *dns.Msg {
		server := fmt.Sprintf("%s:%d", cluster.GetPlan().Machines[2].Address, discovery.DefaultDNSPort)
		reply, _, err := (&dns.Client{Timeout: drilltest.Timeout}).Exchange(new(dns.Msg).SetQuestion("store.service.lumen.", dns.TypeA), server)
		if err != nil {
			t.Fatal(err)
		}
		return reply
	}
	actual := column.Map(queryDNS().Answer, func(record dns.RR) string { return record.(*dns.A).A.String() })
	slices.Sort(actual)
	if machines := cluster.GetPlan().Machines; !slices.Equal(actual, []string{machines[0].Address.String(), machines[1].Address.String()}) {
		t.Errorf("A records of store = %v, expected the addresses of m1 and m2", actual)
	}

	leader, followers := cluster.WaitForLeader()
	restartMajority := cluster.BeginNodeFault(scenario.KillMajority, leader, followers[0])
	time.Sleep(5 * time.Second) // the staleness limit
	waiting := make(chan *history.Lookup, 1)
	go func() {
		lookup, _ := cluster.LookUpService("m3", "store", drilltest.Timeout)
		waiting <- lookup
	}()
	if _, statusCode := cluster.LookUpService("m3", "store", 0); statusCode != http.StatusServiceUnavailable {
		t.Errorf("status 5 s after the loss of the majority = %d, expected 503", statusCode)
	}
	if reply := queryDNS(); reply.Rcode != dns.RcodeServerFailure {
		t.Errorf("DNS reply without a majority = %v, expected SERVFAIL", reply)
	}
	if len(waiting) > 0 {
		t.Error("the waiting lookup ended without a majority")
	}
	restartMajority()
	if lookup := <-waiting; len(lookup.Instances) == 0 {
		t.Errorf("waiting lookup = %+v, expected instances", lookup)
	}
	cluster.ExpectRecovery()
}

// P4
func TestHardCyclesAreRefusedWhileUnrelatedServicesStart(t *testing.T) {
	t.Parallel()
	declared, err := manifest.Load("../../../examples/cycles/region.yaml")
	if err != nil {
		t.Fatal(err)
	}
	cluster := drilltest.Start(t, drill.Config{Manifest: declared})
	if result := cluster.ExpectRecovery(); result.ServicesUnserved != 34 {
		t.Errorf("services_unserved = %d, expected 32 refused and 2 blocked", result.ServicesUnserved)
	}
	started := column.Map(cluster.ListEvents(history.ProcessStart), func(event history.Event) string { return declared.Services[event.Service].Name })
	slices.Sort(started)
	if actual, expected := slices.Compact(started), []string{"api", "database", "dns", "metrics", "solo", "web"}; !slices.Equal(actual, expected) {
		t.Errorf("started services = %v, expected %v", actual, expected)
	}
}

// P1, P2
func TestSecondPowerCutInMidRecoveryEndsInFullRecovery(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadChain(t, ""))
	// m4 is held back, so that the recovery is unfinished however late the cut comes.
	resumeAgent := cluster.BeginMachineFault(scenario.PauseAgent, "m4")
	if start := cluster.WaitForEvent("api/0", history.ProcessStart, 1); start.Generation < 2 {
		t.Errorf("generation of the first timed start = %d, expected one above that of the untimed start", start.Generation)
	}
	cluster.WaitForEvent("store/0", history.ProcessReady, 1)
	pids := []int{cluster.GetFakePID(cluster.FindInstance("store/0")), cluster.GetAgentPID(0), cluster.GetNodePID(1)}
	restorePower := cluster.BeginFault(scenario.PowerCut, []region.NodeID{1, 2, 3}, []region.MachineID{0, 1, 2, 3})
	if slices.Contains(pids, 0) || slices.ContainsFunc(pids, drill.IsProcessAlive) {
		t.Errorf("PIDs %v: expected processes that the power cut has killed", pids)
	}
	resumeAgent()
	restorePower()
	cluster.ExpectRecovery()
	expectProcessEvents(t, cluster, "store/0", history.ProcessStart, history.ProcessReady, history.ProcessExit, history.ProcessStart, history.ProcessReady)
}

// P1, P2
func TestCheckerAndBreakerCatchWrongRun(t *testing.T) {
	t.Parallel()
	const services = `
- {name: store, start_estimate: 1s, machines: [m2]}
- {name: api, depends_on: [store], start_estimate: 1h, start_watts: 10, machines: [m1, m1, m3]}`
	config := drilltest.LoadConfig(t, map[string]string{"region.yaml": drilltest.FormatRegion(3, 3, 100, services)})
	config.Manifest.Domains[1].Budget = 25 * region.Watt
	config.LedgerManifest = drilltest.LoadConfig(t, map[string]string{
		"region.yaml": drilltest.FormatRegion(3, 3, 100, strings.Replace(services, "depends_on: [store], ", "", 1)),
	}).Manifest
	cluster := drilltest.Start(t, config)
	resumeStore := cluster.BeginMachineFault(scenario.PauseAgent, "m2")
	cluster.WaitUntil(func() bool { return len(cluster.ListEvents(history.MachinePowerOff)) == 2 })
	resumeStore()
	result := cluster.Finish()
	for _, rule := range []string{"hard_dependency", "budget", "breaker_trip"} {
		if result.ViolationsByRule[rule] == 0 {
			t.Errorf("violations_by_rule = %v, expected %s", result.ViolationsByRule, rule)
		}
	}
	if result.ServingSeconds != nil || result.InstancesReady != 1 || cluster.GetAgentPID(0) != 0 || cluster.GetAgentPID(2) != 0 {
		t.Errorf("result = %+v, expected no serving_seconds, pd-1 cut and store ready", result)
	}
}

func TestEmulatedInstancesFollowScenario(t *testing.T) {
	t.Parallel()
	const start, ready, warm, exit = history.ProcessStart, history.ProcessReady, history.ProcessWarm, history.ProcessExit
	for _, mode := range []child.ServiceMode{child.FakeServices, child.InlineServices} {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			config := drilltest.LoadConfig(t, map[string]string{
				"region.yaml": drilltest.FormatRegion(1, 3, 100, `
- {name: disk, type: oneshot, start_estimate: 1s, machines: [m1]}
- {name: flaky, depends_on: [{service: disk, scope: machine}], start_estimate: 1s, warmup: 3s, machines: [m1]}
- {name: hung, start_timeout: 30s, max_attempts: 1, machines: [m2]}
- {name: proxy, type: external, depends_on: [flaky], start_estimate: 5s, machines: [m2, m3]}
- {name: huge, start_watts: 1000, machines: [m3]}`),
				"scenario.yaml": "version: 1\nboot_file: boot.csv\ndurations_file: durations.csv",
				"boot.csv":      "machine,boot_seconds\nm2,10\nm3,never\n",
				"durations.csv": "service,index,seconds,failures\nflaky,0,2,2\nhung,0,never,0\n",
			})
			config.Services, config.Speed = mode, 10
			cluster := drilltest.Start(t, config)
			cluster.WaitForEvent("hung/0", exit, 1)
			cluster.ExpectRecovery()
			expectProcessEvents(t, cluster, "disk/0", start, ready, exit)
			expectProcessEvents(t, cluster, "hung/0", start, exit)
			expectProcessEvents(t, cluster, "proxy/0", start, ready)
			expectProcessEvents(t, cluster, "proxy/1")
			events := expectProcessEvents(t, cluster, "flaky/0", start, exit, start, exit, start, ready, warm)
			grant := cluster.WaitForEvent("flaky/0", history.GrantReceived, 3)
			if toReady, toWarm := events[5].Time.Sub(grant.Time), events[6].Time.Sub(grant.Time); toReady < 200*time.Millisecond || toWarm < 500*time.Millisecond {
				t.Errorf("flaky/0 was ready %v and warm %v after its grant, expected at least 200ms and 500ms", toReady, toWarm)
			}
		})
	}
}

// P3
func TestFakeKilledWhileItsAgentIsDownStartsAgain(t *testing.T) {
	t.Parallel()
	config := loadChain(t, "")
	config.EmptyLedger = true
	cluster := drilltest.Start(t, config)
	cluster.WaitForEvent("store/0", history.ProcessReady, 1)
	restartAgent := cluster.BeginMachineFault(scenario.KillAgent, "m1")
	pid := cluster.GetFakePID(cluster.FindInstance("store/0"))
	if pid == 0 || syscall.Kill(pid, syscall.SIGKILL) != nil {
		t.Fatalf("store/0 with PID %d did not outlive its agent", pid)
	}
	cluster.WaitUntil(func() bool { return !drill.IsProcessAlive(pid) })
	restartAgent()
	cluster.WaitForEvent("store/0", history.ProcessReady, 2)
	cluster.ExpectRecovery()
}

func TestSingleThreadedFakesTakeOnePID(t *testing.T) {
	t.Parallel()
	config := loadChain(t, "")
	config.SingleThreadedFakes = true
	cluster := drilltest.Start(t, config)
	cluster.ExpectRecovery()
	for instance := range region.InstanceID(len(cluster.GetPlan().Instances)) {
		if threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", cluster.GetFakePID(instance))); len(threads) != 1 {
			t.Errorf("threads of %s = %v, %v; expected one", cluster.GetPlan().FormatInstance(instance), threads, err)
		}
	}
}

func TestRealCommandsRunOnceAndSurviveTheirAgent(t *testing.T) {
	t.Parallel()
	outputPath := filepath.Join(t.TempDir(), "output")
	config := drilltest.LoadConfig(t, map[string]string{"region.yaml": drilltest.FormatRegion(1, 1, 10, fmt.Sprintf(`
- {name: migrate, type: oneshot, command: [sh, -c, 'echo migrate >> "$0"', %q], machines: [m1]}
- name: app
  depends_on: [migrate]
  warmup: 100ms
  command: [sh, -c, 'echo app >> "$0"; exec sleep 600', %[1]q]
  probe: {exec: [grep, app, %[1]q], timeout: 1m}
  machines: [m1]`, outputPath))})
	config.Services = child.RealServices
	cluster := drilltest.Start(t, config)
	cluster.WaitForEvent("app/0", history.ProcessWarm, 1)
	cluster.BeginMachineFault(scenario.KillAgent, "m1")()
	cluster.WaitUntil(func() bool { return len(cluster.ListEvents(history.RegistrationAccepted)) == 2 })
	cluster.ExpectRecovery()
	expectProcessEvents(t, cluster, "app/0", history.ProcessStart, history.ProcessReady, history.ProcessWarm)
	if actual, err := os.ReadFile(outputPath); string(actual) != "migrate\napp\n" {
		t.Errorf("output of the commands = %q, %v; expected one line from each", actual, err)
	}
}

func TestCrashLoopEndsAsStall(t *testing.T) {
	t.Parallel()
	config := drilltest.LoadConfig(t, map[string]string{
		"region.yaml": drilltest.FormatRegion(1, 1, 10, `- {name: broken, command: ["false"], probe: {notify: true}, machines: [m1]}`),
	})
	config.Services, config.Speed, config.EmptyLedger = child.RealServices, 100, true
	if result := drilltest.Start(t, config).Finish(); len(result.Stalls) != 1 || result.Stalls[0].FirstInstance != "broken/0" || result.Violations > 0 {
		t.Errorf("result = %+v, expected a stall of broken/0 and no violation", result)
	}
}
