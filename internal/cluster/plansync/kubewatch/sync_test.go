package kubewatch_test

import (
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/testsupport"
)

const (
	webPodCount    = 40
	webAnnotations = `"lumen.example/depends-on": "db, cache"`
	testInterval   = "200ms"
)

// The steps share one API server, whose start takes several seconds.
func TestSyncFollowsARealAPIServer(t *testing.T) {
	s := startShop(t)
	s.createPod("cache", 0, "n3", "")
	for number := range webPodCount {
		s.createPod("web", number, "n2", webAnnotations)
	}
	s.sendRequest(http.MethodPost, "/api/v1/namespaces/kube-system/pods", strings.Replace(formatPod("ungated", 0, "n1", "", ""), "shop", "kube-system", 1))
	s.startLumen("[{name: db.shop, probe: {tcp: true, interval: 100ms, failure_threshold: 1}}]")
	for flags, expected := range map[string]string{
		"--base=": "are required", "--base absent.yaml": "absent.yaml", "--kubeconfig absent": "read kubeconfig absent", "--interval 1h": "--interval is 1h",
		"--removal-window 1s": "shorter than --interval", "--namespace-selector a=(": "invalid namespace selector",
	} {
		s.expectExit(2, "sync kubernetes --kubeconfig kubeconfig --base base.yaml "+flags, expected)
	}
	s.restartSync(testInterval)

	database := s.checkRecovery()
	s.checkMove(database)
	s.checkInvalidItems()
	s.checkNewMachine()
	s.checkHeldRemoval()
	if log := s.readFile("kubernetes.log"); strings.Contains(log, "watch ended") || strings.Contains(log, "is not watched") {
		t.Fatal("a watch failed while the API server ran, so the changes may have come from new lists")
	}
	s.checkOutage()
	s.checkEmptyServer()

	s.daemons.Kill("kubernetes")
	s.expectExit(0, "sync forget --reason test")
	s.waitForProgress(func(progress *client.Progress) bool { return progress.Plan.Sync == nil })
}

// checkRecovery leaves the region in standby, and db.shop with an open grant. It returns the listener of that pod.
func (s *apiServer) checkRecovery() net.Listener {
	s.waitForState(client.SyncDeferred, "the region is recovering")
	s.deletePod("cache", 0)
	deletionTime := time.Now()
	database, err := net.Listen("tcp", s.getMachineAddress("n1")+":5432")
	s.requireNoError(err)
	s.expectExit(0, "wait db.shop --id db-0 --port 5432 --wait-directory wait-n1")
	s.waitForProgress(func(progress *client.Progress) bool { return progress.Instances.Ready == 1 })
	s.waitForSync(func(sync *client.SyncStatus) bool {
		return sync.ReportAgeSeconds < time.Since(deletionTime).Seconds()-2
	})
	s.expectPlacement("cache.shop", "n3")

	s.daemons.Kill("kubernetes")
	s.createPod("cache", 0, "n3", "")
	s.expectExit(0, "handover --force --reason test")
	s.restartSync(testInterval)
	if version := s.waitForState(client.SyncCurrent, "").Version; version != 1 {
		s.t.Fatalf("plan version = %d, expected that the sync finds no difference from lumen import", version)
	}
	return database
}

func (s *apiServer) checkMove(database net.Listener) {
	s.moveDatabase(0, "n2")
	s.waitForPlacement("db.shop", "n2")
	s.expectExit(0, "plans", "instances +1 -1", "lumen sync kubernetes", "Removed and still running (1)")
	database.Close()
	s.waitForProgress(func(progress *client.Progress) bool {
		return progress.Plan.Version == 2 && progress.Instances.Removed == 0
	})
}

func (s *apiServer) checkInvalidItems() {
	s.createPod("report", 0, "", "")
	s.deletePod("cache", 0)
	holdID := s.waitForState(client.SyncHeld, "cache.shop, a hard dependency of web.shop").Sync.HoldID
	s.expectExit(0, fmt.Sprint("sync approve --reason deleted ", holdID))
	s.createNode("n5", "annex")
	s.createPod("mail", 0, "n5", `"lumen.example/start-watts": "many"`)
	s.createPod("mail", 1, "n3", `"lumen.example/start-watts": "many"`)
	s.waitForPlacement("mail.shop", "n3")
	s.waitForSync(func(sync *client.SyncStatus) bool {
		return sync.State == client.SyncCurrent && sync.SetAsideCount == 4 && sync.UnplacedCount == 1
	})
	s.expectExit(0, "status", "confirmed by lumen sync", "4 set aside, 1 without a node", "Set aside:  node n5")
	s.expectExit(1, "doctor", "ok    plan_age", "FAIL  plan_drift",
		`machine "n5" is in domain "annex"`, `invalid lumen.example/start-watts "many"`, "mail.shop on n5 is left out", "web.shop -> cache: dropped")
}

// checkNewMachine creates the issuer only after the machine has been added.
func (s *apiServer) checkNewMachine() {
	waitForLog := func(text string) {
		testsupport.WaitUntil(s.t, testTimeout, func() bool { return strings.Contains(s.readFile("kubernetes.log"), text) })
	}
	s.createNode("n4", "site")
	waitForLog("machine directories not written")
	s.expectExit(0, "certificate issue issuer/sync --ca cluster/ca --output issuer --reason test")
	waitForLog("machine directory written")
	s.startAgent("n4")
	s.waitForProgress(func(progress *client.Progress) bool { return progress.Machines.Confirmed == 4 })
}

// checkHeldRemoval restarts the sync after each small removal.
func (s *apiServer) checkHeldRemoval() {
	for number := range 10 {
		s.deletePod("web", number)
		if number%3 == 2 {
			s.waitForPlacement("web.shop", slices.Repeat([]string{"n2"}, webPodCount-number-1)...)
			s.restartSync(testInterval)
			s.waitForConfirmation()
		}
	}
	s.waitForState(client.SyncHeld, "")
	s.createPod("web", 9, "n2", webAnnotations)
	s.waitForState(client.SyncCurrent, "")
	s.deletePod("web", 9)
	holdID := s.waitForState(client.SyncHeld, "10 of 42 instances, together with the changes before it").Sync.HoldID
	s.expectPlacement("web.shop", slices.Repeat([]string{"n2"}, webPodCount-9)...)
	approval := fmt.Sprint("sync approve ", holdID)
	s.expectExit(0, "status", approval)
	s.expectExit(1, "doctor", "FAIL  plan_age", approval)
	s.expectExit(2, approval+"0 --reason test", "the held change has the ID")
	s.expectExit(0, approval+" --reason intended")
	s.waitForPlacement("web.shop", slices.Repeat([]string{"n2"}, webPodCount-10)...)
	s.expectExit(0, "events", "sync_approve", "intended")
}

// checkOutage restarts the API server, and then moves a pod while the ledger is down.
func (s *apiServer) checkOutage() {
	s.killProcesses()
	s.waitForState(client.SyncFailing, "connection refused")
	for _, directory := range nodeDirectories {
		s.daemons.Kill(directory)
	}
	s.startProcesses("etcd")
	s.moveDatabase(1, "n3")
	s.startNodes()
	s.waitForPlacement("db.shop", "n3")
	s.waitForState(client.SyncCurrent, "")
}

// checkEmptyServer replaces etcd under a sync whose resource versions are then in the future.
func (s *apiServer) checkEmptyServer() {
	s.killProcesses()
	s.startProcesses("empty-etcd")
	s.waitForState(client.SyncFailing, "forbidden")
	s.installRole()
	s.waitForState(client.SyncFailing, "has a valid machine")
	for _, node := range []string{"n1", "n2", "n3", "n4"} {
		s.createNode(node, "site")
	}
	if count := s.waitForState(client.SyncHeld, "3 of 3 services, 32 of 32 instances").Sync.PendingCount; count == 0 {
		s.t.Error("pending_count = 0 while a change is held")
	}
	s.expectPlacement("db.shop", "n3")
}
