package topology

import (
	"errors"
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
)

// Activation is what distinguishes a later plan version. It is zero for the run's manifest.
type Activation struct {
	LedgerIndex     region.LedgerIndex
	FirstGeneration region.Generation
	Ordinals        [][]region.InstanceIndex
	Moves           []history.Move
	isDeclared      [][]bool // by service and ordinal
}

// IsDeclared reports whether this version declares an instance, or the original of a replacement. An added instance of a
// gated service is also declared by an instance with its machine and port.
func (t *Topology) IsDeclared(id region.InstanceID) bool {
	if t.Versions == nil {
		return true
	}
	service := t.ServiceOf[id]
	ordinal := int(t.GetOriginal(id) - t.firstID[service])
	if int(service) >= len(t.Services) || ordinal >= len(t.Services[service].Instances) {
		return false
	}
	return t.isDeclared == nil || t.isDeclared[service][ordinal] ||
		t.IsReplacement(id) && t.Services[service].Type == manifest.TypeGated && t.declaresPlacement(service, t.MachineOf[id], t.GetPort(id))
}

func (t *Topology) declaresPlacement(service region.ServiceID, machine region.MachineID, port uint16) bool {
	for ordinal, placement := range t.Services[service].Instances {
		if t.isDeclared[service][ordinal] && placement.Machine == machine && placement.Port == port {
			return true
		}
	}
	return false
}

// CountDeclared returns the number of instances that this version declares for a service.
func (t *Topology) CountDeclared(service region.ServiceID) int {
	if t.Ordinals == nil {
		return len(t.Services[service].Instances)
	}
	return len(t.Ordinals[service])
}

// FindGrantVersion returns the version under which the grants of a generation were given.
func (t *Topology) FindGrantVersion(generation region.Generation) *Topology {
	return t.findVersion(func(version *Topology) bool { return version.FirstGeneration <= generation })
}

// FindProcessVersion is FindGrantVersion for a process event. If that version lacks the instance
// altogether, as in a wrong run, it returns t.
func (t *Topology) FindProcessVersion(event *history.Event) *Topology {
	version := t.FindGrantVersion(event.Generation)
	original, _ := region.SplitOrdinal(event.Index)
	if version != t && (int(event.Service) >= len(version.Services) || int(original) >= len(version.Services[event.Service].Instances) ||
		int(event.Machine) >= len(version.Machines)) {
		return t
	}
	return version
}

// FindActiveVersion returns the version that was active at a ledger index.
func (t *Topology) FindActiveVersion(index region.LedgerIndex) *Topology {
	return t.findVersion(func(version *Topology) bool { return version.LedgerIndex <= index })
}

func (t *Topology) findVersion(hasBegun func(*Topology) bool) *Topology {
	for i := len(t.Versions) - 1; i >= 0; i-- {
		if hasBegun(t.Versions[i]) {
			return t.Versions[i]
		}
	}
	return t
}

// Succeed returns the version that a PlanActivated event declares. t must be the latest version of a Fork.
func (t *Topology) Succeed(event *history.Event) (*Topology, error) {
	declaration, err := history.DecodeDeclaration(event.Detail)
	var isReclaimed [][]bool
	if err == nil {
		isReclaimed = t.restoreReclaimed(declaration)
		err = t.checkDeclaration(declaration)
	}
	if err != nil {
		return nil, fmt.Errorf("the plan version at ledger index %d: %w", event.LedgerIndex, err)
	}
	declared := &manifest.Manifest{
		Region: t.Region, Orchestrator: manifest.Orchestrator{Nodes: t.Orchestrator.Nodes, ReplaceAfter: t.Orchestrator.ReplaceAfter, DependsOn: declaration.OrchestratorDependencies},
		Domains: declaration.Domains, Machines: declaration.Machines, Services: declaration.Services, Fencing: t.Fencing,
	}
	isDeclared := make([][]bool, len(declared.Services))
	for id := range declared.Services {
		service := &declared.Services[id]
		service.Launch.Probe = manifest.NewProbe(manifest.ProbeDefault)
		if id < len(t.Services) {
			service.Launch = t.Services[id].Launch
		}
		isDeclared[id] = make([]bool, len(service.Instances))
		for _, ordinal := range declaration.Ordinals[id] {
			isDeclared[id][ordinal] = true
		}
	}
	next := New(declared).Fork()
	next.isReclaimed = isReclaimed
	next.setIdentities(declaration.Identities, t)
	for _, row := range t.replacements.rows {
		next.LocateInstance(row.Service, row.Ordinal, row.Machine)
	}
	next.Activation = Activation{event.LedgerIndex, event.Generation, declaration.Ordinals, declaration.Moves, isDeclared}

	for id, isExcluded := range next.Excluded {
		if isExcluded { // it may still have starts, and has no edges in force
			next.Limiters[id] = nil
		}
	}

	versions := append(slices.Clone(t.Versions), next)
	if t.Versions == nil {
		versions = []*Topology{t, next}
	}
	for i, earlier := range versions[:len(versions)-1] {
		renumbered := *earlier
		renumbered.ServiceOf, renumbered.MachineOf, renumbered.Hosted, renumbered.firstID = next.ServiceOf, next.MachineOf, next.Hosted, next.firstID
		renumbered.replacements, renumbered.Versions, versions[i] = next.replacements, versions, &renumbered
	}
	next.Versions = versions
	return next, nil
}

// ListDirectories returns which data directories of a placement are declared. Its duplicates that have a row, removed
// ones included, number them from 0.
func (t *Topology) ListDirectories(service region.ServiceID, placement manifest.Instance) (declared []int) {
	if int(service) >= len(t.Services) {
		return nil
	}
	number := 0
	for ordinal, other := range t.Services[service].Instances {
		if other != placement || t.isReclaimed != nil && t.isReclaimed[service][ordinal] {
			continue
		}
		if t.IsDeclared(t.GetInstanceID(service, region.InstanceIndex(ordinal))) {
			declared = append(declared, number)
		}
		number++
	}
	return declared
}

// IsReclaimed reports whether t, a version after the first, has forgotten a removed instance.
func (t *Topology) IsReclaimed(id region.InstanceID) bool {
	return t.isReclaimed[t.ServiceOf[id]][t.GetOrdinal(id)]
}

// ReclaimsDeclaredRow reports whether t, the latest version, has reclaimed a row of a placement that the previous one declared.
func (t *Topology) ReclaimsDeclaredRow(service region.ServiceID, placement manifest.Instance) bool {
	previous := t.Versions[len(t.Versions)-2]
	for ordinal, other := range t.Services[service].Instances {
		if other == placement && t.isReclaimed[service][ordinal] && previous.IsDeclared(t.GetInstanceID(service, region.InstanceIndex(ordinal))) {
			return true
		}
	}
	return false
}

// restoreReclaimed puts back the placements that the plan has forgotten, and returns which those are. One that was added and reclaimed before the
// history began has no events, and gets the zero placement.
func (t *Topology) restoreReclaimed(d *history.Declaration) [][]bool {
	isReclaimed := make([][]bool, len(d.Services))
	for id := range d.Services {
		instances := d.Services[id].Instances
		isReclaimed[id] = make([]bool, len(instances))
		for ordinal, instance := range instances {
			if instance != history.ReclaimedInstance {
				continue
			}
			instances[ordinal], isReclaimed[id][ordinal] = manifest.Instance{}, true
			if id < len(t.Services) && ordinal < len(t.Services[id].Instances) {
				instances[ordinal] = t.Services[id].Instances[ordinal]
			}
		}
	}
	return isReclaimed
}

var errDeclaration = errors.New("an ID is out of range, or a list does not extend that of the previous version")

func (t *Topology) checkDeclaration(d *history.Declaration) error {
	isValid := len(d.Domains) >= len(t.Domains) && len(d.Machines) >= len(t.Machines) && len(d.Services) >= len(t.Services) && len(d.Ordinals) == len(d.Services)
	isValid = isValid && (d.Identities == nil || slices.EqualFunc(d.Identities, d.Services, func(identities []history.Identity, service manifest.Service) bool {
		return len(identities) == len(service.Instances)
	}))
	require := func(value, limit int) bool {
		isValid = isValid && value >= 0 && value < limit
		return isValid
	}
	requireTargets := func(edges []manifest.Dependency) {
		for _, edge := range edges {
			require(int(edge.Service+1), len(d.Services)+1) // the orchestrator wraps around to 0
		}
	}
	for _, domain := range d.Domains {
		for depth := 0; domain.Parent != region.NoDomain && require(int(domain.Parent), len(d.Domains)) && require(depth, manifest.MaxDomainDepth); depth++ {
			domain = d.Domains[domain.Parent]
		}
	}
	for _, machine := range d.Machines {
		require(int(machine.Domain), len(d.Domains))
	}
	requireTargets(d.OrchestratorDependencies)
	for id := 0; id < len(d.Services) && isValid; id++ {
		instances := d.Services[id].Instances
		requireTargets(d.Services[id].DependsOn)
		for _, instance := range instances {
			require(int(instance.Machine), len(d.Machines))
		}
		for _, ordinal := range d.Ordinals[id] {
			require(int(ordinal), len(instances))
		}
		if id < len(t.Services) {
			earlier := t.Services[id].Instances
			isValid = isValid && len(instances) >= len(earlier) && slices.Equal(instances[:len(earlier)], earlier)
		}
	}
	for _, move := range d.Moves {
		if require(int(move.Service), len(d.Services)) {
			require(int(max(move.Origin, move.Destination)), len(d.Services[move.Service].Instances))
		}
	}
	if !isValid {
		return errDeclaration
	}
	return nil
}

// Renumber returns a table by the instance IDs of next, from one by those of its predecessor.
func Renumber[Row any](rows []Row, previous, next *Topology, added Row) []Row {
	renumbered := slices.Repeat([]Row{added}, len(next.ServiceOf))
	for service := range previous.Services {
		copy(renumbered[next.firstID[service]:], rows[previous.firstID[service]:previous.firstID[service+1]])
	}
	copy(renumbered[next.CountRows():], rows[previous.CountRows():])
	return renumbered
}

// AddDraw adds change to a domain and its ancestors in this version's hierarchy.
func (t *Topology) AddDraw(draws []region.Milliwatts, domain region.DomainID, change region.Milliwatts) {
	for ; domain != region.NoDomain; domain = t.Domains[domain].Parent {
		draws[domain] += change
	}
}
