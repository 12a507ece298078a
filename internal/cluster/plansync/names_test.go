package plansync

import (
	"fmt"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/importer/kubernetes"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

func buildControlledPod(kind, node string) (kubernetes.Kind, kubernetes.Item) {
	return convertObject(kubernetes.KindPod, fmt.Sprintf(`{"metadata": {"name": "db-%[2]s", "ownerReferences": [{"kind": %[1]q, "name": "db"}]}, "spec": {"nodeName": %[2]q}}`, kind, node))
}

// P1: the result does not depend on what the sync has seen, so it restarts in each round.
func TestNamesakeTakesNoService(t *testing.T) {
	for _, kind := range []string{"StatefulSet", "DaemonSet", "Node"} {
		r := newShopRegion(t, "")
		for _, node := range []string{"n1", "n2"} {
			r.testCluster = newShopCluster()
			r.PutItem(buildControlledPod(kind, node))
			r.PutItem(buildPod("db", 1, node, "start-watts=40"))
			r.expectPlan("n1@a n2@b db(40 "+node+") web(1 n1 n2 >db)", "both have the name db")
			inputtest.CheckEqual(t, "ReplicaSet", r.active.Services[0].OwnerKind)
		}
	}
}

// P1: a plan of the third release has no owner_kind.
func TestServiceOfNamesakesWithoutOwnerKindStaysAsItIs(t *testing.T) {
	r := newShopRegion(t, "")
	r.active.Services[1].OwnerKind = ""
	r.PutItem(convertObject(kubernetes.KindPod, `{"metadata": {"name": "web"}, "spec": {"nodeName": "n2"}}`))
	r.DeleteItem(buildPod("web", 1, ""))
	for range 2 {
		r.expectPlan("n1@a n2@b db(40 n1) web(1 n1 n2 >db)", "the plan keeps what it had")
		inputtest.CheckEqual(t, manifest.ReplaceNever, r.active.Services[1].Replace)
	}
}

func TestServiceFollowsTheNamesakeThatRemains(t *testing.T) {
	r := newShopRegion(t, "")
	r.PutItem(convertObject(kubernetes.KindPod, `{"metadata": {"name": "web-0", "ownerReferences": [{"kind": "StatefulSet", "name": "web"}]}, "spec": {"nodeName": "n2"}}`))
	r.expectPlan("n1@a n2@b db(40 n1) web(1 n1 n2 >db)", "ReplicaSet default/web and StatefulSet default/web both have the name web")
	r.DeleteItem(buildPod("web", 1, ""))
	r.DeleteItem(buildPod("web", 2, ""))
	r.expectPlan("n1@a n2@b db(40 n1) web(1 n2)")
}

// A pod passes the kind that its controller had at its admission, and gets no instance of a service with another owner_kind.
func TestServiceFitsTheKindThatEachOfItsPodsPasses(t *testing.T) {
	const controller = `{"kind": "PodSet", "name": "store", "controller": true}`
	type pod struct{ name, owner, passedKind string }
	for name, test := range map[string]struct {
		pods     []pod
		expected string
	}{
		"created by its controller":   {[]pod{{"store-0", controller, "PodSet"}, {"store-1", controller, ""}}, "PodSet"},
		"adopted from another kind":   {[]pod{{"store-0", controller, "StatefulSet"}, {"store-1", controller, "PodSet"}}, ""},
		"orphan beside another kind":  {[]pod{{"store-0", "", "StatefulSet"}, {"store-1", controller, "PodSet"}}, ""},
		"owner that is no controller": {[]pod{{"store", `{"kind": "Store", "name": "store"}`, "Pod"}}, ""},
	} {
		r := newShopRegion(t, "")
		for _, member := range test.pods {
			r.PutItem(convertObject(kubernetes.KindPod, fmt.Sprintf(`{"metadata": {"name": %q, "ownerReferences": [%s]}, "spec": {"nodeName": "n1", "initContainers": [
				{"name": "lumen-wait", "command": ["lumend", "wait", "--address=10.1.0.1", "store"], "env": [{"name": "LUMEN_OWNER_KIND", "value": %q}]}]}}`,
				member.name, member.owner, member.passedKind)))
		}
		if actual := r.buildService("store"); actual.OwnerKind != test.expected || len(actual.Instances) != len(test.pods) {
			t.Errorf("%s: owner_kind = %q with %d instances, expected %q with %d", name, actual.OwnerKind, len(actual.Instances), test.expected, len(test.pods))
		}
	}
}

func TestNewNamesakesAreLeftOut(t *testing.T) {
	r := newShopRegion(t, "")
	r.PutItem(buildPod("mail", 1, "n1"))
	r.PutItem(convertObject(kubernetes.KindPod, `{"metadata": {"name": "mail"}, "spec": {"nodeName": "n2"}}`))
	r.expectPlan("n1@a n2@b db(40 n1) web(1 n1 n2 >db)", "both have the name mail")
}

// putMailPods adds a pod for each of workloads to the namespace mail. Those but db have a soft edge to db.
func (r *testRegion) putMailPods(workloads ...string) (last kubernetes.Item) {
	r.PutItem(convertObject(kubernetes.KindNamespace, `{"metadata": {"name": "mail"}}`))
	for _, workload := range workloads {
		_, last = convertObject(kubernetes.KindPod, fmt.Sprintf(`{"metadata": {"name": %q, "namespace": "mail", "annotations": {"lumen.example/soft-depends-on": %q}},
			"spec": {"nodeName": "n1"}}`, workload, map[bool]string{true: "db"}[workload != "db"]))
		r.PutItem(kubernetes.KindPod, last)
	}
	return last
}

func newRegionWithoutSoftDependency(t *testing.T) *testRegion {
	r := newShopRegion(t, "")
	dependency := r.putMailPods("smtp", "db")
	r.expectPlan("n1@a n2@b db(40 n1) db.mail(1 n1) smtp.mail(1 n1 ~db.mail) web(1 n1 n2 >db)")
	r.DeleteItem(kubernetes.KindPod, dependency)
	r.expectPlan("", "smtp.mail -> db: dropped")
	return r
}

func TestSoftEdgeToAWorkloadWithoutAPodStaysInItsNamespace(t *testing.T) {
	newRegionWithoutSoftDependency(t).expectPlan("n1@a n2@b db(40 n1) smtp.mail(1 n1) web(1 n1 n2 >db)", "smtp.mail -> db: dropped")
}

func TestRestartedSyncBindsNoSoftEdgeToTheDefaultNamespace(t *testing.T) {
	r := newRegionWithoutSoftDependency(t)
	r.testCluster = newShopCluster()
	r.putMailPods("smtp")
	r.expectPlan("n1@a n2@b db(40 n1) smtp.mail(1 n1) web(1 n1 n2 >db)", "for that of default, write db.default")
}

func TestSoftEdgeToTheDefaultNamespaceNeedsItsNameOnlyOnce(t *testing.T) {
	r := newShopRegion(t, "")
	r.putMailPods()
	for _, name := range []string{"db.default", "db"} {
		r.PutItem(convertObject(kubernetes.KindPod, fmt.Sprintf(`{"metadata": {"name": "smtp", "namespace": "mail", "annotations": {"lumen.example/soft-depends-on": %q}},
			"spec": {"nodeName": "n1"}}`, name)))
		r.expectPlan("n1@a n2@b db(40 n1) smtp.mail(1 n1 ~db) web(1 n1 n2 >db)")
	}
}

// The admission policy derives the argument of lumend wait from the name of the owner, without its kind.
func TestImportRefusesNamesakesUnlessTheyAreOmitted(t *testing.T) {
	r := newShopRegion(t, "")
	r.PutItem(buildControlledPod("StatefulSet", "n1"))
	r.active = nil // as in lumen import
	_, _, err := r.buildChange()
	inputtest.CheckEqual(t, true, strings.Contains(fmt.Sprint(err), "ReplicaSet default/db and StatefulSet default/db both have the name db"))
	r.base += "omit: [db]"
	_, _, err = r.buildChange()
	inputtest.CheckErrors(t, err)
}

// P5
func TestExternalUnitGetsNoProbeOfAPodWithItsName(t *testing.T) {
	r := newShopRegion(t, "services: [{name: store, type: external, machines: [n1], port: 7000}]")
	r.PutItem(buildServingPod("ReplicaSet", "store", "n1", `[{"containerPort": 8080}]`))
	inputtest.CheckEqual(t, manifest.NewProbe(manifest.ProbeDefault), r.buildService("store").Launch.Probe)
	r.active = nil // as in lumen import
	_, _, err := r.buildChange()
	inputtest.CheckEqual(t, true, strings.Contains(fmt.Sprint(err), `external service "store" cannot be told from the workload`))
}
