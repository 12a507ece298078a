package plan

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// An entry of a manifest continues the first of these instances of its service:
//
//  1. The one with its id.
//  2. One with its machine and port. Entries and instances that have different ids never match.
//  3. The only one that its machine loses, if it is the only one that the machine gains.
//  4. The only one of the service, if it is the only entry.
//
// If a machine loses and gains instances of a service with data in any other way, the manifest is ambiguous.

// matcherCount goroutines share the services. More would compete with the leader's grants.
const matcherCount = 4

// Ambiguity is a machine on which a manifest does not say which of the added placements continue the removed instances.
type Ambiguity struct {
	Removed []region.InstanceID // of the active plan
	Added   []manifest.Instance
	// EndsMove says that Removed has moved instances, and that Added is on a machine that one has left.
	EndsMove bool
}

// ListAmbiguities follows Declare. The plan then has paired them in the order of their indexes, which only a caller that cannot ask may accept.
func (s *Successor) ListAmbiguities() []Ambiguity { return s.ambiguities }

// serviceMatcher matches the entries of one service.
type serviceMatcher struct {
	*Successor
	service       *Service            // of the next plan
	rows          []region.InstanceID // the declared ones first
	members       []member
	isTaken       map[region.InstanceID]bool // by row; true for all the rows of a matched instance
	origins       map[region.InstanceID]region.InstanceID
	renames       map[region.MachineID]region.MachineID
	keepsMoves    bool
	ambiguities   []Ambiguity
	isMatchedByID map[region.InstanceIndex]bool
}

func (s *Successor) matchInstances(declared *Plan, ids idMapping, keepsMoves bool) {
	origins, renames := s.active.indexMoveOrigins(), s.findRenames()
	membersByService, ambiguitiesByService := make([][]member, len(ids.services)), make([][]Ambiguity, len(ids.services))
	matchService := func(i int, service region.ServiceID) {
		entries, rows := declared.Services[i].Instances, s.active.listDeclaredRows(service)
		getPlacement := func(entry region.InstanceID) manifest.Instance {
			return manifest.Instance{Machine: ids.machines[declared.Instances[entry].Machine], Port: declared.Instances[entry].Port}
		}
		if slices.EqualFunc(entries, rows, func(entry, row region.InstanceID) bool {
			return getPlacement(entry) == s.active.GetPlacement(row) && declared.GetManifestID(entry) == s.active.GetManifestID(row)
		}) {
			s.next.Services[service].Instances = rows
			return
		}
		m := &serviceMatcher{
			Successor: s, service: &s.next.Services[service], origins: origins, keepsMoves: keepsMoves,
			isTaken: map[region.InstanceID]bool{}, isMatchedByID: map[region.InstanceIndex]bool{},
		}
		if m.service.Type != manifest.TypeGated { // its supervisor has the data, and knows nothing of the rename
			m.renames = renames
		}
		placements := column.Map(entries, getPlacement)
		m.service.Instances, m.rows = slices.Repeat([]region.InstanceID{noInstance}, len(entries)), s.active.listRows(service)
		if !slices.ContainsFunc(entries, func(entry region.InstanceID) bool { return declared.GetManifestID(entry) != "" }) {
			m.matchUnchanged(placements, rows)
		}
		for index, placement := range placements {
			if m.service.Instances[index] == noInstance {
				m.members = append(m.members, member{
					service: service, index: region.InstanceIndex(index), source: noInstance, placement: placement, origin: placement, id: declared.GetManifestID(entries[index]),
				})
			}
		}
		m.matchIDs(service)
		m.matchPlacements()
		m.matchPortChanges()
		if len(rows) == 1 && len(entries) == 1 {
			m.matchOnlyInstance(rows[0])
		}
		m.keepMoves()
		membersByService[i], ambiguitiesByService[i] = m.members, m.ambiguities
	}
	var matchers sync.WaitGroup
	for first := range matcherCount {
		matchers.Go(func() {
			for i := first; i < len(ids.services); i += matcherCount {
				matchService(i, ids.services[i])
			}
		})
	}
	matchers.Wait()
	s.ambiguities = slices.Concat(ambiguitiesByService...)
	s.assignRows(slices.Concat(membersByService...))
}

// findRenames returns the new ID of each machine that the next plan lacks, if a machine that it adds is renamed from it or has its address.
// A mere successor at the address then has no directory with those UIDs, so taking it for the same host is harmless.
func (s *Successor) findRenames() map[region.MachineID]region.MachineID {
	active, p := s.active, s.next
	added := map[string]region.MachineID{} // by former name or by address
	for id := range region.MachineID(len(p.Machines)) {
		if machine := &p.Machines[id]; !machine.IsRemoved && (!active.HasMachine(id, machine.Name) || active.Machines[id].IsRemoved) {
			added["address "+machine.Address.String()], added["name "+strings.ToLower(p.GetFormerName(id))] = id, id
		}
	}
	renames := map[region.MachineID]region.MachineID{}
	for id := range region.MachineID(len(active.Machines)) {
		if former := &active.Machines[id]; len(added) > 0 && p.Machines[id].IsRemoved {
			if renamed, exists := added["name "+strings.ToLower(former.Name)]; exists {
				renames[id] = renamed
			} else if renamed, exists := added["address "+former.Address.String()]; exists && former.Address.IsValid() && p.GetFormerName(renamed) == "" {
				renames[id] = renamed
			}
		}
	}
	return renames
}

// locate returns the placement of a row under the present name of its machine.
func (m *serviceMatcher) locate(row region.InstanceID) manifest.Instance {
	placement := m.active.GetPlacement(row)
	if renamed, isRenamed := m.renames[placement.Machine]; isRenamed {
		placement.Machine = renamed
	}
	return placement
}

// findLastRow returns the row in which the same instance is or was last declared, or else row.
func (m *serviceMatcher) findLastRow(row region.InstanceID) region.InstanceID {
	if !m.active.identities.isVacated[row] {
		return row
	}
	for _, other := range m.active.ListOtherPlacements(row) {
		if !m.active.identities.isVacated[other] {
			return other
		}
	}
	return row
}

func (m *serviceMatcher) canContinue(entry *member, row region.InstanceID) bool {
	return !m.isTaken[row] && (entry.id == "" || m.active.GetManifestID(m.findLastRow(row)) == "")
}

// setSource lets entry continue the instance of row, or with noInstance none.
func (m *serviceMatcher) setSource(entry *member, row region.InstanceID) {
	for i, source := range []region.InstanceID{entry.source, row} {
		if source == noInstance {
			continue
		}
		m.isTaken[source] = i == 1
		for _, other := range m.active.ListOtherPlacements(source) {
			m.isTaken[other] = i == 1
		}
	}
	entry.source = row
}

// sortByPlacement returns a key for each placement, with its index in the low bits. Integers sort three times as fast as structures.
func sortByPlacement(placements []manifest.Instance) []uint64 {
	keys := make([]uint64, len(placements))
	for index, placement := range placements {
		keys[index] = (uint64(placement.Machine)<<16|uint64(placement.Port))<<indexBits | uint64(index)
	}
	slices.Sort(keys)
	return keys
}

const indexBits = 26

// These do not compile if the limits of a manifest outgrow such a key.
const (
	_ uint64 = manifest.MaxMachines << (16 + indexBits)
	_ uint64 = 1<<indexBits - 2*manifest.MaxInstances
)

// matchUnchanged only saves time (journal/instance-identity.md). It takes out of the other rules each entry and declared row that are
// alone at their placement, if the row has neither an id nor another placement.
func (m *serviceMatcher) matchUnchanged(placements []manifest.Instance, declared []region.InstanceID) {
	entryKeys, rowKeys := sortByPlacement(placements), sortByPlacement(column.Map(declared, m.locate))
	isAlone := func(keys []uint64, i int) bool {
		return (i == 0 || keys[i-1]>>indexBits != keys[i]>>indexBits) && (i+1 == len(keys) || keys[i+1]>>indexBits != keys[i]>>indexBits)
	}
	isMatched := make([]bool, len(m.rows))
	for i, j := 0, 0; i < len(entryKeys) && j < len(rowKeys); {
		order, entryIndex, rowIndex := cmp.Compare(entryKeys[i]>>indexBits, rowKeys[j]>>indexBits), entryKeys[i]%(1<<indexBits), rowKeys[j]%(1<<indexBits)
		if row := declared[rowIndex]; order == 0 && isAlone(entryKeys, i) && isAlone(rowKeys, j) && m.active.GetPlacement(row) == placements[entryIndex] &&
			m.active.GetManifestID(row) == "" && m.active.identities.sharedUIDs[row] == nil {
			m.service.Instances[entryIndex], isMatched[rowIndex] = row, true
		}
		if order <= 0 {
			i++
		} else {
			j++
		}
	}
	m.rows = slices.DeleteFunc(slices.Clone(m.rows), func(row region.InstanceID) bool { return isMatched[m.active.Instances[row].Index] })
}

func (m *serviceMatcher) matchIDs(service region.ServiceID) {
	if !slices.ContainsFunc(m.members, func(entry member) bool { return entry.id != "" }) {
		return
	}
	rowsByID, rowsByUID := map[string]region.InstanceID{}, m.active.indexRowsByUID(service)
	for _, row := range m.rows {
		rowsByID[m.active.GetManifestID(row)] = row
	}
	for _, acceptsUID := range []bool{false, true} {
		for i := range m.members {
			entry := &m.members[i]
			row, isKnown := rowsByID[entry.id]
			if uid, isUID := region.ParseInstanceUID(entry.id); acceptsUID && isUID {
				row, isKnown = rowsByUID[uid]
			}
			if isKnown && entry.id != "" && entry.source == noInstance && !m.isTaken[row] {
				m.setSource(entry, row)
				m.isMatchedByID[entry.index] = true
			}
		}
	}
}

// rankRow orders the rows of one placement. The last rank is a placement that the instance has left, so it is tried after all the others.
func (m *serviceMatcher) rankRow(row region.InstanceID) int {
	last := m.findLastRow(row)
	origin, isMoved := m.origins[last]
	return slices.Index([]bool{
		m.active.IsDeclared(row) && !isMoved && m.service.Type == manifest.TypeGated && m.hasProcess(row), // its own scheduler has chosen which duplicate ends
		m.active.IsDeclared(row) && !isMoved,
		isMoved && row == origin,
		m.active.IsDeclared(row),
		last == row && m.active.Instances[row].Port != 0 && m.hasProcess(row), // no duplicate could start beside it
		last == row && !m.active.identities.isSuperseded[row],
		last == row,
		true,
	}, true)
}

const vacatedRank = 7

// matchPlacements prefers the origin of a move to its destination, unless the manifest declares both.
func (m *serviceMatcher) matchPlacements() {
	ranks, rowsByPlacement := make(map[region.InstanceID]int, len(m.rows)), make(map[manifest.Instance][]region.InstanceID, len(m.rows))
	for _, row := range m.rows {
		ranks[row], rowsByPlacement[m.locate(row)] = m.rankRow(row), append(rowsByPlacement[m.locate(row)], row)
	}
	for _, rows := range rowsByPlacement {
		slices.SortFunc(rows, func(a, b region.InstanceID) int { return cmp.Or(cmp.Compare(ranks[a], ranks[b]), cmp.Compare(a, b)) })
	}
	matchEntries := func(isCandidate func(row region.InstanceID) bool) {
		for _, hasID := range []bool{false, true} {
			for i := range m.members {
				if entry := &m.members[i]; entry.source == noInstance && (entry.id != "") == hasID {
					rows := rowsByPlacement[entry.placement]
					if index := slices.IndexFunc(rows, func(row region.InstanceID) bool { return isCandidate(row) && m.canContinue(entry, row) }); index >= 0 {
						if m.setSource(entry, rows[index]); index == 0 && m.active.IsDeclared(rows[0]) { // so that many duplicates take linear time
							rowsByPlacement[entry.placement] = rows[1:]
						}
					}
				}
			}
		}
	}
	// An instance that has yet to leave its former placement stays there.
	matchEntries(func(row region.InstanceID) bool {
		return ranks[row] == vacatedRank && m.awaitsExit(m.findLastRow(row), row)
	})
	for isComplete := false; !isComplete; {
		matchEntries(func(row region.InstanceID) bool {
			return ranks[row] < vacatedRank && m.active.IsDeclared(m.findLastRow(row))
		})
		isComplete = !m.endOvertakenMove(ranks)
	}
	matchEntries(func(row region.InstanceID) bool { return ranks[row] < vacatedRank })
	matchEntries(func(row region.InstanceID) bool { return m.active.IsDeclared(m.findLastRow(row)) })
	matchEntries(func(region.InstanceID) bool { return true })
	m.orderDuplicates()
}

// endOvertakenMove finds an entry without an instance at the destination of a move whose origin another entry has matched.
// The instance then stays at its destination, and the other entry is matched again.
func (m *serviceMatcher) endOvertakenMove(ranks map[region.InstanceID]int) (isFound bool) {
	if len(m.origins) == 0 {
		return false
	}
	unmatched := map[manifest.Instance]*member{}
	for i := range m.members {
		if entry := &m.members[i]; entry.source == noInstance {
			unmatched[entry.placement] = entry
		}
	}
	for i := range m.members {
		entry := &m.members[i]
		if entry.source == noInstance || m.isMatchedByID[entry.index] || m.active.IsDeclared(entry.source) {
			continue
		}
		origin, destination := entry.source, m.findLastRow(entry.source)
		if other := unmatched[m.locate(destination)]; other != nil && other.source == noInstance && (other.id == "" || m.active.GetManifestID(destination) == "") {
			m.setSource(entry, noInstance)
			m.setSource(other, destination)
			ranks[origin], isFound = vacatedRank, true
		}
	}
	return isFound
}

// orderDuplicates lets the instances of one placement keep their indexes where they can. The others get its entries in the order of their rows.
func (m *serviceMatcher) orderDuplicates() {
	duplicates := map[manifest.Instance][]*member{}
	for i := range m.members {
		if entry := &m.members[i]; entry.id == "" {
			duplicates[entry.placement] = append(duplicates[entry.placement], entry)
		}
	}
	for _, entries := range duplicates {
		if len(entries) == 1 {
			continue
		}
		rows, entriesByIndex := make([]region.InstanceID, len(entries)), map[region.InstanceIndex]*member{}
		for i, entry := range entries {
			rows[i], entry.source, entriesByIndex[entry.index] = entry.source, noInstance, entry
		}
		slices.Sort(rows)
		rows = slices.DeleteFunc(rows, func(row region.InstanceID) bool {
			keepsIndex := m.active.IsDeclared(row) && entriesByIndex[m.active.Instances[row].Index] != nil
			if keepsIndex {
				entriesByIndex[m.active.Instances[row].Index].source = row
			}
			return keepsIndex
		})
		for _, entry := range entries {
			if entry.source == noInstance {
				entry.source, rows = rows[0], rows[1:]
			}
		}
	}
}

func (m *serviceMatcher) matchPortChanges() {
	if !m.service.MayHaveData() {
		return
	}
	removed, added := map[region.MachineID][]region.InstanceID{}, map[region.MachineID][]*member{}
	for i := range m.members {
		// A removed instance that has ended may be meant, or only its port.
		if entry := &m.members[i]; entry.source == noInstance ||
			!m.isMatchedByID[entry.index] && !m.active.IsDeclared(m.findLastRow(entry.source)) && !m.hasProcess(entry.source) {
			added[entry.placement.Machine] = append(added[entry.placement.Machine], entry)
		}
	}
	var moved []region.InstanceID
	for _, row := range m.rows {
		if !m.active.IsDeclared(row) {
			break
		}
		machine := m.locate(row).Machine
		if origin, isMoved := m.origins[row]; isMoved {
			if moved = append(moved, row); len(added[m.locate(origin).Machine]) > 0 && (!m.keepsMoves || m.next.Machines[machine].IsRemoved) {
				machine = m.locate(origin).Machine
			}
		}
		if !m.isTaken[row] && len(added[machine]) > 0 {
			removed[machine] = append(removed[machine], row)
		}
	}
	for _, machine := range slices.Sorted(maps.Keys(removed)) {
		m.pairOnMachine(removed[machine], added[machine])
	}
	// One moved instance may have been paired on the machine that another has left, so the two loops may match different moves.
	abandoned := slices.DeleteFunc(slices.Clone(moved), func(row region.InstanceID) bool { return m.isTaken[row] })
	for i := 0; i < len(moved) && len(abandoned) > 0; i++ {
		for _, entry := range added[m.locate(m.origins[moved[i]]).Machine] {
			if entry.source == noInstance && m.canContinue(entry, abandoned[0]) {
				m.ambiguities = append(m.ambiguities, Ambiguity{abandoned, []manifest.Instance{entry.placement}, true})
			}
		}
	}
}

func (m *serviceMatcher) pairOnMachine(removed []region.InstanceID, added []*member) {
	ambiguity, hasOtherMatch := Ambiguity{}, false
	for _, row := range removed {
		if slices.ContainsFunc(added, func(entry *member) bool { return m.canContinue(entry, row) }) {
			ambiguity.Removed = append(ambiguity.Removed, row)
		}
	}
	added = slices.DeleteFunc(slices.Clone(added), func(entry *member) bool {
		return !slices.ContainsFunc(removed, func(row region.InstanceID) bool { return m.canContinue(entry, row) })
	})
	for _, entry := range added {
		ambiguity.Added, hasOtherMatch = append(ambiguity.Added, entry.placement), hasOtherMatch || entry.source != noInstance
		if index := slices.IndexFunc(removed, func(row region.InstanceID) bool { return m.canContinue(entry, row) }); index >= 0 {
			m.setSource(entry, removed[index])
		}
	}
	if hasOtherMatch || len(ambiguity.Removed) > 1 || len(ambiguity.Added) > 1 {
		m.ambiguities = append(m.ambiguities, ambiguity)
	}
}

func (m *serviceMatcher) matchOnlyInstance(row region.InstanceID) {
	if len(m.members) == 1 && m.service.Type != manifest.TypeGated && m.members[0].source == noInstance && m.canContinue(&m.members[0], row) {
		m.setSource(&m.members[0], row)
	}
}

// keepMoves leaves a moved instance at its destination while the manifest declares its origin.
func (m *serviceMatcher) keepMoves() {
	for i := 0; i < len(m.members) && m.keepsMoves && len(m.origins) > 0; i++ {
		entry := &m.members[i]
		if entry.source == noInstance {
			continue
		}
		row := m.findLastRow(entry.source)
		origin, isMoved := m.origins[row]
		switch destination := m.locate(row); {
		case !isMoved || m.next.Machines[destination.Machine].IsRemoved:
		case m.locate(origin) == entry.placement:
			entry.placement = destination
		case m.isMatchedByID[entry.index] && m.service.MayHaveData() && m.locate(origin).Machine == entry.placement.Machine && destination.Machine != entry.placement.Machine:
			m.ambiguities = append(m.ambiguities, Ambiguity{[]region.InstanceID{row}, []manifest.Instance{entry.placement}, true})
		}
	}
}
