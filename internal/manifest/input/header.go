package input

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
)

// maxHeaderOffset limits the search for the header, in bytes.
const maxHeaderOffset = 64 << 10

// tableHeader is the header row of a CSV file.
type tableHeader struct {
	names     []string // normalized; empty for a column without a name
	delimiter rune
	line      int
	endOffset int
	required  []string
	known     []string // the columns that are not ignored
	// hasTrailingDelimiters caches hasExcessInEveryRow. parseRows sets it.
	hasTrailingDelimiters func() bool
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
			header := tableHeader{names: splitLine(line, delimiter), delimiter: delimiter, line: lineIndex + 1, endOffset: offset, required: columns.Required}
			for index, name := range header.names {
				header.names[index] = columnNameReplacer.Replace(strings.ToLower(name))
			}
			if len(header.names) > 0 && header.names[0] == "unnamed:_0" { // as pandas saves a row index that it has read
				header.names[0] = ""
			}
			missing := header.listAbsent(columns.Required)
			if len(missing) == 0 {
				header.known = columns.ListNames()
				s.checkTitleLines(lines[:lineIndex], header)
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
func (s *source) checkTitleLines(lines [][]byte, header tableHeader) {
	for index, line := range lines {
		cells := slices.DeleteFunc(splitLine(line, header.delimiter), func(cell string) bool { return cell == "" })
		count := len(header.required)
		if header.resemblesRow(line, header.mayBeValue) || len(cells) >= count && IsValidName(cells[0]) && !strings.Contains(strings.Join(cells[:count], ""), " ") {
			s.reportf(index+1, "data row above the header on line %d; move it below the header or delete it", len(lines)+1)
		}
	}
}

// titleWordPattern matches a word that no required column holds: a comment, a remark, a rule or a label.
var titleWordPattern = regexp.MustCompile(`^[^\pL\pN_:."]|[^:]:$`)

// mayBeValue distinguishes the cell of a required column from a word of a title, such as "Exported:".
func (h tableHeader) mayBeValue(column, cell string) bool {
	return isOneWord(column, cell) && !titleWordPattern.MatchString(cell) && (column != h.required[0] || IsValidName(strings.Trim(cell, `"`)))
}

// readsColumnFrom reports whether the caller reads the column at index or a later one.
func (h tableHeader) readsColumnFrom(index int) bool {
	return slices.ContainsFunc(h.names[min(index, len(h.names)):], func(name string) bool { return slices.Contains(h.known, name) })
}

// listAbsent returns those of names that the header lacks.
func (h tableHeader) listAbsent(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(h.names, name) })
}

// isMisspelling allows one edit for every four characters of a candidate.
func isMisspelling(name string, candidates []string) bool {
	return slices.ContainsFunc(candidates, func(candidate string) bool {
		return len(name) <= 2*len(candidate) && levenshtein.ComputeDistance(name, candidate) <= len(candidate)/4
	})
}

// checkColumnNames allows extra columns only beside all the usual ones. Otherwise an extra column
// may be a misspelled one, and ignoring it would drop a limit silently.
func (s *source) checkColumnNames(header tableHeader, columns Columns) {
	valid := columns.ListNames()
	usual := slices.Concat(columns.Required, columns.Optional)
	absent, lacksUsual := header.listAbsent(valid), len(header.listAbsent(usual)) > 0
	for index, name := range header.names {
		switch isValid := slices.Contains(valid, name); {
		case strings.Contains(name, "\r"):
			s.reportf(header.line, "the header ends in CR, and a later line in LF; save the file with one kind of line ending")
			return
		case !isValid && name != "" && (lacksUsual || isMisspelling(name, absent)):
			s.reportf(header.line, "unknown column %.80q; nearest valid column is %q (extra columns are ignored only beside all of %s)",
				name, findNearest(name, absent), strings.Join(usual, ","))
		case isValid && slices.Contains(header.names[:index], name):
			s.reportf(header.line, "duplicate column %q", name)
		}
	}
}
