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
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/manifest/podprobe"
)

// maxObjectBytes bounds the memory for one item. The API server stores at most 1.5 MiB, before indentation.
const maxObjectBytes = 64 << 20

// Object has the fields of a Node, a Pod, a PersistentVolume or a Namespace that a plan and a watch need.
type Object struct {
	Kind     Kind
	Metadata struct {
		Name, Namespace, DeletionTimestamp string
		ResourceVersion                    string
		CreationTimestamp                  time.Time
		Labels                             map[string]string
		Annotations                        annotations
		OwnerReferences                    []ownerReference
	}
	Spec struct {
		NodeName       string
		HostNetwork    bool
		Containers     []podprobe.Container
		InitContainers []struct {
			Name    string
			Command []string
			Env     []struct{ Name, Value string }
			podprobe.Container
		}
		ReadinessGates []struct{}
		NodeSelector   struct {
			Hostname string `json:"kubernetes.io/hostname"`
		}
		Volumes []map[string]any
		// These are of a PersistentVolume.
		ClaimRef                      claimName
		NodeAffinity, CSI, NFS, ISCSI *struct{}
	}
	Status struct {
		Phase, HostIP string
		Addresses     []struct{ Type, Address string }
	}
}

type ownerReference struct {
	Kind, Name string
	Controller bool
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
	s.byteBudget -= count
	if s.byteBudget < 0 {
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
func readObjects(path string, visit func(*Object, input.Position), pages *listPages) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	s := &objectStream{source: transform.NewReader(bufio.NewReaderSize(file, 1<<16), unicode.BOMOverride(transform.Nop)), path: path, byteBudget: maxObjectBytes}
	s.decoder = json.NewDecoder(s)
	for isFirst := true; err == nil && (isFirst || s.decoder.More()); isFirst = false {
		err = s.readList(visit, pages)
	}
	if err == nil { // More is also false before a closing delimiter, and after a read error
		if _, err = s.decoder.Token(); errors.Is(err, io.EOF) {
			return nil
		}
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return fmt.Errorf("%v: %w; expected the output of kubectl get nodes,pods --all-namespaces -o json", s.getPosition(), err)
	}
	return nil
}

func (s *objectStream) readList(visit func(*Object, input.Position), pages *listPages) error {
	page, hasItems := listPage{position: s.getPosition()}, false
	err := s.readElements('{', func() error {
		key, err := s.decoder.Token()
		switch {
		case err != nil:
			return err
		case key == "kind":
			return s.decoder.Decode(&page.kind)
		case key == "metadata":
			return s.decoder.Decode(&page.metadata)
		case key != "items":
			return s.decoder.Decode(new(json.RawMessage))
		}
		hasItems = true
		return s.readElements('[', func() error {
			var item Object
			position := s.getPosition()
			s.byteBudget = maxObjectBytes
			err := s.decoder.Decode(&item)
			if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
				return fmt.Errorf("invalid %s (%.40s) in the item that begins on line %d", strings.ToLower(cmp.Or(mismatch.Field, "item")), mismatch.Value, position.Line)
			} else if err != nil {
				return err
			}
			// The API server's own lists name the kind only once, before the items.
			item.Kind = cmp.Or(item.Kind, Kind(strings.TrimSuffix(page.kind, "List")))
			page.itemCount++
			visit(&item, position)
			return nil
		})
	})
	if err == nil && !hasItems {
		return errors.New(`the object has no key "items"`)
	}
	*pages = append(*pages, page)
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
