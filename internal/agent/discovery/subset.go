package discovery

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// Filter restricts a lookup to the instances that one DNS record type can describe.
type Filter uint8

// The filters of HTTP lookups, and of A, AAAA and SRV queries.
const (
	FilterNone Filter = iota
	FilterIPv4
	FilterIPv6
	FilterHasPort
)

func (f Filter) isAddressFamily() bool { return f == FilterIPv4 || f == FilterIPv6 }

func (f Filter) matchesPlacement(compiled *plan.Plan, placement manifest.Instance) bool {
	switch {
	case f.isAddressFamily():
		return compiled.Machines[placement.Machine].Address.Is4() == (f == FilterIPv4)
	case f == FilterHasPort:
		return placement.Port != 0
	default:
		return true
	}
}

// selectReplacements returns those of ready that pass the filter. A finished oneshot is in no answer.
func (f Filter) selectReplacements(compiled *plan.Plan, ready []plan.Replacement) []plan.Replacement {
	isExcluded := func(r plan.Replacement) bool {
		located := compiled.LocateInstance(r.ID, r.Machine)
		return compiled.Services[located.Service].Type == manifest.TypeOneshot ||
			!f.matchesPlacement(compiled, manifest.Instance{Machine: r.Machine, Port: located.Port})
	}
	if !slices.ContainsFunc(ready, isExcluded) {
		return ready
	}
	return slices.DeleteFunc(slices.Clone(ready), isExcluded)
}

// filterMask is the declared instances of one service that pass one filter.
type filterMask struct {
	count int
	words []uint64 // by instance index; nil if all pass
}

type maskKey struct {
	service region.ServiceID
	filter  Filter
}

// Cache keeps the filter masks of one plan. Its zero value is empty, and concurrent lookups may share it.
type Cache struct{ masks sync.Map }

func (c *Cache) getMask(compiled *plan.Plan, service region.ServiceID, filter Filter) filterMask {
	switch {
	case compiled.Services[service].Type == manifest.TypeOneshot:
		return filterMask{}
	case filter == FilterNone:
		return filterMask{count: compiled.CountServiceInstances(service)}
	case c == nil:
		return scanMask(compiled, service, filter)
	}
	mask, found := c.masks.Load(maskKey{service, filter})
	if !found {
		mask = scanMask(compiled, service, filter)
		c.masks.Store(maskKey{service, filter}, mask)
	}
	return mask.(filterMask)
}

func scanMask(compiled *plan.Plan, service region.ServiceID, filter Filter) filterMask {
	instanceCount := compiled.CountServiceInstances(service)
	passing := bitset.New(uint(instanceCount))
	for index := range region.InstanceIndex(instanceCount) {
		passing.SetTo(uint(index), filter.matchesPlacement(compiled, compiled.GetPlacement(compiled.GetInstanceID(service, index))))
	}
	if passing.All() {
		return filterMask{count: instanceCount}
	}
	return filterMask{count: int(passing.Count()), words: passing.Words()}
}

// selectReady returns the bitmap and the number of the ready instances that pass.
func (m filterMask) selectReady(state *readyset.ServiceState) ([]uint64, int) {
	switch {
	case m.count == 0:
		return nil, 0
	case m.words == nil:
		return state.Words, int(state.ReadyCount)
	}
	ready := bitset.From(m.words).Intersection(bitset.From(state.Words))
	return ready.Words(), int(ready.Count())
}

// goldenRatioFraction is 2^64 divided by the golden ratio. Its multiples cover the range evenly for
// any run of machine IDs.
const goldenRatioFraction = 0x9E3779B97F4A7C15

// subsetIterator takes instances at equal distances around the ready list. Neighboring instances
// tend to share a power domain, so a contiguous subset would fail all at once.
type subsetIterator struct {
	plan                              *plan.Plan
	service                           region.ServiceID
	readyWords                        []uint64
	replacements                      []plan.Replacement // they follow the bitmap in the ready list
	readyCount, start, size, position uint64
	// The ranks rise and wrap once, so two walks over the bitmap find them all.
	wordIndex, precedingCount int
}

func newSubsetIterator(compiled *plan.Plan, answer *Answer, readyWords []uint64, query Query) subsetIterator {
	readyCount := uint64(answer.ReadyCount)
	size := readyCount
	if query.Limit > 0 {
		size = min(size, uint64(query.Limit))
	}
	start, _ := bits.Mul64(uint64(query.Machine)*goldenRatioFraction, readyCount)
	return subsetIterator{
		plan: compiled, service: answer.Service, readyWords: readyWords, replacements: answer.replacements,
		readyCount: readyCount, start: start + uint64(query.Rotation), size: size,
	}
}

func (s *subsetIterator) isDone() bool { return s.position == s.size }

// takeInstance returns the next instance. The iterator must not be done.
func (s *subsetIterator) takeInstance() region.InstanceID {
	rank := int((s.start + s.position*s.readyCount/s.size) % s.readyCount)
	s.position++
	if index := rank - int(s.readyCount) + len(s.replacements); index >= 0 {
		return s.replacements[index].ID
	}
	if rank < s.precedingCount {
		s.wordIndex, s.precedingCount = 0, 0
	}
	for ; s.precedingCount+bits.OnesCount64(s.readyWords[s.wordIndex]) <= rank; s.wordIndex++ {
		s.precedingCount += bits.OnesCount64(s.readyWords[s.wordIndex])
	}
	word := s.readyWords[s.wordIndex]
	for range rank - s.precedingCount {
		word &= word - 1
	}
	return s.plan.GetInstanceID(s.service, region.InstanceIndex(s.wordIndex*64+bits.TrailingZeros64(word)))
}
