package input

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"
)

const (
	nullTag  = "!!null"
	mergeTag = "!!merge"
)

var errNestingDepth = fmt.Errorf("nesting exceeds the limit of %d levels", MaxNestingDepth)

// The library does not export its syntax error types, so positions come from their text.
var (
	yamlLinePattern   = regexp.MustCompile(`line (\d+)`)
	yamlOffsetPattern = regexp.MustCompile(`^offset (\d+): `)
)

// parseYAML returns document nodes, or none after it has reported an error.
func (s *source) parseYAML(text []byte) (documents []*yaml.Node) {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	measured, bareTags := map[*yaml.Node]expansion{}, findBareTags(text)
	for {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			s.reportYAMLError(text, err)
			return nil
		}
		if len(document.Content) == 0 || document.Content[0].Tag == nullTag {
			continue // a stray "---" declares nothing
		}
		if _, ok := s.measureExpansion(document.Content[0], 0, measured); !ok {
			return nil
		}
		restoreBareTags(&document, bareTags)
		documents = append(documents, &document)
	}
	if documents == nil {
		s.reportf(1, "file is empty")
	}
	return documents
}

func (s *source) reportYAMLError(text []byte, err error) {
	message, line := strings.TrimPrefix(err.Error(), "yaml: "), 1
	if match := yamlOffsetPattern.FindStringSubmatch(message); match != nil {
		offset, _ := strconv.Atoi(match[1])
		message, line = message[len(match[0]):], 1+countLineBreaks(text[:min(offset, len(text))])
	} else if matches := yamlLinePattern.FindAllStringSubmatch(message, -1); matches != nil {
		line, _ = strconv.Atoi(matches[len(matches)-1][1])
	}
	if strings.Contains(message, "unknown anchor") {
		// The anchor's name may be an unquoted password.
		message = "alias of an undefined anchor; quote a value that begins with *"
	}
	s.reportf(line, "invalid YAML: %s%s", message, describeWhitespace(text, line))
}

// describeWhitespace names invisible causes of a syntax error. The parser may notice one a line late.
func describeWhitespace(text []byte, errorLine int) string {
	lineNumber := 0
	for line := range bytes.Lines(text) {
		lineNumber++
		switch {
		case lineNumber < errorLine-1:
		case lineNumber > errorLine:
			return ""
		case bytes.HasPrefix(bytes.TrimLeft(line, " "), []byte("\t")):
			return fmt.Sprintf("; line %d is indented with a tab, expected spaces", lineNumber)
		case bytes.ContainsRune(line, '\u00a0'):
			return fmt.Sprintf("; line %d contains a no-break space (U+00A0)", lineNumber)
		}
	}
	return ""
}

// expansion is the size of a subtree with its aliases expanded.
type expansion struct{ valueCount, byteCount int }

// measureExpansion enforces the document limits in time linear in the unexpanded tree. An anchor
// precedes its aliases, so an alias whose anchor is not in measured yet lies inside that anchor.
func (s *source) measureExpansion(node *yaml.Node, depth int, measured map[*yaml.Node]expansion) (expansion, bool) {
	if node.Kind == yaml.AliasNode {
		size, ok := measured[node.Alias]
		if !ok {
			s.reportf(node.Line, "alias refers to a value that contains it")
		}
		return size, ok
	}
	if depth > MaxNestingDepth {
		s.reportf(node.Line, "%v", errNestingDepth)
		return expansion{}, false
	}
	total := expansion{1, len(node.Value)}
	for _, child := range node.Content {
		size, ok := s.measureExpansion(child, depth+1, measured)
		if !ok {
			return total, false
		}
		total = expansion{total.valueCount + size.valueCount, total.byteCount + size.byteCount}
		if total.valueCount > MaxDocumentValues || total.byteCount > MaxFileBytes {
			s.reportf(child.Line, "with aliases expanded, the document exceeds the limit of %d values or %d MiB",
				MaxDocumentValues, MaxFileBytes>>20)
			return total, false
		}
	}
	if node.Anchor != "" {
		measured[node] = total
	}
	return total, true
}
