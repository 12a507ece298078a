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
