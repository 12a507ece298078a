package verify

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/history"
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

func TestTraceThatIsCutBetweenRowsIsRefused(t *testing.T) {
	declared, _ := historytest.LoadRegion(t, `{name: db, machines: [m1]}`, "")
	var trace strings.Builder
	writer := history.NewTraceWriter(&trace, declared, 0, 1)
	for _, event := range historytest.ParseEvents(t, declared, "1 start db/0; 2 ready db/0; 3 exit db/0") {
		writer.Write(event)
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	lines := strings.SplitAfter(trace.String(), "\n")
	for content, expected := range map[string]error{
		trace.String():                                                nil,
		strings.Join(lines[:2], ""):                                   history.ErrTraceTruncated,
		strings.Join(lines[:3], ""):                                   history.ErrTraceTruncated,
		lines[0] + "1.000,start,db,0,m1,1\n":                          nil, // of an earlier release
		lines[0] + "1.0000,start,db,0,m1,1\n2.0000,ready,db,0,m1,1\n": nil, // of another tool
	} {
		path := filepath.Join(t.TempDir(), "trace.csv")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := CheckFile(declared, path, FileOptions{}); !errors.Is(err, expected) {
			t.Errorf("CheckFile(%q) = %v, expected %v", content, err, expected)
		}
	}
}
