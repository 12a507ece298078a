package attribution

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
)

// maxInstanceLookups keeps a proxy that asks for every service from filling its machine's table.
const maxInstanceLookups = 16

// Table holds the lookups that a machine reports. It does no I/O, and its zero value is empty.
//
// Invariant: it has at most region.MaxMachineLookups entries, and one for each instance and service.
type Table struct {
	entries []entry
	lookups []region.Lookup // of entries; replaced, never modified
}

type entry struct {
	region.Lookup
	firstTime clock.Instant
}

// List returns the lookups in a stable order. The caller may keep the result, and must not modify it.
func (t *Table) List() []region.Lookup { return t.lookups }

// Add takes a request at requestTime, and reports whether List has changed. It sets IsRepeated itself, after repeatInterval.
// At a limit, the lookup replaces one that isOutdated accepts or else a weaker one, so a flood causes no churn.
func (t *Table) Add(requestTime clock.Instant, lookup region.Lookup, repeatInterval time.Duration, isOutdated func(region.Lookup) bool) (hasChanged bool) {
	added := entry{lookup, requestTime}
	index := slices.IndexFunc(t.entries, func(e entry) bool { return e.Instance == lookup.Instance && e.Service == lookup.Service })
	if index < 0 {
		if index = t.findSlot(lookup, isOutdated); index < 0 {
			return false
		}
	} else if held := t.entries[index]; held.Generation == lookup.Generation && held.IsIdentified == lookup.IsIdentified {
		if held.IsRepeated || requestTime.Sub(held.firstTime) < repeatInterval {
			return false
		}
		added.IsRepeated = true
	} else if held.Generation > lookup.Generation || held.Generation == lookup.Generation && held.IsIdentified {
		return false
	}
	t.entries[index] = added
	t.rebuildList()
	return true
}

// findSlot returns the index for a new entry, or -1.
func (t *Table) findSlot(lookup region.Lookup, isOutdated func(region.Lookup) bool) int {
	ownCount := 0
	for _, e := range t.entries {
		if e.Instance == lookup.Instance {
			ownCount++
		}
	}
	if ownCount < maxInstanceLookups && len(t.entries) < region.MaxMachineLookups {
		t.entries = append(t.entries, entry{})
		return len(t.entries) - 1
	}
	isWeaker := func(held region.Lookup) bool { return lookup.IsIdentified && !held.IsIdentified }
	for _, isReplaceable := range []func(region.Lookup) bool{isOutdated, isWeaker} {
		if index := slices.IndexFunc(t.entries, func(e entry) bool {
			return (ownCount < maxInstanceLookups || e.Instance == lookup.Instance) && isReplaceable(e.Lookup)
		}); index >= 0 {
			return index
		}
	}
	return -1
}

// Delete removes the lookups that match.
func (t *Table) Delete(isMatch func(region.Lookup) bool) {
	if t.entries = slices.DeleteFunc(t.entries, func(e entry) bool { return isMatch(e.Lookup) }); len(t.entries) < len(t.lookups) {
		t.rebuildList()
	}
}

func (t *Table) rebuildList() {
	t.lookups = column.Map(t.entries, func(e entry) region.Lookup { return e.Lookup })
}
