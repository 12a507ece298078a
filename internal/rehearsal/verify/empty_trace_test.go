package verify

import (
	"os"
	"path/filepath"
	"testing"

	"lumen.example/lumen.git/internal/history/historytest"
	"lumen.example/lumen.git/internal/testsupport"
)

func checkTraceRows(t *testing.T, rows string) error {
	declared, _ := historytest.LoadRegion(t, `{name: db, machines: [m1]}`, "")
	path := filepath.Join(t.TempDir(), "trace.csv")
	if err := os.WriteFile(path, []byte("seconds,event,service,index,machine,generation\n"+rows), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := CheckFile(declared, path, FileOptions{})
	return err
}

func TestKnownTraceThatIsCutBetweenRowsPasses(t *testing.T) {
	testsupport.ExpectKnownIssue(t, checkTraceRows(t, "1.000,start,db,0,m1,1\n") == nil, "a trace that lacks its last rows is accepted")
}

func TestTraceWithoutRowsIsRefused(t *testing.T) {
	if checkTraceRows(t, "") == nil {
		t.Error("CheckFile accepted a trace that has only its header")
	}
}
