package plan_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

func newLegacyHistory(t *testing.T, manifests ...string) *planHistory {
	h := newHistory(t)
	h.isLegacy = true
	h.applyManifests(manifests...)
	return h
}

func TestRowOfAnEarlierReleaseReturnsOnlyToItsInstance(t *testing.T) {
	for _, staysLegacy := range []bool{false, true} {
		for index, expected := range []string{"m1-5-0 m2-6-0", "m0-6-0 m1-7-0"} {
			h := newLegacyHistory(t, "m1:5 m2:6", "m1:6 m2:6")
			for _, destination := range []string{"m3:6", "m0:6"} {
				h.moveInstance(0, destination)
				h.applyManifests(destination + " m2:6")
			}
			h.isLegacy = staysLegacy
			h.moveInstance(index, "m1:7")
			h.expectDirectories(expected)
		}
	}
}

func TestRetainedVersionsShowWhoLeftARowUnderTheSecondRelease(t *testing.T) {
	for index, expected := range []string{"m1-5-0 m2-5-0", "m0-5-0 m1-5-1"} {
		h := newLegacyHistory(t, "m1:5 m2:5")
		for _, destination := range []string{"m3:5", "m0:5"} {
			h.moveInstance(0, destination)
			h.applyManifests(destination + " m2:5")
		}
		plan.ClearLaterRows(h.getActive())
		earlier := slices.Clone(h.versions[:len(h.versions)-1])
		slices.Reverse(earlier)
		h.versions, h.isLegacy = []*plan.Plan{h.getActive().TraceLaterRows(slices.Values(earlier))}, false
		h.moveInstance(index, "m1:5")
		h.expectDirectories(expected)
	}
}

// The data of db/0 is in m1-5-0, but the second release did not record that, and no version is retained.
func TestMoveToAnUntracedDirectoryNeedsADecision(t *testing.T) {
	for _, staysLegacy := range []bool{false, true} {
		h := newLegacyHistory(t, "m1:5 m2:5")
		h.moveInstance(0, "m3:5")
		h.applyManifests("m3:5 m2:5")
		plan.ClearLaterRows(h.getActive())
		h.applyManifests("m3:5 m2:5")
		h.isLegacy = staysLegacy
		h.moveInstance(0, "m1:6")
		if unrecorded := h.lastSuccessor.ListUnrecordedDirectories(); staysLegacy != (len(unrecorded) == 1) {
			t.Errorf("ListUnrecordedDirectories() = %v, expected one only without UIDs", unrecorded)
		}
		if !staysLegacy {
			h.expectDirectories("refused m2-5-0")
			h.chooseDirectory(0, "db-5-0")
			h.expectDirectories("m1-5-0 m2-5-0")
		}
	}
}

func TestUntracedInstanceThatIsDeclaredAgainFindsItsDirectory(t *testing.T) {
	h := newLegacyHistory(t, "m1:5 m2:5", "m2:5")
	plan.ClearLaterRows(h.getActive())
	h.isLegacy = false
	h.applyManifests("m2:5", "m1:5 m2:5")
	h.expectDirectories("m1-5-0 m2-5-0")
}

func TestMachineThatMissesTheMigrationFindsItsDirectories(t *testing.T) {
	h := newLegacyHistory(t, "m1:5 m1:0 m1:0 m2:5")
	h.isDown[1] = true
	h.applyManifests("m1:6 m1:0 m1:0 m2:5")
	h.isLegacy = false
	h.applyManifests("m1:7 m1:0 m1:0 m2:5", "m1:7 m1:0 m1:0 m2:5 m3:5 m3:6")
	h.isDown[1] = false
	h.applyManifests("m1:7 m1:0 m1:0")
	h.expectDirectories("m1-5-0 m1-0-0 m1-0-1")
}

func TestRenameAsTheFirstChangeFindsDirectoriesWithoutAnIdentity(t *testing.T) {
	h := newLegacyHistory(t, "m1:5", "m1:6")
	h.renameCounts[1] = 1
	if err := h.tryManifest("m1:6"); err == nil || !strings.Contains(err.Error(), "would lose its data directory db-5-0") {
		t.Errorf("the rename without UIDs gives %v, expected a refusal", err)
	}
	h.isLegacy = false
	h.applyManifests("m1:6")
	h.expectDirectories("m1-5-0")
}

func TestRollbackToAVersionWithoutUIDsFindsItsDirectories(t *testing.T) {
	h := newLegacyHistory(t, "m1:5 m2:5", "m1:6 m2:5")
	h.moveInstance(0, "m3:6")
	h.isLegacy = false
	h.applyManifests("m3:6 m2:5", "m3:7 m2:5 m0:5 m0:6", "m3:7 m2:5 m0:5 m0:6 m0:7 m0:8")
	h.expectNoRows(1)
	for version, expected := range []string{"m1-5-0 m2-5-0", "m1-5-0 m2-5-0", "m3-6-0 m2-5-0"} {
		h.restoreVersion(version)
		h.expectDirectories(expected)
	}
}

func TestRecoveredPlanWithAnotherDirectoryIsRefused(t *testing.T) {
	for _, staysLegacy := range []bool{false, true} {
		for version, isRefused := range []bool{true, false, false} {
			h := newLegacyHistory(t, "m1:5", "m1:5 m1:6", "m1:6")
			lost := h.getActive()
			h.loseVersions(version + 1)
			h.isLegacy = staysLegacy
			h.applyManifests("m1:6")
			if err := h.getActive().CheckDescent(lost, 1); (err != nil) != isRefused {
				t.Errorf("CheckDescent after a recovery from version %d = %v, expected a refusal: %t", version+1, err, isRefused)
			}
			if isRefused && !staysLegacy {
				h.expectDirectories("refused")
			}
		}
	}
}

// applyAsThirdRelease expects that the manifest takes a removed row.
func (h *planHistory) applyAsThirdRelease(placements string) {
	h.t.Helper()
	rowCount, declared := len(h.getActive().Instances), h.compileManifest(placements)
	h.changePlan(func(s *plan.Successor) {
		plan.ReuseRowsAsThirdRelease(s)
		s.Declare(declared, true)
	})
	if rows := h.getActive().Instances; len(rows) != rowCount {
		h.t.Fatalf("the plan has the rows %v, expected %d", rows, rowCount)
	}
}

func TestRollbackFindsTheDirectoryOfARowThatTheThirdReleaseReused(t *testing.T) {
	for _, staysLegacy := range []bool{false, true} {
		h := newLegacyHistory(t, "m1:5", "m1:6", "m1:7")
		h.applyAsThirdRelease("m1:7 m2:5")
		h.isLegacy = staysLegacy
		h.applyManifests("m1:7 m2:5")
		h.restoreVersion(1)
		h.expectDirectories("m1-5-0")
	}
}

// newHistoryWithReusedOrigin moves db/0 from m1 to m2, and gives the row on m1 to an added instance.
func newHistoryWithReusedOrigin(t *testing.T) *planHistory {
	h := newLegacyHistory(t, "m1:5 m0:5")
	h.moveInstance(0, "m2:5")
	h.applyManifests("m2:5 m0:5")
	h.applyAsThirdRelease("m2:5 m0:5 m3:5")
	h.isLegacy = false
	return h
}

func TestRollbackAcrossARowThatTheThirdReleaseReusedKeepsTheUID(t *testing.T) {
	h := newHistoryWithReusedOrigin(t)
	h.applyManifests("m2:5 m0:5 m3:5")
	h.restoreVersion(0)
	h.expectDirectories("m1-5-0 m0-5-0")
	h.moveInstance(0, "m2:5")
	h.expectDirectories("m2-5-0 m0-5-0")
}

func TestReturnAfterARollbackAcrossExpiredVersionsWithoutUIDsNeedsADecision(t *testing.T) {
	h := newHistoryWithReusedOrigin(t)
	h.expiredCount = 2
	h.restoreVersion(0)
	h.expectDirectories("m1-5-0 m0-5-0")
	h.moveInstance(0, "m2:5")
	h.expectDirectories("refused m0-5-0")
	h.chooseDirectory(0, "db-5-0")
	h.expectDirectories("m2-5-0 m0-5-0")
}

func TestRollbackIsRefusedIfItsDirectoryHasAnotherUID(t *testing.T) {
	h := newHistoryWithReusedOrigin(t)
	h.expiredCount = 2
	h.requireSuccess(h.tryMove(0, "m1:6", "db-5-0"))
	h.restoreVersion(0)
	h.expectDirectories("refused m0-5-0")
	h.chooseDirectory(0, "db-5-0")
	h.expectDirectories("m1-5-0 m0-5-0")
}

// The origin of the restored move would be named db-5-1, because a sibling has a row at m1:5.
func TestRollbackWithoutUIDsIsRefusedIfTheOriginOfAMoveLosesItsDirectory(t *testing.T) {
	h := newLegacyHistory(t, "m1:5")
	h.moveInstance(0, "m2:5")
	h.applyManifests("m2:5")
	h.applyAsThirdRelease("m2:5 m3:5")
	h.applyManifests("m2:5 m3:5 m1:6", "m2:5 m3:5 m1:5")
	if err := h.tryChange(func(s *plan.Successor) { s.Restore(h.versions[1]) }); err == nil || !strings.Contains(err.Error(), "would lose its data directory db-5-0") {
		t.Errorf("the rollback gives %v, expected a refusal", err)
	}
}

// The row that named db-5-0 is reused before the agent has written its identity.
func TestNewInstanceTakesNoUnlabeledDirectoryThatASiblingLacks(t *testing.T) {
	h := newLegacyHistory(t, "m1:5")
	h.isDown[1], h.isLegacy = true, false
	h.applyManifests("m1:6", "m1:6 m2:5")
	h.isDown[1] = false
	h.applyManifests("m1:6 m2:5 m1:5")
	h.expectDirectories("refused m2-5-0 refused")
	h.chooseDirectory(0, "db-5-0")
	h.expectDirectories("m1-5-0 m2-5-0 m1-5-1")
}

// The row of db-5-0 is reused before its agent has labeled it, and the row of db-5-1 remains.
func TestReuseOfALowerDuplicateChangesNoDirectoryName(t *testing.T) {
	h := newLegacyHistory(t, "m1:5 m2:5", "m2:5")
	h.moveInstance(0, "m1:5")
	h.isDown[1], h.isLegacy = true, false
	h.applyManifests("m1:5", "m3:5", "m0:5", "m0:6")
	h.isDown[1] = false
	h.moveInstance(0, "m1:7")
	if started := h.launches[0]; started.refusal == nil && started.name != "db-5-1" {
		t.Errorf("db/0 starts in %s, expected db-5-1 or a refusal", started.name)
	}
}

// The lost versions gave port 6 its own directory. The recovered plan takes it for a port change.
func TestRecoveredPlanWithoutUIDsNeedsADecisionForAnotherDirectory(t *testing.T) {
	for choice, expected := range map[region.DirectoryChoice]string{"db-6-0": "m1-6-0", "db-5-0": "m1-5-0"} {
		h := newLegacyHistory(t, "m1:5", "m1:5 m1:6", "m1:6")
		h.loseVersions(1)
		h.applyManifests("m1:6")
		h.expectDirectories("refused")
		h.isLegacy = false
		h.applyManifests("m1:6")
		h.expectDirectories("refused")
		h.chooseDirectory(0, choice)
		h.expectDirectories(expected)
		h.applyManifests("m1:7")
		h.expectDirectories(expected)
	}
}

func TestRecoveredPlanWithoutUIDsRefusesNoLaunchInTheSameDirectory(t *testing.T) {
	for _, test := range []struct {
		manifests []string
		expected  string
	}{
		{[]string{"m1:5", "m1:6"}, "m1-5-0"},
		{[]string{"m1:5", "m1:5 m1:6", "m1:6"}, "m1-6-0"},
		{[]string{"m1:5", "m1:6", "m1:6 m1:7", "m1:6 m1:5"}, "m1-5-0 m1-7-0"},
	} {
		for _, staysLegacy := range []bool{false, true} {
			h := newLegacyHistory(t, test.manifests...)
			h.loseVersions(len(test.manifests) - 1)
			h.isLegacy = staysLegacy
			h.applyManifests(test.manifests[len(test.manifests)-1])
			h.expectDirectories(test.expected)
		}
	}
}

// newHistoryWithPassedRow declares one instance on m1, with the data of db-5-0, in the row that a sibling had with db-6-0.
func newHistoryWithPassedRow(t *testing.T) *planHistory {
	h := newLegacyHistory(t, "m1:5 m1:6", "m1:5 m1:7", "m1:5 m1:6", "m1:6")
	plan.SetDirectoryOwner(h.getActive(), 1, 0)
	h.isLegacy = false
	return h
}

func TestUIDWithTwoDirectoriesGetsNoneOfASibling(t *testing.T) {
	h := newHistoryWithPassedRow(t)
	h.moveInstance(0, "m2:6")
	h.moveInstance(0, "m1:8")
	if started := h.launches[0]; started.refusal == nil && started.name != "db-5-0" {
		t.Errorf("db/0 starts in %s, expected db-5-0 or a refusal", started.name)
	}
}

func TestRollbackIsRefusedIfARowHasPassedToAnotherDirectory(t *testing.T) {
	h := newHistoryWithPassedRow(t)
	if err := h.tryChange(func(s *plan.Successor) { s.Restore(h.versions[0]) }); err == nil || !strings.Contains(err.Error(), "db/1 had the data directory db-6-0") {
		t.Errorf("the rollback gives %v and the launches %v, expected a refusal", err, h.launches)
	}
}

func TestUndeclaredRenameWithoutUIDsNeedsADecision(t *testing.T) {
	h := newLegacyHistory(t, "m1:5 m2:5")
	h.usesRenamedFrom, h.omitsRenamedFrom, h.renameCounts = true, true, [hostCount]int{1: 1}
	h.applyManifests("m1:6 m2:5")
	h.expectDirectories("refused m2-5-0")
	h.requireSuccess(os.MkdirAll(filepath.Join(h.getHostDirectory(1), "db-6-0", "data"), 0o700)) // as a probe leaves it
	h.isLegacy = false
	h.applyManifests("m1:6 m2:5")
	h.expectDirectories("refused m2-5-0")
	h.chooseDirectory(0, "db-5-0")
	h.expectDirectories("m1-5-0 m2-5-0")
}
