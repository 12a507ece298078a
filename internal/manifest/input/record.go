package input

import (
	"slices"

	"go.yaml.in/yaml/v4"
)

// Record is a mapping with known keys, or a row of a table.
type Record struct {
	source *source
	line   int
	values []Value
}

// NewEmptyRecord stands for a mapping that the file at path omits.
func NewEmptyRecord(path string, errors *ErrorList) Record {
	return Record{source: &source{path: path, errors: errors}}
}

// WithDefaults returns a record that has the value of defaults for each key that r lacks.
func (r Record) WithDefaults(defaults Record) Record {
	r.values = slices.Concat(r.values, defaults.values)
	return r
}

// WithoutKey returns a record that lacks key.
func (r Record) WithoutKey(key string) Record {
	r.values = slices.DeleteFunc(slices.Clone(r.values), func(value Value) bool { return value.field == key })
	return r
}

// Position returns where the record begins.
func (r Record) Position() Position { return Position{r.source.path, r.line} }

// Get returns the value of key, which may be absent.
func (r Record) Get(key string) Value {
	for index := range r.values {
		if r.values[index].field == key {
			return r.values[index]
		}
	}
	return Value{source: r.source, field: key, line: r.line}
}

// Require is like Get, but reports an error if the value is not set.
func (r Record) Require(key string) Value { return r.Get(key).Require() }

// ParseRecord reads a mapping and reports every key that is not in keys. It returns false if the
// value is not a mapping.
func (v Value) ParseRecord(keys ...string) (Record, bool) {
	record := Record{source: v.source, line: v.line}
	if !v.IsMapping() {
		v.Reportf("expected a mapping in %s, such as {%s: ...}", v.field, keys[0])
		return record, false
	}
	record.values = make([]Value, 0, len(v.node.Content)/2)
	v.visitEntries(map[string]bool{}, func(key, value Value, isDuplicate bool) {
		switch isKnown := slices.Contains(keys, key.text); {
		case !isKnown && v.node.Style&yaml.FlowStyle != 0 && !value.IsDeclared():
			// In {command: run, secret}, YAML reads the second argument as a key.
			key.Reportf("unknown key without a value in column %d; expected KEY: VALUE, with [ ] around a list", key.node.Column)
		case !isKnown:
			key.Reportf("unknown key %.80q; nearest valid key is %q", key.text, findNearest(key.text, keys))
		case isDuplicate:
			key.Reportf("duplicate key %q; first set on line %d", key.text, record.Get(key.text).line)
		default:
			value.field, value.line = key.text, key.line
			record.values = append(record.values, value)
		}
	})
	return record, true
}

// ParseEntries visits a mapping with arbitrary keys. Its errors quote neither keys nor values.
func (v Value) ParseEntries(visit func(key, value Value)) {
	if !v.IsMapping() {
		if v.IsSet() {
			v.Reportf("%s must be a mapping, such as {NAME: value}", v.field)
		}
		return
	}
	v.visitEntries(map[string]bool{}, func(key, value Value, isDuplicate bool) {
		if isDuplicate {
			key.Reportf("duplicate key in %s", v.field)
			return
		}
		visit(key, value)
	})
}

// visitEntries applies YAML's merge rule: a mapping's own keys override merged keys, and earlier
// merged mappings override later ones. Keys in overridden are skipped, and visited keys are added.
func (v Value) visitEntries(overridden map[string]bool, visit func(key, value Value, isDuplicate bool)) {
	var merged []Value
	ownKeys := map[string]bool{}
	for pair := range slices.Chunk(v.node.Content, 2) {
		key, value := v.source.newValue(v.field, pair[0]), v.source.newValue(v.field, pair[1])
		switch name := key.node.Value; {
		case key.node.Tag == mergeTag && value.IsList():
			merged = slices.AppendSeq(merged, value.ParseList())
		case key.node.Tag == mergeTag:
			merged = append(merged, value)
		case ownKeys[name] || !overridden[name]:
			visit(key, value, ownKeys[name])
			ownKeys[name], overridden[name] = true, true
		}
	}
	for _, mapping := range merged {
		if mapping.IsMapping() {
			mapping.visitEntries(overridden, visit)
		} else {
			mapping.Reportf("the merge key << needs a mapping or a list of mappings")
		}
	}
}
