package input

import (
	"iter"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v4"
)

// Value is a field of a document or a cell of a table. It may be absent. Messages quote user text
// with %.80q, which bounds its length and escapes control characters.
type Value struct {
	source *source
	node   *yaml.Node // nil for a cell and for an absent field
	field  string
	text   string // the token text of a scalar or cell; empty for null
	line   int
}

func (s *source) newValue(field string, node *yaml.Node) Value {
	line := node.Line
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	value := Value{source: s, node: node, field: field, line: line}
	if node.Tag != nullTag {
		value.text = node.Value
	}
	return value
}

// Position returns where the value is written, or where its record is if it is absent.
func (v Value) Position() Position { return Position{v.source.path, v.line} }

// Reportf records an error at the value's position.
func (v Value) Reportf(format string, arguments ...any) {
	v.source.reportf(v.line, format, arguments...)
}

// ReportInvalid records that the value is not what expected describes. It quotes the value.
func (v Value) ReportInvalid(expected string) {
	v.Reportf("invalid %s %.80q; expected %s", v.field, v.text, expected)
}

// IsSet reports whether the value is present, and neither null nor the empty string.
func (v Value) IsSet() bool { return v.text != "" || v.isCollection() }

// IsDeclared is like IsSet, but also true for the empty string.
func (v Value) IsDeclared() bool { return v.IsSet() || v.node != nil && v.node.Tag != nullTag }

// IsBlank reports whether a key or a list item is followed by no value, not even by null.
func (v Value) IsBlank() bool {
	return v.node != nil && v.node.Tag == nullTag && v.node.Value == "" && v.node.Style&yaml.TaggedStyle == 0
}

// IsMapping reports whether the value is a mapping.
func (v Value) IsMapping() bool { return v.node != nil && v.node.Kind == yaml.MappingNode }

// IsList reports whether the value is a list.
func (v Value) IsList() bool { return v.node != nil && v.node.Kind == yaml.SequenceNode }

func (v Value) isCollection() bool { return v.node != nil && v.node.Kind != yaml.ScalarNode }

// IsKeyword reports whether the value is keyword, in any letter case.
func (v Value) IsKeyword(keyword string) bool { return strings.EqualFold(v.text, keyword) }

// Require reports an error if the value is not set, and returns it.
func (v Value) Require() Value {
	if !v.IsSet() {
		v.Reportf("missing value for %s", v.field)
	}
	return v
}

// ParseText returns a scalar as it is written, or "" if the value is not set.
func (v Value) ParseText() string {
	if v.isCollection() {
		v.Reportf("%s must be a single value, not a list or mapping", v.field)
	}
	return v.text
}

// ParseChoice returns the index of the value in choices, compared without case.
func (v Value) ParseChoice(choices []string, fallback int) int {
	if v.ParseText() == "" {
		return fallback
	}
	if index := slices.IndexFunc(choices, v.IsKeyword); index >= 0 {
		return index
	}
	v.Reportf("unknown %s %.80q; nearest valid value is %q (one of %s)",
		v.field, v.text, findNearest(v.text, choices), strings.Join(choices, ", "))
	return fallback
}

// ParsePath returns a path resolved against the directory of the value's file, or "".
func (v Value) ParsePath() string {
	path := v.ParseText()
	if strings.ContainsFunc(path, unicode.IsControl) {
		v.ReportInvalid("a path without control characters")
		return ""
	}
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(v.source.path), path)
}

// CountItems returns the length of a list, and 0 for any other value.
func (v Value) CountItems() int {
	if !v.IsList() {
		return 0
	}
	return len(v.node.Content)
}

// ParseList iterates over the items of a list. A value that is not set has none.
func (v Value) ParseList() iter.Seq[Value] {
	if v.IsSet() && !v.IsList() {
		v.Reportf("%s must be a list, such as [a, b]", v.field)
	}
	return func(yield func(Value) bool) {
		for index := range v.CountItems() {
			if !yield(v.source.newValue(v.field, v.node.Content[index])) {
				return
			}
		}
	}
}

// ParseSecret returns a command argument or an environment string as it is written, so 0755, 1.10
// and ~ are unchanged. Its errors never quote the value.
func (v Value) ParseSecret() string {
	switch {
	case v.node == nil || v.isCollection() || v.node.Tag == nullTag && v.node.Value == "":
		v.Reportf(`each entry of %s must be a string; quote it, or write "" for an empty one`, v.field)
		return ""
	case hasUnknownTag(v.node):
		v.Reportf("an entry of %s has a YAML tag; quote a value that begins with !", v.field)
	case strings.ContainsRune(v.node.Value, 0):
		v.Reportf("an entry of %s contains a NUL character", v.field)
	}
	return v.node.Value
}

// NewTextValue returns a scalar that another tool's file has at position. Empty text is not set.
func NewTextValue(position Position, field, text string, errors *ErrorList) Value {
	return Value{source: &source{path: position.File, errors: errors}, field: field, text: text, line: position.Line}
}
