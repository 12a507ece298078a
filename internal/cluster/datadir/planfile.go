package datadir

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"lumen.example/lumen.git/internal/plan"
)

// ReadPlan returns the stored plan and its encoding. An agent that gets an error fetches the
// encoding from a ledger node, and passes it to DecodePlan and WritePlan.
func (d *Directory) ReadPlan() (compiled *plan.Plan, encoded []byte, err error) {
	path := filepath.Join(d.Path, PlanFile)
	if encoded, err = os.ReadFile(path); err != nil {
		return nil, nil, err
	}
	if compiled, err = d.DecodePlan(encoded); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return compiled, encoded, nil
}

// DecodePlan decodes encoded if it has the digest that the directory expects. A machine's directory
// gets the result of plan.DecodeForMachine.
func (d *Directory) DecodePlan(encoded []byte) (*plan.Plan, error) {
	if err := d.checkPlanDigest(plan.ComputeDigest(encoded).String()); err != nil {
		return nil, err
	}
	if machine, isMachine := d.Config.Identity.MachineID(); isMachine {
		return plan.DecodeForMachine(encoded, machine)
	}
	return plan.Decode(encoded)
}

// WritePlan atomically replaces the stored plan by an encoding that DecodePlan has accepted.
func (d *Directory) WritePlan(encoded []byte) error { return d.replaceFile(PlanFile, encoded) }

func (d *Directory) checkPlanDigest(digest string) error {
	if digest != d.Config.PlanDigest {
		return fmt.Errorf("plan digest is %.64q, expected %q", digest, d.Config.PlanDigest)
	}
	return nil
}

// replaceFile renames a new file into place, so other hard links to the old one are unaffected.
func (d *Directory) replaceFile(name string, parts ...[]byte) error {
	// renameio.WriteFile would keep the old file's mode, and by default renameio stages in TMPDIR.
	pending, err := renameio.NewPendingFile(
		filepath.Join(d.Path, name), renameio.WithTempDir(d.Path), renameio.WithStaticPermissions(fileMode))
	if err != nil {
		return err
	}
	defer func() { _ = pending.Cleanup() }()
	for _, part := range parts {
		if _, err := pending.Write(part); err != nil {
			return err
		}
	}
	if err := pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return d.syncDirectory()
}

func (d *Directory) syncDirectory() error {
	directory, err := os.Open(d.Path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}
