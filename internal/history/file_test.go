package history

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"
)

var testHeader = Header{Origin: 12345, Speed: 2.5, Detail: DetailProtocol, PlacementDigest: 99}

func encodeFile(events []Event) []byte {
	var file bytes.Buffer
	writer := NewWriter(&file, testHeader)
	for _, event := range events {
		writer.Write(event)
	}
	writer.Close()
	return file.Bytes()
}

func decodeFile(data []byte) (header Header, events []Event, err error) {
	reader, err := NewReader(bytes.NewReader(data))
	for err == nil {
		var event Event
		event, err = reader.Read()
		if errors.Is(err, io.EOF) {
			return reader.Header, events, nil
		}
		events = append(events, event)
	}
	return Header{}, nil, err
}

func TestFileRoundTripsEveryField(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOf(rapid.Make[Event]().Filter(func(event Event) bool { return event.Kind != endKind })).Draw(t, "events")
		header, actual, err := decodeFile(encodeFile(expected))
		if difference := cmp.Diff(expected, actual, cmpopts.EquateEmpty()); err != nil || header != testHeader || difference != "" {
			t.Fatalf("header %+v, error %v, difference %s", header, err, difference)
		}
	})
}

func TestReaderRejectsEveryTruncationAndBitFlip(t *testing.T) {
	data := encodeFile([]Event{{Time: 5, Kind: ProcessStart, Generation: 3}, {Kind: LookupCompleted, Detail: "x", Lookup: &Lookup{ReadyCount: 2}}})
	for offset := range data {
		if _, _, err := decodeFile(data[:offset]); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", offset, len(data))
		}
		for bit := range 8 {
			damaged := bytes.Clone(data)
			damaged[offset] ^= 1 << bit
			if _, _, err := decodeFile(damaged); err == nil {
				t.Errorf("a flip of bit %d at offset %d was accepted", bit, offset)
			}
		}
	}
}

func TestCloseReportsFailedWrite(t *testing.T) {
	reader, output := io.Pipe()
	reader.Close()
	if err := NewWriter(output, testHeader).Close(); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("Close() = %v, expected %v", err, io.ErrClosedPipe)
	}
}
