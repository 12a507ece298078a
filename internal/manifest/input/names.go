package input

import (
	"math"
	"strings"

	"github.com/agnivade/levenshtein"
)

const (
	// MaxNameLength leaves room for ".service.lumen" in a DNS name of 253 characters.
	MaxNameLength  = 239
	maxLabelLength = 63
	// maxRowsPerUnknownName keeps the rows of one missing service from filling the error list.
	maxRowsPerUnknownName = 3
	// maxSuggestionCost bounds the edit distance cells that one NameIndex computes: about 1 s.
	maxSuggestionCost = 500_000_000
)

// IsValidName reports whether name is a sequence of DNS labels, with underscores allowed. A valid
// name needs no escaping in a path, URL or CSV cell, and is neither a flag nor a formula.
func IsValidName(name string) bool {
	for label := range strings.SplitSeq(name, ".") {
		if label == "" || len(label) > maxLabelLength || strings.ContainsFunc(label, isInvalidInLabel) {
			return false
		}
	}
	return len(name) <= MaxNameLength && name[0] != '-'
}

func isLetter(character rune) bool {
	return 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z'
}

func isInvalidInLabel(character rune) bool {
	return !isLetter(character) && (character < '0' || character > '9') && character != '-' && character != '_'
}

// ParseName returns the value's text, and reports an error if it is set and is not a valid name.
func (v Value) ParseName() string {
	if v.ParseText() != "" && !IsValidName(v.text) {
		v.Reportf(`invalid %s %.80q; expected ASCII letters, digits, "_" and "-" (not first), in labels of 1 to %d `+
			`characters separated by ".", %d characters at most`, v.field, v.text, maxLabelLength, MaxNameLength)
	}
	return v.text
}

// findNearest returns the first candidate with the least edit distance to text, without case.
func findNearest(text string, candidates []string) string {
	text = strings.ToLower(text[:min(len(text), MaxNameLength)])
	nearest, leastDistance := "", math.MaxInt
	for _, candidate := range candidates {
		if max(len(text)-len(candidate), len(candidate)-len(text)) >= leastDistance {
			continue
		}
		if distance := levenshtein.ComputeDistance(text, strings.ToLower(candidate)); distance < leastDistance {
			nearest, leastDistance = candidate, distance
		}
	}
	return nearest
}

// NameIndex maps the names of one kind of object, compared without case, to consecutive indexes.
type NameIndex struct {
	// ReportUnknown, if set, is called for an unknown name, which is then no error.
	ReportUnknown func(position Position, format string, arguments ...any)
	// IsIncomplete silences unknown names once an error has made declarations unreadable.
	IsIncomplete bool

	kind           string
	indexes        nameTable
	names          []string
	positions      []Position
	totalLength    int
	suggestionCost int
	unknownCounts  map[string]int
}

// NewNameIndex returns an empty index. Messages call its objects kind, such as "machine".
func NewNameIndex(kind string) *NameIndex {
	return &NameIndex{kind: kind, indexes: newNameTable(), unknownCounts: map[string]int{}}
}

// Add assigns the next index to a name that is known to be valid and unique.
func (n *NameIndex) Add(name string) {
	n.indexes.setIndex(strings.ToLower(name), len(n.names))
	n.names = append(n.names, name)
	n.positions = append(n.positions, Position{})
	n.totalLength += len(name)
}

// Declare validates a name and returns it. It takes the next index even after an error, so that
// indexes follow the caller's slice and references to an invalid name cause no further errors.
func (n *NameIndex) Declare(value Value) string {
	// A copy releases the row that contains the name, and keeps the map's keys close in memory.
	name := strings.Clone(value.Require().ParseName())
	if previous, found := n.indexes.getIndex(strings.ToLower(name)); found && name != "" {
		value.Reportf("duplicate %s name %.80q; %.80q is declared at %s", n.kind, name, n.names[previous], n.positions[previous])
	}
	n.Add(name)
	n.positions[len(n.positions)-1] = value.Position()
	return name
}

// Find returns the index of name.
func (n *NameIndex) Find(name string) (int, bool) {
	index, found := n.indexes.getIndex(name)
	if !found {
		index, found = n.indexes.getIndex(strings.ToLower(name))
	}
	return index, found
}

// Resolve returns the index of the name in value, or reports that it is missing or unknown.
func (n *NameIndex) Resolve(value Value) (int, bool) {
	if value.text == "" {
		value.Require().ParseText()
		return 0, false
	}
	index, found := n.Find(value.text)
	switch {
	case found || n.IsIncomplete:
	case n.ReportUnknown != nil:
		n.ReportUnknown(value.Position(), "the reference to %s %.80q is left out, because that does not exist", n.kind, value.text)
	default:
		n.addUnknownError(value)
	}
	return index, found
}

func (n *NameIndex) addUnknownError(value Value) {
	errors, isCell := value.source.errors, value.node == nil
	if errors.isFull(value.source.path) || isCell && n.unknownCounts[value.text] >= maxRowsPerUnknownName {
		errors.OmittedCount++
		return
	}
	n.unknownCounts[value.text]++
	switch {
	case n.totalLength == 0:
		value.Reportf("unknown %s %.80q; the manifest declares no %s", n.kind, value.text, n.kind)
	case n.suggestionCost > maxSuggestionCost:
		value.Reportf("unknown %s %.80q", n.kind, value.text)
	default:
		n.suggestionCost += n.totalLength * min(len(value.text), MaxNameLength)
		value.Reportf("unknown %s %.80q; nearest declared %s is %.80q", n.kind, value.text, n.kind, findNearest(value.text, n.names))
	}
}
