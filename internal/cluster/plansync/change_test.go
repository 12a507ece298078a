package plansync

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/importer/kubernetes"
	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const baseHeader = regiontest.Header + "domains: [{name: a, budget_watts: 1000}, {name: b, budget_watts: 1000}]\n"

// testCluster takes objects as an API server sends them. Its only selected namespace is default.
type testCluster struct{ *kubernetes.Cluster }

func newTestCluster() testCluster {
	c := testCluster{kubernetes.NewCluster()}
	c.PutItem(convertObject(kubernetes.KindNamespace, `{"metadata": {"name": "default"}}`))
	return c
}

func convertObject(kind kubernetes.Kind, encoded string) (kubernetes.Kind, kubernetes.Item) {
	object := kubernetes.Object{Kind: kind}
	if err := json.Unmarshal([]byte(encoded), &object); err != nil {
		panic(err)
	}
	return kind, kubernetes.Options{DomainLabel: "zone"}.ConvertObject(&object, input.Position{})
}

func buildNode(name, address, zone string) (kubernetes.Kind, kubernetes.Item) {
	return convertObject(kubernetes.KindNode,
		fmt.Sprintf(`{"metadata": {"name": %q, "labels": {"zone": %q}}, "status": {"addresses": [{"type": "InternalIP", "address": %q}]}}`, name, zone, address))
}

// buildPod returns a pod of a ReplicaSet. A higher number, up to 59, is newer. Each annotation is KEY=VALUE.
func buildPod(workload string, number int, node string, annotations ...string) (kubernetes.Kind, kubernetes.Item) {
	var fields []string
	for _, annotation := range annotations {
		fields = append(fields, `"lumen.example/`+strings.Replace(annotation, "=", `": "`, 1)+`"`)
	}
	return convertObject(kubernetes.KindPod, fmt.Sprintf(`{"metadata": {"name": "%s-%d", "creationTimestamp": "2026-01-01T00:00:%02[2]dZ", "annotations": {%s},
		"ownerReferences": [{"kind": "ReplicaSet", "name": %[1]q}]}, "spec": {"nodeName": %[4]q}}`, workload, number, strings.Join(fields, ","), node))
}

// testRegion holds the plan that the last change made.
type testRegion struct {
	testCluster
	t      *testing.T
	base   string
	active *manifest.Manifest
}

// newShopCluster has db on n1, and web, which needs db, on n1 and n2.
func newShopCluster() testCluster {
	c := newTestCluster()
	c.PutItem(buildNode("n1", "10.0.0.1", "a"))
	c.PutItem(buildNode("n2", "10.0.0.2", "b"))
	c.PutItem(buildPod("db", 1, "n1", "start-watts=40"))
	c.PutItem(buildPod("web", 1, "n1", "depends-on=db"))
	c.PutItem(buildPod("web", 2, "n2", "depends-on=db"))
	return c
}

func newShopRegion(t *testing.T, base string) *testRegion {
	r := &testRegion{newShopCluster(), t, baseHeader + base, &manifest.Manifest{}}
	r.expectPlan("")
	return r
}

func (r *testRegion) buildChange() (*manifest.Import, client.PlanChange, error) {
	imported, err := r.Import(r.active)
	inputtest.CheckErrors(r.t, err)
	_, change, err := buildChange(imported, inputtest.WriteFile(r.t, r.t.TempDir(), "base.yaml", r.base))
	return imported, change, err
}

// expectPlan compares the next plan, unless expected is empty, and a part of each item that is set aside.
// The plan passes through its encoding, as after a restart of the sync.
func (r *testRegion) expectPlan(expected string, expectedItems ...string) {
	r.t.Helper()
	imported, change, err := r.buildChange()
	inputtest.CheckErrors(r.t, err)
	compiled, err := plan.Decode(change.Manifest.Plan)
	inputtest.CheckErrors(r.t, err)
	r.active = extractDeclarations(compiled)
	if actual := formatDeclarations(r.active); actual != expected && expected != "" {
		r.t.Errorf("plan:\n%s\nexpected:\n%s", actual, expected)
	}
	items := slices.DeleteFunc(imported.Notes, func(note manifest.Note) bool { return note.Kind == manifest.NoteTranslation })
	if !slices.EqualFunc(items, expectedItems, func(item manifest.Note, part string) bool { return strings.Contains(item.String(), part) }) {
		r.t.Errorf("items set aside = %q, expected %q", items, expectedItems)
	}
}

// formatDeclarations returns MACHINE@DOMAIN for each machine, and then SERVICE(START_WATTS MACHINE... >HARD ~SOFT).
func formatDeclarations(declared *manifest.Manifest) string {
	var parts []string
	for _, machine := range declared.Machines {
		parts = append(parts, machine.Name+"@"+declared.Domains[machine.Domain].Name)
	}
	for _, service := range declared.Services {
		words := []string{service.StartWatts.String()}
		for _, instance := range service.Instances {
			words = append(words, declared.Machines[instance.Machine].Name)
		}
		for _, edge := range service.DependsOn {
			words = append(words, map[bool]string{false: ">", true: "~"}[edge.Soft]+getTargetName(declared, edge))
		}
		parts = append(parts, service.Name+"("+strings.Join(words, " ")+")")
	}
	return strings.Join(parts, " ")
}

func TestInvalidAnnotationKeepsTheFormerValue(t *testing.T) {
	r := newShopRegion(t, "services: [{name: web, start_watts: 5}]")
	r.PutItem(buildPod("db", 2, "n2", "start-watts=many"))
	r.PutItem(buildPod("web", 3, "n2", "depends-on=db,cache", "run-watts=9"))
	r.expectPlan("n1@a n2@b db(40 n1 n2) web(5 n1 n2 n2 >db)", `workload default/db: invalid lumen.example/start-watts "many"`, "run_watts 9 of web", "web -> cache: dropped")
	r.PutItem(buildPod("db", 3, "n2", "start-watts=50"))
	r.DeleteItem(buildPod("web", 3, ""))
	r.expectPlan("n1@a n2@b db(50 n1 n2 n2) web(5 n1 n2 >db)")
}

func TestInvalidNodeIsLeftOutOrKeepsItsFormerRow(t *testing.T) {
	r := newShopRegion(t, "services: [{name: kubelet, machines: ['*']}]")
	r.PutItem(buildNode("n0", "10.0.0.1", "a"))
	r.PutItem(buildNode("n2", "10.0.0.2", "c"))
	r.PutItem(buildNode("n3", "10.0.0.3", "a"))
	r.PutItem(buildPod("web", 3, "n0", "depends-on=db"))
	r.PutItem(buildPod("web", 4, "n3", "depends-on=db"))
	r.expectPlan("n1@a n2@b n3@a db(40 n1) web(1 n1 n2 n3 >db) kubelet(1 n1 n2 n3)",
		"node n0: duplicate address", "no budget; it keeps its former address and domain", "the instance of web on n0 is left out")
}

func TestWorkloadBetweenTwoNodesKeepsItsEdges(t *testing.T) {
	r := newShopRegion(t, "")
	r.DeleteItem(buildPod("db", 1, ""))
	r.PutItem(buildPod("db", 2, "", "start-watts=40"))
	r.PutItem(buildPod("new", 1, ""))
	r.expectPlan("n1@a n2@b db(40 n1) web(1 n1 n2 >db)", "default/db: 1 pod without a node", "no pod of db runs", "default/new: 1 pod")
	r.PutItem(buildPod("db", 2, "n2", "start-watts=40"))
	r.expectPlan("n1@a n2@b db(40 n2) web(1 n1 n2 >db)", "default/new: 1 pod")
	r.DeleteItem(buildPod("web", 1, ""))
	r.PutItem(buildPod("web", 2, ""))
	r.expectPlan("n1@a n2@b db(40 n2)", "default/new: 1 pod", "default/web: 1 pod")
}

func TestBaseFileMayNameWhatWasDeleted(t *testing.T) {
	r := newShopRegion(t, "services:\n- {name: db, priority: 0}\n- {name: web, min_ready: 2}\n- name: proxy\n  depends_on: [db, web]\n  machines: [n1, n2]")
	r.DeleteItem(buildPod("db", 1, ""))
	r.DeleteItem(buildPod("web", 2, ""))
	r.DeleteItem(buildNode("n2", "", ""))
	r.expectPlan("n1@a web(1 n1) proxy(1 n1 >web)", "db has no instance", "min_ready 2 exceeds", `service "db" is left out`, `machine "n2" is left out`, "web -> db: dropped")
}

// P4
func TestNewEdgeOfAHardCycleIsMadeSoft(t *testing.T) {
	r := newShopRegion(t, "")
	r.PutItem(buildPod("db", 2, "n2", "depends-on=web"))
	for range 2 {
		r.expectPlan("n1@a n2@b db(1 n1 n2 ~web) web(1 n1 n2 >db)", "db -> web: made soft")
	}
}

func TestMoveKeepsTheOtherIndexes(t *testing.T) {
	r := newShopRegion(t, "")
	r.PutItem(buildNode("n3", "10.0.0.3", "a"))
	r.PutItem(buildPod("web", 1, "n3", "depends-on=db"))
	r.expectPlan("n1@a n2@b n3@a db(40 n1) web(1 n3 n2 >db)")
}

func TestDefectOfTheBaseFileFailsTheChange(t *testing.T) {
	for base, expected := range map[string]string{
		baseHeader + "services: [{name: web, start_wats: 5}]":                                `unknown key "start_wats"`,
		strings.Replace(baseHeader, "orchestrator:", "orchestrator:\n  depends_on: [db]", 1): "a hard dependency of the orchestrator refuses db",
		regiontest.Header + "domains: [{name: c, budget_watts: 1}]":                          `machine "n1" is in domain "a"`,
	} {
		r := newShopRegion(t, "")
		r.base = base
		if _, _, err := r.buildChange(); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error = %v, expected %q for:\n%s", err, expected, base)
		}
	}
}

func TestWatchedClusterEqualsANewlyListedOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		watched, relisted, listed, items := newTestCluster(), newTestCluster(), newTestCluster(), map[int]kubernetes.Item{}
		importServices := func(c testCluster) []*manifest.ImportedService {
			imported, err := c.Import(nil)
			if err != nil {
				t.Fatal(err)
			}
			return imported.Services
		}
		for _, number := range rapid.SliceOfN(rapid.IntRange(0, 7), 0, 30).Draw(t, "pods") {
			drawText := func(choices ...string) string { return rapid.SampledFrom(choices).Draw(t, "field") }
			kind, item := buildPod(fmt.Sprint("w", number%2), number/2, drawText("", "n1", "n2"), drawText("service=", "service=shared"), drawText("priority=0", "priority=1"))
			if rapid.Bool().Draw(t, "isDeleted") {
				watched.DeleteItem(kind, item)
				delete(items, number)
			} else {
				watched.PutItem(kind, item)
				items[number] = item
			}
			relisted.PutItem(kind, item)
			importServices(watched) // fills the caches
		}
		for _, c := range []testCluster{listed, relisted} {
			c.ReplaceItems(kubernetes.KindPod, slices.Collect(maps.Values(items)))
			if difference := cmp.Diff(importServices(c), importServices(watched), cmpopts.EquateComparable(netip.Addr{})); difference != "" {
				t.Fatalf("services (- listed, + watched):\n%s", difference)
			}
		}
	})
}
