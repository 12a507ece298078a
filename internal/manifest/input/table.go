package input

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"sync"

	"lumen.example/lumen.git/internal/base/parallel"
)

// maxRowBytes bounds the memory for the cells of a row, which is 40 times its size if they are empty.
const maxRowBytes = 1 << 20

// Columns names the columns of a table. A file may have them in any order.
type Columns struct {
	Required []string
	Optional []string
	// Rare are optional too, and a file may have extra columns without having them.
	Rare []string

	nameIndexes map[string]*NameIndex // by column
}

// WithNames says, by column, in which index the caller resolves the cells. It changes no result: ReadTable prefetches
// the names of many rows at once, since a large index outgrows the CPU cache (journal/command-timing.md).
func (c Columns) WithNames(indexes map[string]*NameIndex) Columns {
	c.nameIndexes = indexes
	return c
}

// ListNames returns the required columns, then the optional ones.
func (c Columns) ListNames() []string { return slices.Concat(c.Required, c.Optional, c.Rare) }

// FormatHeader returns the header row with every column.
func (c Columns) FormatHeader() string { return strings.Join(c.ListNames(), ",") }

// ReadTable reads the CSV file that the value names, if it is set, and calls visit for each row that
// is not empty until visit returns false. The row is valid only during the call. ReadTable returns
// false if rows may have been left out.
func (v Value) ReadTable(columns Columns, visit func(row Record) bool) bool {
	path := v.ParsePath()
	if path == "" {
		return !v.IsSet()
	}
	return ReadTable(path, v.source.errors, columns, visit)
}

// ReadTable is Value.ReadTable for a file that no document names.
func ReadTable(path string, errors *ErrorList, columns Columns, visit func(row Record) bool) bool {
	file := &source{path: path, errors: errors}
	text, ok := file.readText()
	if !ok {
		return false
	}
	if !hasUnquotedLineFeed(bytes.TrimSpace(text)) {
		text = bytes.ReplaceAll(text, []byte("\r"), []byte("\n")) // Excel's "CSV (Macintosh)"
	}
	header, ok := file.findHeader(text, columns)
	if !ok {
		return false
	}
	file.delimiter = header.delimiter
	return file.readRows(text[header.endOffset:], header, columns, visit)
}

func hasUnquotedLineFeed(text []byte) bool {
	isQuoted := false
	for part := range bytes.SplitSeq(text, []byte(`"`)) {
		if !isQuoted && bytes.ContainsRune(part, '\n') {
			return true
		}
		isQuoted = !isQuoted
	}
	return false
}

var errRowTooLarge = fmt.Errorf("row exceeds the limit of %d MiB, or lacks a closing quote", maxRowBytes>>20)

type rowReader struct {
	*csv.Reader
	limited *io.LimitedReader
}

func newCSVReader(text []byte, delimiter rune) rowReader {
	limited := &io.LimitedReader{R: bytes.NewReader(text)}
	reader := csv.NewReader(limited)
	reader.Comma = delimiter
	reader.FieldsPerRecord = -1
	reader.ReuseRecord = true
	// Trimming allows a space before a quote, but would also swallow an empty cell between tabs.
	reader.TrimLeadingSpace = delimiter != '\t' && bytes.IndexByte(text, '"') >= 0
	return rowReader{reader, limited}
}

// Read is csv.Reader.Read, and fails for a row that is more than one buffer above maxRowBytes.
func (r rowReader) Read() ([]string, error) {
	const bufferBytes = 4096 // of csv.Reader, which reads ahead
	r.limited.N = maxRowBytes + bufferBytes
	cells, err := r.Reader.Read()
	if r.limited.N == 0 {
		return nil, errRowTooLarge
	}
	return cells, err
}

// parsedRow is the cells of one row, or its syntax error.
type parsedRow struct {
	cells []string
	line  int
	err   error
}

var errSeveralRows = errors.New(`a quote opens a cell that includes the next rows; remove the quote, or write it as """"`)

var errTruncatedRow = errors.New("the last row lacks cells and a line ending, so the file may be truncated; if it is complete, end it with a line break")

// parseRows takes the text after header. It ends after errRowTooLarge, and continues after other errors.
func parseRows(text []byte, header tableHeader) iter.Seq[parsedRow] {
	const cellsPerAllocation = 1024
	header.hasTrailingDelimiters = sync.OnceValue(func() bool { return header.hasExcessInEveryRow(text) })
	return func(yield func(parsedRow) bool) {
		reader := newCSVReader(text, header.delimiter)
		var storage []string // one allocation holds the cells of many rows
		// A short row shows that the writer omits empty cells, so a last row of that length may be complete.
		minCellCount := len(header.names)
		for {
			row, exists := reader.parseRow(text, header)
			if row.err == nil && len(row.cells) < minCellCount && !areBlank(row.cells) {
				minCellCount = len(row.cells)
				if header.mayLackValue(len(row.cells), text[reader.InputOffset()-1]) {
					row.err = errTruncatedRow
				}
			}
			if len(row.cells) > len(storage) {
				storage = make([]string, len(row.cells)+cellsPerAllocation)
			}
			cellCount := copy(storage, row.cells) // the reader reuses its slice
			row.cells, storage = storage[:cellCount], storage[cellCount:]
			if !exists || !yield(row) || errors.Is(row.err, errRowTooLarge) {
				return
			}
		}
	}
}

// mayLackValue reports whether a truncation after lastByte, in a row of cellCount cells, can have changed a column that is read.
func (h tableHeader) mayLackValue(cellCount int, lastByte byte) bool {
	switch lastByte {
	case '\n', '\r':
		return false
	case '"': // the last cell is complete
		return h.readsColumnFrom(cellCount)
	default:
		return h.readsColumnFrom(cellCount - 1)
	}
}

func (r rowReader) parseRow(text []byte, header tableHeader) (row parsedRow, exists bool) {
	rowOffset := r.InputOffset()
	cells, err := r.Read()
	rowText := text[rowOffset:r.InputOffset()]
	switch parseError, isSyntaxError := errors.AsType[*csv.ParseError](err); {
	case err == nil:
		line, _ := r.FieldPos(0)
		row = parsedRow{cells: cells, line: header.line + line}
	case errors.Is(err, errRowTooLarge):
		row = parsedRow{line: header.line + 1 + countLineBreaks(text[:rowOffset]), err: err}
	case isSyntaxError:
		row.line = header.line + parseError.StartLine
		if errors.Is(err, csv.ErrBareQuote) {
			row.cells = splitWithLiteralQuotes(rowText, header.delimiter)
		}
		if row.cells == nil {
			row.err = fmt.Errorf("invalid CSV: %w", parseError.Err)
		}
	default:
		return row, false // reading from memory fails only with io.EOF
	}
	if row.err == nil && header.hasSeveralRows(rowText) {
		row.err = errSeveralRows
	} else if row.err == nil {
		row.err = header.checkCellCount(row.cells)
	}
	return row, true
}

func (s *source) readRows(text []byte, header tableHeader, columns Columns, visit func(row Record) bool) bool {
	row := Record{source: s, values: make([]Value, len(header.names))}
	for index, name := range header.names {
		row.values[index] = Value{source: s, field: name}
	}
	isComplete := true
	for batch := range parallel.ReadAhead(parseRows(text, header)) {
		for index, name := range header.names {
			if names := columns.nameIndexes[name]; names != nil {
				names.indexes.prefetchColumn(batch, index)
			}
		}
		for _, parsed := range batch {
			row.line = parsed.line
			if parsed.err != nil {
				s.reportf(row.line, "%v", parsed.err)
				isComplete = false
			} else if row.fillCells(parsed.cells) && !visit(row) {
				return false
			}
		}
	}
	return isComplete
}

// fillCells replaces the values of the row, and reports whether any is set.
func (r Record) fillCells(cells []string) (hasValue bool) {
	for index := range r.values {
		r.values[index].text, r.values[index].line = "", r.line
	}
	for index, cell := range cells {
		cell = strings.TrimSpace(cell)
		switch {
		case cell == "":
		case index == 0 && r.values[0].field == "" && strings.Trim(cell, "0123456789") == "": // a data frame's row index
		case index >= len(r.values) || r.values[index].field == "":
			r.source.reportf(r.line, "value %.80q is in column %d, which has no header", cell, index+1)
		default:
			r.values[index].text, hasValue = cell, true
		}
	}
	return hasValue
}
