package datadir

import (
	"os"
	"path/filepath"
	"slices"

	"lumen.example/lumen.git/internal/plan"
)

// A machine stores differences instead of a plan up to these limits. Its boot copies the plan once for each.
const (
	maxStoredDifferenceCount = 31
	// minPlanToDifferenceRatio limits their size, because each change writes all of them again.
	minPlanToDifferenceRatio = 16
)

// PlanStore stores the successive plans of a machine. It is not safe for concurrent use.
type PlanStore struct {
	Directory *Directory
	// SkipsSync is for a directory that need not survive a power cut.
	SkipsSync bool

	// Neither has its Plan. Their Differences are those since AppliedPlanFile. The zero value means unknown.
	active, staged plan.Bundle
}

// WriteActivePlan is Directory.WriteActivePlan.
func (s *PlanStore) WriteActivePlan(bundle plan.Bundle) error {
	s.active, s.staged = plan.Bundle{}, plan.Bundle{}
	return s.Directory.WriteActivePlan(bundle)
}

// StagePlan syncs a plan that may become active. difference is nil, or the bytediff from the plan base.
func (s *PlanStore) StagePlan(bundle plan.Bundle, base plan.Revision, difference []byte) (err error) {
	s.staged = plan.Bundle{}
	differences, byteCount := append(slices.Clip(s.active.Differences), difference), 0
	for _, stored := range differences {
		byteCount += len(stored)
	}
	hasBase := difference != nil && base == s.active.Revision && base != plan.Revision{}
	if hasBase && len(differences) <= maxStoredDifferenceCount && byteCount*minPlanToDifferenceRatio <= len(bundle.Plan) {
		bundle = bundle.ReplacePlan(differences...)
	}
	if s.SkipsSync {
		err = os.WriteFile(filepath.Join(s.Directory.Path, stagedPlanFile), bundle.Encode(), fileMode)
	} else {
		err = s.Directory.replaceFile(stagedPlanFile, bundle.EncodeParts()...)
	}
	if err == nil {
		s.staged = plan.Bundle{Revision: bundle.Revision, Differences: bundle.Differences}
	}
	return err
}

// ActivatePlan does nothing unless StagePlan has stored that revision.
func (s *PlanStore) ActivatePlan(revision plan.Revision) error {
	if s.staged.Revision != revision {
		return nil
	}
	d, staged, name := s.Directory, s.staged, AppliedPlanFile
	if staged.Differences != nil {
		name = differencesFile
	}
	s.active, s.staged = plan.Bundle{}, plan.Bundle{}
	err := os.Rename(filepath.Join(d.Path, stagedPlanFile), filepath.Join(d.Path, name))
	if err == nil && !s.SkipsSync { // or after a power cut every machine would fetch the whole plan
		err = d.syncDirectory()
	}
	if err == nil && name == AppliedPlanFile {
		err = d.removeFile(differencesFile)
	}
	if err == nil {
		s.active = staged
	}
	return err
}
