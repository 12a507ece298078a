// Package input reads the YAML, JSON and CSV files that operators write. It keeps the position of
// every value and collects errors instead of stopping at the first: a parse method reports an
// invalid value to the ErrorList and returns a fallback. No type is safe for concurrent use.
package input

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// MaxErrorsPerFile limits the errors that are listed; the rest are counted. The limit is per file
// so that millions of bad rows cannot hide an error in the document that names their file.
const MaxErrorsPerFile = 100

// Position locates a declaration in an input file. Line 0 stands for the whole file.
type Position struct {
	File string
	Line int
}

// String returns FILE:LINE, or FILE if the line is unknown.
func (p Position) String() string {
	if p.Line == 0 {
		return p.File
	}
	return fmt.Sprintf("%s:%d", p.File, p.Line)
}

// Error is one defect of an input file.
type Error struct {
	Position Position
	Message  string
}

// ErrorList collects the errors of a document and of the files that it names.
type ErrorList struct {
	Errors       []Error
	OmittedCount int
	countByFile  map[string]int
}

// Addf records an error. A repeat at the same position, which YAML aliases cause, is dropped.
func (l *ErrorList) Addf(position Position, format string, arguments ...any) {
	if l.isFull(position.File) {
		l.OmittedCount++
		return
	}
	added := Error{position, fmt.Sprintf(format, arguments...)}
	if slices.Contains(l.Errors, added) {
		return
	}
	if l.countByFile == nil {
		l.countByFile = map[string]int{}
	}
	l.countByFile[position.File]++
	l.Errors = append(l.Errors, added)
}

func (l *ErrorList) isFull(file string) bool { return l.countByFile[file] >= MaxErrorsPerFile }

// Err returns nil if the list is empty, and otherwise the list, sorted by file and line.
func (l *ErrorList) Err() error {
	if len(l.Errors) == 0 {
		return nil
	}
	slices.SortStableFunc(l.Errors, func(a, b Error) int {
		return cmp.Or(cmp.Compare(a.Position.File, b.Position.File), cmp.Compare(a.Position.Line, b.Position.Line))
	})
	return l
}

// Error formats one error a line, as FILE:LINE: MESSAGE.
func (l *ErrorList) Error() string {
	lines := make([]string, 0, len(l.Errors)+1)
	for _, listed := range l.Errors {
		lines = append(lines, fmt.Sprintf("%s: %s", listed.Position, listed.Message))
	}
	if l.OmittedCount > 0 {
		lines = append(lines, fmt.Sprintf("and %d more, %d errors in total", l.OmittedCount, l.OmittedCount+len(l.Errors)))
	}
	return strings.Join(lines, "\n")
}
