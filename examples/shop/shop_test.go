package shop

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/testsupport"
)

// P1, P6
func TestShopKeepsAcknowledgedOrdersThroughPowerCut(t *testing.T) {
	testsupport.SkipIfShort(t)
	if missing, err := exec.Command("./list-missing-packages.sh").Output(); err != nil || len(missing) > 0 {
		t.Skipf("Debian packages are missing, which .ci/run installs: %q, %v", missing, err)
	}
	declared, err := manifest.Load("region.yaml")
	if err != nil {
		t.Fatal(err)
	}
	cluster := drilltest.Start(t, drill.Config{Manifest: declared, Services: child.RealServices, EmptyLedger: true})
	url, journal := fmt.Sprintf("http://%s:8080/orders", cluster.GetPlan().Machines[0].Address), filepath.Join(t.TempDir(), "journal")
	cluster.WaitForEvent("nginx/0", history.ProcessReady, 1)

	writer := exec.CommandContext(t.Context(), "./orders.sh", "write", url, journal)
	writer.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	writer.Cancel = func() error { return syscall.Kill(-writer.Process.Pid, syscall.SIGKILL) }
	if err := writer.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = writer.Wait() })
	countOrders := func() int {
		content, _ := os.ReadFile(journal)
		return bytes.Count(content, []byte("\n"))
	}
	waitForMoreOrders := func() {
		expected := countOrders() + 10
		cluster.WaitUntil(func() bool { return countOrders() >= expected })
	}

	waitForMoreOrders()
	restorePower := cluster.BeginFault(scenario.PowerCut, []region.NodeID{1, 2, 3}, []region.MachineID{0, 1, 2})
	restorePower()
	cluster.WaitForEvent("nginx/0", history.ProcessReady, 2)
	cluster.ExpectRecovery()
	waitForMoreOrders()
	if output, err := exec.Command("./orders.sh", "check", url, journal).CombinedOutput(); err != nil {
		t.Errorf("orders.sh check: %s, %v", output, err)
	}

	if err := os.WriteFile(journal+".wrong", []byte("never-stored\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command("./orders.sh", "check", url, journal+".wrong").Output(); err == nil || !bytes.Contains(output, []byte(" 1 lost")) {
		t.Errorf("orders.sh check: %s, %v; expected 1 lost order", output, err)
	}
}
