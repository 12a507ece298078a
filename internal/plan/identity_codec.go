package plan

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
)

func (t *identityTable) encode(message *lumenpb.EncodedPlan) {
	choices := make(map[region.InstanceID]region.DirectoryChoice, len(t.choices))
	for id, decision := range t.choices {
		choices[id] = decision.Choice
	}
	rows, series, aliases := &lumenpb.PlanIdentities{
		InheritingRows: listSortedKeys(t.inherited), VacatedRows: listSortedKeys(t.isVacated),
		SupersededRows: listSortedKeys(t.isSuperseded), UnattributedRows: listSortedKeys(t.isUnattributed),
		RetiredRows: listSortedKeys(t.isRetired), RestoredRows: listSortedKeys(t.isRestored),
		LegacyDirectories: encodeNames(t.legacyDirectories), DirectoryChoices: encodeNames(choices), FormerMachineNames: encodeNames(t.formerNames),
	}, &lumenpb.PlanUIDSeries{}, &lumenpb.PlanUIDAliases{}
	for _, row := range rows.InheritingRows {
		uid := t.inherited[region.InstanceID(row)]
		rows.InheritedSeries, rows.InheritedOrdinals = append(rows.InheritedSeries, uint32(uid.Series)), append(rows.InheritedOrdinals, uint32(uid.Ordinal))
	}
	for _, row := range rows.DirectoryChoices.GetRows() {
		rows.ChoiceGenerations = append(rows.ChoiceGenerations, uint32(t.choices[region.InstanceID(row)].Generation))
	}
	for _, service := range listSortedKeys(t.series) {
		for _, entry := range t.series[region.ServiceID(service)] {
			series.Services, series.Series = append(series.Services, service), append(series.Series, uint32(entry.series))
			series.FirstOrdinals = append(series.FirstOrdinals, uint32(entry.firstOrdinal))
		}
	}
	for _, service := range listSortedKeys(t.aliases) {
		ordinals := t.aliases[region.ServiceID(service)]
		for _, former := range listSortedKeys(ordinals) {
			aliases.Services, aliases.FormerOrdinals = append(aliases.Services, service), append(aliases.FormerOrdinals, former)
			aliases.Ordinals = append(aliases.Ordinals, uint32(ordinals[region.InstanceIndex(former)]))
		}
	}
	message.Identities, message.UidSeries, message.UidAliases, message.InstanceIds = rows, series, aliases, encodeNames(t.ids)
}

func listSortedKeys[Key ~uint32, Value any](values map[Key]Value) []uint32 {
	return column.Convert[uint32](slices.Sorted(maps.Keys(values)))
}

func encodeNames[Key ~uint32, Name ~string](names map[Key]Name) *lumenpb.PlanNames {
	if len(names) == 0 {
		return nil
	}
	rows := listSortedKeys(names)
	return &lumenpb.PlanNames{Rows: rows, Names: encodeStrings(rows, func(row *uint32) string { return string(names[Key(*row)]) })}
}

// decodeIdentities keeps only what the agent of machine needs, unless that is nil.
func (p *Plan) decodeIdentities(message *lumenpb.EncodedPlan, machine *region.MachineID) error {
	rows, series, aliases := message.Identities, cmp.Or(message.UidSeries, &lumenpb.PlanUIDSeries{}), message.UidAliases
	if p.lacksUIDs = rows == nil; p.lacksUIDs {
		return nil
	}
	if machine != nil || aliases == nil {
		aliases = &lumenpb.PlanUIDAliases{}
	}
	p.identities = p.identities.clone()
	t, rowCount, choices := &p.identities, p.CountInstances(), map[region.InstanceID]region.DirectoryChoice{}
	isKept := func(id region.InstanceID) bool { return machine == nil || p.IsPlacedOn(id, *machine) }
	if err := errors.Join(
		checkColumnLengths("UID series", len(series.Services), len(series.FirstOrdinals), len(series.Series)),
		checkColumnLengths("UID aliases", len(aliases.Services), len(aliases.FormerOrdinals), len(aliases.Ordinals)),
		checkColumnLengths("inherited UIDs", len(rows.InheritingRows), len(rows.InheritedSeries), len(rows.InheritedOrdinals)),
		checkColumnLengths("directory choices", len(rows.DirectoryChoices.GetRows()), len(rows.ChoiceGenerations)),
		decodeNames(t.ids, message.InstanceIds, rowCount, isKept), decodeNames(choices, rows.DirectoryChoices, rowCount, isKept),
		decodeNames(t.legacyDirectories, rows.LegacyDirectories, rowCount, isKept),
		decodeNames(t.formerNames, rows.FormerMachineNames, len(p.Machines), func(region.MachineID) bool { return true }),
	); err != nil {
		return err
	}
	if !column.AreBelow(slices.Concat(series.Services, aliases.Services), len(p.Services)) ||
		!column.AreBelow(slices.Concat(rows.InheritingRows, rows.VacatedRows, rows.SupersededRows, rows.UnattributedRows, rows.RetiredRows, rows.RestoredRows), rowCount) {
		return fmt.Errorf("a UID is not of the %d services and %d instances", len(p.Services), rowCount)
	}
	if !slices.IsSorted(rows.InheritingRows) {
		return errors.New("the inherited UIDs are not in the order of their rows")
	}
	for _, name := range t.legacyDirectories {
		if name == "" || strings.ContainsRune(name, '/') || strings.HasPrefix(name, ".") {
			return fmt.Errorf("%.80q is not the name of a data directory", name)
		}
	}
	for i, id := range column.Convert[region.InstanceID](rows.DirectoryChoices.GetRows()) {
		if choice, isKept := choices[id]; isKept {
			t.choices[id] = region.DirectoryDecision{Choice: choice, Generation: region.Generation(rows.ChoiceGenerations[i])}
		}
	}
	for i, service := range column.Convert[region.ServiceID](series.Services) {
		t.series[service] = append(t.series[service], uidSeries{region.InstanceIndex(series.FirstOrdinals[i]), region.Generation(series.Series[i])})
	}
	for i, service := range aliases.Services {
		t.addAlias(region.ServiceID(service), region.InstanceIndex(aliases.FormerOrdinals[i]), region.InstanceIndex(aliases.Ordinals[i]))
	}
	if machine != nil {
		t.sortedInherited = make([]inheritedUID, 0, len(rows.InheritingRows))
	}
	for i, row := range column.Convert[region.InstanceID](rows.InheritingRows) {
		if uid := (region.InstanceUID{Series: region.Generation(rows.InheritedSeries[i]), Ordinal: region.InstanceIndex(rows.InheritedOrdinals[i])}); machine != nil {
			t.sortedInherited = append(t.sortedInherited, inheritedUID{row, uid})
		} else {
			t.inherited[row] = uid
		}
	}
	for flags, ids := range map[*map[region.InstanceID]bool][]uint32{
		&t.isVacated: rows.VacatedRows, &t.isSuperseded: rows.SupersededRows, &t.isUnattributed: rows.UnattributedRows,
		&t.isRetired: rows.RetiredRows, &t.isRestored: rows.RestoredRows,
	} {
		for _, id := range column.Convert[region.InstanceID](ids) {
			if isKept(id) {
				(*flags)[id] = true
			}
		}
	}
	return nil
}

func decodeNames[Key ~uint32, Name ~string](decoded map[Key]Name, message *lumenpb.PlanNames, rowCount int, isKept func(Key) bool) error {
	names, err := decodeStrings(message.GetNames())
	if err = errors.Join(err, checkColumnLengths("names", len(names), len(message.GetRows()))); err != nil {
		return err
	}
	if !column.AreBelow(message.GetRows(), rowCount) {
		return fmt.Errorf("a named row is not among the %d rows of its table", rowCount)
	}
	for i, row := range message.GetRows() {
		if isKept(Key(row)) {
			decoded[Key(row)] = Name([]byte(names[i])) // a copy, which lets an agent release the others
		}
	}
	return nil
}
