package repair_test

import (
	"os"
	"path/filepath"
	"testing"

	"lumen.example/lumen.git/internal/cluster/datadir"
)

func TestIssuedMachineFilesHoldACopyOfTheCluster(t *testing.T) {
	r := startRegion(t)
	r.expectSuccess("certificate issue machine/m1 --ca cluster/ca --output issued --reason test")
	r.requireNoError(os.WriteFile(filepath.Join(r.directory, "issued", datadir.ClusterFile), []byte{0}, 0o600))
	_, err := datadir.Open(filepath.Join(r.directory, "issued"))
	r.requireNoError(err)
}
