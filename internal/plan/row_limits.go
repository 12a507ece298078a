package plan

import (
	"fmt"

	"lumen.example/lumen.git/internal/manifest"
)

// RowLimitAdvice says how to stay below the limits.
const RowLimitAdvice = "remove and add in separate changes, so that the added take the rows of the removed"

// CountRemovedInstances returns the number of instance rows that no declared instance has.
func (p *Plan) CountRemovedInstances() (count int) {
	for id := range p.Services {
		count += int(p.Services[id].RemovedCount)
	}
	return count
}

// ListTablesAbove describes each table whose rows, removed ones included, exceed a ratio of the limit of a manifest.
func (p *Plan) ListTablesAbove(ratio float64) (descriptions []string) {
	for _, table := range []struct {
		name            string
		rowCount, limit int
	}{
		{"instances", p.CountInstances(), manifest.MaxInstances}, {"machines", len(p.Machines), manifest.MaxMachines},
		{"services", len(p.Services), manifest.MaxServices}, {"domains", len(p.Domains), manifest.MaxDomains},
	} {
		if float64(table.rowCount) > ratio*float64(table.limit) {
			descriptions = append(descriptions, fmt.Sprintf("%d %s, of at most %d", table.rowCount, table.name, table.limit))
		}
	}
	return descriptions
}
