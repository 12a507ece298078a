package plansync

import (
	"context"
	"io/fs"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/plan"
)

func TestNewMachinesGetDirectoriesAfterARestart(t *testing.T) {
	var written []string
	isOutdated := true
	machines := column.Map([]string{"joined", "reused", "new"}, func(name string) plan.Machine {
		return plan.Machine{Machine: manifest.Machine{Name: name}, FirstIssueIndex: 1}
	})
	s := &syncer{needsDirectory: map[string]bool{}, machines: machines, Config: Config{
		OutputDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		WriteDirectory: func(_ context.Context, name string) error {
			if name == "reused" && isOutdated {
				return fs.ErrExist
			}
			written = append(written, name)
			return nil
		},
	}}
	authority, err := pki.NewAuthority("test")
	if err == nil { // with the right ID, and an issue index from before the reuse of the row
		err = datadir.CreateHostCredentials(filepath.Join(s.OutputDirectory, "reused"), authority, pki.NewAgentIdentity("reused", 1), netip.Addr{}, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	newMachines := []string{"reused", "new"}
	if items := s.provisionMachines(t.Context(), newMachines); len(items) != 1 || !strings.Contains(items[0], "reused is of a former machine") {
		t.Errorf("items set aside = %q, expected the directory of reused", items)
	}
	isOutdated = false
	if items := s.provisionMachines(t.Context(), newMachines); len(items) > 0 || !slices.Equal(written, []string{"new", "reused"}) {
		t.Errorf("items set aside = %q and directories written = %q, expected none and each new machine once", items, written)
	}
}
