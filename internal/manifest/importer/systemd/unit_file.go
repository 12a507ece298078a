package systemd

import (
	"os"
	"strings"

	"github.com/coreos/go-systemd/v22/unit"

	"lumen.example/lumen.git/internal/manifest/input"
)

// maxWordLength keeps each line within go-systemd's limit. No unit name is that long.
const maxWordLength = unit.SYSTEMD_LINE_MAX / 2

// directive is one assignment of a unit file, or one link in a .wants or .requires directory.
type directive struct {
	section, name string
	words         []string
	position      input.Position
}

// logicalLine is a line with its continuations joined.
type logicalLine struct {
	text   string
	number int
}

func joinLines(text string) (lines []logicalLine) {
	var joined strings.Builder
	isContinued := false
	for index, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n") {
		line = strings.TrimSpace(line)
		if strings.HasPrefix(line, "#") || strings.HasPrefix(line, ";") || line == "" && !isContinued {
			continue
		}
		if !isContinued {
			lines = append(lines, logicalLine{number: index + 1})
			joined.Reset()
		}
		// An even number of backslashes escape each other.
		isContinued = (len(line)-len(strings.TrimRight(line, `\`)))%2 == 1
		if isContinued {
			line = line[:len(line)-1] + " "
		}
		joined.WriteString(line)
		lines[len(lines)-1].text = joined.String()
	}
	return lines
}

// readDirectives parses a file once. go-systemd keeps no line numbers, and rejects long lines and
// comments within a continuation, so it gets a normalized text with one option for each assignment.
func (t *translator) readDirectives(path string) []directive {
	if directives, isRead := t.files[path]; isRead || isMasked(path) {
		return directives
	}
	text, _ := input.ReadText(path, &t.errors)
	var normalized strings.Builder
	var positions []input.Position
	for _, line := range joinLines(string(text)) {
		position := input.Position{File: path, Line: line.number}
		switch isSection := strings.HasPrefix(line.text, "["); {
		case isSection && strings.Index(line.text, "]") == len(line.text)-1:
			normalized.WriteString(line.text + "\n")
		case isSection:
			t.errors.Addf(position, "invalid section header; expected [NAME]")
		case normalized.Len() == 0 || strings.Index(line.text, "=") <= 0:
			t.AddNotef(position, "ignored, as by systemd: expected KEY=VALUE within a section")
		default:
			normalized.WriteString(wrapLine(line.text) + "\n")
			positions = append(positions, position)
		}
	}
	options, err := unit.DeserializeOptions(strings.NewReader(normalized.String()))
	if err != nil || len(options) != len(positions) {
		t.errors.Addf(input.Position{File: path}, "invalid unit file: read %d of %d assignments: %v", len(options), len(positions), err)
		return nil
	}
	for index, option := range options {
		words := strings.Fields(strings.ReplaceAll(option.Value, "\\\n", " "))
		t.files[path] = append(t.files[path], directive{option.Section, option.Name, words, positions[index]})
	}
	return t.files[path]
}

func wrapLine(line string) string {
	line = strings.TrimRight(line, `\ `)
	if len(line) <= maxWordLength {
		return line
	}
	name, value, _ := strings.Cut(line, "=")
	words := strings.Fields(value)
	for index, word := range words {
		words[index] = strings.TrimRight(word[:min(len(word), maxWordLength)], `\`)
	}
	return name + "=" + strings.Join(words, " \\\n")
}

// isMasked reports whether path is empty or a link to /dev/null.
func isMasked(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Size() == 0
}
