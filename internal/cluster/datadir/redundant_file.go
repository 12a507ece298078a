package datadir

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strconv"
)

// MembersFile and RevocationsFile say whom a host must refuse, so it cannot wait for a peer to repair them.
// Each has a checksum, and a copy whose name ends in CopySuffix.

// CopySuffix is appended to the name of a file to give that of its copy.
const CopySuffix = ".copy"

const checksumPlaceholder = "00000000"

// documentHeader begins a JSON document. Checksum is the CRC-32 of the file with checksumPlaceholder as
// that value. It is empty in the files of earlier builds.
type documentHeader struct {
	Version  int    `json:"version"`
	Checksum string `json:"checksum"`
}

var placeholderHeader = documentHeader{FormatVersion, checksumPlaceholder}

func computeChecksum(content []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(content)) }

func replaceChecksum(content []byte, present, next string) []byte {
	return bytes.Replace(content, []byte(strconv.Quote(present)), []byte(strconv.Quote(next)), 1)
}

// insertChecksum returns the file for an encoded document that begins with placeholderHeader.
func insertChecksum(encoded []byte) []byte {
	encoded = append(encoded, '\n')
	return replaceChecksum(encoded, checksumPlaceholder, computeChecksum(encoded))
}

// readDocument decodes the file name into document, of which header is a field.
func (d *Directory) readDocument(name string, document any, header *documentHeader) error {
	path := filepath.Join(d.Path, name)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := decodeVersionedJSON(content, document, &header.Version); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if actual := computeChecksum(replaceChecksum(content, header.Checksum, checksumPlaceholder)); header.Checksum != "" && actual != header.Checksum {
		return fmt.Errorf("%s: the checksum is %s, expected %s", path, actual, header.Checksum)
	}
	return nil
}

func (d *Directory) replaceFileAndCopy(name string, content []byte) error {
	if err := d.replaceFile(name, content); err != nil {
		return err
	}
	return d.replaceFile(name+CopySuffix, content)
}

// DiffersFromCopy reports whether the file name or its copy needs to be written again.
func (d *Directory) DiffersFromCopy(name string) bool {
	original, originalErr := os.ReadFile(filepath.Join(d.Path, name))
	copied, copyErr := os.ReadFile(filepath.Join(d.Path, name+CopySuffix))
	return !bytes.Equal(original, copied) || (originalErr == nil) != (copyErr == nil)
}
