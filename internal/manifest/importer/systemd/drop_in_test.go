package systemd_test

import (
	"fmt"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest/importer/systemd"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

func TestShippedDropInIsRecognized(t *testing.T) {
	shipped := readDeployFile(t, "systemd/lumen-wait.conf")
	for dropIn, isNoteExpected := range map[string]bool{shipped: false, strings.NewReplacer("\nExecCondition=", "\n#", "\nExecStartPre=", "\n#").Replace(shipped): true} {
		path := inputtest.WriteFile(t, t.TempDir(), "db.service", "[Service]\nExecStart=/bin/true\n"+dropIn)
		imported, err := systemd.Import(systemd.Options{Paths: []string{path}})
		inputtest.CheckErrors(t, err)
		imported.Complete(imported.Services)
		inputtest.CheckEqual(t, isNoteExpected, strings.Contains(fmt.Sprint(imported.Notes), "does not wait for a grant"))
		inputtest.CheckEqual(t, false, strings.Contains(fmt.Sprint(imported.Notes), "lumen-stop-barrier"))
	}
}
