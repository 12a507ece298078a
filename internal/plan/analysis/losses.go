package analysis

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
)

const maxRankedLosses = 10

// SinglePoints ranks the machines and domains whose loss leaves the most services unserved. A
// domain that holds every machine is omitted.
type SinglePoints struct {
	Machines      []Loss `json:"machines"`
	LeafDomains   []Loss `json:"leaf_domains"`
	ParentDomains []Loss `json:"parent_domains"`
}

// Loss is the effect of one machine or domain that does not boot.
type Loss struct {
	Name string `json:"name"`
	// ServicesUnserved is the sum of the two lists' counts.
	ServicesUnserved int `json:"services_unserved"`
	// BelowMinReady are left with too few instances; Blocked wait for a hard dependency.
	BelowMinReady NameList `json:"below_min_ready"`
	Blocked       NameList `json:"blocked"`

	machines []region.MachineID
}

// String returns the counts and the services that cause them.
func (l Loss) String() string {
	return fmt.Sprintf("%s: %d unserved (%d blocked); below min_ready: %v", l.Name, l.ServicesUnserved, l.Blocked.Count, l.BelowMinReady)
}

func (m *lossModel) findSinglePoints() SinglePoints {
	compiled := m.compiled
	var machines []Loss
	domains, isCritical := make([]Loss, len(compiled.Domains)), m.markCriticalMachines()
	isParent := make([]bool, len(domains))
	for id, machine := range compiled.Machines {
		if isCritical[id] {
			machines = append(machines, Loss{Name: machine.Name, machines: []region.MachineID{region.MachineID(id)}})
		}
		for level, ancestor := range compiled.Domains[machine.Domain].Path {
			domains[ancestor].machines = append(domains[ancestor].machines, region.MachineID(id))
			isParent[ancestor] = isParent[ancestor] || level > 0
		}
	}
	var leaves, parents []Loss
	for id, loss := range domains {
		loss.Name = compiled.Domains[id].Name
		switch {
		case len(loss.machines) == 0 || len(loss.machines) == len(compiled.Machines):
		case isParent[id]:
			parents = append(parents, loss)
		default:
			leaves = append(leaves, loss)
		}
	}
	return SinglePoints{m.rankLosses(machines), m.rankLosses(leaves), m.rankLosses(parents)}
}

// markCriticalMachines marks the machines with more instances of a service than it can spare. The loss of any other
// leaves every service at min_ready and so closes no gate, which saves the evaluation of most machines.
func (m *lossModel) markCriticalMachines() []bool {
	compiled := m.compiled
	isCritical, localCounts := make([]bool, len(compiled.Machines)), make([]int32, len(compiled.Machines))
	m.evaluateLosses(nil)
	for _, id := range compiled.Order {
		service := &compiled.Services[id]
		spareCount := len(service.Instances) - service.MinReady
		for _, class := range m.serviceClasses[id] {
			if m.classes[class].blocked&baselineMask != 0 {
				spareCount -= m.classes[class].size
			}
		}
		for _, instance := range service.Instances {
			localCounts[compiled.Instances[instance].Machine]++
		}
		for _, instance := range service.Instances {
			machine := compiled.Instances[instance].Machine
			if int(localCounts[machine]) > spareCount {
				isCritical[machine] = true
			}
			localCounts[machine] = 0
		}
	}
	return isCritical
}

// countUnserved sets the ServicesUnserved of each loss. visit, if not nil, gets each unserved service of each batch.
func (m *lossModel) countUnserved(losses []Loss, visit func(id region.ServiceID, causes lossMask)) {
	for index := range losses {
		losses[index].ServicesUnserved = 0
	}
	for batch := range slices.Chunk(losses, lossBatchSize) {
		m.evaluateLosses(batch)
		serviceCounts := map[lossMask]int{} // the dependents of one service mostly share its mask
		for id := range region.ServiceID(len(m.unserved)) {
			if causes := m.getCauses(id); causes != 0 {
				serviceCounts[causes]++
				if visit != nil {
					visit(id, causes)
				}
			}
		}
		for causes, count := range serviceCounts {
			for bit := range causes.iterateBits() {
				batch[bit].ServicesUnserved += count
			}
		}
	}
}

// rankLosses returns the worst of candidates, which it reorders, with their services named.
func (m *lossModel) rankLosses(candidates []Loss) []Loss {
	m.countUnserved(candidates, nil)
	candidates = slices.DeleteFunc(candidates, func(loss Loss) bool { return loss.ServicesUnserved == 0 })
	slices.SortFunc(candidates, func(a, b Loss) int {
		return cmp.Or(cmp.Compare(b.ServicesUnserved, a.ServicesUnserved), strings.Compare(a.Name, b.Name))
	})
	worst := append([]Loss{}, candidates[:min(len(candidates), maxRankedLosses)]...)
	for index := range worst {
		worst[index].BelowMinReady, worst[index].Blocked = newNameList(), newNameList()
	}
	m.evaluateLosses(worst)
	for _, id := range m.compiled.Order {
		for bit := range m.getCauses(id).iterateBits() {
			list := &worst[bit].BelowMinReady
			if m.blocked[id]&(1<<bit) != 0 {
				list = &worst[bit].Blocked
			}
			list.addName(m.compiled.Services[id].Name)
		}
	}
	return worst
}
