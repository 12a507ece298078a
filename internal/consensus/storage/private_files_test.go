package storage

import (
	"io/fs"
	"path/filepath"
	"testing"
)

func TestStoreIsReadableOnlyByItsOwner(t *testing.T) {
	directory := t.TempDir()
	if err := Create(PrivateFileSystem, directory, func(Store) error { return nil }); err != nil {
		t.Fatal(err)
	}
	err := filepath.Walk(filepath.Join(directory, storeName, logName), func(path string, info fs.FileInfo, err error) error {
		if err == nil && (info.IsDir() || info.Size() > 0) && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has the mode %v", path, info.Mode())
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
