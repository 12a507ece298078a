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
	// differencesFile leads from AppliedPlanFile to a later plan. Only a machine has it.
	differencesFile = "plan-differences.bin"
	// stagedPlanFile is never read: the activation renames it.
	stagedPlanFile = "staged-plan.bin"
)

// ReadAppliedPlan returns the content of AppliedPlanFile, with the differences that are stored beside it.
func (d *Directory) ReadAppliedPlan() (plan.Bundle, error) {
	base, err := d.readBundle(AppliedPlanFile)
	if err != nil {
		return base, err
	}
	later, err := d.readBundle(differencesFile)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !later.Revision.IsNewerThan(base.Revision) {
		return base, nil
	} else if err != nil {
		return later, err
	}
	later, err = later.RestorePlan(base.Plan)
	if err != nil {
		return later, fmt.Errorf("%s: %w", filepath.Join(d.Path, differencesFile), err)
	}
	return later, nil
}

func (d *Directory) readBundle(name string) (plan.Bundle, error) {
	path := filepath.Join(d.Path, name)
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

func (d *Directory) removeFile(name string) error {
	err := os.Remove(filepath.Join(d.Path, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// WriteActivePlan stores the plan that is active, which may be that of lumen init.
func (d *Directory) WriteActivePlan(bundle plan.Bundle) error {
	if err := d.removeFile(differencesFile); err != nil {
		return err
	}
	if bundle.Revision != (plan.Revision{}) {
		return d.replaceFile(AppliedPlanFile, bundle.EncodeParts()...)
	}
	if err := d.removeFile(AppliedPlanFile); err != nil {
		return err
	}
	return errors.Join(d.WritePlan(bundle.Plan), d.WriteLaunches(bundle.Launches))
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
