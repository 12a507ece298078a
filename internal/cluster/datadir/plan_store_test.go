package datadir

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lumen.example/lumen.git/internal/base/bytediff"
	"lumen.example/lumen.git/internal/plan"
)

// testPlanStore stores plans that differ in one byte.
type testPlanStore struct {
	PlanStore
	t      *testing.T
	latest plan.Bundle
}

func newTestPlanStore(t *testing.T, changeCount int) *testPlanStore {
	s := &testPlanStore{PlanStore{Directory: &Directory{Path: t.TempDir()}}, t, plan.Bundle{Plan: make([]byte, 100_000)}}
	for range changeCount {
		s.changePlan()
	}
	return s
}

func (s *testPlanStore) stageNextPlan() plan.Bundle {
	number := s.latest.Revision.ChangeCount + 1
	next := plan.Bundle{Revision: plan.Revision{ChangeCount: number}, Plan: bytes.Clone(s.latest.Plan), Launches: []byte{byte(number)}}
	next.Plan[number]++
	if err := s.StagePlan(next, s.latest.Revision, bytediff.Compute(s.latest.Plan, next.Plan)); err != nil {
		s.t.Fatal(err)
	}
	return next
}

func (s *testPlanStore) changePlan() {
	s.latest = s.stageNextPlan()
	if err := s.ActivatePlan(s.latest.Revision); err != nil {
		s.t.Fatal(err)
	}
	s.expectLatestPlan()
}

func (s *testPlanStore) expectLatestPlan() {
	actual, err := s.Directory.ReadAppliedPlan()
	if err != nil || !bytes.Equal(actual.Encode(), s.latest.Encode()) {
		s.t.Fatalf("ReadAppliedPlan() = plan %s, %v; expected the content of plan %s", actual.Revision, err, s.latest.Revision)
	}
}

func TestPlanStoreWritesTheWholePlanOnlyAtItsLimit(t *testing.T) {
	s := newTestPlanStore(t, maxStoredDifferenceCount+5)
	s.stageNextPlan()
	s.expectLatestPlan()
	if whole, _ := s.Directory.readBundle(AppliedPlanFile); whole.Revision.ChangeCount != maxStoredDifferenceCount+2 {
		t.Errorf("%s is that of change %d, expected %d", AppliedPlanFile, whole.Revision.ChangeCount, maxStoredDifferenceCount+2)
	}
}

func TestDifferencesFromBeforeTheWholePlanAreIgnored(t *testing.T) {
	s := newTestPlanStore(t, 3)
	s.PlanStore = PlanStore{Directory: s.Directory} // the agent restarts, and loses power after the rename
	s.latest = s.stageNextPlan()
	if err := os.Rename(filepath.Join(s.Directory.Path, stagedPlanFile), filepath.Join(s.Directory.Path, AppliedPlanFile)); err != nil {
		t.Fatal(err)
	}
	s.expectLatestPlan()
}

func TestDifferencesOfAnotherPlanAreAnErrorUntilTheRepair(t *testing.T) {
	s := newTestPlanStore(t, 3)
	writeErr := s.Directory.replaceFile(AppliedPlanFile, plan.Bundle{Plan: []byte("other")}.Encode())
	if _, err := s.Directory.ReadAppliedPlan(); writeErr != nil || !errors.Is(err, bytediff.ErrMismatch) {
		t.Errorf("ReadAppliedPlan() = %v, expected %v", errors.Join(writeErr, err), bytediff.ErrMismatch)
	}
	if err := s.WriteActivePlan(s.latest); err != nil {
		t.Fatal(err)
	}
	s.changePlan()
}
