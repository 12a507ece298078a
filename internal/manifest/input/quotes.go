package input

import (
	"bytes"
	"slices"
	"strings"
)

// splitWithLiteralQuotes returns the cells of a row with a quote inside an unquoted cell, such as
// 19" rack. It returns nil if a quoted cell of the row is malformed too.
func splitWithLiteralQuotes(row []byte, delimiter rune) []string {
	reader := newCSVReader(append(slices.Clip(bytes.TrimRight(row, "\r\n")), '\n'), delimiter)
	reader.LazyQuotes = true
	cells, err := reader.Read()
	if err != nil || strings.HasSuffix(cells[len(cells)-1], "\n") { // an unclosed quote takes the line break
		return nil
	}
	return cells
}

// hasSeveralRows reports whether two lines of one CSV record each look like a row. Two stray quotes,
// such as ditto marks, make valid CSV in which one cell contains all the rows between them.
func (h tableHeader) hasSeveralRows(record []byte) bool {
	record = bytes.TrimSpace(record)
	if bytes.IndexByte(record, '\n') < 0 {
		return false
	}
	rowCount := 0
	for line := range bytes.Lines(record) {
		cells := strings.Split(string(line), string(h.delimiter))
		if !slices.ContainsFunc(h.required, func(name string) bool {
			index := slices.Index(h.names, name)
			return index >= len(cells) || len(strings.Fields(cells[index])) != 1
		}) {
			rowCount++
		}
	}
	return rowCount > 1
}
