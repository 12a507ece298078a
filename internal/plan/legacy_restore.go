package plan

import (
	"fmt"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
)

// This file finds the instances of a version without UIDs, for a rollback to it.

// checkRestoredDirectory takes a declared row of earlier.
func (s *Successor) checkRestoredDirectory(earlier *Plan, id region.InstanceID) {
	if !earlier.HasUIDs() && earlier.GetService(id).MayHaveData() && s.active.hasPassedRow(earlier, id) {
		s.restoreError = fmt.Errorf("%s had the data directory %s in that version, but an earlier release has since given its placement %s; "+
			"use lumen apply and lumen move instead", earlier.FormatInstance(id), earlier.FormatDirectoryName(id), s.active.FormatDirectoryName(id))
	}
}

// restoreReusedRow takes an instance of earlier whose row an earlier release has reused. A second UID would separate it from its directories on other machines.
func (s *Successor) restoreReusedRow(
	earlier *Plan, id region.InstanceID, m *member, tracedUIDs []region.InstanceUID, rowsByUID map[region.InstanceUID]region.InstanceID, isTaken map[region.InstanceUID]bool,
) {
	s.unlabeledDirectories = append(s.unlabeledDirectories, unlabeledDirectory{m.service, m.index, earlier.FormatDirectoryName(id), false})
	uid := *m.restoredUID
	if declared := s.active.listDeclaredRows(m.service); tracedUIDs != nil {
		uid = tracedUIDs[id]
	} else if len(earlier.GetService(id).Instances) == 1 && len(declared) == 1 {
		uid = s.active.GetUID(declared[0])
	}
	if isTaken[uid] {
		return
	}
	m.restoredUID, isTaken[uid] = new(uid), true
	if source, isKnown := rowsByUID[uid]; isKnown {
		m.source = source
	}
}

// listRestoredUIDs returns the UID of each of rows. In a plan without UIDs, that is the one which the row's instance got later.
func (s *Successor) listRestoredUIDs(earlier *Plan, rows []region.InstanceID, members []member) []region.InstanceUID {
	uids := column.Map(rows, earlier.GetUID)
	if earlier.HasUIDs() || len(rows) == 0 || s.active.identities.aliases[members[0].service] == nil {
		return uids
	}
	aliases, isTaken := s.active.identities.aliases[members[0].service], map[region.InstanceIndex]bool{}
	for _, uid := range uids {
		_, isAlias := aliases[uid.Ordinal]
		isTaken[uid.Ordinal] = !isAlias
	}
	for i, uid := range uids { // two rows that have had one directory in turn have one alias
		if ordinal, isAlias := aliases[uid.Ordinal]; isAlias && !isTaken[ordinal] {
			uids[i].Ordinal, isTaken[ordinal] = ordinal, true
		}
	}
	return uids
}
