package input

import (
	"bytes"
	"path/filepath"
	"strings"

	"go.yaml.in/yaml/v4"
)

const (
	// MaxDocumentValues limits the keys and values of a document, with aliases expanded. Five times
	// the target region, with every placement inline, has about 15M.
	MaxDocumentValues = 32_000_000
	// MaxNestingDepth limits nested lists and mappings. The formats need 5 levels.
	MaxNestingDepth = 32
	// FormatVersion is the value of the version key of every document.
	FormatVersion = 1
)

// ReadDocument reads a YAML or JSON file that holds one mapping, with a version and the given keys.
// It returns false, with the cause in errors, if there is nothing to validate further.
func ReadDocument(path string, errors *ErrorList, keys ...string) (Record, bool) {
	file := &source{path: path, errors: errors}
	text, ok := file.readText()
	if !ok {
		return Record{}, false
	}
	documents := file.parseDocuments(text)
	if len(documents) == 0 {
		return Record{}, false
	}
	if len(documents) > 1 {
		file.reportf(documents[1].Line, "second YAML document; expected one document in the file")
	}
	document, ok := file.newValue("the document", documents[0].Content[0]).ParseRecord(append([]string{"version"}, keys...)...)
	if !ok {
		return Record{}, false
	}
	version := document.Require("version")
	if number := version.ParseInteger(0, MaxCount, FormatVersion); number != FormatVersion {
		version.Reportf("version %d is not supported; expected %d", number, FormatVersion)
	}
	return document, true
}

// parseDocuments returns document nodes, or none after it has reported an error.
func (s *source) parseDocuments(text []byte) []*yaml.Node {
	// A parsed value takes 160 bytes, so count indicators before the tree is allocated.
	indicatorCount := countIndicators(text)
	if max(indicatorCount, countLineBreaks(text)) > MaxDocumentValues {
		s.reportf(0, "document exceeds the limit of %d values or lines", MaxDocumentValues)
		return nil
	}
	if !s.checkMemory(text, indicatorCount) {
		return nil
	}
	// JSON has its own parser: the YAML parser is slower and rejects valid escapes such as \/.
	root, line, err := parseJSON(text)
	if err == nil {
		return []*yaml.Node{{Kind: yaml.DocumentNode, Content: []*yaml.Node{root}}}
	}
	if strings.EqualFold(filepath.Ext(s.path), ".json") {
		s.reportf(line, "invalid JSON: %v", err)
		return nil
	}
	return s.parseYAML(text)
}

// countIndicators counts the marks that can precede a value in YAML or JSON. Each adds at most two values.
func countIndicators(text []byte) (count int) {
	for _, indicator := range []string{",", ":", "[", "{", "?", "- ", "-\t", "-\n", "-\r"} {
		count += bytes.Count(text, []byte(indicator))
	}
	return count
}

func countLineBreaks(text []byte) int { return bytes.Count(text, []byte("\n")) }
