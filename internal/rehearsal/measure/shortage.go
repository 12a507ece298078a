package measure

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// LeftOut counts the startable instances of one service for which one domain has no power.
type LeftOut struct {
	Service       string `json:"service"`
	Priority      int    `json:"priority"`
	Domain        string `json:"domain"`
	InstanceCount int    `json:"instance_count"`
}

// domainClaims is the power that a domain does not draw at the end of a run, and that is not free either.
type domainClaims struct {
	// darkWatts are the run_watts of the instances on machines without power. The ledger keeps them from
	// before the outage, since nothing proves that such a machine is off, or the scheduler reserves them.
	darkWatts    region.Milliwatts
	darkSurge    region.Milliwatts // the headroom that the largest of their starts needs in addition
	darkMachines []region.MachineID
	// pendingWatts are the run_watts of the startable instances that wait on other machines.
	pendingWatts region.Milliwatts
}

func (t *Tracker) sumClaims() []domainClaims {
	claims := make([]domainClaims, len(t.layout.Domains))
	for machine, hosted := range t.layout.Hosted {
		isDark := !t.machines[machine].powered
		var watts region.Milliwatts
		for _, id := range hosted {
			if isDark && !t.layout.Excluded[t.layout.ServiceOf[id]] || t.isPending(id) {
				watts += region.Milliwatts(getPowerDemand(&t.layout.Services[t.layout.ServiceOf[id]]).steady)
			}
		}
		for _, domain := range t.layout.Ancestors[machine] {
			if claim := &claims[domain]; !isDark {
				claim.pendingWatts += watts
			} else if len(hosted) > 0 {
				claim.darkWatts += watts
				claim.darkMachines = append(claim.darkMachines, region.MachineID(machine))
				claim.darkSurge = max(claim.darkSurge, t.findLargestSurge(hosted))
			}
		}
	}
	return claims
}

// findLargestSurge returns the most that one of instances draws above its steady draw.
func (t *Tracker) findLargestSurge(instances []region.InstanceID) (largest region.Milliwatts) {
	for _, id := range instances {
		if service := t.layout.ServiceOf[id]; !t.layout.Excluded[service] {
			power := getPowerDemand(&t.layout.Services[service])
			largest = max(largest, region.Milliwatts(power.surge-power.steady))
		}
	}
	return largest
}

// explainObstacle returns found, or if that is no obstacle, the claim on a budget that keeps the instance
// waiting. Claims depend on the ledger's state, so they explain a stall but never end a run.
func (t *Tracker) explainObstacle(id region.InstanceID, found obstacle) obstacle {
	if found.kind != obstacleNone || t.claims == nil {
		return found
	}
	service, path := &t.layout.Services[t.layout.ServiceOf[id]], t.layout.Ancestors[t.layout.MachineOf[id]]
	if t.instances[id].isPreparing {
		return obstacle{kind: obstaclePreparation}
	}
	if t.instances[id].live {
		if shared := t.findServiceObstacle(t.layout.ServiceOf[id]); shared.kind == obstacleDependency { // lost after its launch
			return shared
		}
		if service.StartTogether != manifest.TogetherNone && t.isUnserved(t.layout.ServiceOf[id]) {
			found.kind = obstacleQuorum
		}
		return found
	}
	if index := slices.IndexFunc(path, t.isOversubscribed); index >= 0 {
		return obstacle{obstacleShortage, int(path[index])}
	}
	for _, domain := range path {
		claim := &t.claims[domain]
		needed := max(t.sumStartWatts(id, domain), service.RunWatts+claim.darkSurge)
		if len(claim.darkMachines) > 0 && t.steadyDraw[domain]+claim.darkWatts+needed > t.budgets[domain] {
			return obstacle{obstacleDarkMachines, int(domain)}
		}
	}
	return found
}

func (t *Tracker) isOversubscribed(domain region.DomainID) bool {
	return t.steadyDraw[domain]+t.claims[domain].pendingWatts > t.budgets[domain]
}

// sumStartWatts returns what the start of an instance, or of its start_together group, draws in domain.
func (t *Tracker) sumStartWatts(id region.InstanceID, domain region.DomainID) region.Milliwatts {
	serviceID := t.layout.ServiceOf[id]
	service, memberCount := &t.layout.Services[serviceID], 0
	if service.StartTogether != manifest.TogetherNone {
		missingCount := service.MinReady - t.services[serviceID].readyCount
		for member, end := t.layout.GetInstanceRange(serviceID); member < end && memberCount < missingCount; member++ {
			if t.isPending(member) && slices.Contains(t.layout.Ancestors[t.layout.MachineOf[member]], domain) {
				memberCount++
			}
		}
	}
	return service.StartWatts * region.Milliwatts(max(1, memberCount))
}

func (t *Tracker) describeClaims(found obstacle) string {
	domain, claim := found.subject, &t.claims[found.subject]
	state := fmt.Sprintf("domain %s, whose steady draw is %s of budget_watts %s", t.layout.Domains[domain].Name, t.steadyDraw[domain], t.budgets[domain])
	if found.kind == obstacleShortage {
		return fmt.Sprintf("left out of %s: the waiting instances need run_watts %s more", state, claim.pendingWatts)
	}
	machines := "dark machine " + t.layout.Machines[claim.darkMachines[0]].Name
	if len(claim.darkMachines) > 1 {
		machines += fmt.Sprintf(" and %d more", len(claim.darkMachines)-1)
	}
	return fmt.Sprintf("in %s, up to %s watts are still held from before the outage by, or reserved for, %s", state, claim.darkWatts+claim.darkSurge, machines)
}

// listLeftOut names the instances that wait for power, or for a hard dependency that does, by priority.
func (t *Tracker) listLeftOut() []LeftOut {
	result := []LeftOut{}
	shortDomains := map[region.ServiceID]region.DomainID{} // one for each service with left-out instances
	for _, serviceID := range t.layout.Order {
		counts := map[region.DomainID]int{}
		for id, found := range t.listObstacles(serviceID) {
			if domain, isShort := t.findShortDomain(id, t.explainObstacle(id, found), shortDomains); isShort {
				counts[domain]++
				shortDomains[serviceID] = domain
			}
		}
		service := &t.layout.Services[serviceID]
		for _, domain := range slices.Sorted(maps.Keys(counts)) {
			result = append(result, LeftOut{service.Name, service.Priority, t.layout.Domains[domain].Name, counts[domain]})
		}
	}
	slices.SortStableFunc(result, func(a, b LeftOut) int { return cmp.Or(a.Priority-b.Priority, b.InstanceCount-a.InstanceCount) })
	return result
}

// findShortDomain returns the domain whose budget is behind the obstacle of an instance, if one is.
func (t *Tracker) findShortDomain(id region.InstanceID, found obstacle, shortDomains map[region.ServiceID]region.DomainID) (region.DomainID, bool) {
	switch found.kind {
	case obstacleBudget, obstacleDarkMachines, obstacleShortage:
		return region.DomainID(found.subject), true
	case obstacleDependency:
		domain, isShort := shortDomains[region.ServiceID(found.subject)]
		return domain, isShort
	case obstacleGroup:
		for _, domain := range t.layout.Ancestors[t.layout.MachineOf[id]] {
			if t.steadyDraw[domain]+t.sumStartWatts(id, domain) > t.budgets[domain] {
				return domain, true
			}
		}
	}
	return 0, false
}
