package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lumen.example/lumen.git/internal/plan"
)

// These files hold a plan.Bundle. They are absent until the plan first changes.
const (
	// AppliedPlanFile overrides PlanFile and LaunchFile on a machine. A ledger node takes its plans from
	// the log, and keeps this copy only for lumen recover.
	AppliedPlanFile = "applied-plan.bin"
	// stagedPlanFile is never read: the activation renames it.
	stagedPlanFile = "staged-plan.bin"
)

// ReadAppliedPlan returns the content of AppliedPlanFile.
func (d *Directory) ReadAppliedPlan() (plan.Bundle, error) {
	path := filepath.Join(d.Path, AppliedPlanFile)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return plan.Bundle{}, err
	}
	bundle, err := plan.DecodeBundle(encoded)
	if err != nil {
		return bundle, fmt.Errorf("%s: %w", path, err)
	}
	return bundle, nil
}

// WriteActivePlan stores the plan that is active, which may be that of lumen init.
func (d *Directory) WriteActivePlan(bundle plan.Bundle) error {
	if bundle.Revision != (plan.Revision{}) {
		return d.replaceFile(AppliedPlanFile, bundle.Encode())
	}
	if err := os.Remove(filepath.Join(d.Path, AppliedPlanFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(d.WritePlan(bundle.Plan), d.WriteLaunches(bundle.Launches))
}

// StagePlan syncs a plan that may become active, so that ActivateStagedPlan need not wait for the disk.
func (d *Directory) StagePlan(bundle plan.Bundle) error {
	return d.replaceFile(stagedPlanFile, bundle.Encode())
}

// StagePlanWithoutSync is StagePlan for a directory that need not survive a power cut.
func (d *Directory) StagePlanWithoutSync(bundle plan.Bundle) error {
	return os.WriteFile(filepath.Join(d.Path, stagedPlanFile), bundle.Encode(), fileMode)
}

// ActivateStagedPlan is not synced. A power cut may undo it, and also ends every instance that needs the plan.
func (d *Directory) ActivateStagedPlan() error {
	return os.Rename(filepath.Join(d.Path, stagedPlanFile), filepath.Join(d.Path, AppliedPlanFile))
}

// ReadInitialFiles returns the content of PlanFile and LaunchFile.
func (d *Directory) ReadInitialFiles() (*PlanFiles, error) {
	compiled, encoded, err := d.ReadPlan()
	if err != nil {
		return nil, err
	}
	launches, err := d.ReadLaunches(compiled)
	return &PlanFiles{compiled, encoded, plan.ComputeDigest(encoded), launches}, err
}
