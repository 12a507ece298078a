package scenario

import (
	"fmt"
	"strings"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/manifest/input"
)

// uniqueRows holds the first row of each key of a table, with which later ones must agree.
type uniqueRows[Key, Row comparable] map[Key]numberedRow[Row]

type numberedRow[Row any] struct {
	row  Row
	line int
}

// add reports whether key is new. It reports an error, which quotes keyColumns, if parsed conflicts with an earlier row.
func (u uniqueRows[Key, Row]) add(record input.Record, key Key, parsed Row, keyColumns ...string) bool {
	first, exists := u[key]
	if !exists {
		u[key] = numberedRow[Row]{parsed, record.Position().Line}
	} else if first.row != parsed {
		names := column.Map(keyColumns, func(name string) string { return fmt.Sprintf("%s %q", name, record.Get(name).ParseText()) })
		record.Get(keyColumns[0]).Reportf("duplicate row for %s conflicts with line %d", strings.Join(names, " and "), first.line)
	}
	return !exists
}
