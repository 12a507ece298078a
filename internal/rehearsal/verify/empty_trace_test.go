package verify

import (
	"os"
	"path/filepath"
	"testing"

	"lumen.example/lumen.git/internal/history/historytest"
)

func TestTraceWithoutRowsIsRefused(t *testing.T) {
	declared, _ := historytest.LoadRegion(t, `{name: db, machines: [m1]}`, "")
	path := filepath.Join(t.TempDir(), "trace.csv")
	if err := os.WriteFile(path, []byte("seconds,event,service,index,machine,generation\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := CheckFile(declared, path, FileOptions{}); err == nil {
		t.Error("CheckFile accepted a trace that has only its header")
	}
}
