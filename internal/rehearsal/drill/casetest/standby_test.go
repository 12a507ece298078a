package casetest

import (
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// postgresPair takes a name, the machine of the primary and a port. The replica is on m2.
const postgresPair = `
- name: %s
  machines: [%s, m2]
  port: %d
  user: postgres
  min_ready: 1
  probe: {exec: [pg_isready, --host, "${LUMEN_ADDRESS}", --port, "${LUMEN_PORT}"], timeout: 30s}
  command:
  - sh
  - -ec
  - |
    PATH=$(printf '%%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -1):$PATH
    if [ ! -d cluster ] && [ "$LUMEN_INDEX" = 0 ]; then
      initdb --no-sync --auth trust cluster
      printf 'host all all 127.0.0.0/8 trust\nhost replication all 127.0.0.0/8 trust\n' >cluster/pg_hba.conf
    elif [ ! -d cluster ]; then
      until primary=$(curl -sf "$LUMEN_DISCOVERY_URL/v1/services/$LUMEN_SERVICE" | jq -er '.instances[0].address'); do sleep 0.2; done
      pg_basebackup --no-sync --checkpoint fast --write-recovery-conf -h "$primary" -p "$LUMEN_PORT" -D cluster
    fi
    exec postgres -D cluster -h "$LUMEN_ADDRESS" -p "$LUMEN_PORT" -k "" -c fsync=off -c dynamic_shared_memory_type=mmap`

func runQuery(cluster *drilltest.Cluster, instance, query string) error {
	placement := cluster.GetPlan().Instances[cluster.FindInstance(instance)]
	url := fmt.Sprintf("postgresql://postgres@%s:%d/postgres", cluster.GetPlan().Machines[placement.Machine].Address, placement.Port)
	if output, err := exec.Command("psql", url, "-c", query).CombinedOutput(); err != nil {
		return fmt.Errorf("%s on %s: %w: %s", query, instance, err, output)
	}
	return nil
}

func countHolds(progress *client.Progress, text string) (count int) {
	for _, hold := range progress.Holds {
		if strings.Contains(hold.Summary, text) {
			count++
		}
	}
	return count
}

// P3. One primary is stopped, and the machine of another dies. The test waits out the real minute.
func TestD1RetiredPrimariesAreNotStarted(t *testing.T) {
	if missing, err := exec.Command("../../../../examples/shop/list-missing-packages.sh").Output(); testing.Short() || err != nil || len(missing) > 0 {
		t.Skipf("it takes over a minute, and needs the Debian packages that .ci/run installs; missing: %q, %v", missing, err)
	}
	t.Parallel()
	cluster, _ := startRealServices(t, drilltest.FormatRegion(3, 4, 1000, fmt.Sprintf(postgresPair, "orders", "m1", 5432)+fmt.Sprintf(postgresPair, "billing", "m3", 5433)))
	waitForReadyCount(cluster, 4)
	runControl(t, cluster, 0, "handover --reason serving")
	waitForOpenGate(cluster, "m1", 1)

	pid, err := strconv.Atoi(strings.Fields(readText(cluster.GetLayout().GetMachineDirectory("m1"), "instances/instances/orders-5432-0/data/cluster/postmaster.pid"))[0])
	requireNoError(t, err)
	requireNoError(t, syscall.Kill(pid, syscall.SIGINT))
	repairMachine := cluster.BeginMachineFault(scenario.PowerCut, "m3")
	for _, replica := range []string{"orders/1", "billing/1"} {
		requireNoError(t, runQuery(cluster, replica, "SELECT pg_promote()"))
	}
	time.Sleep(time.Minute)
	waitForProgress(cluster, func(progress *client.Progress) bool { return countHolds(progress, "went down in standby") == 2 })
	runControl(t, cluster, 1, "doctor", "FAIL  holds", "orders/0 on m1", "billing/0 on m3")

	restorePower := cutRegionPower(cluster)
	repairMachine()
	restorePower()
	waitForProgress(cluster, func(progress *client.Progress) bool {
		return progress.State == client.StateServing && progress.Machines.Confirmed == 4
	})
	runControl(t, cluster, 0, "start region --reason test", "leaves 2 instances held")
	for _, service := range []string{"orders", "billing"} {
		runControl(t, cluster, 1, "explain "+service, service+"/0 on m", "may have been retired", "lumen start "+service+"/0")
		requireNoError(t, runQuery(cluster, service+"/1", "CREATE TABLE written ()"))
		if runQuery(cluster, service+"/0", "CREATE TABLE written ()") == nil {
			t.Errorf("the retired primary of %s takes writes", service)
		}
		expectEventCount(t, cluster, service+"/0", history.ProcessStart, 1)
	}
	runControl(t, cluster, 0, "start orders/0 --reason test", "releases 1 instance of orders")
	cluster.WaitForEvent("orders/0", history.ProcessReady, 2)
}

// P6.
func TestD8PlannedOutageInStandbyEndsInUnattendedStart(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, formatRegion(threeLayers), "", ""))
	waitForReadyCount(cluster, 3)
	runControl(t, cluster, 0, "handover --reason serving")
	waitForOpenGate(cluster, "m2", 1)
	runControl(t, cluster, 2, "stop db --reason test", "in standby")
	runControl(t, cluster, 0, "stop region --reason maintenance", "ends standby", "ends the 3 that run")
	if web, db := cluster.WaitForEvent("web/0", history.ProcessExit, 1), cluster.WaitForEvent("db/0", history.ProcessExit, 1); db.Time < web.Time {
		t.Errorf("db/0 ended %v before its dependent", web.Time.Sub(db.Time))
	}
	cutRegionPower(cluster)()
	expectStartAfterReady(t, cluster, "web/0", "api/0", 2)
	cluster.ExpectRecovery()
}

func TestE7DoctorFailsInStandbyWithoutReadyServices(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, formatRegion("- {name: db, machines: [m1], port: 5432, start_estimate: 5s}"), "", ""))
	waitForReadyCount(cluster, 1)
	runControl(t, cluster, 0, "handover --reason serving")
	waitForOpenGate(cluster, "m1", 1)
	runControl(t, cluster, 0, "doctor")
	requireNoError(t, syscall.Kill(cluster.GetFakePID(0), syscall.SIGKILL))
	waitForReadyCount(cluster, 0)
	runControl(t, cluster, 1, "doctor", "db has 0 ready of min_ready 1", "lumen apply")
}
