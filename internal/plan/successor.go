package plan

import (
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// Successor builds the plan that follows an active one. What the next plan does not declare keeps its
// row, marked as removed, and gets its ID back if it is declared again, unless ReclaimRows has passed that on.
type Successor struct {
	active *Plan
	next   *Plan // only its stored fields and each Service.Instances are valid

	isUnused  func(region.InstanceID) bool // nil unless rows are reclaimed
	addedRows []region.InstanceID
}

// NewSuccessor returns a successor that equals active, which must come from Compile or Decode.
func NewSuccessor(active *Plan, nonce uint64) *Successor {
	next := &Plan{
		Region: active.Region, Revision: Revision{active.Revision.ChangeCount + 1, nonce},
		Domains: slices.Clone(active.Domains), Machines: slices.Clone(active.Machines), Services: slices.Clone(active.Services),
		Moves: slices.Clone(active.Moves), ReplaceAfter: active.ReplaceAfter, BaseGeneration: active.BaseGeneration,
	}
	const spareRowDivisor = 16 // so that an ordinary change does not copy the table again
	next.Instances = append(make([]Instance, 0, len(active.Instances)+len(active.Instances)/spareRowDivisor), active.Instances...)
	for i, list := range next.listEdgeLists() {
		*list = *active.listEdgeLists()[i]
	}
	return &Successor{active: active, next: next}
}

// Declare replaces all declarations by those of a compiled manifest, and returns the new ID of each of
// its services. Domains, machines and services are matched by name. With keepsMoves, a placement that
// has been moved stays at its destination.
func (s *Successor) Declare(declared *Plan, keepsMoves bool) []region.ServiceID {
	ids := idMapping{
		domains:  matchNames[region.DomainID](&s.next.Domains, declared.Domains, func(domain *Domain) string { return domain.Name }),
		machines: matchNames[region.MachineID](&s.next.Machines, declared.Machines, func(machine *Machine) string { return machine.Name }),
		services: matchNames[region.ServiceID](&s.next.Services, declared.Services, func(service *Service) string { return service.Name }),
	}
	s.replaceDeclarations(declared, ids)
	s.matchInstances(declared, ids, keepsMoves)
	return ids.services
}

// NoteLaunchChange records that a service has other manifest.Launch fields than in the active plan.
func (s *Successor) NoteLaunchChange(service region.ServiceID) {
	s.next.Services[service].LaunchChangeCount++
}

// RevokeMachines revokes each removed machine for which isIdle is true.
func (s *Successor) RevokeMachines(isIdle func(region.MachineID) bool) {
	for id := range s.next.Machines {
		machine := &s.next.Machines[id]
		machine.IsRevoked = machine.IsRemoved && (machine.IsRevoked || isIdle(region.MachineID(id)))
	}
}

// Build returns the plan. It is the last call.
func (s *Successor) Build() (*Plan, error) {
	p := s.next
	if tables := p.ListTablesAbove(1); len(tables) > 0 {
		return nil, fmt.Errorf("with its removed rows the plan would have %s; %s", tables[0], RowLimitAdvice)
	}
	isDeclared := make([]bool, len(p.Instances))
	for service := range p.Services {
		p.Services[service].RemovedCount = 0
		for index, id := range p.Services[service].Instances {
			p.Instances[id].Index, isDeclared[id] = region.InstanceIndex(index), true
		}
	}
	for id := range p.Instances {
		if service := p.GetService(region.InstanceID(id)); !isDeclared[id] {
			p.Instances[id].Index = region.InstanceIndex(len(service.Instances) + int(service.RemovedCount))
			service.RemovedCount++
		}
	}
	for id := range p.Domains {
		p.Domains[id].Path, p.Domains[id].IdleWatts = nil, 0
	}
	s.assignOrdinals()
	if err := p.deriveFields(); err != nil {
		return nil, err
	}
	s.assignDirectories()
	return p, nil
}

// idMapping holds, by the IDs of another plan, those of the successor.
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

// matchNames returns the ID in rows of each of declared, and appends those that rows lacks.
func matchNames[ID rowID, Row any](rows *[]Row, declared []Row, getName func(*Row) string) []ID {
	idsByName := make(map[string]ID, len(*rows))
	for id := range *rows {
		idsByName[strings.ToLower(getName(&(*rows)[id]))] = ID(id)
	}
	ids := make([]ID, len(declared))
	for i := range declared {
		id, isKnown := idsByName[strings.ToLower(getName(&declared[i]))]
		if !isKnown {
			id, *rows = ID(len(*rows)), append(*rows, declared[i])
		}
		ids[i] = id
	}
	return ids
}

// replaceDeclarations leaves in each Service.Instances the IDs of source.
func (s *Successor) replaceDeclarations(source *Plan, ids idMapping) {
	p := s.next
	p.removeAllRows()
	p.ReplaceAfter = source.ReplaceAfter
	for i, domain := range source.Domains {
		if domain.Parent != region.NoDomain {
			domain.Parent = ids.domains[domain.Parent]
		}
		if !domain.IsRemoved {
			p.Domains[ids.domains[i]] = domain
		}
	}
	for i, machine := range source.Machines {
		if machine.Domain = ids.domains[machine.Domain]; !machine.IsRemoved {
			p.Machines[ids.machines[i]] = machine
		}
	}
	for i, service := range source.Services {
		if row := &p.Services[ids.services[i]]; service.Admission != Removed {
			service.LaunchChangeCount, service.ReclaimedCount = row.LaunchChangeCount, row.ReclaimedCount
			*row = service
		}
	}
	for i, list := range p.listEdgeLists() {
		*list = slices.Clone(*source.listEdgeLists()[i])
		for j, edge := range *list {
			(*list)[j].From, (*list)[j].To = ids.convertEndpoint(edge.From), ids.convertEndpoint(edge.To)
		}
	}
}

func (p *Plan) removeAllRows() {
	for id := range p.Domains {
		p.Domains[id].IsRemoved, p.Domains[id].IsQueryable = true, false
	}
	for id := range p.Machines {
		p.Machines[id].IsRemoved, p.Machines[id].IdleWatts, p.Machines[id].IsQueryable = true, 0, false
	}
	for id := range p.Services {
		p.Services[id].Admission, p.Services[id].Instances = Removed, nil
	}
}
