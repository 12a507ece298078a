package supervisor

import (
	"errors"
	"io"
	"io/fs"
	"os"
)

// IsDirectoryUsed implements Inspector. It is also true for a directory that cannot be read.
func (s *Supervisor) IsDirectoryUsed(directoryName string) bool {
	directory, err := os.Open(s.buildRecordPaths(record{DirectoryName: directoryName}).dataDirectory)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	defer directory.Close()
	_, err = directory.Readdirnames(1)
	return !errors.Is(err, io.EOF)
}

// ListDirectoryNames implements Inspector.
func (s *Supervisor) ListDirectoryNames() ([]string, error) {
	entries, err := os.ReadDir(s.getInstancesDirectory())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, nil
}
