package discovery

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"lumen/internal/manifest"
	"lumen/internal/plan"
	"lumen/internal/readyset"
	"lumen/internal/region"
)

// Filter restricts a lookup to the instances that one DNS record type can describe.
type Filter uint8

// The filters of HTTP lookups, and of A, AAAA and SRV queries.
const (
	FilterNone Filter = iota
	FilterIPv4
	FilterIPv6
	FilterHasPort
	filterCount
)

func (f Filter) isAddressFamily() bool { return f == FilterIPv4 || f == FilterIPv6 }

func (f Filter) matchesInstance(compiled *plan.Plan, instance region.InstanceID) bool {
	switch {
	case f.isAddressFamily():
		return getMachine(compiled, instance).Address.Is4() == (f == FilterIPv4)
	case f == FilterHasPort:
		return compiled.Instances[instance].Port != 0
	default:
		return true
	}
}

func getMachine(compiled *plan.Plan, instance region.InstanceID) *plan.Machine {
	return &compiled.Machines[compiled.Instances[instance].Machine]
}

// candidates is the immutable result of one scan of a service under one filter.
type candidates struct {
	changeIndex region.LedgerIndex
	possible    bool // some declared instance could be listed
	ready       []region.InstanceID
}

// Cache keeps the ready instances of the services that were looked up. It belongs to one view,
// whose changes must carry rising ledger indexes, as those of View.Apply do. Concurrent lookups may
// share it.
type Cache struct {
	services [][filterCount]atomic.Pointer[candidates]
}

// NewCache returns an empty cache for view.
func NewCache(view *readyset.View) *Cache {
	return &Cache{services: make([][filterCount]atomic.Pointer[candidates], len(view.Plan().Services))}
}

func (c *Cache) getCandidates(set *readyset.Set, service region.ServiceID, filter Filter) *candidates {
	if c == nil {
		return scanCandidates(set, service, filter)
	}
	slot := &c.services[service][filter]
	entry := slot.Load()
	if entry == nil || entry.possible && entry.changeIndex != set.GetChangeIndex(service) {
		entry = scanCandidates(set, service, filter)
		slot.Store(entry)
	}
	return entry
}

func scanCandidates(set *readyset.Set, service region.ServiceID, filter Filter) *candidates {
	declared := &set.Plan().Services[service]
	matches := func(instance region.InstanceID) bool { return filter.matchesInstance(set.Plan(), instance) }
	result := &candidates{
		changeIndex: set.GetChangeIndex(service),
		possible:    declared.Type != manifest.TypeOneshot && slices.ContainsFunc(declared.Instances, matches),
	}
	switch readyCount := set.CountReady(service); {
	case !result.possible || readyCount == 0:
	case filter == FilterNone && readyCount == len(declared.Instances):
		result.ready = declared.Instances
	default:
		result.ready = make([]region.InstanceID, 0, readyCount)
		for _, instance := range declared.Instances {
			if set.IsReady(instance) && matches(instance) {
				result.ready = append(result.ready, instance)
			}
		}
	}
	return result
}

// goldenRatioFraction is 2^64 divided by the golden ratio. Its multiples cover the range evenly for
// any run of machine IDs.
const goldenRatioFraction = 0x9E3779B97F4A7C15

// selectSubset takes instances at equal distances around the ready list. Neighboring instances
// tend to share a power domain, so a contiguous subset would fail all at once.
func selectSubset(ready []region.InstanceID, query Query) []region.InstanceID {
	readyCount, size := uint64(len(ready)), uint64(len(ready))
	if query.Limit > 0 {
		size = min(size, uint64(query.Limit))
	}
	start, _ := bits.Mul64(uint64(query.Machine)*goldenRatioFraction, readyCount)
	start += uint64(query.Rotation)
	subset := make([]region.InstanceID, size)
	for i := range size {
		subset[i] = ready[(start+i*readyCount/size)%readyCount]
	}
	return subset
}
