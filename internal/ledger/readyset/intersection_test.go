package readyset

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const spreadMachineCount = 300

// compileSpreadPlan places "large" twice on every machine, beginning at m<offset>, "first" on m0 and "last" on the last machine.
func compileSpreadPlan(t *testing.T, offset int) *plan.Plan {
	var machines, placements strings.Builder
	for id := range spreadMachineCount {
		fmt.Fprintf(&machines, "  - {name: m%d, address: 127.1.%d.%d, domain: site}\n", id, id/250, id%250+1)
		fmt.Fprintf(&placements, "m%d, m%[1]d, ", (id+offset)%spreadMachineCount)
	}
	return regiontest.CompilePlan(t, fmt.Sprintf("domains: [{name: site, budget_watts: 1000000}]\nmachines:\n%sservices:\n"+
		"  - {name: large, machines: [%s]}\n  - {name: first, machines: [m0]}\n  - {name: last, machines: [m%d]}", &machines, &placements, spreadMachineCount-1))
}

func decodeForAgent(t rapid.TB, compiled *plan.Plan) *plan.Plan {
	decoded, err := plan.DecodeForMachine(compiled.Encode(), 5)
	if err != nil {
		t.Fatal(err)
	}
	return decoded
}

func listMachines(count int) (machines []region.MachineID) {
	for id := range region.MachineID(count) {
		machines = append(machines, id)
	}
	return machines
}

// newServingSet returns a set in which every instance is ready.
func newServingSet(compiled *plan.Plan) *Set {
	set := NewSet(compiled)
	setConfirmed(set, listMachines(len(compiled.Machines)), true)
	for _, service := range compiled.Services {
		for _, id := range service.Instances {
			set.SetRecorded(id, true)
		}
	}
	return set
}

func setConfirmed(set *Set, machines []region.MachineID, isConfirmed bool) {
	for _, id := range machines {
		set.SetConfirmed(id, isConfirmed)
	}
}

func mustApply(t rapid.TB, view *View, delta Delta) {
	t.Helper()
	if err := view.Apply(&delta); err != nil {
		t.Fatal(err)
	}
}

func TestSuspensionChangesOneBitAndThatOfAllIsAReset(t *testing.T) {
	set := newServingSet(compileSpreadPlan(t, 0))
	source, view := NewMirror(set, 1), NewCompleteView(set.plan)
	mustApply(t, view, source.BuildDelta(view.GetInterest(0)))
	for _, test := range []struct{ machineCount, expectedChangeCount int }{{1, 1}, {spreadMachineCount, 0}} {
		machines := listMachines(test.machineCount)
		setConfirmed(set, machines, false)
		source.Mirror(set, source.index+1, nil, machines)
		delta := source.BuildDelta(view.GetInterest(0))
		if len(delta.Positions)+len(delta.Machines.Words) > 0 || len(delta.Machines.Changes) != test.expectedChangeCount {
			t.Errorf("%d suspensions give %d rows and %+v, expected only %d changes", test.machineCount, len(delta.Positions), delta.Machines, test.expectedChangeCount)
		}
		mustApply(t, view, delta)
		if actual, expected := view.CountReady(0), set.CountReady(0); actual != expected {
			t.Errorf("CountReady after %d suspensions = %d, expected %d", test.machineCount, actual, expected)
		}
	}
}

// A long poll waits for the change index.
func TestSuspensionRaisesOnlyTheChangeIndexesOfItsServices(t *testing.T) {
	set := newServingSet(compileSpreadPlan(t, 7))
	source, view := NewMirror(set, 1), NewCompleteView(decodeForAgent(t, set.plan))
	for _, step := range []struct {
		values   []bool // that m0 takes in successive entries
		expected [3]region.LedgerIndex
	}{{nil, [3]region.LedgerIndex{1, 1, 1}}, {[]bool{false}, [3]region.LedgerIndex{2, 2, 1}}, {[]bool{true, false}, [3]region.LedgerIndex{4, 4, 1}}} {
		for _, isConfirmed := range step.values {
			set.SetConfirmed(0, isConfirmed)
			source.Mirror(set, source.index+1, nil, listMachines(1))
		}
		mustApply(t, view, source.BuildDelta(view.GetInterest(0)))
		var lookups sync.WaitGroup
		for range 4 {
			lookups.Go(func() {
				for name, expected := range map[string]region.LedgerIndex{"large": step.expected[0], "first": step.expected[1], "last": step.expected[2]} {
					service, _ := set.plan.FindService(name)
					if state, actual := view.GetService(service); actual != expected || state.CountReady() != set.CountReady(service) {
						t.Errorf("%s at index %d has change index %d and %d ready, expected %d and %d", name, view.index, actual, state.CountReady(), expected, set.CountReady(service))
					}
				}
			})
		}
		lookups.Wait()
	}
}

// peer is a view in a cluster of two builds. One of b72c9077 neither asks for the machines nor has them.
type peer struct {
	*View
	isOld    bool
	received []Delta
}

// P5: a view equals the ledger at its index, and its change indexes cover every change, whichever builds its upstreams have.
func TestViewMatchesTheLedgerInAClusterOfTwoBuilds(t *testing.T) {
	manifests := []*plan.Plan{compileSpreadPlan(t, 0), compileSpreadPlan(t, 1)}
	rapid.Check(t, func(t *rapid.T) {
		set := newServingSet(manifests[0])
		nodes := []*View{NewMirror(set, 1), NewMirror(set, 1)}
		relays := []*peer{{View: NewSourceView(set.plan)}, {View: NewSourceView(set.plan), isOld: true}}
		agents := []*peer{{View: NewView(set.plan)}, {View: NewView(set.plan), isOld: true}}
		sets := []*Set{nil, set.Clone()} // by ledger index
		exchangeDelta := func(source *View, isSourceOld bool, subscriber *peer) {
			if source.plan.Revision.IsNewerThan(subscriber.plan.Revision) {
				subscriber.HoldPlan(source.plan)
			}
			interest, holdsPlan := subscriber.GetInterest(0).ConvertToPlan(source.plan.Revision)
			if !holdsPlan || source.index == 0 {
				return
			}
			if isSourceOld || subscriber.isOld {
				interest.Form = FormReadyOnly
			}
			subscriber.received = append(subscriber.received, source.BuildDelta(interest))
			mustApply(t, subscriber.View, subscriber.received[max(0, len(subscriber.received)-1-rapid.SampledFrom([]int{0, 0, 1, 3}).Draw(t, "delay"))])
			if rapid.Bool().Draw(t, "looks up") {
				checkView(t, subscriber.View, sets)
			}
		}
		for index := region.LedgerIndex(2); index <= 40; index++ {
			set = advanceLedger(t, set, index, manifests, nodes)
			sets = append(sets, set.Clone())
			for _, relay := range relays {
				if rapid.Bool().Draw(t, "relay asks") {
					exchangeDelta(rapid.SampledFrom(nodes).Draw(t, "node"), rapid.IntRange(0, 4).Draw(t, "node's build") == 4, relay)
				}
			}
			for _, agent := range agents {
				agent.Follow(region.ServiceID(rapid.IntRange(0, 2).Draw(t, "followed")))
				if upstream := rapid.IntRange(0, 3).Draw(t, "upstream"); upstream < len(relays) {
					exchangeDelta(relays[upstream].View, relays[upstream].isOld, agent)
				} else if upstream == len(relays) {
					exchangeDelta(rapid.SampledFrom(nodes).Draw(t, "node"), false, agent)
				}
			}
		}
	})
}

// advanceLedger applies one random entry to set and to its mirrors.
func advanceLedger(t *rapid.T, set *Set, index region.LedgerIndex, manifests []*plan.Plan, mirrors []*View) *Set {
	var instances []region.InstanceID
	var machines []region.MachineID
	switch step := rapid.IntRange(0, 11).Draw(t, "step"); {
	case step < 5:
		declared := set.plan.Services[rapid.IntRange(0, 2).Draw(t, "service")].Instances
		instances = append(instances, declared[rapid.IntRange(0, 4).Draw(t, "instance")%len(declared)])
		set.SetRecorded(instances[0], !set.IsRecorded(instances[0]))
	case step < 10:
		machines = append(machines, rapid.SampledFrom([]region.MachineID{0, 1, 2, spreadMachineCount - 1}).Draw(t, "machine"))
		set.SetConfirmed(machines[0], !set.IsConfirmed(machines[0]))
	case step == 10:
		machines = listMachines(spreadMachineCount)
		setConfirmed(set, machines, rapid.Bool().Draw(t, "confirmed"))
	default:
		former := set
		set = carrySet(t, set, manifests[rapid.IntRange(0, 1).Draw(t, "manifest")])
		for _, id := range listMachines(spreadMachineCount) {
			set.SetConfirmed(id, former.IsConfirmed(id))
		}
	}
	for _, mirror := range mirrors {
		if mirror.plan != set.plan {
			mirror.MirrorPlan(set, index)
		} else {
			mirror.Mirror(set, index, instances, machines)
		}
	}
	return set
}

func checkView(t *rapid.T, view *View, sets []*Set) {
	for service := range region.ServiceID(len(view.plan.Services)) {
		state, changeIndex := view.GetService(service)
		if state == nil {
			continue
		}
		expected := listReady(sets[view.index], service)
		inState := slices.DeleteFunc(slices.Clone(view.plan.Services[service].Instances), func(id region.InstanceID) bool { return !state.IsReady(view.plan.Instances[id].Index) })
		if !slices.Equal(inState, expected) || !slices.Equal(listReady(view, service), expected) || state.CountReady() != len(expected) {
			t.Fatalf("ready in service %d at index %d = %v, expected %v", service, view.index, inState, expected)
		}
		for index := changeIndex; index < view.index; index++ {
			if !slices.Equal(listReady(sets[index], service), expected) {
				t.Fatalf("service %d has change index %d, but differs between the indexes %d and %d", service, changeIndex, index, view.index)
			}
		}
	}
}
