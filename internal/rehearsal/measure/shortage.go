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
	darkSurge    region.Milliwatts // the headroom that the largest of their starts, or of those behind them, needs in addition
	darkMachines []region.MachineID
	// blockedWatts are the run_watts of the instances on other machines that cannot start, for which the scheduler may reserve too.
	blockedWatts region.Milliwatts
	// pendingWatts are the run_watts of the startable instances that wait on other machines.
	pendingWatts region.Milliwatts
}

func (t *Tracker) sumClaims() []domainClaims {
	claims := make([]domainClaims, len(t.layout.Domains))
	hasDarkMachine, isBlocked := t.progress.MachinesBooted < len(t.machines), t.findBlockedByDarkMachines()
	for machine, hosted := range t.layout.Hosted {
		isDark := !t.machines[machine].powered
		var own domainClaims
		for _, id := range hosted {
			service := &t.layout.Services[t.layout.ServiceOf[id]]
			steady := region.Milliwatts(getPowerDemand(service).steady)
			switch state := t.instances[id]; {
			case t.layout.Excluded[t.layout.ServiceOf[id]] || state.ready:
			case isDark:
				own.darkWatts, own.darkSurge = own.darkWatts+steady, max(own.darkSurge, getGroupSurge(service))
				if service.Replace != manifest.ReplaceNever && isBlocked[t.layout.ServiceOf[id]] { // for a replacement that waits
					own.blockedWatts += service.StartWatts
				}
			case hasDarkMachine && state.starting && t.isPending(id): // its dependency died after its launch, and a mere silence stops nothing
				own.blockedWatts += service.StartWatts
			case t.isPending(id):
				own.pendingWatts += steady
				if isBlocked[t.layout.ServiceOf[id]] {
					own.blockedWatts, own.darkSurge = own.blockedWatts+steady, max(own.darkSurge, getGroupSurge(service))
				}
			case hasDarkMachine && !state.live && !t.layout.IsReplacement(id):
				own.blockedWatts, own.darkSurge = own.blockedWatts+steady, max(own.darkSurge, getGroupSurge(service))
			}
		}
		for _, domain := range t.layout.Ancestors[machine] {
			claim := &claims[domain]
			claim.pendingWatts, claim.blockedWatts = claim.pendingWatts+own.pendingWatts, claim.blockedWatts+own.blockedWatts
			claim.darkSurge = max(claim.darkSurge, own.darkSurge)
			if isDark && len(hosted) > 0 {
				claim.darkWatts += own.darkWatts + t.machines[machine].strandedSurge
				claim.darkMachines = append(claim.darkMachines, region.MachineID(machine))
			}
		}
	}
	return claims
}

// findBlockedByDarkMachines returns, by service, whether a dark machine keeps its quorum or a hard dependency below min_ready.
func (t *Tracker) findBlockedByDarkMachines() []bool {
	isBlocked, isLate := make([]bool, len(t.services)), make([]bool, len(t.services))
	for _, id := range t.layout.Order {
		service, poweredCount := &t.layout.Services[id], 0
		for _, instance := range service.Instances {
			if t.machines[instance.Machine].powered {
				poweredCount++
			}
		}
		isBlocked[id] = poweredCount < service.MinReady && service.StartTogether != manifest.TogetherNone
		for _, edge := range t.layout.Hard[id] {
			isBlocked[id] = isBlocked[id] || !edge.MachineScope && isLate[edge.Service]
		}
		isLate[id] = (isBlocked[id] || poweredCount < service.MinReady) && !t.isGateOpen(id)
	}
	return isBlocked
}

// getGroupSurge returns the most that a start of a service, or of its start_together group, draws above its steady draw.
func getGroupSurge(service *manifest.Service) region.Milliwatts {
	power, memberCount := getPowerDemand(service), 1
	if service.StartTogether != manifest.TogetherNone {
		memberCount = len(service.Instances)
	}
	return region.Milliwatts(power.surge-power.steady) * region.Milliwatts(memberCount)
}

// explainBlocker returns found, or if that is no blocker, the claim on a budget that keeps the instance
// waiting. Claims depend on the ledger's state, so they explain a stall but never end a run.
func (t *Tracker) explainBlocker(id region.InstanceID, found blocker) blocker {
	if found.kind != blockerNone || t.claims == nil {
		return found
	}
	service, path := &t.layout.Services[t.layout.ServiceOf[id]], t.layout.Ancestors[t.layout.MachineOf[id]]
	if t.instances[id].isPreparing {
		return blocker{kind: blockerPreparation}
	}
	if t.instances[id].live {
		if shared := t.findServiceBlocker(t.layout.ServiceOf[id]); shared.kind == blockerDependency { // lost after its launch
			return shared
		}
		if t.instances[id].isPremature {
			found.kind = blockerPrematureStart
		} else if service.StartTogether != manifest.TogetherNone && t.isUnserved(t.layout.ServiceOf[id]) {
			found.kind = blockerQuorum
		}
		return found
	}
	if index := slices.IndexFunc(path, t.isOversubscribed); index >= 0 {
		return blocker{blockerShortage, int(path[index])}
	}
	missingCount := max(1, service.MinReady-t.services[t.layout.ServiceOf[id]].readyCount) // it gets all of min_ready, or only leftovers
	for _, domain := range path {
		claim := &t.claims[domain]
		needed := max(t.sumStartWatts(id, domain), region.Milliwatts(missingCount)*service.RunWatts+claim.darkSurge)
		if held := claim.darkWatts + claim.blockedWatts; (len(claim.darkMachines) > 0 || held+claim.darkSurge > 0) && t.steadyDraw[domain]+held+needed > t.budgets[domain] {
			return blocker{blockerDarkMachines, int(domain)}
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

func (t *Tracker) describeClaims(found blocker) string {
	domain, claim := found.subject, &t.claims[found.subject]
	state := fmt.Sprintf("domain %s, whose steady draw is %s of budget_watts %s", t.layout.Domains[domain].Name, t.steadyDraw[domain], t.budgets[domain])
	if found.kind == blockerShortage {
		return fmt.Sprintf("left out of %s: the waiting instances need run_watts %s more", state, claim.pendingWatts)
	}
	if len(claim.darkMachines) == 0 {
		return fmt.Sprintf("in %s, up to %s watts are reserved for services that wait for dark machines", state, claim.blockedWatts+claim.darkSurge)
	}
	machines := "dark machine " + t.layout.Machines[claim.darkMachines[0]].Name
	if len(claim.darkMachines) > 1 {
		machines += fmt.Sprintf(" and %d more", len(claim.darkMachines)-1)
	}
	if claim.blockedWatts > 0 {
		machines += " and the services behind that"
	}
	return fmt.Sprintf("in %s, up to %s watts are still held from before the outage by, or reserved for, %s",
		state, claim.darkWatts+claim.blockedWatts+claim.darkSurge, machines)
}

// listLeftOut names the instances that wait for power, or for a hard dependency that does, by priority.
func (t *Tracker) listLeftOut() []LeftOut {
	result := []LeftOut{}
	shortDomains := map[region.ServiceID]region.DomainID{} // one for each service with left-out instances
	for _, serviceID := range t.layout.Order {
		counts := map[region.DomainID]int{}
		for id, found := range t.listBlockers(serviceID) {
			if domain, isShort := t.findShortDomain(id, t.explainBlocker(id, found), shortDomains); isShort && t.findOrder(id) == "" {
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

// findShortDomain returns the domain whose budget is behind the blocker of an instance, if one is.
func (t *Tracker) findShortDomain(id region.InstanceID, found blocker, shortDomains map[region.ServiceID]region.DomainID) (region.DomainID, bool) {
	switch found.kind {
	case blockerBudget, blockerDarkMachines, blockerShortage:
		return region.DomainID(found.subject), true
	case blockerDependency:
		domain, isShort := shortDomains[region.ServiceID(found.subject)]
		return domain, isShort
	case blockerGroup:
		for _, domain := range t.layout.Ancestors[t.layout.MachineOf[id]] {
			if t.steadyDraw[domain]+t.sumStartWatts(id, domain) > t.budgets[domain] {
				return domain, true
			}
		}
	}
	return 0, false
}
