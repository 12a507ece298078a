package agent

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"lumen.example/lumen.git/internal/base/region"
)

// stoppedMarker is a symbolic link to the ID of the boot in which the last agent was told to exit. It lets the ledger
// tell an orderly shutdown, which stops instances while the agent still reports, from their retirement.
const stoppedMarker = "stopped"

// loadStoppedBoot returns CoreConfig.StoppedBootID. A marker of the present boot shows only a restart of the agent, and is removed.
func (p *process) loadStoppedBoot() region.BootID {
	bootID, _ := os.Readlink(filepath.Join(p.Directory, stoppedMarker)) // empty without a marker
	if region.BootID(bootID) == p.BootID {
		p.storeBootMarker(stoppedMarker, false)
		return ""
	}
	return region.BootID(bootID)
}

// storeBootMarker creates or removes a symbolic link to the ID of the present boot.
func (p *process) storeBootMarker(name string, isMarked bool) {
	if err := p.writeBootMarker(filepath.Join(p.Directory, name), isMarked); err != nil {
		p.Logger.Warn("marker for the next boot not stored", "marker", name, "error", err)
	}
}

func (p *process) writeBootMarker(path string, isMarked bool) error {
	if !isMarked {
		return os.RemoveAll(path)
	}
	if err := renameio.Symlink(string(p.BootID), path); err != nil || p.plans.store.SkipsSync {
		return err
	}
	directory, err := os.Open(p.Directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
