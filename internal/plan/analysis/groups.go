package analysis

import (
	"cmp"
	"fmt"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// checkGroup reports each limit that keeps the members of a start_together group from starting at once.
func (c *feasibilityChecker) checkGroup(id region.ServiceID) {
	service := &c.compiled.Services[id]
	if service.StartTogether == manifest.TogetherNone {
		return
	}
	groupSize := service.GetGroupSize()
	reportLimit := func(format string, arguments ...any) {
		c.reportService(KindStartTogether, id, "start_together needs %s, but %s",
			terminal.FormatQuantity(groupSize, "concurrent start"), fmt.Sprintf(format, arguments...))
	}
	isTooLow := func(limit int) bool { return limit > 0 && limit < groupSize }
	if isTooLow(service.MaxStarts) {
		reportLimit("its max_starts is %d", service.MaxStarts)
	}
	for _, limit := range c.compiled.FindDependentLimits(id) {
		if value := c.compiled.GetDependentLimit(limit); isTooLow(value) {
			reportLimit("%s of %q is %d", limit.Key(), c.compiled.Services[limit.Service()].Name, value)
		}
	}
	if count, cause := countConcurrentStarts(c.compiled, service); count < groupSize {
		reportLimit("at most %d can start at once: %s", count, cause)
	}
}

// countConcurrentStarts returns how many instances of service fit the budgets and the machines'
// max_starts at once, and the first limit that excluded one. Any two limits cover nested or
// disjoint sets of equal instances (a laminar matroid), so the greedy count is the maximum.
func countConcurrentStarts(compiled *plan.Plan, service *plan.Service) (count int, cause string) {
	machineStarts, domainWatts := map[region.MachineID]int{}, map[region.DomainID]region.Milliwatts{}
	findExceededLimit := func(machineID region.MachineID) string {
		machine := &compiled.Machines[machineID]
		if machine.MaxStarts > 0 && machineStarts[machineID] == machine.MaxStarts {
			return fmt.Sprintf("max_starts of machine %q is %d", machine.Name, machine.MaxStarts)
		}
		for _, ancestor := range compiled.Domains[machine.Domain].Path {
			if domain := &compiled.Domains[ancestor]; domainWatts[ancestor]+service.StartWatts > getHeadroom(domain) {
				return fmt.Sprintf("start_watts is %v and %s", service.StartWatts, formatHeadroom(domain))
			}
		}
		return ""
	}
	for _, instance := range service.Instances {
		machineID := compiled.Instances[instance].Machine
		if limit := findExceededLimit(machineID); limit != "" {
			cause = cmp.Or(cause, limit)
			continue
		}
		count++
		machineStarts[machineID]++
		for _, ancestor := range compiled.Domains[compiled.Machines[machineID].Domain].Path {
			domainWatts[ancestor] += service.StartWatts
		}
	}
	return count, cause
}
