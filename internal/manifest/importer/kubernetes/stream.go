package kubernetes

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"lumen.example/lumen.git/internal/manifest/input"
)

// maxObjectBytes bounds the memory for one item. The API server stores at most 1.5 MiB, before indentation.
const maxObjectBytes = 64 << 20

// object has the fields of a Node or a Pod that placement needs.
type object struct {
	Kind     string
	Metadata struct {
		Name, Namespace, DeletionTimestamp string
		Labels                             map[string]string
		OwnerReferences                    []struct{ Kind, Name string }
	}
	Spec struct {
		NodeName    string
		HostNetwork bool
		Containers  []struct {
			Ports []struct{ HostPort, ContainerPort uint16 }
		}
	}
	Status struct {
		Phase     string
		Addresses []struct{ Type, Address string }
	}
}

// objectStream decodes the items of lists one at a time, so that a file may be larger than memory.
type objectStream struct {
	source     io.Reader
	decoder    *json.Decoder
	path       string
	lineCount  int
	byteBudget int
	buffered   bytes.Buffer
}

// Read counts the lines and bytes that the decoder takes.
func (s *objectStream) Read(buffer []byte) (int, error) {
	const maxReadBytes = 4096 // getPosition scans what has been read ahead
	count, err := s.source.Read(buffer[:min(len(buffer), maxReadBytes)])
	s.lineCount += bytes.Count(buffer[:count], []byte("\n"))
	if s.byteBudget -= count; s.byteBudget < 0 {
		return 0, fmt.Errorf("an item exceeds the limit of %d MiB", maxObjectBytes>>20)
	}
	return count, err
}

// getPosition returns the line of the next value.
func (s *objectStream) getPosition() input.Position {
	s.buffered.Reset()
	_, _ = s.buffered.ReadFrom(s.decoder.Buffered()) // it reads memory
	unread := bytes.TrimLeft(s.buffered.Bytes(), ", \t\r\n")
	return input.Position{File: s.path, Line: 1 + s.lineCount - bytes.Count(unread, []byte("\n"))}
}

// readObjects visits the items of each list in a file.
func readObjects(path string, visit func(*object, input.Position)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	s := &objectStream{source: transform.NewReader(bufio.NewReaderSize(file, 1<<16), unicode.BOMOverride(transform.Nop)), path: path, byteBudget: maxObjectBytes}
	s.decoder = json.NewDecoder(s)
	for isFirst := true; err == nil && (isFirst || s.decoder.More()); isFirst = false {
		err = s.readList(visit)
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return fmt.Errorf("%v: %w; expected the output of kubectl get nodes,pods --all-namespaces -o json", s.getPosition(), err)
	}
	return nil
}

func (s *objectStream) readList(visit func(*object, input.Position)) error {
	hasItems := false
	err := s.readElements('{', func() error {
		key, err := s.decoder.Token()
		if err != nil || key != "items" {
			return cmp.Or(err, s.decoder.Decode(new(json.RawMessage)))
		}
		hasItems = true
		return s.readElements('[', func() error {
			var item object
			position := s.getPosition()
			s.byteBudget = maxObjectBytes
			if err := s.decoder.Decode(&item); err != nil {
				return err
			}
			visit(&item, position)
			return nil
		})
	})
	if err == nil && !hasItems {
		return errors.New(`the object has no key "items"`)
	}
	return err
}

// readElements calls readElement for each element of an object or array.
func (s *objectStream) readElements(opening json.Delim, readElement func() error) error {
	token, err := s.decoder.Token()
	if err == nil && token != opening {
		err = fmt.Errorf("found no %q", rune(opening))
	}
	for err == nil && s.decoder.More() {
		err = readElement()
	}
	if err == nil {
		_, err = s.decoder.Token()
	}
	return err
}
