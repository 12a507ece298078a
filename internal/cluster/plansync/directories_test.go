package plansync

import (
	"context"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest"
)

func TestNewMachinesGetDirectoriesAfterARestart(t *testing.T) {
	var written []string
	isOutdated := true
	s := &syncer{needsDirectory: map[string]bool{}, machines: []manifest.Machine{{Name: "joined"}, {Name: "reused"}, {Name: "new"}}, Config: Config{
		OutputDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		WriteDirectory: func(_ context.Context, name string) error {
			if name == "reused" && isOutdated {
				return fs.ErrExist
			}
			written = append(written, name)
			return nil
		},
	}}
	newMachines := []string{"reused", "new"}
	if items := s.provisionMachines(t.Context(), newMachines); len(items) != 1 || !strings.Contains(items[0], "reused is of a former machine") {
		t.Errorf("items set aside = %q, expected the directory of reused", items)
	}
	isOutdated = false
	if items := s.provisionMachines(t.Context(), newMachines); len(items) > 0 || !slices.Equal(written, []string{"new", "reused"}) {
		t.Errorf("items set aside = %q and directories written = %q, expected none and each new machine once", items, written)
	}
}
