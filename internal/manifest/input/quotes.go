package input

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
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
		if h.resemblesRow(line, isOneWord) {
			rowCount++
		}
	}
	return rowCount > 1
}

func isOneWord(_, cell string) bool { return len(strings.Fields(cell)) == 1 }

// resemblesRow reports whether isValue holds for each required column of a line, with its quotes read as text or as quotes.
func (h tableHeader) resemblesRow(line []byte, isValue func(column, cell string) bool) bool {
	hasRequiredCells := func(cells []string) bool {
		return !slices.ContainsFunc(h.required, func(name string) bool {
			index := slices.Index(h.names, name)
			return index >= len(cells) || !isValue(name, strings.TrimSpace(cells[index]))
		})
	}
	reader := newCSVReader(line, h.delimiter)
	reader.LazyQuotes = true
	cells, _ := reader.Read() // an empty line has none
	return hasRequiredCells(cells) || hasRequiredCells(strings.Split(string(line), string(h.delimiter)))
}

// hasExcessInEveryRow reports whether the writer of text, which follows the header, appends a delimiter to each row that is not empty.
func (h tableHeader) hasExcessInEveryRow(text []byte) bool {
	reader := newCSVReader(text, h.delimiter)
	reader.LazyQuotes = true
	for {
		cells, err := reader.Read()
		if err != nil || len(cells) <= len(h.names) && !areBlank(cells) {
			return errors.Is(err, io.EOF)
		}
	}
}

func areBlank(cells []string) bool { return strings.TrimSpace(strings.Join(cells, "")) == "" }

// A number may follow a currency sign, and may precede a unit and further words. An address matches neither pattern.
// The groups are the fraction and the unit.
var (
	groupedNumberPattern = regexp.MustCompile(`^\p{Sc}?[1-9]\d{0,2},\d{3}(?:\.(\d+))?(\pL*)(?:\pZ|$)`)
	decimalCommaPattern  = regexp.MustCompile(`^\p{Sc}?\d+,(\d+)(\pL*)(?:\pZ|$)`)
)

// These match no unit, the start of one of the quantity, and any unit in another script.
var (
	powerUnitPattern = regexp.MustCompile(`(?i)^$|^[km]?(w|va)|[^a-z]`)
	timeUnitPattern  = regexp.MustCompile(`(?i)^$|^[smh]|[^a-z]`)
)

// nameColumns are those of any table whose values have no comma.
var nameColumns = []string{"name", "domain", "pool", "service", "machine"}

// mayBeSplitNumber reports whether the cells at index and after it can be one value, in a row with an empty excess.
// If every row has that, only the form 1,200 is ambiguous.
func (h tableHeader) mayBeSplitNumber(cells []string, index int) bool {
	if h.delimiter != ',' || !h.readsColumnFrom(index) {
		return false
	}
	joined := strings.TrimSpace(cells[index]) + "," + cells[index+1]
	match := groupedNumberPattern.FindStringSubmatch(joined)
	if match == nil && !h.hasTrailingDelimiters() {
		match = decimalCommaPattern.FindStringSubmatch(joined)
	}
	if match == nil {
		return false
	}
	switch column, fraction, unit := h.names[index], match[1], match[2]; {
	case !slices.Contains(h.known, column): // it may hold any quantity
		return true
	case strings.HasSuffix(column, "watts"):
		return powerUnitPattern.MatchString(unit)
	case strings.HasSuffix(column, "seconds"):
		return timeUnitPattern.MatchString(unit)
	default: // a name or an integer
		return !slices.Contains(nameColumns, column) && unit == "" && strings.Trim(fraction, "0") == ""
	}
}

// checkCellCount rejects a row whose number of cells shows that its values are in other columns than intended.
func (h tableHeader) checkCellCount(cells []string) error {
	if len(cells) == len(h.names) {
		return nil
	}
	hasEmptyExcess := len(cells) > len(h.names) && areBlank(cells[len(h.names):])
	for index, cell := range cells {
		switch text, delimiter := strings.Trim(cell, " "), string(h.delimiter); {
		case len(cells) < len(h.names) && strings.HasPrefix(text, delimiter) && strings.HasSuffix(text, delimiter):
			return fmt.Errorf(`two quotes join column %d with the next; remove them, or write each as """"`, index+1)
		case hasEmptyExcess && index > 0 && h.mayBeSplitNumber(cells, index-1):
			return fmt.Errorf("the row has more cells than the header, so %.40s,%.40s may be one number; remove its comma, or the last of the row", cells[index-1], cell)
		}
	}
	return nil
}
