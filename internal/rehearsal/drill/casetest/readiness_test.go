package casetest

import (
	"net"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/server/coordinator"
)

const maxStaleness = 5 * time.Second

// waitForAnswer waits until the agent of m2 lists an instance of service, or until it does not.
func waitForAnswer(cluster *drilltest.Cluster, service string, isListed bool) {
	cluster.WaitUntil(func() bool {
		lookup, _ := cluster.LookUpService("m2", service, 0)
		return len(lookup.Instances) > 0 == isListed
	})
}

// expectRemovalWithin checks the lookups of service that completed before recoveryTime.
func expectRemovalWithin(t *testing.T, cluster *drilltest.Cluster, service string, limit time.Duration, failureTime, recoveryTime clock.Instant) {
	t.Helper()
	var listedFor, observedFor time.Duration
	for _, event := range cluster.ListEvents(history.LookupCompleted) {
		if event.Service == cluster.FindService(service) && event.Time < recoveryTime {
			elapsed := event.Lookup.SendTime.Sub(failureTime)
			observedFor = max(observedFor, elapsed)
			if len(event.Lookup.Instances) > 0 {
				listedFor = max(listedFor, elapsed)
			}
		}
	}
	t.Logf("%s stayed in answers for %v", service, listedFor)
	if listedFor > limit || observedFor <= limit {
		t.Errorf("%s was listed for %v and looked up for %v, expected the limit of %v between these", service, listedFor, observedFor, limit)
	}
}

const storeAndClient = `
- {name: store, machines: [m1]}
- {name: client, depends_on: [store], machines: [m2]}`

// P1, P5
func TestCase4aOldReadyRecordDoesNotCount(t *testing.T) {
	t.Parallel()
	config := loadConfig(t, formatRegion(storeAndClient), "m1,300", "")
	config.EmptyLedger, config.Speed = false, 30
	cluster := drilltest.Start(t, config) // after a first start and a power cut
	cluster.ExpectRecovery()
	readyTime := cluster.WaitForEvent("store/0", history.ProcessReady, 1).Time
	expectRemovalWithin(t, cluster, "store", 0, cluster.ListEvents(history.MachineBoot)[0].Time, readyTime)
	if cluster.WaitForEvent("client/0", history.GrantReceived, 1).Time < readyTime {
		t.Error("client/0 was granted before store/0 was ready again")
	}
}

// P5
func TestDeadMachineLeavesAnswersWithinBound(t *testing.T) {
	runVariants(t, map[string]scenario.Action{"power_cut": scenario.PowerCut, "isolate": scenario.Isolate}, func(t *testing.T, action scenario.Action) {
		const limit = coordinator.DefaultMachineTimeout + maxStaleness
		cluster := drilltest.Start(t, loadConfig(t, formatRegion(storeAndClient), "", ""))
		waitForAnswer(cluster, "store", true)
		waitForAnswer(cluster, "client", true) // a fake that loses its dependency first never becomes ready
		cluster.BeginMachineFault(action, "m1")
		failureTime := clock.Now()
		time.Sleep(limit)
		waitForAnswer(cluster, "client", true)
		waitForAnswer(cluster, "store", false)
		cluster.GetProgress() // flushes the events
		expectRemovalWithin(t, cluster, "store", limit, failureTime, clock.Now())
	})
}

// P5
func TestCase4bBrokenProbeWithdrawsRecordWithinBound(t *testing.T) {
	runVariants(t, map[string]bool{"blocks": true, "deleted": false}, func(t *testing.T, blocks bool) {
		const limit = 2*(time.Second+200*time.Millisecond) + maxStaleness
		cluster, shared := startRealServices(t, formatRegion(`
- name: db
  command: [sleep, "600"]
  probe: {exec: [SHARED/sh, -c, "[ ! -e SHARED/block ] || { sleep 600 & echo $$ $! >>SHARED/pids; wait; }"],
          timeout: 1s, interval: 200ms, failure_threshold: 2}
  machines: [m1]`))
		requireNoError(t, os.Symlink("/bin/sh", filepath.Join(shared, "sh")))
		waitForAnswer(cluster, "db", true)
		if blocks {
			requireNoError(t, os.WriteFile(filepath.Join(shared, "block"), nil, 0o600))
		} else {
			requireNoError(t, os.Remove(filepath.Join(shared, "sh")))
		}
		failureTime := clock.Now()
		time.Sleep(limit)
		waitForReason(cluster, "db", "its probes fail")
		waitForAnswer(cluster, "db", false)
		cluster.GetProgress() // flushes the events
		expectRemovalWithin(t, cluster, "db", limit, failureTime, clock.Now())
		if blocks {
			cluster.WaitUntil(func() bool { return len(readPIDs(shared, "pids")) >= 6 })
			if pids := readPIDs(shared, "pids"); slices.ContainsFunc(pids[:len(pids)-2], drill.IsProcessAlive) {
				t.Errorf("of the probe processes %v, expected only the last 2 to be alive", pids)
			}
		}
	})
}

func serveHTTP(t *testing.T, endpoint netip.AddrPort, handler http.Handler) {
	listener, err := net.Listen("tcp", endpoint.String())
	requireNoError(t, err)
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
}

// P1
func TestCase4cProxyDoesNotMakeExternalServiceReady(t *testing.T) {
	t.Parallel()
	manifest := formatRegion(`
- {name: db, type: external, command: ["true"], port: 15432, probe: {http: /ready}, machines: [m1]}
- {name: app, depends_on: [db], command: [sleep, "600"], machines: [m2]}`)
	expectSubstrings(t, runOnManifest(t, strings.Replace(manifest, "probe: {http: /ready},", "", 1), 2, "check"), "must declare its probe")

	cluster, _ := startRealServices(t, manifest)
	address := cluster.GetPlan().Machines[0].Address
	backend := netip.AddrPortFrom(address, 15433)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: backend.String()})
	var refusalCount atomic.Int32
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) {
		refusalCount.Add(1)
		writer.WriteHeader(http.StatusBadGateway)
	}
	serveHTTP(t, netip.AddrPortFrom(address, 15432), proxy)
	cluster.WaitForEvent("db/0", history.ProcessStart, 1)
	time.Sleep(30 * time.Second)
	cluster.WaitUntil(func() bool { return refusalCount.Load() > 1 })
	expectEventCount(t, cluster, "app/0", history.GrantReceived, 0)
	serveHTTP(t, backend, okHandler)
	cluster.ExpectRecovery()
}
