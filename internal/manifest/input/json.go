package input

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"go.yaml.in/yaml/v4"
)

// jsonParser builds the tree that the YAML parser would, so that one validator serves both.
type jsonParser struct {
	decoder *jsontext.Decoder
	text    []byte
	offset  int64
	line    int // the line that contains offset
	unused  []yaml.Node
}

// parseJSON returns the root node, or an error and its line.
func parseJSON(text []byte) (*yaml.Node, int, error) {
	// ParseRecord reports duplicate keys, together with all other errors.
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
	parser := jsonParser{decoder: decoder, text: text, line: 1}
	root, err := parser.parseValue(0)
	if err != nil {
		return nil, parser.line, err
	}
	if _, err := parser.readToken(); !errors.Is(err, io.EOF) {
		return nil, parser.line, errors.New("content follows the end of the document")
	}
	return root, 0, nil
}

func (p *jsonParser) advanceTo(offset int64) {
	offset = min(max(offset, p.offset), int64(len(p.text)))
	p.line += countLineBreaks(p.text[p.offset:offset])
	p.offset = offset
}

func (p *jsonParser) readToken() (jsontext.Token, error) {
	token, err := p.decoder.ReadToken()
	p.advanceTo(p.decoder.InputOffset())
	syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err)
	if !ok {
		return token, err
	}
	// The library quotes the keys on the path, and an invalid escape. Either may be part of a secret.
	cause := syntaxError.Err
	if strings.Contains(cause.Error(), "in string") {
		cause = errors.New("invalid escape sequence or control character in a string")
	}
	p.advanceTo(syntaxError.ByteOffset)
	column := int(p.offset) - bytes.LastIndexByte(p.text[:p.offset], '\n')
	return token, fmt.Errorf("column %d: %w", column, cause)
}

func (p *jsonParser) parseValue(depth int) (*yaml.Node, error) {
	if depth > MaxNestingDepth {
		return nil, errNestingDepth
	}
	token, err := p.readToken()
	if err != nil {
		return nil, err
	}
	if len(p.unused) == 0 {
		p.unused = make([]yaml.Node, 1024)
	}
	node := &p.unused[0]
	p.unused = p.unused[1:]
	node.Line = p.line
	switch token.Kind() {
	case '{':
		node.Kind = yaml.MappingNode
		return node, p.parseChildren(node, '}', depth)
	case '[':
		node.Kind = yaml.SequenceNode
		return node, p.parseChildren(node, ']', depth)
	case 'n':
		node.Kind, node.Tag, node.Style = yaml.ScalarNode, nullTag, yaml.TaggedStyle // explicit, so not IsBlank
	default:
		node.Kind, node.Value = yaml.ScalarNode, token.String()
	}
	return node, nil
}

func (p *jsonParser) parseChildren(parent *yaml.Node, closing jsontext.Kind, depth int) error {
	for p.decoder.PeekKind() != closing {
		child, err := p.parseValue(depth + 1)
		if err != nil {
			return err
		}
		parent.Content = append(parent.Content, child)
	}
	_, err := p.readToken()
	return err
}
