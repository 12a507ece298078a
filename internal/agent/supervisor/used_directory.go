package supervisor

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// IsDirectoryUsed implements Inspector. A launch leaves a log beside the data, which a copy of the data alone lacks.
func (s *Supervisor) IsDirectoryUsed(directoryName string) bool {
	dataDirectory := s.buildRecordPaths(record{DirectoryName: directoryName}).dataDirectory
	return mayHaveEntries(filepath.Dir(dataDirectory), 2) && mayHaveEntries(dataDirectory, 1)
}

// mayHaveEntries reports whether the directory at path has minCount entries, or cannot be read.
func mayHaveEntries(path string, minCount int) bool {
	directory, err := os.Open(path)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	defer directory.Close()
	names, err := directory.Readdirnames(minCount)
	return len(names) == minCount || err != nil && !errors.Is(err, io.EOF)
}
