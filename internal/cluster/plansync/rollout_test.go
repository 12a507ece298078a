package plansync

import (
	"fmt"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest/importer/kubernetes"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

func TestMalformedAnnotationKeepsTheFormerEdges(t *testing.T) {
	r := newShopRegion(t, "")
	r.PutItem(buildPod("web", 2, "n2", "depends-on=db;cache"))
	r.expectPlan("n1@a n2@b db(40 n1) web(1 n1 n2 >db)", "the former edges stay")
	r.PutItem(buildPod("web", 2, "n2", "soft-depends-on=DB"))
	r.expectPlan("n1@a n2@b db(40 n1) web(1 n1 n2 ~db)")
}

func TestEstablishedEdgeOfACycleOutlastsARoundWithoutPods(t *testing.T) {
	r := newShopRegion(t, "")
	r.PutItem(buildPod("db", 1, "n1", "depends-on=web"))
	r.DeleteItem(buildPod("web", 1, ""))
	r.DeleteItem(buildPod("web", 2, ""))
	r.expectPlan("n1@a n2@b db(1 n1)", "db -> web: dropped")
	r.PutItem(buildPod("web", 3, "n2", "depends-on=db"))
	r.expectPlan("n1@a n2@b db(1 n1 ~web) web(1 n2 >db)", "db -> web: made soft")
}

func TestRolloutChangesTheProbeWithMostPods(t *testing.T) {
	c := newTestCluster()
	for number, step := range []struct{ path, expected string }{{"/old", "/old"}, {"/new", "/old"}, {"/new", "/new"}} {
		c.PutItem(convertObject(kubernetes.KindPod, fmt.Sprintf(`{"metadata": {"name": "web-%d", "creationTimestamp": "2026-01-01T00:00:0%[1]dZ",
			"ownerReferences": [{"kind": "ReplicaSet", "name": "web"}]}, "spec": {"nodeName": "n1", "containers": [{"readinessProbe": {"httpGet": {"path": %q, "port": 80}}}]}}`, number, step.path)))
		imported, err := c.Import(nil)
		inputtest.CheckErrors(t, err)
		if actual := imported.Services[0].Launch.Probe.Target; actual != step.expected || len(imported.Notes) != min(number, 1) {
			t.Errorf("with %d pods, the probe is %s and the notes are %q; expected %s, and a note if they differ", number+1, actual, imported.Notes, step.expected)
		}
	}
}

// P5: the pods of an earlier admission policy pass no probe to lumen wait.
func TestPlanHasTheProbeOfThePodsThatPassNone(t *testing.T) {
	c := newTestCluster()
	for number, pod := range []struct{ path, probes string }{{"/old", ""}, {"/new", "{}"}, {"/new", "{}"}, {"/newer", "{}"}} {
		c.PutItem(convertObject(kubernetes.KindPod, fmt.Sprintf(`{"metadata": {"name": "web-%d", "ownerReferences": [{"kind": "ReplicaSet", "name": "web"}]},
			"spec": {"nodeName": "n1", "initContainers": [{"env": [{"name": "LUMEN_POD_PROBES", "value": %q}]}],
			"containers": [{"readinessProbe": {"httpGet": {"path": %q, "port": 80}}}]}}`, number, pod.probes, pod.path)))
		imported, err := c.Import(nil)
		inputtest.CheckErrors(t, err)
		if actual := imported.Services[0].Launch.Probe; actual.Target != "/old" || !actual.IsFromPod || len(imported.Notes) > 0 {
			t.Errorf("with %d pods, the probe is %+v and the notes are %q; expected /old with from_pod, and no note", number+1, actual, imported.Notes)
		}
	}
}

// P1
func TestSoftenedEdgeSoftensNoOther(t *testing.T) {
	r := newShopRegion(t, "")
	r.PutItem(buildPod("db", 1, "n1", "depends-on=web"))
	r.expectPlan("", "db -> web: made soft")
	r.PutItem(buildPod("web", 2, "n2", "depends-on=db,queue"))
	r.PutItem(buildPod("queue", 1, "n2", "depends-on=db"))
	r.expectPlan("n1@a n2@b db(1 n1 ~web) queue(1 n2 >db) web(1 n1 n2 >db >queue)", "db -> web: made soft")
}

// buildAdmittedPod returns web-1 as the admission policy changes it.
func buildAdmittedPod() (kubernetes.Kind, kubernetes.Item) {
	return convertObject(kubernetes.KindPod, `{"metadata": {"name": "web-1", "creationTimestamp": "2026-01-01T00:01:00Z", "ownerReferences": [{"kind": "ReplicaSet", "name": "web"}]},
		"spec": {"nodeName": "n1", "containers": [{"ports": [{"containerPort": 80, "hostPort": 8001}]}],
		"initContainers": [{"name": "lumen-wait", "command": ["lumend", "wait", "--port=8001", "--address=10.1.0.1", "web"]}]}}`)
}

// P1
func TestAnnotatedPodSharesTheServiceForWhichItsSiblingsWait(t *testing.T) {
	r := newShopRegion(t, "")
	r.PutItem(buildAdmittedPod())
	r.PutItem(buildPod("web", 2, "n2", "depends-on=db", "service=web"))
	r.expectPlan("n1@a n2@b db(40 n1) web(1 n1 n2 >db)", "1 of 2 pods of web declare another readiness probe")
}

func TestBasePortThatNoCallerFitsIsRefused(t *testing.T) {
	r := newShopRegion(t, "services: [{name: web, port: 8002}]")
	r.PutItem(buildAdmittedPod())
	const expected = "call lumen wait with the host ports 8001"
	r.active = nil // as in lumen import
	if _, _, err := r.buildChange(); !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("error = %v, expected %q", err, expected)
	}
}

// P5
func TestAnnotatedPodLeavesItsSiblingsTheirProbe(t *testing.T) {
	for _, newNode := range []string{"n1", ""} {
		c := newTestCluster()
		for number, pod := range []struct{ revision, service, node string }{{"old", "", "n1"}, {"old", "", "n2"}, {"new", "web", newNode}} {
			c.PutItem(convertObject(kubernetes.KindPod, fmt.Sprintf(`{"metadata": {"name": "web-%d", "annotations": {"lumen.example/service": %q},
				"ownerReferences": [{"kind": "ReplicaSet", "name": "web"}]}, "spec": {"nodeName": %q, "containers": [{"readinessProbe": {"httpGet": {"path": %q, "port": 80}}}],
				"initContainers": [{"name": "lumen-wait", "command": ["lumend", "wait", "--address=10.1.0.1", "web"], "env": [{"name": "LUMEN_REVISION", "value": %[4]q}]}]}}`,
				number, pod.service, pod.node, pod.revision)))
		}
		imported, err := c.Import(nil)
		inputtest.CheckErrors(t, err)
		if actual := imported.Services[0].Launch.Probe.Target; actual != "/old" {
			t.Errorf("with the new pod on node %q, the probe is %s, expected /old", newNode, actual)
		}
	}
}

// P1
func TestPodWithoutOwnerTakesNoServiceFromAController(t *testing.T) {
	r := newShopRegion(t, "")
	r.PutItem(convertObject(kubernetes.KindPod, `{"metadata": {"name": "db"}, "spec": {"nodeName": "n2"}}`))
	r.expectPlan("n1@a n2@b db(40 n1) web(1 n1 n2 >db)", "both have the name db")
}
