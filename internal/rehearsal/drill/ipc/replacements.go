package ipc

import (
	"sync/atomic"

	"lumen.example/lumen.git/internal/base/region"
)

// replacementRow belongs to the first replacement that was launched after the preceding row was taken.
type replacementRow struct {
	Instance
	id, host atomic.Uint32
}

func (t *Table) listReplacementRows() []replacementRow {
	return t.replacements[:t.replacementCount.Load()]
}

func (t *Table) findReplacementRow(id region.InstanceID) *replacementRow {
	rows := t.listReplacementRows()
	for index := range rows {
		if rows[index].id.Load() == uint32(id) {
			return &rows[index]
		}
	}
	return nil
}

// GetInstance returns the row of an instance, a preparation or a replacement. One that has never been placed has a row of zeros.
func (t *Table) GetInstance(id region.InstanceID) *Instance {
	if id.IsPreparation() {
		return &t.preparations[id.Original()]
	}
	if !id.IsReplacement() {
		return &t.Instances[id]
	}
	if row := t.findReplacementRow(id); row != nil {
		return &row.Instance
	}
	return &Instance{}
}

// PlaceReplacement must precede each launch, and does nothing for a declared instance.
func (t *Table) PlaceReplacement(id region.InstanceID, service region.ServiceID, host region.MachineID) {
	if !id.IsReplacement() {
		return
	}
	row := t.findReplacementRow(id)
	if row == nil {
		row = &t.replacements[t.replacementCount.Add(1)-1]
		row.StartDuration = t.Services[service].ReplacementDuration
		row.RemainingFailures.Store(t.Services[service].ReplacementFailures)
	}
	row.host.Store(uint32(host))
	row.id.Store(uint32(id))
}

// GetHost returns the machine of a replacement that has been placed.
func (t *Table) GetHost(id region.InstanceID) region.MachineID {
	return region.MachineID(t.findReplacementRow(id).host.Load())
}

// ListReplacements returns those that were last placed on host.
func (t *Table) ListReplacements(host region.MachineID) (ids []region.InstanceID) {
	rows := t.listReplacementRows()
	for index := range rows {
		if id := rows[index].id.Load(); id != 0 && rows[index].host.Load() == uint32(host) {
			ids = append(ids, region.InstanceID(id))
		}
	}
	return ids
}
