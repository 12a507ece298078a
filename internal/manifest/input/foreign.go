package input

// This file reads the formats of other tools, of whose keys Lumen needs only some.

// ReadText returns a text file as UTF-8, or false with the cause in errors.
func ReadText(path string, errors *ErrorList) ([]byte, bool) {
	return (&source{path: path, errors: errors}).readText()
}

// ReadDocuments returns every document of a YAML or JSON file that is not empty.
func ReadDocuments(path string, errors *ErrorList) (documents []Value) {
	file := &source{path: path, errors: errors}
	text, ok := file.readText()
	if !ok {
		return nil
	}
	for _, document := range file.parseDocuments(text) {
		documents = append(documents, file.newValue("the document", document.Content[0]))
	}
	return documents
}

// GetField follows keys through nested mappings. The result is absent if one of them is.
func (v Value) GetField(keys ...string) Value {
	for _, name := range keys {
		found := Value{source: v.source, field: name, line: v.line}
		if v.IsMapping() {
			v.visitEntries(map[string]bool{}, func(key, value Value, isDuplicate bool) {
				if key.text == name && isDuplicate {
					key.Reportf("duplicate key %q; first set on line %d", name, found.line)
				} else if key.text == name {
					found = value
					found.field, found.line = name, key.line
				}
			})
		}
		v = found
	}
	return v
}
