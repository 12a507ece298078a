package plan

import (
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// idMapping holds, by the IDs of another plan, those of the successor. It has no valid ID for a removed row.
type idMapping struct {
	domains  []region.DomainID
	machines []region.MachineID
	services []region.ServiceID
}

func (m idMapping) convertEndpoint(id region.ServiceID) region.ServiceID {
	if id == manifest.OrchestratorID {
		return id
	}
	return m.services[id]
}

type rowID interface {
	region.DomainID | region.MachineID | region.ServiceID
}

func listIDs[ID rowID](count int) []ID {
	ids := make([]ID, count)
	for i := range ids {
		ids[i] = ID(i)
	}
	return ids
}

// ReclaimMachines lets added machines take the rows of revoked ones for which isUnused is true. It must precede the change.
func (s *Successor) ReclaimMachines(isUnused func(region.MachineID) bool) {
	s.isMachineUnused = isUnused
}

// NoteLedgerIndex takes the ledger's present index. The plan refuses the certificates issued up to it for each machine row that it reuses.
func (s *Successor) NoteLedgerIndex(index region.LedgerIndex) { s.firstIssueIndex = index + 1 }

// assignFirstIssueIndexes ignores the values of a restored version, in which a machine may have another row.
func (s *Successor) assignFirstIssueIndexes() {
	for id := range s.next.Machines {
		switch machine := &s.next.Machines[id]; {
		case id >= len(s.active.Machines):
			machine.FirstIssueIndex = 0
		case s.active.HasMachine(region.MachineID(id), machine.Name):
			machine.FirstIssueIndex = s.active.Machines[id].FirstIssueIndex
		default:
			machine.FirstIssueIndex = s.firstIssueIndex
		}
	}
}

// ReclaimDomains is ReclaimMachines for removed domains.
func (s *Successor) ReclaimDomains(isUnused func(region.DomainID) bool) { s.isDomainUnused = isUnused }

// matchNames finds or adds a row for each domain, machine and service that source declares. Each gives up
// its row only after all its instances, machines and child domains have, so none of those changes its meaning with it.
func (s *Successor) matchNames(source *Plan) idMapping {
	active, hasRows := s.active, map[region.DomainID]bool{}
	for _, id := range slices.Concat(active.machineDomains, column.Map(active.Domains, func(domain Domain) region.DomainID { return domain.Parent })) {
		hasRows[id] = true
	}
	return idMapping{
		domains: matchRows(&s.next.Domains, source.Domains,
			func(domain *Domain) (string, bool) { return domain.Name, domain.IsRemoved },
			func(id region.DomainID) bool {
				return s.isDomainUnused != nil && active.Domains[id].IsRemoved && !hasRows[id] && s.isDomainUnused(id)
			}),
		machines: matchRows(&s.next.Machines, source.Machines,
			func(machine *Machine) (string, bool) { return machine.Name, machine.IsRemoved },
			func(id region.MachineID) bool {
				return s.isMachineUnused != nil && active.IsRevoked(id) && len(active.ListHostedInstances(id)) == 0 && s.isMachineUnused(id)
			}),
		services: matchRows(&s.next.Services, source.Services,
			func(service *Service) (string, bool) { return service.Name, service.Admission == Removed },
			func(id region.ServiceID) bool {
				return s.isUnused != nil && active.Services[id].Admission == Removed && active.Services[id].RemovedCount == 0
			}),
	}
}

// matchRows returns the ID in rows of each declared row of source. One with a new name takes a free row, or is appended.
func matchRows[ID rowID, Row any](
	rows *[]Row, source []Row, describe func(*Row) (name string, isRemoved bool), isFree func(ID) bool,
) []ID {
	idsByName := make(map[string]ID, len(*rows))
	for id := range *rows {
		name, _ := describe(&(*rows)[id])
		idsByName[strings.ToLower(name)] = ID(id)
	}
	ids, isMatched := make([]ID, len(source)), make([]bool, len(*rows))
	var unmatched []int
	for i := range source {
		name, isRemoved := describe(&source[i])
		switch id, isKnown := idsByName[strings.ToLower(name)]; {
		case isRemoved:
		case isKnown:
			ids[i], isMatched[id] = id, true
		default:
			unmatched = append(unmatched, i)
		}
	}
	for id := range isMatched {
		if len(unmatched) > 0 && !isMatched[id] && isFree(ID(id)) {
			ids[unmatched[0]], unmatched = ID(id), unmatched[1:]
		}
	}
	for _, i := range unmatched {
		ids[i], *rows = ID(len(*rows)), append(*rows, *new(Row))
	}
	return ids
}

// HasMachine reports whether the plan gives an ID to the machine with that name, which it need not declare.
func (p *Plan) HasMachine(id region.MachineID, name string) bool {
	return int(id) < len(p.Machines) && strings.EqualFold(p.Machines[id].Name, name)
}

// HasService is HasMachine for a service.
func (p *Plan) HasService(id region.ServiceID, name string) bool {
	return int(id) < len(p.Services) && strings.EqualFold(p.Services[id].Name, name)
}

// HasDomain is HasMachine for a domain.
func (p *Plan) HasDomain(id region.DomainID, name string) bool {
	return int(id) < len(p.Domains) && strings.EqualFold(p.Domains[id].Name, name)
}

// RefusesAgent reports whether the machine with that ID and name is revoked, or another has taken its row since issueIndex.
// An ID beyond the plan's may be that of a later plan, and is accepted.
func (p *Plan) RefusesAgent(id region.MachineID, name string, issueIndex region.LedgerIndex) bool {
	return int(id) < len(p.Machines) && (p.IsRevoked(id) || !p.HasMachine(id, name) || issueIndex < p.Machines[id].FirstIssueIndex)
}
