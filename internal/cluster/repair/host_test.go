package repair_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/testsupport"
)

// rerunInNetworkNamespace returns false in the test's own namespace, where it may assign any address.
func rerunInNetworkNamespace(t *testing.T) bool {
	testsupport.SkipIfShort(t)
	const variable = "LUMEN_TEST_HAS_NAMESPACE"
	if os.Getenv(variable) != "" {
		changeInterface(t, "link set lo up")
		return false
	}
	if output, err := exec.Command("unshare", "--net", "ip", "link").CombinedOutput(); err != nil {
		t.Skipf("it needs a network namespace and iproute2: %v: %s", err, output)
	}
	t.Parallel()
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), "unshare", "--net", executable, "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), variable+"=1")
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
	return true
}

func changeInterface(t *testing.T, line string) {
	if output, err := exec.Command("ip", strings.Fields(line)...).CombinedOutput(); err != nil {
		t.Fatalf("ip %s: %v: %s", line, err, output)
	}
}

// P5.
func TestD5AgentActsOnlyWithItsAddress(t *testing.T) {
	if rerunInNetworkNamespace(t) {
		return
	}
	r := startRegion(t)
	r.writeFile("instance.sh", `echo $LUMEN_ADDRESS > "$1.address-$LUMEN_MACHINE"; `+r.readFile("instance.sh"))
	applyAddress := func(address string) {
		r.writeFile("changed.yaml", strings.Replace(r.readFile("region.yaml"), r.block.GetAddress(103).String(), address, 1))
		r.expectSuccess("apply changed.yaml --reason test --output " + address)
	}
	waitUntilListed := func(count int) {
		testsupport.WaitUntil(t, testTimeout, func() bool { return r.lookUpApp(1).ReadyCount == count })
	}
	waitUntilUsed := func(address string) {
		r.expectSuccess("retry churn --reason test") // ends its backoff
		testsupport.WaitUntil(t, testTimeout, func() bool { return r.readFile("churn.address-m3") == address+"\n" })
	}

	applyAddress("192.0.2.3")
	waitUntilListed(2)
	r.waitUntilLogged("this host lacks the machine's address", 1)
	changeInterface(t, "address add 192.0.2.3/32 dev lo")
	waitUntilUsed("192.0.2.3")
	if count := r.lookUpApp(1).ReadyCount; count != 2 {
		t.Fatalf("%d instances of app are listed, expected 2, because app/2 was launched with the former address", count)
	}
	r.expectSuccess("retry m3 --force --reason test")
	waitUntilListed(3)

	changeInterface(t, "address del 192.0.2.3/32 dev lo")
	waitUntilListed(2)
	r.waitUntilLogged("this host lacks the machine's address", 2) // the suspension can precede it
	r.cutMachinePower(3)
	changeInterface(t, "address add 192.0.2.4/32 dev lo")
	r.startAgents(3)
	r.waitUntilLogged("this host lacks the machine's address", 3)
	waitUntilListed(2)
	applyAddress("192.0.2.4")
	waitUntilListed(3)
	waitUntilUsed("192.0.2.4")
}

// deploy/test/boot-machine.sh shows that systemd runs this before it unmounts file systems.
func TestD9ShutdownEndsInstancesDependentsFirst(t *testing.T) {
	r := startRegion(t)
	r.writeFile("saver.sh", fmt.Sprintf(`echo $$ >>%[1]s/churn-m1
trap 'sleep $1; echo $LUMEN_SERVICE >>%[1]s/saved; exit' TERM
echo $$ >>%[1]s/trapped
while :; do sleep 0.1; done`, r.directory))
	r.writeFile("changed.yaml", r.readFile("region.yaml")+fmt.Sprintf(`
  - {name: store, machines: [m1], probe: {running: 100ms}, command: [/bin/sh, '%s', '0']}
  - {name: writer, machines: [m1], depends_on: [store], probe: {running: 100ms}, command: [/bin/sh, '%[1]s', '0.5']}`, r.getPath("saver.sh")))
	r.expectSuccess("apply changed.yaml --reason test")
	r.waitForLines("trapped", 2)
	r.expectRefusal("shutdown " + formatMachineDirectory(1)) // its agent runs

	r.killNodes(oldNodes, 1, 2, 3)
	r.killDaemon(formatMachineDirectory(1))
	r.expectSuccess("shutdown " + formatMachineDirectory(1))
	if actual := r.readFile("saved"); actual != "writer\nstore\n" {
		t.Errorf("the instances saved in the order %q, expected writer and then store", actual)
	}
	r.expectOriginalProcesses(2, 3)
}
