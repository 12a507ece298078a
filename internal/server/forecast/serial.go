package forecast

import (
	"math"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// findSerialSeconds returns the longest chain of hard edges if each service has the budgets and the machines' max_starts to
// itself. Queues that follow each other add up, which neither of the other two times shows.
func (m *model) findSerialSeconds() (longest float64) {
	readyTimes := make([]float64, len(m.services))
	for _, id := range m.plan.Order {
		modeled := &m.services[id]
		if modeled.missingCount > modeled.pendingCount { // it never becomes ready, and neither do its dependents
			readyTimes[id] = math.Inf(1)
		}
		if modeled.roundCount == 0 || modeled.missingCount > modeled.pendingCount {
			continue
		}
		var gate float64
		for _, edge := range modeled.edges {
			if !edge.Soft && !edge.MachineScope {
				gate = max(gate, readyTimes[edge.To])
			}
		}
		if readyTimes[id] = gate + float64(modeled.roundCount)*modeled.startSeconds; !math.IsInf(gate, 1) {
			longest = max(longest, readyTimes[id])
		}
	}
	return longest
}

// countRounds returns a lower bound of the starts, one after another, in which neededCount of a service's instances become ready.
func (m *model) countRounds(id region.ServiceID, neededCount int) int {
	if neededCount <= 0 {
		return 0
	}
	service, state := &m.plan.Services[id], m.input.State
	var domains []region.DomainID
	budgetCount, machineCount, previous := 0, 0, region.MachineID(math.MaxUint32)
	for _, instance := range service.Instances {
		machine := m.plan.Instances[instance].Machine
		if machine == previous {
			continue
		}
		previous = machine
		if limit := m.plan.Machines[machine].MaxStarts; limit > 0 {
			machineCount += limit
		} else {
			machineCount = neededCount
		}
		if domain := m.plan.GetDomain(machine); budgetCount < neededCount && !slices.Contains(domains, domain) {
			domains = append(domains, domain)
			budgetCount += int(min(region.Milliwatts(neededCount), (state.GetBudget(domain)-state.GetIdleDraw(domain))/max(1, service.StartWatts)))
		}
		if min(budgetCount, machineCount) >= neededCount {
			break
		}
	}
	concurrency := max(1, min(budgetCount, machineCount))
	return (neededCount + concurrency - 1) / concurrency
}
