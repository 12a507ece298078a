package plan

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest"
)

// A plan of format version 2 has no UIDs. Its agents name a data directory after a row, and the plan records which rows share one,
// and where the instance of a removed row has gone. This file derives UIDs from those records, and the records from UIDs for as long as
// a node or an agent of an earlier release remains (journal/instance-identity.md).

// legacyRecords are those records. A plan with UIDs keeps only directoryOwners, for the rows from before the UIDs.
type legacyRecords struct {
	directoryOwners map[region.InstanceID]region.InstanceID // the exceptions of GetDirectoryOwner
	// laterRows has, by removed row, the row to which its instance has since moved, or a duplicate that was declared after it.
	laterRows map[region.InstanceID]region.InstanceID
	// hasAllLaterRows is false if laterRows may lack a row that an instance has left.
	hasAllLaterRows bool
	// isTraced says that laterRows is from TraceLaterRows, and so has no duplicate of another instance.
	isTraced bool
}

// GetDirectoryOwner returns the row after which a directory without an identity is named: id, unless it has taken over from
// one of its service and machine with another port in a plan without UIDs.
func (p *Plan) GetDirectoryOwner(id region.InstanceID) region.InstanceID {
	if owner, isInherited := p.legacy.directoryOwners[id]; isInherited {
		return owner
	}
	return id
}

// OwnsUnlabeledDirectory reports whether a directory without an identity that is named after GetDirectoryOwner has the data of a row's UID.
func (p *Plan) OwnsUnlabeledDirectory(id region.InstanceID) bool {
	return p.GetLegacyDirectory(id) != "" || p.getOwnUID(id).Series == 0 && !p.identities.isUnattributed[id]
}

// GetLegacyDirectory returns the name of that directory if it is not named after a row of its machine, as after a rename, and otherwise "".
func (p *Plan) GetLegacyDirectory(id region.InstanceID) string {
	return p.identities.legacyDirectories[id]
}

func (t *identityTable) addAlias(service region.ServiceID, formerOrdinal, ordinal region.InstanceIndex) {
	if t.aliases[service] == nil {
		t.aliases[service] = map[region.InstanceIndex]region.InstanceIndex{}
	}
	t.aliases[service][formerOrdinal] = ordinal
}

// FormatDirectoryName returns the name that agents derive for a row. It needs Instances.
func (p *Plan) FormatDirectoryName(id region.InstanceID) string {
	if name := p.GetLegacyDirectory(id); name != "" {
		return name
	}
	owner := p.GetDirectoryOwner(id)
	row := p.Instances[owner]
	return fmt.Sprintf("%s-%d-%d", strings.ToLower(p.Services[row.Service].Name), row.Port, slices.Index(slices.Sorted(slices.Values(p.listDuplicates(row))), owner))
}

// hasPassedRow reports whether a row of a version without UIDs has since got another directory, and so stands for another instance.
func (p *Plan) hasPassedRow(earlier *Plan, id region.InstanceID) bool {
	owner, formerOwner := p.GetDirectoryOwner(id), earlier.GetDirectoryOwner(id)
	return owner != formerOwner && p.HasSameInstance(earlier, id) && p.getOwnUID(id) == earlier.GetUID(id) &&
		(owner != id || p.HasSameInstance(earlier, formerOwner)) && p.FormatDirectoryName(id) != earlier.FormatDirectoryName(id)
}

// listDirectoryRows returns the rows of machine, at any port, that own the directory without an identity that has name.
func (p *Plan) listDirectoryRows(machine region.MachineID, name string) []region.InstanceID {
	if int(machine) >= len(p.Machines) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.ListHostedInstances(machine)), func(id region.InstanceID) bool {
		return !p.OwnsUnlabeledDirectory(id) || p.FormatDirectoryName(id) != name
	})
}

// WithoutUIDs returns a compiled manifest in format version 2, which a leader of an earlier release reads too.
func (p *Plan) WithoutUIDs() *Plan {
	legacy := *p
	legacy.lacksUIDs = true
	return &legacy
}

// deriveUIDs returns a copy of a plan without UIDs. A declared row has its own, and a removed row that of the instance that had it last.
func (p *Plan) deriveUIDs() *Plan {
	derived := *p
	derived.identities = p.identities.clone()
	t := &derived.identities
	inherit := func(id, source region.InstanceID) {
		if !p.IsDeclared(id) && id != source && p.Instances[id].Service == p.Instances[source].Service {
			t.inherited[id], t.isVacated[id] = p.GetUID(source), true
		}
	}
	for id, later := range p.legacy.laterRows {
		if p.GetPlacement(later) != p.GetPlacement(id) || p.legacy.isTraced {
			inherit(id, later)
		} else if !p.IsDeclared(id) {
			t.isSuperseded[id] = true
		}
	}
	users := map[region.InstanceID][]region.InstanceID{} // by owner
	for _, heir := range slices.Sorted(maps.Keys(p.legacy.directoryOwners)) {
		if owner := p.legacy.directoryOwners[heir]; users[owner] == nil {
			users[owner] = slices.DeleteFunc(slices.Clone(p.ListHostedInstances(p.Instances[owner].Machine)), func(id region.InstanceID) bool { return p.GetDirectoryOwner(id) != owner })
		}
	}
	for _, rows := range users { // the declared row is the first
		for _, id := range rows {
			if p.IsDeclared(rows[0]) {
				inherit(id, rows[0])
			}
		}
	}
	for _, move := range p.Moves {
		inherit(move.Origin, move.Destination)
	}
	for _, rows := range users {
		if slices.ContainsFunc(rows, func(id region.InstanceID) bool { return derived.GetUID(id) != derived.GetUID(rows[0]) }) {
			for _, id := range slices.DeleteFunc(rows, p.IsDeclared) {
				t.isUnattributed[id] = true
			}
		}
	}
	for service := range region.ServiceID(len(p.Services)) {
		for _, id := range p.listRemovedInstances(service) {
			if !p.legacy.hasAllLaterRows && p.Services[service].MayHaveData() && derived.IsFirstPlacement(id) {
				t.isUnattributed[id] = true
			}
		}
	}
	for id, uid := range t.inherited {
		if p.GetService(id).MayHaveData() {
			t.addAlias(p.Instances[id].Service, p.GetOrdinal(id), uid.Ordinal)
		}
	}
	derived.indexUIDs()
	// The third release could pass a row to another instance, and its records then join the rows of both.
	// Two directories that no row has inherited are from the second release, which added one at each return.
	for _, rows := range t.sharedUIDs {
		for _, id := range rows {
			if !p.IsDeclared(id) && slices.ContainsFunc(rows, func(other region.InstanceID) bool {
				owner, otherOwner := p.GetDirectoryOwner(id), p.GetDirectoryOwner(other)
				return p.Instances[other].Machine == p.Instances[id].Machine && owner != otherOwner && (owner != id || otherOwner != other)
			}) {
				t.isUnattributed[id] = true
			}
		}
	}
	derived.deriveRetirements()
	return &derived
}

// deriveRetirements ends deriveUIDs. A service with a row on a removed machine gets none, because that may be a declared host under another name.
func (p *Plan) deriveRetirements() {
	isOnRemovedMachine := func(id region.InstanceID) bool { return p.Machines[p.Instances[id].Machine].IsRemoved }
	for service := range region.ServiceID(len(p.Services)) {
		removed := p.listRemovedInstances(service)
		if !p.Services[service].MayHaveData() || slices.ContainsFunc(removed, isOnRemovedMachine) {
			continue
		}
		for _, id := range removed {
			if !p.identities.isUnattributed[id] && !slices.ContainsFunc(p.ListOtherPlacements(id), p.IsDeclared) {
				p.identities.isRetired[id] = true
			}
		}
	}
}

// KeepLegacyFormat makes the successor of a plan without UIDs one that earlier releases read. It must precede Build.
func (s *Successor) KeepLegacyFormat() { s.keepsLegacyFormat = s.active.lacksUIDs }

// unlabeledDirectory is the directory of an instance of the next plan that neither an identity nor a row on its machine attributes to it.
type unlabeledDirectory struct {
	service region.ServiceID
	index   region.InstanceIndex
	name    string
	// isOrigin is set for the directory at the origin of the instance's move, which only a plan without UIDs needs.
	isOrigin bool
}

// assignLegacyDirectories follows markRemovedRows.
func (s *Successor) assignLegacyDirectories() error {
	active, p := s.active, s.next
	if s.restoreError != nil {
		return s.restoreError
	}
	if s.keepsLegacyFormat {
		for _, id := range ListAddedInstances(active, p) {
			if err := s.assignLegacyOwner(id); err != nil {
				return err
			}
		}
	}
	for _, continuation := range ListContinuations(active, p) {
		from, to := p.Instances[continuation.Origin], p.Instances[continuation.Destination]
		isRename := from.Machine != to.Machine && p.IsSameHost(from.Machine, to.Machine)
		if isRename && active.OwnsUnlabeledDirectory(continuation.Origin) && p.Services[to.Service].MayHaveData() {
			s.unlabeledDirectories = append(s.unlabeledDirectories, unlabeledDirectory{to.Service, to.Index, active.FormatDirectoryName(continuation.Origin), false})
		}
	}
	origins := p.indexMoveOrigins()
	for _, directory := range s.unlabeledDirectories {
		id := p.Services[directory.service].Instances[directory.index]
		row := id
		if directory.isOrigin {
			row = origins[id]
		}
		if s.keepsLegacyFormat && directory.name != p.FormatDirectoryName(row) {
			return fmt.Errorf("%s would lose its data directory %s; %s", p.FormatInstance(id), directory.name, LegacyFormatAdvice)
		}
		p.identities.legacyDirectories[row] = directory.name
	}
	if s.keepsLegacyFormat {
		s.assignLaterRows()
		p.identities, p.lacksUIDs = identityTable{}, true
	}
	return nil
}

// LegacyFormatAdvice ends the refusal of a change that needs UIDs.
const LegacyFormatAdvice = "first upgrade every ledger node and agent"

// assignLegacyOwner gives an added row the directory that its instance has on that machine.
func (s *Successor) assignLegacyOwner(id region.InstanceID) error {
	active, p := s.active, s.next
	row, isNewRow := p.Instances[id], !p.HasSameInstance(active, id)
	if p.GetService(id).Type == manifest.TypeGated {
		return nil
	}
	for _, other := range p.ListOtherPlacements(id) {
		if p.Instances[other].Machine == row.Machine && p.HasSameInstance(active, other) && (active.IsDeclared(other) || isNewRow && !p.identities.isUnattributed[other]) {
			if p.legacy.directoryOwners[id], isNewRow = p.GetDirectoryOwner(other), false; p.legacy.directoryOwners[id] == id {
				delete(p.legacy.directoryOwners, id)
			}
		}
	}
	for _, sibling := range p.ListLocalInstances(row.Machine, row.Service) {
		if sibling != id && p.GetDirectoryOwner(sibling) == p.GetDirectoryOwner(id) {
			return fmt.Errorf("%s would share the data directory of %s; %s", p.FormatInstance(id), p.FormatInstance(sibling), LegacyFormatAdvice)
		}
	}
	isContinued := slices.ContainsFunc(p.ListOtherPlacements(id), active.IsDeclared)
	if p.GetService(id).MayHaveData() && isContinued && (p.identities.isUnattributed[id] || isNewRow && s.mayLackDirectoryRecords(row)) {
		s.unrecordedDirectories = append(s.unrecordedDirectories, fmt.Sprintf("%s gets %s on %s", p.FormatInstance(id), p.FormatDirectoryName(id), p.Machines[row.Machine].Name))
	}
	return nil
}

// mayLackDirectoryRecords reports whether the machine of row may have data of its service that no row of that machine accounts for.
// A removed machine may be that host under another name and address.
func (s *Successor) mayLackDirectoryRecords(row Instance) bool {
	active := s.active
	return int(row.Service) < len(active.Services) && (active.Services[row.Service].ReclaimedCount > 0 ||
		slices.ContainsFunc(active.listRemovedInstances(row.Service), func(id region.InstanceID) bool {
			machine := active.Instances[id].Machine
			return machine == row.Machine && active.identities.isUnattributed[id] || machine != row.Machine && (s.next.Machines[machine].IsRemoved || s.next.IsSameHost(machine, row.Machine))
		}))
}

// ListUnrecordedDirectories follows Build. It describes the instances at another placement that may get the data of another, or miss their own,
// because the plan stays without UIDs.
func (s *Successor) ListUnrecordedDirectories() []string { return s.unrecordedDirectories }

func (s *Successor) assignLaterRows() {
	p := s.next
	p.legacy.laterRows = map[region.InstanceID]region.InstanceID{}
	assignRow := func(id region.InstanceID, candidates []region.InstanceID, isEarlier map[region.InstanceID]bool) {
		if index := slices.IndexFunc(candidates, func(other region.InstanceID) bool { return !isEarlier[other] }); index >= 0 {
			p.legacy.laterRows[id] = candidates[index]
		}
	}
	for id := range p.identities.isSuperseded {
		assignRow(id, p.listDuplicates(p.Instances[id]), p.identities.isSuperseded)
	}
	for id := range p.identities.isVacated {
		assignRow(id, p.ListOtherPlacements(id), p.identities.isVacated)
	}
	p.legacy.hasAllLaterRows = s.active.legacy.hasAllLaterRows || len(s.active.identities.isUnattributed) == 0
}

// carryDirectoryOwners keeps the pairs of which no row is reused. It records the name of each directory that a reuse would change, as its owner or a lower duplicate.
func (s *Successor) carryDirectoryOwners() {
	owners := cloneMap(s.active.legacy.directoryOwners)
	isReused := func(id region.InstanceID) bool { return s.active.Instances[id].Machine != s.next.Instances[id].Machine }
	maps.DeleteFunc(owners, func(heir, owner region.InstanceID) bool { return isReused(heir) || isReused(owner) })
	s.next.legacy.directoryOwners = owners
	for _, reused := range s.addedRows {
		if int(reused) >= len(s.active.Instances) || !s.active.GetService(reused).MayHaveData() {
			continue
		}
		row := s.active.Instances[reused]
		for _, id := range s.active.ListHostedInstances(row.Machine)[len(s.active.Machines[row.Machine].Instances):] {
			if s.active.Instances[id].Service != row.Service || isReused(id) || !s.active.OwnsUnlabeledDirectory(id) {
				continue
			}
			if name := s.active.FormatDirectoryName(id); name != s.next.FormatDirectoryName(id) {
				s.next.identities.legacyDirectories[id] = name
			}
		}
	}
}

func (r *legacyRecords) encode(message *lumenpb.EncodedPlan) {
	message.DirectoryHeirs, message.DirectoryOwners = encodeRowPairs(r.directoryOwners)
	message.FormerRows, message.LaterRows = encodeRowPairs(r.laterRows)
	message.HasLaterRows = r.laterRows != nil
	message.HasUntracedRows = message.HasLaterRows && !r.hasAllLaterRows
}

func (p *Plan) decodeLegacyRecords(message *lumenpb.EncodedPlan) error {
	var ownersErr, laterRowsErr error
	if len(message.GetDirectoryHeirs()) > 0 {
		p.legacy.directoryOwners, ownersErr = p.decodeRowPairs("inherited directories", message.GetDirectoryHeirs(), message.GetDirectoryOwners())
	}
	if message.GetHasLaterRows() || len(message.GetFormerRows()) > 0 {
		p.legacy.laterRows, laterRowsErr = p.decodeRowPairs("former rows", message.GetFormerRows(), message.GetLaterRows())
	}
	p.legacy.hasAllLaterRows = message.GetHasLaterRows() && !message.GetHasUntracedRows()
	return cmp.Or(ownersErr, laterRowsErr)
}

func encodeRowPairs(pairs map[region.InstanceID]region.InstanceID) (keys, values []uint32) {
	keys = listSortedKeys(pairs)
	return keys, column.Map(keys, func(id uint32) uint32 { return uint32(pairs[region.InstanceID(id)]) })
}

func (p *Plan) decodeRowPairs(description string, keys, values []uint32) (map[region.InstanceID]region.InstanceID, error) {
	if len(keys) != len(values) || !column.AreBelow(slices.Concat(keys, values), p.CountInstances()) {
		return nil, fmt.Errorf("the %d %s are not pairs among the %d instances", len(keys), description, p.CountInstances())
	}
	pairs := make(map[region.InstanceID]region.InstanceID, len(keys))
	for i, id := range keys {
		pairs[region.InstanceID(id)] = region.InstanceID(values[i])
	}
	return pairs, nil
}
