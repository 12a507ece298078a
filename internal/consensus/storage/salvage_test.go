package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestSalvageFailsWithoutATemporaryDirectory(t *testing.T) {
	directory := t.TempDir()
	disk, _, err := Open(PrivateFileSystem, directory)
	if err != nil {
		t.Fatal(err)
	}
	closeDisk(t, disk)
	t.Setenv("TMPDIR", filepath.Join(directory, "absent"))
	if stores, err := Salvage(directory); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("Salvage returns %d stores and the error %v, expected the failure of $TMPDIR", len(stores), err)
	}
}
