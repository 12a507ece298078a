package supervisor

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestDirectoryIsUsedOnlyWithData(t *testing.T) {
	s := &Supervisor{config: Config{Directory: t.TempDir()}}
	for _, name := range []string{"used/data/shard", "empty/output.log"} {
		path := filepath.Join(s.getInstancesDirectory(), name)
		if err := errors.Join(os.MkdirAll(filepath.Join(filepath.Dir(path), "data"), directoryMode), os.WriteFile(path, nil, fileMode)); err != nil {
			t.Fatal(err)
		}
	}
	for name, expected := range map[string]bool{"used": true, "empty": false, "absent": false} {
		if actual := s.IsDirectoryUsed(name); actual != expected {
			t.Errorf("IsDirectoryUsed(%q) = %t, expected %t", name, actual, expected)
		}
	}
}
