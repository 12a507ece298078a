package scheduler

import (
	"math/bits"
	"slices"
	"sort"
	"sync"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// slot is an index into the instances sorted by service and domain.
type slot uint32

// cellID is an index into candidates.cells.
type cellID uint32

// cell is the instances of one service whose machines are in one domain. They meet the same
// budgets, so that one failed try speaks for all of them.
type cell struct {
	service        region.ServiceID
	domain         region.DomainID
	candidateCount int32
	searchStart    slot // no candidate of the cell precedes it
}

type serviceCells struct {
	firstCell, endCell cellID
	candidateCount     int32
	nextDomain         region.DomainID // where the rotation over the domains continues
}

// candidates indexes the instances that a pass should try. A pass skips a service whose domains
// are all full with a few word operations, however many instances wait there.
type candidates struct {
	instances    []region.InstanceID // by slot
	locations    []location          // by instance
	isCandidate  *bitset.BitSet      // by slot
	cells        []cell
	services     []serviceCells
	domainCounts []int32 // of the candidates, by the domain of their machine

	// Domain masks have one bit per domain, in maskLength words.
	maskLength   int
	serviceMasks []uint64            // by service: the domains of its cells that should be tried
	openMask     []uint64            // the domains that the present pass may still grant in
	closedCount  int                 // the domains that openMask lacks
	subtrees     [][]region.DomainID // by domain: itself and its descendants
}

type location struct {
	slot slot
	cell cellID
}

func newCandidates(compiled *plan.Plan) *candidates {
	maskLength := (len(compiled.Domains) + 63) / 64
	c := &candidates{
		instances:    make([]region.InstanceID, 0, len(compiled.Instances)),
		locations:    make([]location, len(compiled.Instances)),
		isCandidate:  bitset.New(uint(len(compiled.Instances))),
		services:     make([]serviceCells, len(compiled.Services)),
		domainCounts: make([]int32, len(compiled.Domains)),
		maskLength:   maskLength,
		serviceMasks: make([]uint64, maskLength*len(compiled.Services)),
		openMask:     make([]uint64, maskLength),
		subtrees:     make([][]region.DomainID, len(compiled.Domains)),
	}
	for id := range compiled.Domains {
		for _, ancestor := range compiled.Domains[id].Path {
			c.subtrees[ancestor] = append(c.subtrees[ancestor], region.DomainID(id))
		}
	}
	for service, keys := range listSortedKeys(compiled) {
		c.appendService(region.ServiceID(service), keys)
	}
	return c
}

// listSortedKeys returns the sort keys of each service's instances.
func listSortedKeys(compiled *plan.Plan) [][]uint64 {
	const minConcurrentSortLength = 256 // grants pause for the sorts at a plan change
	var sorts sync.WaitGroup
	keysByService, allKeys := make([][]uint64, len(compiled.Services)), make([]uint64, 0, len(compiled.Instances))
	machineDomains := column.Map(compiled.Machines, func(machine plan.Machine) region.DomainID { return machine.Domain })
	machineCounts := make([]uint8, len(compiled.Machines))
	for service := range compiled.Services {
		// A cell lists one instance of each machine before the second of any, so that a lost machine
		// strands little. Otherwise IDs ascend, which keeps consecutive starts close in memory.
		start := len(allKeys)
		for _, id := range compiled.Services[service].Instances {
			machine := compiled.Instances[id].Machine
			allKeys = append(allKeys, uint64(machineDomains[machine])<<keyDomainShift|uint64(machineCounts[machine])<<32|uint64(id))
			machineCounts[machine]++
		}
		for _, id := range compiled.Services[service].Instances {
			machineCounts[compiled.Instances[id].Machine] = 0
		}
		keys := allKeys[start:]
		keysByService[service] = keys
		if len(keys) < minConcurrentSortLength {
			slices.Sort(keys)
		} else {
			sorts.Go(func() { slices.Sort(keys) })
		}
	}
	sorts.Wait()
	return keysByService
}

// keyDomainShift positions the domain in a sort key, whose low 32 bits are the instance ID.
const keyDomainShift = 40

func (c *candidates) appendService(service region.ServiceID, keys []uint64) {
	bounds := &c.services[service]
	bounds.firstCell = cellID(len(c.cells))
	for i, key := range keys {
		if i == 0 || key>>keyDomainShift != keys[i-1]>>keyDomainShift {
			c.cells = append(c.cells, cell{service: service, domain: region.DomainID(key >> keyDomainShift), searchStart: slot(len(c.instances))})
		}
		id := region.InstanceID(key)
		c.locations[id] = location{slot: slot(len(c.instances)), cell: cellID(len(c.cells) - 1)}
		c.instances = append(c.instances, id)
	}
	bounds.endCell = cellID(len(c.cells))
}

func (c *candidates) add(id region.InstanceID) {
	at := c.locations[id]
	if c.isCandidate.Test(uint(at.slot)) {
		return
	}
	c.isCandidate.Set(uint(at.slot))
	owner := &c.cells[at.cell]
	owner.candidateCount++
	c.domainCounts[owner.domain]++
	owner.searchStart = min(owner.searchStart, at.slot)
	c.services[owner.service].candidateCount++
	c.enableCell(at.cell)
}

func (c *candidates) remove(id region.InstanceID) {
	at := c.locations[id]
	if !c.isCandidate.Test(uint(at.slot)) {
		return
	}
	c.isCandidate.Clear(uint(at.slot))
	owner := &c.cells[at.cell]
	c.services[owner.service].candidateCount--
	c.domainCounts[owner.domain]--
	owner.candidateCount--
	if owner.candidateCount == 0 {
		c.disableCell(at.cell)
	}
}

func (c *candidates) getMask(service region.ServiceID) []uint64 {
	return c.serviceMasks[int(service)*c.maskLength:][:c.maskLength]
}

func (c *candidates) enableCell(id cellID) {
	if owner := &c.cells[id]; owner.candidateCount > 0 {
		c.getMask(owner.service)[owner.domain/64] |= 1 << (owner.domain % 64)
	}
}

// disableCell hides a cell from findNext until it is enabled or gets another candidate.
func (c *candidates) disableCell(id cellID) {
	owner := &c.cells[id]
	c.getMask(owner.service)[owner.domain/64] &^= 1 << (owner.domain % 64)
}

func (c *candidates) openAllDomains() {
	c.closedCount = 0
	for i := range c.openMask {
		c.openMask[i] = ^uint64(0)
	}
}

// closeDomain hides a domain's subtree from findNext for the rest of the pass.
func (c *candidates) closeDomain(root region.DomainID) {
	for _, domain := range c.subtrees[root] {
		c.closeSingleDomain(domain)
	}
}

func (c *candidates) closeSingleDomain(domain region.DomainID) {
	c.closedCount += int(c.openMask[domain/64] >> (domain % 64) & 1)
	c.openMask[domain/64] &^= 1 << (domain % 64)
}

// closeEmptyDomains makes areAllDomainsClosed true as soon as no candidate is in an open domain.
func (c *candidates) closeEmptyDomains() {
	for domain, count := range c.domainCounts {
		if count == 0 {
			c.closeSingleDomain(region.DomainID(domain))
		}
	}
}

func (c *candidates) copyOpenDomains(source *candidates) {
	copy(c.openMask, source.openMask)
	c.closedCount = source.closedCount
}

func (c *candidates) areAllDomainsClosed() bool { return c.closedCount == len(c.subtrees) }

// hasOpenDomain reports whether findNext would find a candidate.
func (c *candidates) hasOpenDomain(service region.ServiceID) bool {
	_, found := c.findOpenDomain(c.getMask(service), 0)
	return found
}

func (c *candidates) findOpenDomain(mask []uint64, start region.DomainID) (region.DomainID, bool) {
	skipped := uint64(1)<<(start%64) - 1
	for i := int(start / 64); i < len(mask); i++ {
		if word := mask[i] & c.openMask[i] &^ skipped; word != 0 {
			return region.DomainID(i*64 + bits.TrailingZeros64(word)), true
		}
		skipped = 0
	}
	return 0, false
}

// findNext returns a candidate of service in an open domain. Successive calls rotate over the
// domains, so that a shared budget or limit is spread over them.
func (c *candidates) findNext(service region.ServiceID) (region.InstanceID, bool) {
	bounds, mask := &c.services[service], c.getMask(service)
	domain, found := c.findOpenDomain(mask, bounds.nextDomain)
	if !found {
		domain, found = c.findOpenDomain(mask, 0)
		if !found {
			return 0, false
		}
	}
	bounds.nextDomain = domain + 1

	cells := c.cells[bounds.firstCell:bounds.endCell]
	owner := &cells[sort.Search(len(cells), func(i int) bool { return cells[i].domain >= domain })]
	first, _ := c.isCandidate.NextSet(uint(owner.searchStart))
	owner.searchStart = slot(first)
	return c.instances[first], true
}

func (c *candidates) getDomain(id region.InstanceID) region.DomainID {
	return c.cells[c.locations[id].cell].domain
}

// isInOpenDomain reports whether the present pass may still grant in the domain of an instance.
func (c *candidates) isInOpenDomain(id region.InstanceID) bool {
	return c.isDomainOpen(c.getDomain(id))
}

func (c *candidates) isDomainOpen(domain region.DomainID) bool {
	return c.openMask[domain/64]&(1<<(domain%64)) != 0
}
