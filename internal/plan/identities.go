package plan

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
)

// Invariant: each row has a UID, which never changes. The rows with one UID are the placements of one instance, and at most one of
// them is declared. An added row either continues an instance, or gets a UID that the cluster has never issued.

// identityTable holds the exceptions to the rule that the UID of a row is its ordinal in series 0.
type identityTable struct {
	series    map[region.ServiceID][]uidSeries // ascending
	inherited map[region.InstanceID]region.InstanceUID
	// sortedInherited replaces inherited in an agent's plan, in less than half the memory.
	sortedInherited []inheritedUID
	// These mark the removed rows after which another has had their UID, or their placement.
	isVacated, isSuperseded map[region.InstanceID]bool
	isRetired, isRestored   map[region.InstanceID]bool   // see IsRetired and IsRestored
	ids                     map[region.InstanceID]string // of the last row of each instance that has one
	choices                 map[region.InstanceID]region.DirectoryDecision
	formerNames             map[region.MachineID]string

	// The next three are for the rows and the directories from before the UIDs.
	isUnattributed    map[region.InstanceID]bool   // its directory may have the data of another instance
	legacyDirectories map[region.InstanceID]string // the directory of its instance, if that is not named after it
	// aliases has, by the ordinal of a row that had passed on its instance, the ordinal of that instance's UID. Its inner maps are shared between plans.
	aliases map[region.ServiceID]map[region.InstanceIndex]region.InstanceIndex

	sharedUIDs map[region.InstanceID][]region.InstanceID // derived, by row: all the rows of its UID, if that has several; nil in an agent's plan
}

// uidSeries covers the ordinals of a service from firstOrdinal up to the next series.
type uidSeries struct {
	firstOrdinal region.InstanceIndex
	series       region.Generation
}

type inheritedUID struct {
	row region.InstanceID
	uid region.InstanceUID
}

func (t *identityTable) findInherited(id region.InstanceID) (uid region.InstanceUID, isInherited bool) {
	if i, isFound := slices.BinarySearchFunc(t.sortedInherited, id, func(entry inheritedUID, id region.InstanceID) int { return cmp.Compare(entry.row, id) }); isFound {
		return t.sortedInherited[i].uid, true
	}
	uid, isInherited = t.inherited[id]
	return uid, isInherited
}

func cloneMap[Key comparable, Value any](source map[Key]Value) map[Key]Value {
	clone := make(map[Key]Value, len(source))
	maps.Copy(clone, source)
	return clone
}

func (t *identityTable) clone() identityTable {
	return identityTable{
		series: cloneMap(t.series), inherited: cloneMap(t.inherited), isSuperseded: cloneMap(t.isSuperseded), isUnattributed: cloneMap(t.isUnattributed),
		ids: cloneMap(t.ids), choices: cloneMap(t.choices), formerNames: cloneMap(t.formerNames),
		legacyDirectories: cloneMap(t.legacyDirectories), aliases: cloneMap(t.aliases), isVacated: cloneMap(t.isVacated), isRetired: cloneMap(t.isRetired),
		isRestored: cloneMap(t.isRestored),
	}
}

func (t *identityTable) deleteRow(id region.InstanceID) {
	delete(t.inherited, id)
	delete(t.isVacated, id)
	delete(t.isSuperseded, id)
	delete(t.isRetired, id)
	delete(t.isRestored, id)
	delete(t.isUnattributed, id)
	delete(t.legacyDirectories, id)
	delete(t.ids, id)
	delete(t.choices, id)
}

// HasUIDs is false for a plan of format version 2 or lower. GetUID then returns what the row would get, which a later plan may not keep.
func (p *Plan) HasUIDs() bool { return !p.lacksUIDs }

// GetUID returns the UID of an instance, or of the original of a replacement or a preparation.
func (p *Plan) GetUID(id region.InstanceID) region.InstanceUID {
	id = id.Original()
	if uid, isInherited := p.identities.findInherited(id); isInherited {
		return uid
	}
	return p.getOwnUID(id)
}

// getOwnUID returns the UID that a row has unless it inherits one.
func (p *Plan) getOwnUID(id region.InstanceID) region.InstanceUID {
	service := p.GetServiceID(id)
	if p.compact == nil {
		return p.buildUID(service, p.GetOrdinal(id))
	}
	return p.buildUID(service, p.buildOrdinalLookup(service)(id))
}

func (p *Plan) buildUID(service region.ServiceID, ordinal region.InstanceIndex) region.InstanceUID {
	uid := region.InstanceUID{Ordinal: ordinal}
	for _, entry := range p.identities.series[service] {
		if entry.firstOrdinal <= ordinal {
			uid.Series = entry.series
		}
	}
	return uid
}

// IsFirstPlacement reports whether the UID of a row was issued for it.
func (p *Plan) IsFirstPlacement(id region.InstanceID) bool {
	_, isInherited := p.identities.findInherited(id)
	return !isInherited
}

// HasIssuedUID reports whether this plan or a predecessor has issued uid. That is false after lumen recover for the UIDs of lost
// versions, and for those that a service had before it lost its row.
func (p *Plan) HasIssuedUID(service region.ServiceID, uid region.InstanceUID) bool {
	return int(uid.Ordinal) < p.CountOrdinals(service) && p.buildUID(service, uid.Ordinal) == uid
}

// FindDeclaredUID returns the declared instance of service that has uid. It visits all of them.
func (p *Plan) FindDeclaredUID(service region.ServiceID, uid region.InstanceUID) (id region.InstanceID, isDeclared bool) {
	getOrdinal := p.buildOrdinalLookup(service)
	for index := range region.InstanceIndex(p.CountServiceInstances(service)) {
		id := p.GetInstanceID(service, index)
		if inherited, isInherited := p.identities.findInherited(id); isInherited && inherited == uid || !isInherited && p.buildUID(service, getOrdinal(id)) == uid {
			return id, true
		}
	}
	return 0, false
}

// IsRetired reports whether a change has ended the instance of a row. It has not if it also removes the machine, which may return under
// another name, or restores a UID of the service that was not retired, which may be the same instance.
func (p *Plan) IsRetired(id region.InstanceID) bool { return p.identities.isRetired[id] }

// IsRestored reports whether an instance with data has ever returned from a removal that was not known to be a retirement.
// It may have had a later UID meanwhile.
func (p *Plan) IsRestored(id region.InstanceID) bool { return p.identities.isRestored[id] }

// GetManifestID returns the id that the manifest gives to an instance, or "". An agent's plan has only those of its machine.
func (p *Plan) GetManifestID(id region.InstanceID) string { return p.identities.ids[id] }

// FormatManifestID returns an id with which a manifest can refer to an instance.
func (p *Plan) FormatManifestID(id region.InstanceID) string {
	return cmp.Or(p.GetManifestID(id), p.GetUID(id).String())
}

// GetDirectoryDecision returns what lumen move has decided for a declared instance.
func (p *Plan) GetDirectoryDecision(id region.InstanceID) region.DirectoryDecision {
	return p.identities.choices[id]
}

// GetFormerName returns the renamed_from of a machine, or "".
func (p *Plan) GetFormerName(machine region.MachineID) string {
	return p.identities.formerNames[machine]
}

// NeedsUIDs reports whether a compiled manifest has an id, a renamed_from or a max_dependent_load, which an earlier build would ignore.
func (p *Plan) NeedsUIDs() bool {
	return len(p.identities.ids)+len(p.identities.formerNames) > 0 || slices.ContainsFunc(p.Services, func(service Service) bool { return service.MaxDependentLoad > 0 })
}

// IsSameHost reports whether two machines have one address, or one is renamed from the other.
func (p *Plan) IsSameHost(a, b region.MachineID) bool {
	return a == b || p.Machines[a].Address == p.Machines[b].Address ||
		strings.EqualFold(p.GetFormerName(a), p.Machines[b].Name) || strings.EqualFold(p.GetFormerName(b), p.Machines[a].Name)
}

// ListOtherPlacements returns the other rows with the UID of id, in the order of their indexes. It needs Instances.
func (p *Plan) ListOtherPlacements(id region.InstanceID) []region.InstanceID {
	return slices.DeleteFunc(slices.Clone(p.identities.sharedUIDs[id]), func(row region.InstanceID) bool { return row == id })
}

// ListContinuations pairs each instance that next removes from active with the added one that has its UID.
func ListContinuations(active, next *Plan) (continuations []Move) {
	for _, id := range ListAddedInstances(active, next) {
		for _, other := range next.ListOtherPlacements(id) {
			if active.IsDeclared(other) {
				continuations = append(continuations, Move{other, id})
			}
		}
	}
	return continuations
}

// FindFormerRow returns the row of active in which the instance that next adds as id was last declared, or else id.
func FindFormerRow(active, next *Plan, id region.InstanceID) region.InstanceID {
	for _, other := range next.ListOtherPlacements(id) {
		if active.IsDeclared(other) || active.HasUIDs() && next.HasSameInstance(active, other) && !active.identities.isVacated[other] {
			return other
		}
	}
	return id
}

// indexUIDs needs the ordinals and each Service.Instances.
func (p *Plan) indexUIDs() {
	t := &p.identities
	if p.compact != nil || len(t.inherited) == 0 {
		return
	}
	rowsByUID := map[region.ServiceID]map[region.InstanceUID][]region.InstanceID{} // only the inherited UIDs
	for id, uid := range t.inherited {
		service := p.Instances[id].Service
		if rowsByUID[service] == nil {
			rowsByUID[service] = map[region.InstanceUID][]region.InstanceID{}
		}
		rowsByUID[service][uid] = nil
	}
	t.sharedUIDs = map[region.InstanceID][]region.InstanceID{}
	for service, groups := range rowsByUID {
		for _, id := range p.ListServiceInstances(service) {
			uid := p.GetUID(id)
			if rows, isInherited := groups[uid]; isInherited {
				groups[uid] = append(rows, id)
			}
		}
		for _, rows := range groups {
			for i := 0; i < len(rows) && len(rows) > 1; i++ {
				t.sharedUIDs[rows[i]] = rows
			}
		}
	}
}

// checkUIDsUnique follows indexUIDs.
func (p *Plan) checkUIDsUnique() error {
	for id, rows := range p.identities.sharedUIDs {
		if p.IsDeclared(rows[1]) { // the declared rows are the first
			return fmt.Errorf("service %q declares UID %s twice", p.GetService(id).Name, p.GetUID(id))
		}
	}
	return nil
}

// assignSeries begins a series wherever the next ordinals could repeat a UID: for a service with a new row, and at the first
// addition of an epoch. Series 0 ends with the first plan, so it also marks the rows that may precede the UIDs.
func (s *Successor) assignSeries() {
	active, table, series := s.active, s.next.identities.series, s.next.BaseGeneration+1
	for service := range region.ServiceID(len(s.next.Services)) {
		if !active.HasService(service, s.next.Services[service].Name) {
			table[service] = []uidSeries{{0, series}}
			delete(s.next.identities.aliases, service)
		}
	}
	for _, id := range s.addedRows {
		service := s.next.Instances[id].Service
		if entries := table[service]; len(entries) == 0 || entries[len(entries)-1].series.Epoch() < series.Epoch() {
			table[service] = append(slices.Clip(entries), uidSeries{region.InstanceIndex(active.CountOrdinals(service)), series})
		}
	}
}

// markRemovedRows needs the derived fields of the next plan. A manifest prefers the rows of a placement that are not superseded.
func (s *Successor) markRemovedRows() {
	active, p := s.active, s.next
	t, restoresUID := &p.identities, map[region.ServiceID]bool{}
	for _, id := range ListAddedInstances(active, p) {
		others := p.ListOtherPlacements(id)
		isNew := p.IsFirstPlacement(id) && !p.HasSameInstance(active, id)
		continuesUnrestored := slices.ContainsFunc(append(others, id), func(row region.InstanceID) bool {
			return (active.IsDeclared(row) || t.isRetired[row]) && !active.IsRestored(row)
		})
		if !isNew && !continuesUnrestored && p.GetService(id).MayHaveData() {
			t.isRestored[id] = true
		}
		if !isNew && !t.isRetired[id] && !slices.ContainsFunc(others, active.IsDeclared) {
			restoresUID[p.Instances[id].Service] = true
		}
		delete(t.isSuperseded, id)
		delete(t.isVacated, id)
		delete(t.isRetired, id)
		for _, other := range others {
			t.isVacated[other] = true
			delete(t.isRetired, other)
			delete(t.ids, other)
		}
	}
	for _, removed := range ListAddedInstances(p, active) {
		delete(t.choices, removed)
		delete(t.isRestored, removed)
		row := p.Instances[removed]
		if !p.Services[row.Service].MayHaveData() {
			continue
		}
		if !t.isVacated[removed] && !restoresUID[row.Service] && !p.Machines[row.Machine].IsRemoved {
			for _, id := range append(p.ListOtherPlacements(removed), removed) {
				if t.isRetired[id] = true; active.IsRestored(removed) {
					t.isRestored[id] = true
				}
			}
		}
		for _, id := range active.listDuplicates(row) {
			if !active.IsDeclared(id) && !p.IsDeclared(id) && p.HasSameInstance(active, id) {
				t.isSuperseded[id] = true
			}
		}
	}
}
