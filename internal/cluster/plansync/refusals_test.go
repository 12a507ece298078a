package plansync

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// grantInstance returns a ledger with the next plan, in which the named instance has an open grant.
func (r *testRegion) grantInstance(name string) *ledger.State {
	_, change, err := r.buildChange()
	inputtest.CheckErrors(r.t, err)
	compiled, err := plan.Decode(change.Manifest.Plan)
	inputtest.CheckErrors(r.t, err)
	state, id := ledger.NewState(compiled), regiontest.FindInstance(compiled, name)
	applyBatch := func(batch ledger.Batch) {
		inputtest.CheckEqual(r.t, "[]", fmt.Sprint(state.Apply(state.Index()+1, 1, &batch).Rejected))
	}
	applyBatch(ledger.Batch{TermStart: ledger.TermStartCold})
	for machine := range region.MachineID(len(compiled.Machines)) {
		applyBatch(ledger.Batch{Registrations: []ledger.Registration{{Machine: machine, BootID: "first", Nonce: 1}}})
		applyBatch(ledger.Batch{Confirmations: []ledger.Confirmation{{Machine: machine, HeardIndex: state.Index()}}})
	}
	applyBatch(ledger.Batch{Watermark: state.Index()})
	applyBatch(ledger.Batch{Wave: ledger.Wave{Generation: state.Generation(), Instances: []region.InstanceID{id}}})
	inputtest.CheckEqual(r.t, true, state.GetInstance(id).Phase.IsOpen())
	return state
}

// syncWithLedger returns the last import and manifest of a round. The refusals are the ledger's own, so a change of their text fails the tests.
func (r *testRegion) syncWithLedger(state *ledger.State) (imported *manifest.Import, declared *manifest.Manifest, err error) {
	err = applyWithRestrictions(func(known restrictions) error {
		imported, err = r.Import(r.active)
		inputtest.CheckErrors(r.t, err)
		known.restrictImport(imported)
		declared, _, err = buildChange(imported, inputtest.WriteFile(r.t, r.t.TempDir(), "base.yaml", r.base))
		inputtest.CheckErrors(r.t, err)
		successor := plan.NewSuccessor(state.Plan(), 1)
		successor.Declare(plan.Compile(declared), true)
		next, err := successor.Build()
		inputtest.CheckErrors(r.t, err)
		if err := cmp.Or(state.CheckSuccessor(next), state.CheckTakeovers(next, false, true)); err != nil {
			return &client.Error{Message: err.Error()}
		}
		return nil
	})
	return imported, declared, err
}

// SY5
func TestRefusedChangeOfAStaticPodIsSetAside(t *testing.T) {
	const ports = `[{"containerPort": 8080, "hostPort": %d}]`
	for name, test := range map[string]struct {
		kind, node    string
		port          int
		isRemoved     bool // a plan without the former pod is active
		expectedProbe manifest.ProbeKind
	}{
		"move":                    {"Node", "n2", 8080, false, manifest.ProbeHTTP},
		"DaemonSet":               {"DaemonSet", "n1", 8080, false, manifest.ProbeHTTP},
		"move after removal":      {"Node", "n2", 8080, true, ""},
		"DaemonSet after removal": {"DaemonSet", "n1", 8080, true, ""},
	} {
		t.Run(name, func(t *testing.T) {
			r := newShopRegion(t, "")
			kind, item := buildServingPod("Node", "proxy", "n1", fmt.Sprintf(ports, 8080))
			r.PutItem(kind, item)
			state, expected := r.grantInstance("proxy/0"), "n1@a n2@b db(40 n1) mail(1 n2) web(1 n1 n2 >db)"
			if !test.isRemoved {
				r.expectPlan("")
				expected = strings.Replace(expected, "web(", "proxy(1 n1) web(", 1)
			}
			r.DeleteItem(kind, item)
			r.PutItem(buildServingPod(test.kind, "proxy", test.node, fmt.Sprintf(ports, test.port)))
			r.PutItem(buildPod("mail", 1, "n2"))
			imported, declared, err := r.syncWithLedger(state)
			inputtest.CheckErrors(t, err)
			inputtest.CheckEqual(t, expected, formatDeclarations(declared))
			inputtest.CheckEqual(t, true, slices.ContainsFunc(imported.Notes, func(note manifest.Note) bool {
				return note.Kind == manifest.NoteSetAside && strings.HasPrefix(note.Message, "proxy keeps its former type")
			}))
			if !test.isRemoved {
				inputtest.CheckEqual(t, test.expectedProbe, declared.Services[2].Launch.Probe.Kind)
			}
		})
	}
}

// SY3
func TestRefusedChangeOfTheBaseFileStillFails(t *testing.T) {
	r := newShopRegion(t, "services: [{name: store, command: [serve], machines: [n1]}]")
	state := r.grantInstance("store/0")
	r.base = strings.Replace(r.base, "[n1]", "[n2]", 1)
	if _, _, err := r.syncWithLedger(state); err == nil || !strings.Contains(err.Error(), "store/0 has a new placement") {
		t.Errorf("error = %v, expected the refusal of the move of store/0", err)
	}
}

// P5: discovery lists the former port, and only the active plan has its probe.
func TestRefusedPortChangeOfAStaticPodAlsoProbesTheFormerPort(t *testing.T) {
	r := newShopRegion(t, "")
	r.PutItem(buildServingPod("Node", "proxy", "n1", `[{"containerPort": 8080, "hostPort": 8080}]`))
	state := r.grantInstance("proxy/0")
	r.expectPlan("")
	r.PutItem(buildServingPod("Node", "proxy", "n1", `[{"containerPort": 8080, "hostPort": 8081}]`))
	_, declared, err := r.syncWithLedger(state)
	inputtest.CheckErrors(t, err)
	proxy := declared.Services[1]
	inputtest.CheckEqual(t, []uint16{8080, 8081, 8080}, []uint16{proxy.Instances[0].Port, proxy.Launch.Probe.Port, proxy.Launch.Probe.Also[0].Port})
}
