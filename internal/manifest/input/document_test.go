package input_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

// readValue returns the key "value" of a document.
func readValue(t *testing.T, name, content string) (input.Value, *input.ErrorList) {
	errors := &input.ErrorList{}
	document, _ := input.ReadDocument(inputtest.WriteFile(t, t.TempDir(), name, content), errors, "value", "anchors")
	return document.Get("value"), errors
}

func TestReadDocumentRejectsMalformedFiles(t *testing.T) {
	exponential := "a0: &a0 [x, x, x, x]\n"
	for level := range 40 {
		exponential += fmt.Sprintf("a%d: &a%[1]d [*a%d, *a%[2]d, *a%[2]d]\n", level+1, level)
	}
	nested := strings.Repeat("[", 100) + strings.Repeat("]", 100)
	for name, test := range map[string]struct{ content, expected string }{
		"empty.yaml":       {"", ":1: file is empty"},
		"comment.yaml":     {"# nothing\n---\n", ":1: file is empty"},
		"binary.yaml":      {"v\x00e\x00", "NUL bytes"},
		"latin1.yaml":      {"version: 1\n# caf\xe9 \n", ":2: invalid YAML"},
		"list.yaml":        {"- 1", ":1: expected a mapping"},
		"second.yaml":      {"version: 1\n---\nversion: 1\n", ":2: second YAML document"},
		"tab.yaml":         {"version: 1\nvalue:\n\t- a\n", "line 3 is indented with a tab"},
		"space.yaml":       {"version:\u00a01\nvalue: a\n", "line 1 contains a no-break space"},
		"brackets.yaml":    {"{version: 1, value: run, secret}", ":1: unknown key without a value in column 26"},
		"escape.json":      {`{"value": "\usecret"}`, "invalid escape sequence or control character in a string"},
		"duplicate.yaml":   {"version: 1\nvalue: a\nvalue: b\n", `:3: duplicate key "value"; first set on line 2`},
		"unversioned.yaml": {"value: a", ":1: missing value for version"},
		"future.yaml":      {"version: 2", ":1: version 2 is not supported"},
		"recursive.yaml":   {"version: 1\nvalue: &a {<<: *a}", ":2: alias refers to a value that contains it"},
		"merge.yaml":       {"version: 1\n<<: 3", ":2: the merge key << needs a mapping"},
		"escape.yaml":      {"version: 1\n\"\\e[2J\": 1", `:2: unknown key "\x1b[2J"`},
		"exponential.yaml": {exponential, "with aliases expanded"},
		"nested.yaml":      {nested, "nesting exceeds"},
		"nested.json":      {nested, "nesting exceeds"},
		"case.json":        {"{\"version\": 1,\n\n\t\"Value\": 1}", `:3: unknown key "Value"; nearest valid key is "value"`},
		"duplicate.json":   {"{\"version\": 1,\n\"version\": 1}", `:2: duplicate key "version"`},
		"comma.json":       {"{\"version\": 1,\n\"value\": [1,]}", ":2: invalid JSON"},
		"truncated.json":   {"{\"version\": 1,\n\"value\": [1", ":2: invalid JSON"},
		"second.json":      {"{\"version\": 1}\n{}", ":2: invalid JSON: content follows"},
	} {
		t.Run(name, func(t *testing.T) {
			_, errors := readValue(t, name, test.content)
			inputtest.CheckErrors(t, errors.Err(), test.expected)
		})
	}
}

func TestReadDocumentRejectsOversizedFile(t *testing.T) {
	path := inputtest.WriteFile(t, t.TempDir(), "sparse.yaml", "")
	inputtest.CheckErrors(t, os.Truncate(path, input.MaxFileBytes+1))
	var errors input.ErrorList
	input.ReadDocument(path, &errors)
	inputtest.CheckErrors(t, errors.Err(), "size exceeds the limit of 1024 MiB")
}

func TestParseRecordAppliesMergePrecedence(t *testing.T) {
	value, errors := readValue(t, "merge.yaml", `---
version: 1
anchors: [&base {a: base, b: base, c: base}, &first {<<: *base, b: first}, &last {b: last, c: last, d: last}]
value: {<<: [*first, *last], a: own}
---
`)
	record, _ := value.ParseRecord("a", "b", "c", "d")
	inputtest.CheckErrors(t, errors.Err())
	for key, expected := range map[string]string{"a": "own", "b": "first", "c": "base", "d": "last"} {
		inputtest.CheckEqual(t, expected, record.Get(key).ParseText())
	}
}

func TestReadDocumentDecodesJSONEscapesUnderAnyExtension(t *testing.T) {
	value, errors := readValue(t, "export", `{"version": 1, "value": "\/\ud83d\ude00"}`)
	inputtest.CheckErrors(t, errors.Err())
	inputtest.CheckEqual(t, "/\U0001F600", value.ParseText())
}

func TestParseWattsIsExact(t *testing.T) {
	const invalid = -1
	for text, expected := range map[string]region.Milliwatts{
		"1.005": 1005, "0": 0, ".5": 500, "1.2500": 1250, "1.2e+07": 12e9, "1e-3": 1, "12_000": 12e6, "1e12": input.MaxWatts,
		"1.0005": invalid, "-1": invalid, ".nan": invalid, ".inf": invalid, "0x10": invalid, "5kW": invalid, ".": invalid,
		"1,200": invalid, "1e13": invalid, "18446744073709551617": invalid, "[1]": invalid,
	} {
		value, errors := readValue(t, "watts.yaml", "version: 1\nvalue: "+text)
		if actual := value.ParseWatts(invalid); actual != expected || (errors.Err() != nil) != (expected == invalid) {
			t.Errorf("ParseWatts(%q) = %d with error %v, expected %d", text, actual, errors.Err(), expected)
		}
	}
}

func TestArgumentWithATagIsRefused(t *testing.T) {
	for list, expected := range map[string][]string{
		"[é, ! test -e x]":                {":2: an entry of value has a YAML tag"},
		"\r\n- a\r\n- ! test -e x":        {":4: an entry of value has a YAML tag"},
		"[&a ! test -e x]":                {":2: an entry of value has a YAML tag"},
		"\n- &a # note\n  ! test -e x":    {":3: an entry of value has a YAML tag"},
		"\n- &a # note ! \n  test &b ! x": nil,
		"[!!abc x]":                       {":2: an entry of value has a YAML tag"},
		`["! test", a ! b, !!str 1]`:      nil,
	} {
		value, errors := readValue(t, "document.yaml", "version: 1\nvalue: "+list)
		for item := range value.ParseList() {
			item.ParseSecret()
		}
		inputtest.CheckErrors(t, errors.Err(), expected...)
	}
}
