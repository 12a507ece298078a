package discovery

import (
	"net/netip"
	"slices"
	"strings"
	"sync"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

const (
	zoneName      = "lumen."
	serviceSuffix = ".service." + zoneName
	// machineSuffix ends the targets of SRV records, which clients may resolve separately.
	machineSuffix = ".machine." + zoneName
)

// zone indexes the DNS names of a plan. Each index is built on first use, since A and AAAA queries
// of declared services need none.
type zone struct {
	plan *plan.Plan
	// getTargets returns the name of each machine, by region.MachineID.
	getTargets func() []string
	// getSortedMachines returns the machines that resolve, in the order of their targets.
	getSortedMachines func() []region.MachineID
	// getAncestors returns the names with a declared name below them. They exist, because NXDOMAIN
	// would deny the whole subtree.
	getAncestors func() map[string]bool
}

func newZone(compiled *plan.Plan) *zone {
	z := &zone{plan: compiled}
	z.getTargets, z.getSortedMachines, z.getAncestors = sync.OnceValue(z.listTargets), sync.OnceValue(z.sortMachines), sync.OnceValue(z.collectAncestors)
	return z
}

// findName reports whether a lowercase name exists, and returns its machine or nil.
func (z *zone) findName(name string) (machine *plan.Machine, exists bool) {
	if service, isService := strings.CutSuffix(name, serviceSuffix); isService {
		exists = z.hasServiceName(service)
	} else if strings.HasSuffix(name, machineSuffix) {
		targets, sorted := z.getTargets(), z.getSortedMachines()
		compareTarget := func(id region.MachineID, name string) int { return strings.Compare(targets[id], name) }
		if index, found := slices.BinarySearchFunc(sorted, name, compareTarget); found {
			return &z.plan.Machines[sorted[index]], true
		}
	}
	return nil, exists || z.getAncestors()[name]
}

// hasServiceName reports whether a name, without serviceSuffix, is that of a service or derives from one.
func (z *zone) hasServiceName(name string) bool {
	isDeclared := func(service string, isWellFormed bool) bool {
		_, isFound := z.plan.FindService(service)
		return isWellFormed && isFound
	}
	return isDeclared(name, true) || isDeclared(parseSRVName(name)) || isDeclared(parseSRVParent(name))
}

func (z *zone) listTargets() []string {
	targets := make([]string, len(z.plan.Machines))
	for i := range targets {
		targets[i] = strings.ToLower(z.plan.Machines[i].Name) + machineSuffix
	}
	return targets
}

// sortMachines includes a removed machine that may host a listed replacement, unless a declared one has its address.
func (z *zone) sortMachines() []region.MachineID {
	mayHaveReplacements := slices.ContainsFunc(z.plan.Services, func(service plan.Service) bool {
		return service.Replace != manifest.ReplaceNever || service.Type == manifest.TypeGated
	})
	isReserved := map[netip.Addr]bool{}
	for id := range z.plan.Machines {
		if machine := &z.plan.Machines[id]; mayHaveReplacements && machine.IsRemoved && !machine.IsRevoked {
			isReserved[machine.Address] = true
		}
	}
	for id := range z.plan.Machines {
		if machine := &z.plan.Machines[id]; !machine.IsRemoved {
			delete(isReserved, machine.Address)
		}
	}
	targets, sorted := z.getTargets(), make([]region.MachineID, 0, len(z.plan.Machines))
	for id := range region.MachineID(len(z.plan.Machines)) {
		if machine := &z.plan.Machines[id]; !machine.IsRemoved || !machine.IsRevoked && isReserved[machine.Address] {
			sorted = append(sorted, id)
		}
	}
	slices.SortFunc(sorted, func(a, b region.MachineID) int { return strings.Compare(targets[a], targets[b]) })
	return sorted
}

func (z *zone) collectAncestors() map[string]bool {
	ancestors := map[string]bool{zoneName: true}
	addAncestors := func(name string) {
		for _, name, _ = strings.Cut(strings.ToLower(name), "."); name != "" && !ancestors[name]; _, name, _ = strings.Cut(name, ".") {
			ancestors[name] = true
		}
	}
	for i := range z.plan.Services {
		if z.plan.Services[i].Admission == plan.Removed {
			continue
		}
		addAncestors(z.plan.Services[i].Name + serviceSuffix)
		for _, protocol := range srvProtocols {
			addAncestors("_" + z.plan.Services[i].Name + "." + protocol + serviceSuffix)
		}
	}
	for _, id := range z.getSortedMachines() {
		addAncestors(z.getTargets()[id])
	}
	return ancestors
}
