package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lumen.example/lumen.git/internal/base/diskformat"
)

// A checksummed file is a CRC-32C of the rest, a format version and a body. Integers are big-endian.
const (
	fileFormatVersion = 1
	checksumBytes     = 4
	fileHeaderBytes   = 8
	// Starting writeback after each chunk keeps a large file from delaying the log's next sync.
	writeChunkBytes = 1 << 20
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ErrChecksum means that a file is truncated or altered.
var ErrChecksum = errors.New("checksum mismatch")

// WriteChecksummedFile replaces the file at path atomically, and syncs it and its directory.
func WriteChecksummedFile(fileSystem vfs.FS, path string, body []byte) error {
	return replaceFile(fileSystem, path, io.MultiReader(bytes.NewReader(encodeFileHeader(body)), bytes.NewReader(body)))
}

func encodeFileHeader(body []byte) []byte {
	header := binary.BigEndian.AppendUint32(make([]byte, checksumBytes), fileFormatVersion)
	checksum := crc32.Update(crc32.Checksum(header[checksumBytes:], castagnoliTable), castagnoliTable, body)
	binary.BigEndian.PutUint32(header, checksum)
	return header
}

// ReadChecksummedFile returns the body that WriteChecksummedFile stored.
func ReadChecksummedFile(fileSystem vfs.FS, path string) ([]byte, error) {
	contents, err := readFile(fileSystem, path)
	if err != nil {
		return nil, err
	}
	if len(contents) < fileHeaderBytes ||
		binary.BigEndian.Uint32(contents) != crc32.Checksum(contents[checksumBytes:], castagnoliTable) {
		return nil, fmt.Errorf("read %s: %w", path, ErrChecksum)
	}
	if err := diskformat.CheckVersion(binary.BigEndian.Uint32(contents[checksumBytes:]), fileFormatVersion); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return contents[fileHeaderBytes:], nil
}

func replaceFile(fileSystem vfs.FS, path string, contents io.Reader) error {
	temporaryPath := path + ".tmp"
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeChunkBytes})
	for err == nil {
		_, err = io.CopyN(file, contents, writeChunkBytes)
	}
	if errors.Is(err, io.EOF) {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", temporaryPath, err)
	}
	return renameDurably(fileSystem, temporaryPath, path)
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func renameDurably(fileSystem vfs.FS, oldPath, newPath string) error {
	if err := fileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	return syncDirectory(fileSystem, fileSystem.PathDir(newPath))
}

// CreateDirectory creates a directory and its missing ancestors so that they survive a power cut.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	parent := fileSystem.PathDir(path)
	if _, err := fileSystem.Stat(path); err == nil || parent == path {
		return nil
	}
	if err := CreateDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(fileSystem, parent)
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
