package plan

import (
	"fmt"
	"iter"
	"net/netip"
	"slices"
	"sync"

	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// Successor builds the plan that follows an active one. What the next plan does not declare keeps its
// row, marked as removed, and gets its ID back if it is declared again, unless another has taken the row.
type Successor struct {
	active *Plan
	next   *Plan // only its stored fields and each Service.Instances are valid

	isUnused        func(region.InstanceID) bool // nil unless rows are reclaimed
	isMachineUnused func(region.MachineID) bool  // likewise
	isDomainUnused  func(region.DomainID) bool   // likewise
	firstIssueIndex region.LedgerIndex           // of each reused machine row
	addedRows       []region.InstanceID

	hasProcess  func(region.InstanceID) bool                  // takes a row of active
	awaitsExit  func(declared, former region.InstanceID) bool // takes two rows of active with one UID
	ambiguities []Ambiguity

	earlierPlans          iter.Seq[*Plan] // nil unless NoteEarlierPlans was called
	restoreError          error
	keepsLegacyFormat     bool
	unlabeledDirectories  []unlabeledDirectory
	unrecordedDirectories []string
}

// NewSuccessor returns a successor that equals active, which must come from Compile or Decode.
func NewSuccessor(active *Plan, nonce uint64) *Successor {
	if active.lacksUIDs {
		active = active.deriveUIDs()
	}
	next := &Plan{
		Region: active.Region, Revision: Revision{active.Revision.ChangeCount + 1, nonce},
		Domains: slices.Clone(active.Domains), Machines: slices.Clone(active.Machines), Services: slices.Clone(active.Services),
		Moves: slices.Clone(active.Moves), ReplaceAfter: active.ReplaceAfter, BaseGeneration: active.BaseGeneration,
		HandoverAfter: active.HandoverAfter, identities: active.identities.clone(),
	}
	const spareRowDivisor = 16 // so that an ordinary change does not copy the table again
	next.Instances = append(make([]Instance, 0, len(active.Instances)+len(active.Instances)/spareRowDivisor), active.Instances...)
	for i, list := range next.listEdgeLists() {
		*list = *active.listEdgeLists()[i]
	}
	return &Successor{
		active: active, next: next, hasProcess: func(region.InstanceID) bool { return false }, awaitsExit: func(_, _ region.InstanceID) bool { return false },
	}
}

// NoteProcesses says which rows of the active plan may have a process, and which declared ones wait for the process of a former row.
// A manifest leaves an instance where it runs. It must precede the change.
func (s *Successor) NoteProcesses(hasProcess func(region.InstanceID) bool, awaitsExit func(declared, former region.InstanceID) bool) {
	s.hasProcess, s.awaitsExit = hasProcess, awaitsExit
}

// Declare replaces all declarations by those of a compiled manifest, and returns the new ID of each of
// its services. Domains, machines and services are matched by name. With keepsMoves, a placement that
// has been moved stays at its destination.
func (s *Successor) Declare(declared *Plan, keepsMoves bool) []region.ServiceID {
	ids := s.matchNames(declared)
	s.replaceDeclarations(declared, ids)
	s.matchInstances(declared, ids, keepsMoves)
	return ids.services
}

// DeriveLaunchFields sets the fields of service that depend on launch, which the plan of an earlier release lacks.
// It must follow Declare or Restore.
func (s *Successor) DeriveLaunchFields(service region.ServiceID, launch *manifest.Launch) {
	s.next.Services[service].deriveLaunchFields(launch)
}

// FormatManifestID is that method of the active plan, also if that has no UIDs yet.
func (s *Successor) FormatManifestID(id region.InstanceID) string {
	return s.active.FormatManifestID(id)
}

// NoteLaunchChange records that a service has other manifest.Launch fields than in the active plan.
func (s *Successor) NoteLaunchChange(service region.ServiceID) {
	s.next.Services[service].LaunchChangeCount++
}

// RevokeMachines revokes each removed machine for which isIdle is true. The others may be on, and keep their idle_watts (P2).
// So does one for which mayBeOn is true, unless a declared machine has its address and so stands for its host.
func (s *Successor) RevokeMachines(isIdle, mayBeOn func(region.MachineID) bool) {
	declaredAddresses := sync.OnceValue(func() map[netip.Addr]bool {
		addresses := map[netip.Addr]bool{}
		for _, machine := range s.next.Machines {
			addresses[machine.Address] = addresses[machine.Address] || !machine.IsRemoved
		}
		return addresses
	})
	for id := range region.MachineID(len(s.next.Machines)) {
		machine := &s.next.Machines[id]
		machine.IsRevoked = machine.IsRemoved && (machine.IsRevoked || isIdle(id) && (machine.IdleWatts == 0 || !mayBeOn(id) || declaredAddresses()[machine.Address]))
		if machine.IsRevoked {
			machine.IdleWatts = 0
		}
	}
}

// Build returns the plan. No change may follow it.
func (s *Successor) Build() (*Plan, error) {
	p := s.next
	if tables := p.ListTablesAbove(1); len(tables) > 0 {
		return nil, fmt.Errorf("with its removed rows the plan would have %s; %s", tables[0], RowLimitAdvice)
	}
	p.assignIndexes()
	for id := range p.Domains {
		p.Domains[id].Path, p.Domains[id].IdleWatts = nil, 0
	}
	var err error
	parallel.Run(s.assignOrdinals, func() { err = p.deriveFields() })
	if err != nil {
		return nil, err
	}
	if !s.keepsLegacyFormat {
		s.assignSeries()
	}
	p.indexUIDs()
	if err := p.checkUIDsUnique(); err != nil {
		return nil, err
	}
	s.markRemovedRows()
	s.carryDirectoryOwners()
	if err := s.assignLegacyDirectories(); err != nil {
		return nil, err
	}
	s.assignRemovedEdges()
	s.assignFirstIssueIndexes()
	return p, nil
}

// assignIndexes sets each Instance.Index and Service.RemovedCount from the lists of declared instances.
func (p *Plan) assignIndexes() {
	isDeclared := make([]bool, len(p.Instances))
	for service := range p.Services {
		for index, id := range p.Services[service].Instances {
			p.Instances[id].Index, isDeclared[id] = region.InstanceIndex(index), true
		}
	}
	removed := make([][]region.InstanceID, len(p.Services))
	for id := range region.InstanceID(len(p.Instances)) {
		if !isDeclared[id] {
			removed[p.Instances[id].Service] = append(removed[p.Instances[id].Service], id)
		}
	}
	for service, ids := range removed {
		p.Services[service].RemovedCount = uint32(len(ids))
		p.assignRemovedIndexes(ids, len(p.Services[service].Instances))
	}
}

// assignRemovedIndexes leaves an instance that was removed before its index where it can, so that few rows change.
func (p *Plan) assignRemovedIndexes(ids []region.InstanceID, firstIndex int) {
	isTaken := make([]bool, len(ids))
	var unnumbered []region.InstanceID
	for _, id := range ids {
		if offset := int(p.Instances[id].Index) - firstIndex; p.Instances[id].IsRemoved && offset >= 0 && offset < len(ids) {
			isTaken[offset] = true
		} else {
			unnumbered = append(unnumbered, id)
		}
	}
	for offset := range isTaken {
		if !isTaken[offset] {
			p.Instances[unnumbered[0]].Index, unnumbered = region.InstanceIndex(firstIndex+offset), unnumbered[1:]
		}
	}
}

// replaceDeclarations leaves in each Service.Instances the IDs of source.
func (s *Successor) replaceDeclarations(source *Plan, ids idMapping) {
	p := s.next
	p.removeAllRows()
	p.Moves = nil
	p.ReplaceAfter, p.HandoverAfter = source.ReplaceAfter, source.HandoverAfter
	for i, domain := range source.Domains {
		if domain.Parent != region.NoDomain {
			domain.Parent = ids.domains[domain.Parent]
		}
		if !domain.IsRemoved {
			p.Domains[ids.domains[i]] = domain
		}
	}
	for i, machine := range source.Machines {
		machine.Domain = ids.domains[machine.Domain]
		if !machine.IsRemoved {
			p.Machines[ids.machines[i]] = machine
			if delete(p.identities.formerNames, ids.machines[i]); source.GetFormerName(region.MachineID(i)) != "" {
				p.identities.formerNames[ids.machines[i]] = source.GetFormerName(region.MachineID(i))
			}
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
		p.Machines[id].IsRemoved, p.Machines[id].IsQueryable = true, false
	}
	for id := range p.Services {
		p.Services[id].Admission, p.Services[id].Instances = Removed, nil
	}
}
