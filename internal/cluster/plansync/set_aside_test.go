package plansync

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/importer/kubernetes"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

// buildStaticPod returns a pod without a host port. containerPort may be 0.
func buildStaticPod(name, node string, containerPort int) (kubernetes.Kind, kubernetes.Item) {
	return convertObject(kubernetes.KindPod, fmt.Sprintf(`{"metadata": {"name": "%s-%s", "ownerReferences": [{"kind": "Node", "name": %[2]q}]},
		"spec": {"nodeName": %[2]q, "containers": [{"ports": [{"containerPort": %d}]}]}}`, name, node, containerPort))
}

func TestPodWithAnotherHostPortThanTheBaseFileKeepsIt(t *testing.T) {
	r := newShopRegion(t, "services: [{name: web, port: 8002}]")
	r.PutItem(buildAdmittedPod())
	r.expectPlan("", "call lumen wait with the host ports 8001", "another readiness probe")
	inputtest.CheckEqual(t, []manifest.Instance{{Machine: 0, Port: 8001}, {Machine: 1, Port: 8002}}, r.active.Services[1].Instances)
}

func TestNodeWithAReservedAddressIsLeftOutOrKeepsItsFormerRow(t *testing.T) {
	r := newShopRegion(t, "")
	r.PutItem(buildNode("n0", "10.0.0.2", "a"))
	r.PutItem(buildNode("n2", "10.0.0.8", "a"))
	r.PutItem(buildNode("n3", "10.0.0.9", "a"))
	imported, err := r.Import(r.active)
	inputtest.CheckErrors(t, err)
	imported.ReservedAddresses = map[netip.Addr]string{netip.MustParseAddr("10.0.0.8"): "n8", netip.MustParseAddr("10.0.0.9"): "n9"}
	declared, _, err := buildChange(imported, inputtest.WriteFile(t, t.TempDir(), "base.yaml", r.base))
	inputtest.CheckErrors(t, err)
	inputtest.CheckEqual(t, formatDeclarations(r.active), formatDeclarations(declared))
	if notes := fmt.Sprint(imported.Notes); !strings.Contains(notes, "lumen fence n8") || !strings.Contains(notes, "lumen fence n9") {
		t.Errorf("notes = %s, expected them to name n8 and n9", notes)
	}
}

func TestStartEstimateBelowThatOfThePreparationIsSetAside(t *testing.T) {
	r := newShopRegion(t, "services: [{name: db, prepare: {estimate: 2s}}]")
	r.PutItem(buildPod("db", 2, "n2", "start-estimate=1s"))
	r.expectPlan("n1@a n2@b db(1 n1 n2) web(1 n1 n2 >db)", "start_estimate 1s of db")
}

func TestWorkloadWithTheNameOfADaemonGivesItNoSupervisor(t *testing.T) {
	r := newShopRegion(t, "service_defaults: {supervisor: db}\nservices: [{name: exporter, command: [export], machines: [n1]}]")
	r.PutItem(buildPod("exporter", 1, "n2"))
	r.expectPlan("n1@a n2@b db(40 n1) exporter(1 n1) web(1 n1 n2 >db)", "exporter gets no supervisor")
}

func TestStaticPodWithoutAPortForItsProbeIsLeftOut(t *testing.T) {
	r := newShopRegion(t, "service_defaults: {probe: {tcp: true}}")
	r.PutItem(buildStaticPod("proxy", "n1", 0))
	r.expectPlan("n1@a n2@b db(40 n1) web(1 n1 n2 >db)", "proxy has no instance", "without a host port")
}

// P5
func TestNewStaticPodOnAProbedPortIsLeftOut(t *testing.T) {
	r := newShopRegion(t, "")
	r.PutItem(buildStaticPod("proxy", "n1", 80))
	r.expectPlan("")
	r.PutItem(buildStaticPod("mirror", "n1", 80))
	r.PutItem(buildStaticPod("mirror", "n2", 80))
	for range 2 {
		r.expectPlan("n1@a n2@b db(40 n1) mirror(1 n2) proxy(1 n1) web(1 n1 n2 >db)", "mirror on n1 is left out")
	}
}
