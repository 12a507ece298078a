package datadir

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/testsupport"
)

func TestMachineDirectoryIsSyncedBeforeItsRename(t *testing.T) {
	const outputVariable = "LUMEN_TEST_OUTPUT_DIRECTORY"
	if outputDirectory := os.Getenv(outputVariable); outputDirectory != "" { // the traced process
		host := client.Host{Holder: pki.NewAgentIdentity("m1", 0).FormatHolder(), Endpoint: testsupport.NewLoopbackBlock(t).GetEndpoint(1, 7490)}
		authority, err := pki.NewAuthority("test")
		if err != nil {
			t.Fatal(err)
		}
		writer := MachineWriter{
			Authority: authority, Files: client.NodeFiles{Cluster: []byte(`{"version": 1}`)}, Hosts: []client.Host{host},
		}
		if err := writer.WriteMachines(outputDirectory, []string{"m1"}); err != nil {
			t.Fatal(err)
		}
		return
	}
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip(err)
	}
	command := exec.CommandContext(t.Context(), "strace", "-f", "-y", "-e", "trace=syncfs,fsync,/^rename", os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), outputVariable+"="+filepath.Join(t.TempDir(), "output"))
	trace, err := command.CombinedOutput()
	if err != nil || !regexp.MustCompile(`(?s)syncfs\(.*rename[^\n]*/output/m1".*fsync\([^\n]*/output>`).Match(trace) {
		t.Errorf("strace: %v; expected a syncfs, the rename to output/m1 and an fsync of output, in that order:\n%s", err, trace)
	}
}
