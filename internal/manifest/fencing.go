package manifest

import (
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"lumen.example/lumen.git/internal/manifest/input"
)

// Fencing says how to read whether a machine or a domain is off. It may contain secrets: it reaches only the
// ledger nodes, and never a log or an error message.
type Fencing struct {
	Command []string `json:"command"` // empty if there is no fence agent
	// Options is keyed by FormatFenceKey.
	Options map[string]FenceOptions `json:"options,omitempty"`
}

// FenceOptions are the fence agent's parameters for one machine or domain. No name is "action", and no value has a line break.
type FenceOptions map[string]string

// FormatFenceKey returns the key in Fencing.Options of a "machine" or a "domain".
func FormatFenceKey(kind, name string) string { return kind + "/" + strings.ToLower(name) }

// CanQuery reports whether the fence agent is asked about a "machine" or a "domain". Without any fence_options it
// is asked about every machine, which it must then identify by name.
func (f *Fencing) CanQuery(kind, name string) bool {
	return len(f.Command) > 0 && (f.Options[FormatFenceKey(kind, name)] != nil || len(f.Options) == 0 && kind == "machine")
}

var (
	fenceOptionName = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_-]*$`)
	// fenceOptionPair matches the first NAME=VALUE of the text form, where VALUE may be in double quotes.
	// A no-break space, as from a spreadsheet, also ends it.
	fenceOptionPair = regexp.MustCompile(`^([^\s=]+)=("(?:[^"\\]|\\.)*"|[^\s\pZ"][^\s\pZ]*|)(?:[\s\pZ]+|$)`)
)

func (l *loader) readFenceCommand(orchestrator input.Record) {
	value := orchestrator.Get("fence_command")
	if value.IsSet() && !value.IsList() {
		l.manifest.Fencing.Command = []string{value.ParseSecret()}
		return
	}
	command := parseCommand(orchestrator, "fence_command")
	if len(command) > 1 && strings.HasPrefix(filepath.Base(command[0]), "fence_") && strings.HasPrefix(command[1], "-") {
		value.Reportf("fence_command passes flags to a fence agent, which then ignores fence_options and reads one device for all machines; move them to fence_options")
	}
	l.manifest.Fencing.Command = command
}

// readFenceOptions takes a mapping, or the text NAME=VALUE NAME="A VALUE" for a CSV cell. Its errors quote neither.
func (l *loader) readFenceOptions(kind, name string, value input.Value) {
	options := FenceOptions{}
	addOption := func(position input.Value, key, text string) {
		switch _, isDuplicate := options[key]; {
		case strings.EqualFold(key, "action") || strings.EqualFold(key, "option"): // its former name
			position.Reportf("fence_options sets the action; remove it: Lumen only ever passes action=status")
		case !fenceOptionName.MatchString(key) || isDuplicate:
			position.Reportf("a name in fence_options is repeated or invalid; expected letters, digits, - and _")
		case strings.ContainsFunc(text, unicode.IsControl):
			position.Reportf("a value in fence_options contains a line break or another control character")
		}
		options[key] = text
	}
	if value.IsMapping() || value.IsList() {
		value.ParseEntries(func(key, entry input.Value) { addOption(key, key.ParseSecret(), entry.ParseSecret()) })
	} else {
		for rest := value.ParseText(); rest != ""; {
			match := fenceOptionPair.FindStringSubmatch(rest)
			if match == nil {
				value.Reportf(`invalid fence_options; expected a mapping, or text such as ip=10.0.0.1 password="two words"`)
				return
			}
			if strings.HasPrefix(match[2], `"`) {
				unquoted, err := strconv.Unquote(match[2])
				if err != nil {
					value.Reportf(`a quoted value in fence_options has a line break or an invalid escape; write a backslash as \\`)
				}
				match[2] = unquoted
			}
			addOption(value, match[1], match[2])
			rest = rest[len(match[0]):]
		}
	}
	if len(options) > 0 {
		if l.manifest.Fencing.Options == nil {
			l.manifest.Fencing.Options = map[string]FenceOptions{}
		}
		l.manifest.Fencing.Options[FormatFenceKey(kind, name)] = options
	}
}

// formatFenceOptions returns the options as a YAML mapping, or "".
func (m *Manifest) formatFenceOptions(kind, name string) string {
	return formatEnvironment(m.Fencing.Options[FormatFenceKey(kind, name)])
}

// formatFenceCell returns the options of a machine as a CSV cell.
func (m *Manifest) formatFenceCell(name string) string {
	options := m.Fencing.Options[FormatFenceKey("machine", name)]
	if len(options) == 0 {
		return ""
	}
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(options)) {
		pairs = append(pairs, key+"="+strconv.Quote(options[key]))
	}
	return `"` + strings.ReplaceAll(strings.Join(pairs, " "), `"`, `""`) + `"`
}
