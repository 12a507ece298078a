package analysis

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/manifest"
)

// The lengths at which text output cuts a list.
const (
	maxTextNames     = 5
	maxTextLines     = 10
	maxTextPaths     = 3
	maxTextRefusals  = 50
	maxTextFindings  = 30
	maxTextPathEdges = 100
)

// NameList holds the first maxListedNames of Count names.
type NameList struct {
	Count int      `json:"count"`
	Names []string `json:"names"`
}

func newNameList() NameList { return NameList{Names: []string{}} }

func (l *NameList) addName(name string) {
	l.Count++
	if l.Count <= maxListedNames {
		l.Names = append(l.Names, name)
	}
}

// String joins the first names and counts the rest.
func (l NameList) String() string { return l.joinNames(maxTextNames) }

func (l NameList) joinNames(limit int) string {
	if l.Count <= limit {
		return strings.Join(l.Names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(l.Names[:limit], ", "), l.Count-limit)
}

func formatNames(names []string) string {
	return NameList{len(names), names}.joinNames(maxTextRefusals)
}

// String returns FILE:LINE, with control characters escaped.
func (l Location) String() string {
	quoted := strconv.Quote(manifest.Position(l).String())
	return quoted[1 : len(quoted)-1]
}

// String returns the edge and where it is declared.
func (e Edge) String() string {
	if e.Implicit {
		return fmt.Sprintf("%s -> %s  (implicit: the orchestrator starts every service)", e.From, e.To)
	}
	return fmt.Sprintf("%s -> %s  (%v)", e.From, e.To, e.Location)
}

// writeLines writes up to limit items, one per line, and counts the rest.
func writeLines[T fmt.Stringer](output io.Writer, indent string, items []T, limit int) {
	for _, item := range items[:min(len(items), limit)] {
		fmt.Fprintf(output, "%s%v\n", indent, item)
	}
	if len(items) > limit {
		fmt.Fprintf(output, "%s... and %d more\n", indent, len(items)-limit)
	}
}

// WriteText explains the refusals to an operator, in output of bounded length. It writes nothing if
// no service is refused.
func (r Refusals) WriteText(output io.Writer) {
	if len(r.Refused) == 0 {
		return
	}
	fmt.Fprintf(output, "Refused, on a hard cycle (%d): %s\n", len(r.Refused), formatNames(r.Refused))
	if len(r.Blocked) > 0 {
		fmt.Fprintf(output, "Blocked by a refused service (%d): %s\n", len(r.Blocked), formatNames(r.Blocked))
	}
	for _, component := range r.Components[:min(len(r.Components), maxTextLines)] {
		component.writeText(output)
	}
	if r.ComponentCount > maxTextLines {
		fmt.Fprintf(output, "\n... and %s with hard cycles\n", terminal.FormatQuantity(r.ComponentCount-maxTextLines, "more component"))
	}
}

func (c CycleComponent) writeText(output io.Writer) {
	title := "Hard cycle of"
	if c.ThroughOrchestrator {
		title = "Hard cycle through the orchestrator and"
	} else if c.CycleCount > 1 {
		title = "Overlapping hard cycles of"
	}
	fmt.Fprintf(output, "\n%s %s:\n", title, terminal.FormatQuantity(len(c.Services), "service"))
	for index, path := range c.Paths[:min(len(c.Paths), maxTextPaths)] {
		if c.CycleCount > 1 {
			fmt.Fprintf(output, "  Cycle %d of %d:\n", index+1, c.CycleCount)
		}
		writeLines(output, "    ", path, maxTextPathEdges)
	}
	if c.Blocks.Count > 0 {
		fmt.Fprintf(output, "  Blocks %s: %v\n", terminal.FormatQuantity(c.Blocks.Count, "service"), c.Blocks)
	}
	switch len(c.SoftenAnyOf) {
	case 0:
		fmt.Fprintf(output, "  No single edge resolves it. Declare all %d of these edges soft:\n", len(c.SoftenAllOf))
		writeLines(output, "    ", c.SoftenAllOf, maxTextLines)
	case 1:
		fmt.Fprintf(output, "  To resolve it, declare this edge soft: %v\n", c.SoftenAnyOf[0])
	case len(c.Paths[0]):
		fmt.Fprintf(output, "  To resolve it, declare any one of its %d edges soft.\n", len(c.SoftenAnyOf))
	default:
		fmt.Fprintln(output, "  To resolve it, declare any one of these edges soft:")
		writeLines(output, "    ", c.SoftenAnyOf, maxTextLines)
	}
}
