package input

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// scalarTags are the tags of YAML's own types. Any other is more likely the beginning of a value.
var scalarTags = []string{"!!str", "!!int", "!!float", "!!bool", "!!timestamp", "!!binary", nullTag}

// textPosition counts as the YAML parser does: from 1, and in characters.
type textPosition struct{ line, column int }

// anchoredTagPattern matches an anchor, the white space and comments after it, and a bare tag.
var anchoredTagPattern = regexp.MustCompile(`&[^\s,\[\]{}]+(\s|#.*\n)+!\s`)

// findBareTags returns the position of each "!" that precedes white space, and that of its anchor, where the node then begins.
// The parser drops such a tag without a trace.
func findBareTags(text []byte) map[textPosition]bool {
	if !bytes.Contains(text, []byte("!")) {
		return nil
	}
	positions, position, previous := map[textPosition]bool{}, textPosition{1, 1}, rune(0)
	anchoredTags := anchoredTagPattern.FindAllIndex(text, -1)
	for offset, character := range string(text) {
		if len(anchoredTags) > 0 && anchoredTags[0][0] == offset {
			positions[position], anchoredTags = true, anchoredTags[1:]
		}
		if previous == '!' && strings.ContainsRune(" \t\r\n", character) {
			positions[textPosition{position.line, position.column - 1}] = true
		}
		switch {
		case character == '\n' && previous == '\r':
		case strings.ContainsRune("\r\n\u0085\u2028\u2029", character):
			position = textPosition{position.line + 1, 1}
		default:
			position.column++
		}
		previous = character
	}
	return positions
}

// restoreBareTags marks the scalars that begin at one of positions as tagged.
func restoreBareTags(node *yaml.Node, positions map[textPosition]bool) {
	if len(positions) == 0 {
		return
	}
	if node.Kind == yaml.ScalarNode && positions[textPosition{node.Line, node.Column}] {
		node.Tag, node.Style = "!", node.Style|yaml.TaggedStyle
	}
	for _, child := range node.Content {
		restoreBareTags(child, positions)
	}
}

func hasUnknownTag(node *yaml.Node) bool {
	return node.Style&yaml.TaggedStyle != 0 && !slices.Contains(scalarTags, node.Tag)
}
