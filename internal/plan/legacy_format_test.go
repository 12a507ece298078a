package plan_test

import (
	"slices"
	"strings"
	"testing"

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
