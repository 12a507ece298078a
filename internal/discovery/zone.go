package discovery

import (
	"strings"
	"sync"

	"lumen/internal/plan"
)

const (
	zoneName      = "lumen."
	serviceSuffix = ".service." + zoneName
	// machineSuffix ends the targets of SRV records, which clients may resolve separately.
	machineSuffix = ".machine." + zoneName
)

// zone indexes the DNS names of a plan. It is built on first use, since A and AAAA queries of
// declared services do not need it.
type zone struct {
	// getNames maps every existing name, in lower case, to its machine or nil.
	getNames func() map[string]*plan.Machine
	// getTargets returns the name of each machine, by region.MachineID.
	getTargets func() []string
}

func newZone(compiled *plan.Plan) *zone {
	getTargets := sync.OnceValue(func() []string {
		targets := make([]string, len(compiled.Machines))
		for i := range targets {
			targets[i] = strings.ToLower(compiled.Machines[i].Name) + machineSuffix
		}
		return targets
	})
	getNames := sync.OnceValue(func() map[string]*plan.Machine {
		names := make(map[string]*plan.Machine)
		// A name exists if one below it does: NXDOMAIN would deny the whole subtree.
		addWithAncestors := func(name string) {
			for ; name != ""; _, name, _ = strings.Cut(name, ".") {
				if _, exists := names[name]; !exists {
					names[name] = nil
				}
			}
		}
		for i := range compiled.Services {
			addWithAncestors(strings.ToLower(compiled.Services[i].Name) + serviceSuffix)
		}
		for i, target := range getTargets() {
			addWithAncestors(target)
			names[target] = &compiled.Machines[i]
		}
		return names
	})
	return &zone{getNames: getNames, getTargets: getTargets}
}
