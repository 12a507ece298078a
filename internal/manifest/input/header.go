package input

import (
	"bytes"
	"slices"
	"strings"
)

// maxHeaderOffset limits the search for the header, in bytes.
const maxHeaderOffset = 64 << 10

// tableHeader is the header row of a CSV file.
type tableHeader struct {
	names     []string // normalized; empty for a column without a name
	delimiter rune
	line      int
	endOffset int
}

var columnNameReplacer = strings.NewReplacer(" ", "_", "-", "_", "\u00a0", "_")

// splitLine returns the trimmed cells of one line, or none if it is not valid CSV.
func splitLine(line []byte, delimiter rune) []string {
	cells, err := newCSVReader(line, delimiter).Read()
	if err != nil {
		return nil
	}
	for index, cell := range cells {
		cells[index] = strings.TrimSpace(cell)
	}
	return cells
}

// findHeader returns the first line that has every required column under some delimiter. If there
// is none, it reports what the closest line lacks.
func (s *source) findHeader(text []byte, columns Columns) (tableHeader, bool) {
	lines := slices.Collect(bytes.Lines(text[:min(len(text), maxHeaderOffset)]))
	closest, closestMissing, offset := tableHeader{line: 1}, columns.Required, 0
	for lineIndex, line := range lines {
		offset += len(line)
		for _, delimiter := range ",;\t|" {
			header := tableHeader{splitLine(line, delimiter), delimiter, lineIndex + 1, offset}
			for index, name := range header.names {
				header.names[index] = columnNameReplacer.Replace(strings.ToLower(name))
			}
			missing := header.listAbsent(columns.Required)
			if len(missing) == 0 {
				s.checkTitleLines(lines[:lineIndex], delimiter, columns)
				s.checkColumnNames(header, columns)
				return header, true
			}
			if len(missing) < len(closestMissing) {
				closest, closestMissing = header, missing
			}
		}
	}
	s.checkColumnNames(closest, columns)
	s.reportf(closest.line, "header lacks required columns: %s; expected the header %s",
		strings.Join(closestMissing, ", "), columns.FormatHeader())
	return closest, false
}

// checkTitleLines rejects data above the header, as sorting a whole file leaves it. Skipping such
// rows as a title would lose them silently.
func (s *source) checkTitleLines(lines [][]byte, delimiter rune, columns Columns) {
	for index, line := range lines {
		cells := slices.DeleteFunc(splitLine(line, delimiter), func(cell string) bool { return cell == "" })
		count := len(columns.Required)
		if len(cells) >= count && IsValidName(cells[0]) && !strings.Contains(strings.Join(cells[:count], ""), " ") {
			s.reportf(index+1, "data row above the header on line %d; move it below the header or delete it", len(lines)+1)
		}
	}
}

// listAbsent returns those of names that the header lacks.
func (h tableHeader) listAbsent(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(h.names, name) })
}

// checkColumnNames allows extra columns only beside all the known ones. Otherwise an extra column
// may be a misspelled one, and ignoring it would drop a limit silently.
func (s *source) checkColumnNames(header tableHeader, columns Columns) {
	valid := columns.ListNames()
	absent := header.listAbsent(valid)
	for index, name := range header.names {
		switch isValid := slices.Contains(valid, name); {
		case !isValid && name != "" && len(absent) > 0:
			s.reportf(header.line, "unknown column %.80q; nearest valid column is %q (extra columns are ignored only beside all of %s)",
				name, findNearest(name, absent), columns.FormatHeader())
		case isValid && slices.Contains(header.names[:index], name):
			s.reportf(header.line, "duplicate column %q", name)
		}
	}
}
