package plansync

import (
	"fmt"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest/importer/kubernetes"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/testsupport"
)

func buildControlledPod(kind, node string) (kubernetes.Kind, kubernetes.Item) {
	return convertObject(kubernetes.KindPod, fmt.Sprintf(`{"metadata": {"name": "db-0", "ownerReferences": [{"kind": %q, "name": "db"}]}, "spec": {"nodeName": %q}}`, kind, node))
}

// P1
func TestNewStatefulSetTakesNoServiceFromADeployment(t *testing.T) {
	const note = "is named db_statefulset"
	r := newShopRegion(t, "")
	for range 2 {
		r.PutItem(buildControlledPod("StatefulSet", "n1"))
		r.expectPlan("n1@a n2@b db(40 n1) db_statefulset(1 n1) web(1 n1 n2 >db)", note)
		r.testCluster = newShopCluster() // a restart of the sync
	}
}

// P1
func TestFormerDeploymentRegainsItsServiceExceptFromAStatefulSet(t *testing.T) {
	for kind, expected := range map[string]struct{ services, note string }{
		"DaemonSet":   {"db(1 n1) db_daemonset(1 n2)", "is named db_daemonset"},
		"StatefulSet": {"db(1 n2) db_replicaset(1 n1)", "is named db_replicaset"},
	} {
		r, suffixedName := newShopRegion(t, ""), "db_"+strings.ToLower(kind)
		r.testCluster = newShopCluster()
		r.PutItem(buildControlledPod(kind, "n2"))
		r.PutItem(buildPod("db", 1, "n1"))
		r.expectPlan("n1@a n2@b db(1 n1) "+suffixedName+"(1 n2) web(1 n1 n2 >db)", "is named "+suffixedName)
		r.DeleteItem(buildPod("db", 1, ""))
		r.expectPlan("n1@a n2@b db(1 n2) web(1 n1 n2 >db)")
		r.PutItem(buildPod("db", 1, "n1"))
		r.expectPlan("n1@a n2@b "+expected.services+" web(1 n1 n2 >db)", expected.note)
		r.DeleteItem(buildPod("db", 1, ""))
		r.expectPlan("n1@a n2@b db(1 n2) web(1 n1 n2 >db)")
	}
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

func TestKnownRestartedSyncBindsASoftEdgeToTheDefaultNamespace(t *testing.T) {
	r := newRegionWithoutSoftDependency(t)
	r.testCluster = newShopCluster()
	r.putMailPods("smtp")
	r.expectPlan("")
	testsupport.ExpectKnownIssue(t, strings.Contains(formatDeclarations(r.active), "smtp.mail(1 n1 ~db)"), "the soft edge to db.mail, which has no pod, passes to db")
}

func TestKnownNamesakeThatAppearsWhileTheSyncIsDownTakesTheService(t *testing.T) {
	r := newShopRegion(t, "")
	r.testCluster = newShopCluster()
	r.PutItem(buildControlledPod("StatefulSet", "n1"))
	imported, err := r.Import(r.active)
	inputtest.CheckErrors(t, err)
	testsupport.ExpectKnownIssue(t, strings.Contains(fmt.Sprint(imported.Notes), "is named db_replicaset"), "a new StatefulSet takes the service db from a Deployment")
}

// The admission policy derives the argument of lumend wait from the name of the owner, without its kind.
func TestKnownPodsOfNamesakeControllersWaitAsOneService(t *testing.T) {
	c := newTestCluster()
	for _, kind := range []string{"StatefulSet", "DaemonSet"} {
		c.PutItem(convertObject(kubernetes.KindPod, fmt.Sprintf(`{"metadata": {"name": "db-%s", "ownerReferences": [{"kind": %q, "name": "db"}]},
			"spec": {"nodeName": "n1", "initContainers": [{"name": "lumen-wait", "command": ["lumend", "wait", "--address=10.1.0.1", "db"]}]}}`, strings.ToLower(kind), kind)))
	}
	imported, err := c.Import(nil)
	inputtest.CheckErrors(t, err)
	testsupport.ExpectKnownIssue(t, len(imported.Services) == 2, "the pods of two services wait for the grants of db")
}
