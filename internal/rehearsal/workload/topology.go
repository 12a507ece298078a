package workload

import (
	"fmt"
	"net/netip"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

const siteDomain region.DomainID = 0

const (
	leafDomainsPerHall  = 40
	diskMachineInterval = 4 // every fourth machine has disks
	hostsPerSubnet      = 250
	// A region with at least this many machines has 5 ledger nodes instead of 3.
	largeRegionMachineCount = 1000
)

func (g *generator) addLedgerNodes() {
	nodeCount := 3
	if g.options.Machines >= largeRegionMachineCount {
		nodeCount = 5
	}
	for number := 1; number <= nodeCount; number++ {
		g.declared.Orchestrator.Nodes = append(g.declared.Orchestrator.Nodes, manifest.Node{
			Name:    fmt.Sprintf("ledger-%d", number),
			Address: netip.AddrFrom4([4]byte{127, 0, 1, byte(number)}),
			Port:    manifest.DefaultNodePort,
			Domain:  region.NoDomain,
		})
	}
}

// addDomains declares the site, its halls and their leaf domains, and returns the leaves. It omits
// a level whose domains would have a single child.
func (g *generator) addDomains() []region.DomainID {
	g.declared.Domains = []manifest.Domain{{Name: "site", Parent: region.NoDomain}}
	level := []region.DomainID{siteDomain}
	leafCount := g.options.LeafDomains
	if leafCount >= 4 {
		level = g.addDomainLevel("hall-%d", max(2, leafCount/leafDomainsPerHall), level)
	}
	if leafCount >= 2 {
		level = g.addDomainLevel("pd-%03d", leafCount, level)
	}
	return level
}

func (g *generator) addDomainLevel(nameFormat string, count int, parents []region.DomainID) []region.DomainID {
	level := make([]region.DomainID, count)
	for index := range level {
		level[index] = region.DomainID(len(g.declared.Domains))
		g.declared.Domains = append(g.declared.Domains, manifest.Domain{
			Name:   fmt.Sprintf(nameFormat, index+1),
			Parent: parents[index*len(parents)/count],
		})
	}
	return level
}

func (g *generator) addMachines(leaves []region.DomainID) {
	g.declared.Machines = make([]manifest.Machine, g.options.Machines)
	for id := range g.declared.Machines {
		subnet := id / hostsPerSubnet
		g.declared.Machines[id] = manifest.Machine{
			SpareSlots: manifest.DefaultSpareSlots,
			Name:       fmt.Sprintf("m%d", id+1),
			Address:    netip.AddrFrom4([4]byte{127, byte(1 + subnet/256), byte(subnet), byte(1 + id%hostsPerSubnet)}),
			Domain:     leaves[id*len(leaves)/g.options.Machines],
			IdleWatts:  region.Milliwatts(90+g.IntN(41)) * region.Watt,
			MaxStarts:  drawElement(g.random, g.profile.machineStartLimits),
		}
	}
	for _, id := range g.Perm(g.options.Machines) {
		g.allMachines = append(g.allMachines, region.MachineID(id))
		position := id
		if g.profile.groupsDisks {
			position = id * len(leaves) / g.options.Machines
		}
		if position%diskMachineInterval == 0 {
			g.diskMachines = append(g.diskMachines, region.MachineID(id))
		}
	}
}
