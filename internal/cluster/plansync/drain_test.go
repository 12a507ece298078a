package plansync

import (
	"fmt"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest/importer/kubernetes"
)

func TestPendingDependentKeepsItsPendingDependency(t *testing.T) {
	for _, isInBaseFile := range []bool{false, true} {
		base, annotation := "", "depends-on=db"
		if isInBaseFile {
			base, annotation = "services: [{name: web, depends_on: [db]}]", "depends-on="
		}
		r := newShopRegion(t, base)
		r.PutItem(buildPod("db", 1, ""))
		r.PutItem(buildPod("web", 1, "", annotation))
		r.DeleteItem(buildPod("web", 2, ""))
		expectedItems := []string{"db: 1 pod", "no pod of db runs", "web: 1 pod"}
		if isInBaseFile {
			expectedItems = append([]string{"web has no instance"}, expectedItems...)
		}
		for range 3 {
			r.expectPlan("n1@a n2@b db(1 n1)", expectedItems...)
		}
		r.PutItem(buildPod("web", 1, "n2", annotation))
		r.expectPlan("n1@a n2@b db(1 n1) web(1 n2 >db)", "db: 1 pod", "no pod of db runs")
	}
}

func TestTerminatingPodInTerminalPhaseKeepsItsPlacement(t *testing.T) {
	r := newShopRegion(t, "")
	r.PutItem(convertObject(kubernetes.KindPod, `{"metadata": {"name": "db-1", "deletionTimestamp": "2026-01-01T00:01:00Z",
		"ownerReferences": [{"kind": "ReplicaSet", "name": "db"}]}, "spec": {"nodeName": "n1"}, "status": {"phase": "Succeeded"}}`))
	r.expectPlan("n1@a n2@b db(1 n1) web(1 n1 n2 >db)", "no pod of db runs")
}

func TestPendingSuccessorRestoresTheFormerPlacement(t *testing.T) {
	r := newShopRegion(t, "")
	r.DeleteItem(buildPod("db", 1, ""))
	for range 2 {
		r.expectPlan("n1@a n2@b web(1 n1 n2)", "web -> db: dropped")
	}
	r.PutItem(buildPod("db", 2, ""))
	r.expectPlan("n1@a n2@b db(1 n1) web(1 n1 n2 >db)", "db: 1 pod", "no pod of db runs")
}

func TestMisspelledBaseDomainFailsTheChange(t *testing.T) {
	r := newShopRegion(t, "")
	r.base = strings.Replace(r.base, "{name: b,", "{name: c,", 1)
	const expected = `machine "n2" is in domain "b"`
	if _, _, err := r.buildChange(); !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("error = %v, expected %q", err, expected)
	}
}

func TestOrphanedPodStaysInItsService(t *testing.T) {
	r := newShopRegion(t, "")
	r.PutItem(convertObject(kubernetes.KindPod, `{"metadata": {"name": "web-2"}, "spec": {"nodeName": "n2",
		"initContainers": [{"name": "lumen-wait", "command": ["lumend", "wait", "--address=10.1.0.1", "web"]}]}}`))
	for range 2 {
		r.expectPlan("n1@a n2@b db(40 n1) web(1 n1 n2 >db)")
	}
}

func TestDeletedWorkloadDoesNotHideThatOfTheDefaultNamespace(t *testing.T) {
	buildShopPod := func(name, dependency string) (kubernetes.Kind, kubernetes.Item) {
		return convertObject(kubernetes.KindPod, fmt.Sprintf(`{"metadata": {"name": %q, "namespace": "shop",
			"annotations": {"lumen.example/depends-on": %q}}, "spec": {"nodeName": "n1"}}`, name, dependency))
	}
	r := newShopRegion(t, "")
	r.PutItem(convertObject(kubernetes.KindNamespace, `{"metadata": {"name": "shop"}}`))
	r.PutItem(buildShopPod("db", ""))
	r.PutItem(buildShopPod("cart", "db"))
	r.expectPlan("n1@a n2@b cart.shop(1 n1 >db.shop) db(40 n1) db.shop(1 n1) web(1 n1 n2 >db)")
	r.DeleteItem(buildShopPod("db", ""))
	r.expectPlan("n1@a n2@b cart.shop(1 n1 >db) db(40 n1) web(1 n1 n2 >db)")
}
