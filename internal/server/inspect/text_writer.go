package inspect

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/terminal"
)

// textWriter aligns columns, and keeps reasons and instances' output from controlling the terminal.
type textWriter struct{ *tabwriter.Writer }

func newTextWriter(output io.Writer) textWriter {
	return textWriter{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
}

func (w textWriter) writeLine(format string, arguments ...any) {
	fmt.Fprintln(w, strings.TrimRight(terminal.Escape(formatText(format, arguments...)), " "))
}

// writeSuggestions prints lines that can be pasted into a shell.
func (w textWriter) writeSuggestions(indent string, suggestions []client.Remedy) {
	for _, suggestion := range suggestions {
		w.writeLine("%s$ %s  # %s", indent, suggestion.Command, suggestion.Condition)
	}
}

func (w textWriter) writeOmittedCount(count int) {
	if count > 0 {
		w.writeLine("and %d more", count)
	}
}

func formatStallMark(isStall bool) string {
	if isStall {
		return "STALL: "
	}
	return ""
}

func describeOldSource(source client.Source) string {
	if source.AgeSeconds == nil {
		return "NOT CURRENT: this is from the disk of " + source.Node + ". Its age is unknown, and it may precede a power cut."
	}
	return formatText("NOT CURRENT: this is what %s knew %s ago.", source.Node, formatSeconds(*source.AgeSeconds))
}
