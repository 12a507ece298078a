package discovery

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

const initialIndex = 10

// compileRegion returns testdata/region.yaml, plus the service "wide" on wideCount more machines.
func compileRegion(t testing.TB, wideCount int) *plan.Plan {
	t.Helper()
	declared, err := manifest.Load("testdata/region.yaml")
	if err != nil {
		t.Fatal(err)
	}
	wide := manifest.Service{Name: "wide", Policy: manifest.NewPolicy()}
	address := netip.MustParseAddr("127.2.0.0")
	for i := range wideCount {
		address = address.Next()
		wide.Instances = append(wide.Instances, manifest.Instance{Machine: region.MachineID(len(declared.Machines)), Port: 8080})
		declared.Machines = append(declared.Machines, manifest.Machine{Name: fmt.Sprintf("host-%d", i), Address: address})
	}
	declared.Services = append(declared.Services, wide)
	return plan.Compile(declared)
}

func listInstances(compiled *plan.Plan, name string) []region.InstanceID {
	service, _ := compiled.FindService(name)
	return compiled.Services[service].Instances
}

// testView is a view with the ledger's set that it mirrors.
type testView struct {
	*readyset.View
	set *readyset.Set
}

// testEntry is the changes of one ledger entry.
type testEntry struct {
	recorded, withdrawn  []region.InstanceID
	confirmed, suspended []region.MachineID
}

// newReadyView returns a view without a proof, in which all services but "down" are ready.
func newReadyView(compiled *plan.Plan) testView {
	set := readyset.NewSet(compiled)
	for machine := range region.MachineID(len(compiled.Machines)) {
		set.SetConfirmed(machine, true)
	}
	for instance := range region.InstanceID(len(compiled.Instances)) {
		set.SetRecorded(instance, compiled.GetService(instance).Name != "down")
	}
	return testView{readyset.NewMirror(set, initialIndex), set}
}

func (v testView) applyEntry(entry testEntry) {
	instances, machines := slices.Concat(entry.recorded, entry.withdrawn), slices.Concat(entry.confirmed, entry.suspended)
	for i, instance := range instances {
		v.set.SetRecorded(instance, i < len(entry.recorded))
	}
	for i, machine := range machines {
		v.set.SetConfirmed(machine, i < len(entry.confirmed))
	}
	v.Mirror(v.set, v.Index()+1, instances, machines)
}

func buildWithdrawal(instances ...region.InstanceID) testEntry {
	return testEntry{withdrawn: instances}
}

func buildSuspension(machines ...region.MachineID) testEntry { return testEntry{suspended: machines} }

// P5: lookups wait rather than guess.
func TestLookupOutcomes(t *testing.T) {
	view := newReadyView(compileRegion(t, 0))
	for _, unproven := range []*readyset.View{nil, view.View} {
		if _, actual := Lookup(unproven, 0, Query{Service: "db"}); actual != Stale {
			t.Errorf("Lookup() without a proof = %v, expected stale", actual)
		}
	}
	view.applyEntry(buildSuspension(0))
	view.RecordProof(0)
	const lastFresh = clock.Instant(readyset.MaxAge)
	for _, test := range []struct {
		now           clock.Instant
		query         Query
		expected      Outcome
		expectedCount int
	}{
		{lastFresh, Query{Service: "dB"}, Answered, 1},
		{lastFresh + 1, Query{Service: "db"}, Stale, 0},
		{lastFresh + 1, Query{Service: "other"}, Stale, 0},
		{0, Query{Service: "other"}, Undeclared, 0},
		{0, Query{Service: "down"}, Answered, 0},
		{0, Query{Service: "worker"}, Suspended, 0},
		{0, Query{Service: "worker", AfterIndex: initialIndex}, Suspended, 0},
		{0, Query{Service: "migrate"}, Answered, 0},
		{0, Query{Service: "db", Filter: FilterIPv6}, Unmatched, 0},
		{0, Query{Service: "db", AfterIndex: initialIndex}, Answered, 1},
		{0, Query{Service: "db", AfterIndex: initialIndex + 1}, Unchanged, 1},
	} {
		answer, actual := Lookup(view.View, test.now, test.query)
		if actual != test.expected || len(answer.Instances) != test.expectedCount {
			t.Errorf("Lookup(%d, %+v) = %v with %d instances, expected %v with %d",
				test.now, test.query, actual, len(answer.Instances), test.expected, test.expectedCount)
		}
	}
}

// P5: an answer lists only ready instances, whatever the cache saw before.
func TestLookupListsDistinctReadyInstances(t *testing.T) {
	compiled := compileRegion(t, 12)
	instances := listInstances(compiled, "wide")
	instanceLists := rapid.SliceOf(rapid.SampledFrom(instances))
	machineLists := rapid.SliceOf(rapid.Map(rapid.SampledFrom(instances), func(instance region.InstanceID) region.MachineID {
		return compiled.Instances[instance].Machine
	}))
	rapid.Check(t, func(check *rapid.T) {
		view := newReadyView(compiled)
		view.RecordProof(0)
		cache := new(Cache)
		for range 10 {
			query := Query{
				Service: "wide", Limit: rapid.IntRange(1, 14).Draw(check, "limit"),
				Machine: region.MachineID(rapid.Uint32().Draw(check, "machine")), Rotation: rapid.Uint32().Draw(check, "rotation"),
			}
			uncached, _ := Lookup(view.View, 0, query)
			query.Cache = cache
			answer, _ := Lookup(view.View, 0, query)
			isUnready := func(instance region.InstanceID) bool { return !view.IsReady(instance) }
			ready := slices.DeleteFunc(slices.Clone(instances), isUnready)
			distinct := slices.Compact(slices.Sorted(slices.Values(answer.Instances)))
			if !cmp.Equal(answer, uncached, cmp.AllowUnexported(Answer{})) || answer.ReadyCount != len(ready) || slices.ContainsFunc(distinct, isUnready) ||
				len(distinct) != min(query.Limit, len(ready)) || len(distinct) != len(answer.Instances) {
				check.Fatalf("Lookup() = %+v, and %+v without the cache; ready instances are %v", answer, uncached, ready)
			}
			var delta testEntry
			delta.recorded, delta.withdrawn = instanceLists.Draw(check, "recorded"), instanceLists.Draw(check, "withdrawn")
			delta.confirmed, delta.suspended = machineLists.Draw(check, "confirmed"), machineLists.Draw(check, "suspended")
			view.applyEntry(delta)
		}
	})
}

func TestSubsetsAreSpreadEvenly(t *testing.T) {
	const readyCount, callerCount, limit = 100, 10_000, 3
	compiled := compileRegion(t, 1000)
	view := newReadyView(compiled)
	// A search for the next ready instance would send 90% of the callers to the first one.
	view.applyEntry(buildWithdrawal(listInstances(compiled, "wide")[readyCount:]...))
	view.RecordProof(0)
	cache := new(Cache)
	for _, step := range []struct{ machine, rotation uint32 }{{1, 0}, {128, 0}, {0, 1}} {
		counts := map[region.InstanceID]int{}
		for caller := range uint32(callerCount) {
			answer, _ := Lookup(view.View, 0, Query{
				Service: "wide", Limit: limit, Machine: region.MachineID(caller * step.machine), Rotation: caller * step.rotation, Cache: cache,
			})
			for _, instance := range answer.Instances {
				counts[instance]++
			}
		}
		const mean = callerCount * limit / readyCount
		for _, instance := range listInstances(compiled, "wide")[:readyCount] {
			if actual := counts[instance]; actual < mean*95/100 || actual > mean*105/100 {
				t.Errorf("step %+v: instance %d is in %d answers, expected %d within 5%%", step, instance, actual, mean)
			}
		}
	}
}
