package plansync

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/importer/kubernetes"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

// buildStaticPod returns a pod in the host's network, with a readiness probe at probePort unless that is 0. It declares no port.
func buildStaticPod(name, node string, probePort int) (kubernetes.Kind, kubernetes.Item) {
	return convertObject(kubernetes.KindPod, fmt.Sprintf(`{"metadata": {"name": "%s-%s", "ownerReferences": [{"kind": "Node", "name": %[2]q}]},
		"spec": {"nodeName": %[2]q, "hostNetwork": true, "containers": [{"readinessProbe": {"tcpSocket": {"port": %d}}}]}}`, name, node, probePort))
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

// buildServingPod returns the pod of an owner of the given kind, with a readiness probe at port 8080. ports is a JSON list.
func buildServingPod(kind, workload, node, ports string) (kubernetes.Kind, kubernetes.Item) {
	return convertObject(kubernetes.KindPod, fmt.Sprintf(`{"metadata": {"name": "%s-%s", "ownerReferences": [{"kind": %q, "name": %[1]q}]},
		"spec": {"nodeName": %[2]q, "containers": [{"ports": %[4]s, "readinessProbe": {"httpGet": {"path": "/ready", "port": 8080}}}]}}`, workload, node, kind, ports))
}

// buildService returns what the next plan declares for name.
func (r *testRegion) buildService(name string) manifest.Service {
	r.t.Helper()
	imported, err := r.Import(r.active)
	inputtest.CheckErrors(r.t, err)
	declared, _, err := buildChange(imported, inputtest.WriteFile(r.t, r.t.TempDir(), "base.yaml", r.base))
	inputtest.CheckErrors(r.t, err)
	return declared.Services[slices.IndexFunc(declared.Services, func(service manifest.Service) bool { return service.Name == name })]
}

// LM1, SY5
func TestWorkloadDoesNotChangeABaseServiceWithItsName(t *testing.T) {
	instancesPath := inputtest.WriteFile(t, t.TempDir(), "instances.csv", "service,machine\nstore,n1\n")
	for name, test := range map[string]struct{ node, base string }{
		"daemon":         {"n1", "services: [{name: store, command: [serve], machines: [n1]}]"},
		"oneshot":        {"n2", "services: [{name: store, type: oneshot, command: [serve], machines: [n1]}]"},
		"instances_file": {"n2", "instances_file: " + instancesPath + "\nservices: [{name: store, command: [serve]}]"},
		"unit":           {"n2", "services: [{name: store, type: gated, machines: [n1]}]"},
		"service_defaults": {"n2", "service_defaults: {supervisor: db, replace: always, probe: {http: /, port: 80}}\n" +
			"services: [{name: store, type: gated, machines: [n1]}]"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newShopRegion(t, test.base)
			expected := r.buildService("store")
			r.PutItem(buildServingPod("ReplicaSet", "store", test.node, "[]"))
			actual := r.buildService("store")
			inputtest.CheckEqual(t, expected.Policy, actual.Policy)
			inputtest.CheckEqual(t, expected.Launch, actual.Launch)
			inputtest.CheckEqual(t, expected.Instances, actual.Instances)
		})
	}
}

func TestGatedEntryOnTheMachinesOfItsPodsKeepsTheirProbe(t *testing.T) {
	for keys, node := range map[string]string{"": "n2", ", port: 8080": "n2", ", port: 9000": "n2", ", priority: 1": ""} { // the last pod is pending
		r := newShopRegion(t, "services: [{name: store, type: gated, machines: [n1, n2]"+keys+"}, {name: web, depends_on: [store]}]")
		r.PutItem(buildServingPod("ReplicaSet", "store", node, `[{"containerPort": 8080, "hostPort": 8080}]`))
		inputtest.CheckEqual(t, "/ready", r.buildService("store").Launch.Probe.Target)
	}
}
