package attribution

import (
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

func buildLookup(instance region.InstanceID, generation region.Generation, service region.ServiceID, isIdentified bool) region.Lookup {
	return region.Lookup{Grant: region.Grant{Instance: instance, Generation: generation}, Service: service, IsIdentified: isIdentified}
}

func isNeverOutdated(region.Lookup) bool { return false }

func TestTableKeepsTheStrongestLookupOfTheNewestGrant(t *testing.T) {
	var table Table
	repeated := buildLookup(0, 2, 7, true)
	repeated.IsRepeated = true
	for second, step := range []struct{ added, expected region.Lookup }{
		{buildLookup(0, 2, 7, false), buildLookup(0, 2, 7, false)},
		{buildLookup(0, 2, 7, true), buildLookup(0, 2, 7, true)},
		{buildLookup(0, 2, 7, false), buildLookup(0, 2, 7, true)},
		{buildLookup(0, 1, 7, true), buildLookup(0, 2, 7, true)},
		{buildLookup(0, 2, 7, true), repeated},
		{buildLookup(0, 2, 7, true), repeated},
		{buildLookup(0, 3, 7, false), buildLookup(0, 3, 7, false)},
	} {
		previous := table.List()
		hasChanged := table.Add(clock.Instant(0).Add(time.Duration(second)*time.Second), step.added, time.Second, isNeverOutdated)
		if actual := table.List(); !slices.Equal(actual, []region.Lookup{step.expected}) || hasChanged == slices.Equal(previous, actual) {
			t.Fatalf("Add(%+v) at %d s = %t, with %+v after %+v; expected %+v", step.added, second, hasChanged, actual, previous, step.expected)
		}
	}
}

func TestFullTableReplacesOnlyOutdatedOrWeakerLookups(t *testing.T) {
	var table Table
	for service := range region.ServiceID(100) {
		table.Add(0, buildLookup(0, 1, service, true), time.Second, isNeverOutdated)
	}
	if count := len(table.List()); count != maxInstanceLookups {
		t.Fatalf("one instance has %d lookups, expected %d", count, maxInstanceLookups)
	}
	for instance := range region.InstanceID(1000) {
		table.Add(0, buildLookup(1+instance, 1, 0, false), time.Second, isNeverOutdated)
	}
	isOutdated := func(lookup region.Lookup) bool { return lookup.Service == 3 }
	for _, step := range []struct {
		added      region.Lookup
		isOutdated func(region.Lookup) bool
		expected   bool
	}{
		{buildLookup(2000, 1, 0, false), isNeverOutdated, false},
		{buildLookup(0, 1, 200, true), isNeverOutdated, false},
		{buildLookup(2000, 1, 0, true), isNeverOutdated, true},
		{buildLookup(0, 1, 200, true), isOutdated, true},
	} {
		table.Add(0, step.added, time.Second, step.isOutdated)
		if actual := slices.Contains(table.List(), step.added); actual != step.expected || len(table.List()) != region.MaxMachineLookups {
			t.Errorf("%+v is among the %d lookups: %t, expected %t and %d", step.added, len(table.List()), actual, step.expected, region.MaxMachineLookups)
		}
	}
}
