package inspect

import (
	"io"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/terminal"
)

// WriteExplanation prints an explanation for a terminal.
func WriteExplanation(output io.Writer, explanation *client.Explanation) error {
	text := newTextWriter(output)
	if !explanation.IsCurrent {
		text.writeLine("%s\n", describeOldSource(explanation.Source))
	}
	text.writeLine("%s %s: %s", explanation.Subject.Kind, explanation.Subject.Name, explanation.Summary)
	for index, cause := range explanation.Chain {
		if index < len(explanation.Chain)-1 {
			writeCause(text, "  ", cause)
		} else {
			writeCause(text, "\nRoot cause: "+formatStallMark(explanation.IsStall), cause)
		}
	}
	writeDetail(text, explanation)
	for index, other := range explanation.Others {
		if index == 0 {
			text.writeLine("\nOther causes:")
		}
		writeCause(text, formatText("  %s: %s", terminal.FormatQuantity(other.WaitingInstances, "instance"), formatStallMark(other.IsStall)), other.Cause)
	}
	for _, note := range explanation.Notes {
		writeCause(text, "\nNote: ", note)
	}
	return text.Flush()
}

func writeCause(text textWriter, prefix string, cause client.Cause) {
	text.writeLine("%s%s", prefix, cause.Summary)
	for _, holder := range cause.Holders {
		text.writeLine("    held by %s\t%s\t%s\t%v W", holder.Subject.Target, holder.State, terminal.FormatQuantity(holder.InstanceCount, "instance"), holder.Watts)
	}
	text.writeSuggestions("    ", cause.Remedies)
}

func writeDetail(text textWriter, explanation *client.Explanation) {
	if explanation.DetailProblem != "" {
		text.writeLine("\nIts agent gave no details: %s", explanation.DetailProblem)
	}
	detail := explanation.Detail
	if detail == nil {
		return
	}
	for _, part := range []struct{ title, content string }{
		{"What blocks the launch", detail.LaunchWait},
		{"Last exit", detail.LastExit}, {"Last probe", detail.ProbeError + "\n" + detail.ProbeOutput}, {"Last output", detail.LogTail},
	} {
		if content := strings.TrimSpace(part.content); content != "" {
			text.writeLine("\n%s of %s:\n    | %s", part.title, detail.Instance, strings.ReplaceAll(content, "\n", "\n    | "))
		}
	}
}
