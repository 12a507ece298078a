package plan_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

func newHistory(t *testing.T, manifests ...string) *planHistory {
	h := &planHistory{t: t, root: t.TempDir(), reclaimsRows: true}
	h.applyManifests(manifests...)
	return h
}

func (h *planHistory) expectAmbiguity(placements string) {
	h.t.Helper()
	if err := h.tryManifest(placements); !errors.Is(err, errAmbiguous) {
		h.t.Errorf("the manifest %q gives %v, expected an ambiguity", placements, err)
	}
}

func TestMoveBackReturnsToTheFormerDirectory(t *testing.T) {
	h := newHistory(t, "m1:5 m2:5")
	h.moveInstance(0, "m3:5")
	h.applyManifests("m2:5 m3:5")
	for _, destination := range []string{"m1:5", "m1:6"} {
		h.moveInstance(1, destination)
		h.expectDirectories("m2-5-0 m1-5-0")
		h.moveInstance(1, "m0:5")
	}
}

func TestSiblingsKeepSeparateDirectoriesAtOnePlacement(t *testing.T) {
	h := newHistory(t, "m1:5 m2:5")
	for range 2 {
		h.moveInstance(0, "m3:5")
		h.applyManifests("m3:5 m2:5")
		h.moveInstance(1, "m1:5")
		h.applyManifests("m3:5 m1:5", "", "m3:5 m1:5")
		h.expectDirectories("m3-5-0 m1-5-1")
		h.moveInstance(1, "m2:5")
		h.applyManifests("m3:5 m2:5")
		h.moveInstance(0, "m1:5")
		h.applyManifests("m1:5 m2:5", "", "m1:5 m2:5")
		h.expectDirectories("m1-5-0 m2-5-0")
	}
}

func TestManifestAfterTwoMovesKeepsEachInstance(t *testing.T) {
	for placements, expected := range map[string]string{
		"m3:5 m1:5": "m3-5-0 m1-5-1", "m1:5 m3:5": "m1-5-1 m3-5-0", "m1:5 m2:5": "m3-5-0 m1-5-1", "m1:5 m2:5 m3:5": "m1-5-1 m2-5-1 m3-5-0",
	} {
		h := newHistory(t, "m1:5 m2:5")
		h.moveInstance(0, "m3:5")
		h.moveInstance(1, "m1:5")
		h.applyManifests(placements)
		h.expectDirectories(expected)
		h.restoreVersion(0)
		h.expectDirectories("m1-5-0 m2-5-0")
	}
}

func TestRevertedMovesReturnToTheirOwnDirectories(t *testing.T) {
	h := newHistory(t, "m1:5 m2:5")
	h.moveInstance(0, "m3:5")
	h.moveInstance(1, "m1:5")
	h.changePlan(func(s *plan.Successor) { s.Declare(h.versions[0], false) })
	h.expectDirectories("m1-5-0 m2-5-0")
}

func TestInstanceThatIsDeclaredAgainGetsTheLastDirectoryOfItsPlacement(t *testing.T) {
	h := newHistory(t, "m1:5 m2:5")
	h.moveInstance(0, "m3:5")
	h.moveInstance(1, "m1:5")
	h.applyManifests("m3:5 m1:5", "m3:5", "m3:5 m0:5 m0:6 m0:7")
	h.expectNoRows(1)
	h.applyManifests("m3:5 m0:5 m0:6 m0:7 m1:5")
	h.expectDirectories("m3-5-0 m0-5-0 m0-6-0 m0-7-0 m1-5-1")
}

func TestRunningInstanceThatIsDeclaredAgainKeepsItsDirectory(t *testing.T) {
	h := newHistory(t, "m1:5 m1:6", "m1:5")
	h.expectAmbiguity("m1:6")
	h.running = []region.InstanceID{1}
	h.applyManifests("m1:6")
	h.expectDirectories("m1-6-0")
	h.applyManifests("m1:7", "m1:6 m1:7")
	h.expectDirectories("m1-6-0 m1-7-1")
}

func TestSeveralPortChangesOnOneMachineNeedIDs(t *testing.T) {
	h := newHistory(t, "m1:5 m1:6")
	for _, placements := range []string{"m1:7 m1:8", "m1:7", "m1:5 m1:7 m1:8", "m1:7#a m1:8#b"} {
		h.expectAmbiguity(placements)
	}
	h.applyManifests("m1:7#u0-1 m1:8")
	h.expectDirectories("m1-6-0 m1-5-0")
	h.applyManifests("m1:5 m1:6")
	h.expectDirectories("m1-5-0 m1-6-0")
	h.applyManifests("m1:5#a m1:6#b", "m1:6#a m1:5#b")
	h.expectDirectories("m1-5-0 m1-6-0")
	h.applyManifests("m1:6#c m1:5#b")
	h.expectDirectories("m1-6-2 m1-6-0")
}

func TestIDOutlastsTheReuseOfItsRow(t *testing.T) {
	h := newHistory(t, "m1:5#a m2:5#b", "m2:5#b", "m2:5#b m3:5#c")
	h.expectNoRows(1)
	h.applyManifests("m2:5#b m3:5#c m1:5#d m1:6#a")
	h.expectDirectories("m2-5-0 m3-5-0 m1-5-1 m1-5-0")
}

func TestOnlyStatelessInstanceKeepsItsDirectory(t *testing.T) {
	h := newHistory(t)
	h.replace = manifest.ReplaceAlways
	h.applyManifests("m1:5", "m1:6")
	h.expectDirectories("m1-5-0")
	h.applyManifests("m1:7 m2:7")
	h.expectDirectories("m1-7-0 m2-7-0")
}

func TestMoveTakesNoDirectoryOfARemovedSibling(t *testing.T) {
	for _, lastManifest := range []string{"m1:5", "m1:5 m3:5"} { // the second reuses the sibling's row
		h := newHistory(t, "m1:5 m2:5", "m1:5", lastManifest)
		h.moveInstance(0, "m2:5")
		if h.launches[0].name != "db-5-1" {
			t.Errorf("after %q db/0 has %+v, expected db-5-1", lastManifest, h.launches[0])
		}
	}
}

func TestDirectoryWhoseRowWasReusedReturnsOnlyToItsInstance(t *testing.T) {
	for index, expected := range []string{"m1-5-0 m3-5-0", "m2-5-0 m1-5-1"} {
		h := newHistory(t, "m1:5", "m2:5", "m2:5 m3:5")
		h.expectNoRows(1)
		h.moveInstance(index, "m1:5")
		h.expectDirectories(expected)
	}
}

func TestRollbackRestoresADirectoryWhoseRowWasReused(t *testing.T) {
	h := newHistory(t, "m1:5", "m1:6", "m2:6", "m3:6 m3:7", "m0:6 m0:7 m0:8")
	h.restoreVersion(1)
	h.expectDirectories("m1-5-0")
}

func TestRollbackTakesADirectoryBackFromAnInstanceThatWasDeclaredAgain(t *testing.T) {
	h := newHistory(t, "m1:5 m2:5", "m2:5", "m2:5 m3:5", "m1:5 m2:5 m3:5", "m1:6 m2:5 m3:5")
	for _, version := range []int{0, 4, 0} {
		h.restoreVersion(version)
		if h.launches[0].name != "db-5-0" || h.launches[0].refusal != nil {
			t.Errorf("after the rollback to version %d db/0 has %+v, expected db-5-0", version+1, h.launches[0])
		}
	}
}

func TestRollbackAcrossAMoveAndAPortChangeKeepsTheDirectories(t *testing.T) {
	h := newHistory(t, "m1:5 m3:5", "m1:6 m3:6", "m1:5 m3:5")
	h.moveInstance(0, "m2:5")
	h.restoreVersion(1)
	h.expectDirectories("m1-5-0 m3-5-0")
	h.moveInstance(0, "m2:6")
	h.expectDirectories("m2-5-0 m3-5-0")
}

func TestRenamedMachineKeepsItsDirectoriesAndMoves(t *testing.T) {
	for _, usesRenamedFrom := range []bool{false, true} {
		h := newHistory(t, "m1:0 m1:0 m1:5 m2:5", "m1:0 m1:0 m1:6 m2:5")
		h.moveInstance(0, "m4:0")
		h.usesRenamedFrom, h.renameCounts = usesRenamedFrom, [hostCount]int{1: 1, 4: 1}
		h.applyManifests("m1:0 m1:0 m1:7 m2:5")
		h.expectDirectories("m4-0-0 m1-0-1 m1-5-0 m2-5-0")
		h.moveInstance(3, "m1:0")
		h.expectDirectories("m4-0-0 m1-0-1 m1-5-0 m1-0-2")
	}
}

// The lost versions add a second instance, and then remove the first. One manifest makes that a port change.
func TestLaunchIsRefusedBesideTheDataOfALostVersion(t *testing.T) {
	h := newHistory(t, "m1:5", "m1:5 m1:6", "m1:6")
	lost := h.getActive()
	h.loseVersions(1)
	h.applyManifests("m1:6")
	h.expectDirectories("refused")
	if err := h.getActive().CheckDescent(lost, 1); err == nil {
		t.Error("CheckDescent() accepts a plan that gives the instance other data")
	}
	h.chooseDirectory(0, "db-6-0")
	h.expectDirectories("m1-6-0")
	h.stores[1] = nil
	h.applyManifests("m1:7")
	h.expectDirectories("m1-6-0")
}

func TestRepeatedChangesFindTheDataOfLostVersions(t *testing.T) {
	h := newHistory(t, "m1:0", "m1:0 m1:0 m2:5")
	lost := h.getActive()
	h.loseVersions(1)
	h.applyManifests("m1:0 m1:0 m2:5")
	h.expectDirectories("m1-0-0 m1-0-1 m2-5-0")
	if err := h.getActive().CheckDescent(lost, 1); err != nil || h.getActive().GetUID(1) == lost.GetUID(1) {
		t.Errorf("CheckDescent() = %v and the UID is %s, expected no error and a new UID", err, lost.GetUID(1))
	}
}

func TestMoveIsRefusedBesideDataWithoutAnIdentity(t *testing.T) {
	for choice, expected := range map[region.DirectoryChoice]string{
		"": "refused", "db-5-9": "refused", "db-5-0": "m2-5-0", region.ChoiceNewData: "m2-5-1", region.ChoiceChecked: "m2-5-0",
	} {
		h := newHistory(t, "m1:5")
		copied := h.getDataFile(launch{host: 2, name: "db-5-0"})
		h.requireSuccess(errors.Join(os.MkdirAll(filepath.Dir(copied), 0o700), os.WriteFile(copied, nil, 0o600)))
		h.requireSuccess(h.tryMove(0, "m2:5", choice))
		h.expectDirectories(expected)
	}
}

func TestSiblingsExchangeDirectoriesOnlyIfBothChoose(t *testing.T) {
	h := newHistory(t, "m1:5 m1:6")
	h.chooseDirectory(0, "db-6-0")
	h.expectDirectories("refused m1-6-0")
	h.chooseDirectory(1, "db-5-0")
	h.expectDirectories("m1-6-0 m1-5-0")
}

func TestWipedInstanceTakesNoDirectoryOfAForgottenSibling(t *testing.T) {
	h := newHistory(t, "m1:5")
	h.moveInstance(0, "m2:5")
	h.applyManifests("m2:5", "m2:5 m1:5", "m1:5", "m1:5 m3:5 m3:6")
	h.expectDirectories("m1-5-1 m3-5-0 m3-6-0")
	h.requireSuccess(os.RemoveAll(filepath.Join(h.getHostDirectory(1), "db-5-1")))
	h.applyManifests("m1:5")
	h.expectDirectories("m1-5-1")
}

// The instance of db-6-0 has port 5 last, after that of db-5-0 was removed.
func TestForgottenInstanceNeedsADecisionBetweenTwoDirectoriesOfItsPort(t *testing.T) {
	h := newHistory(t, "m1:5 m1:6", "m1:6", "m1:6 m2:5", "m1:5 m2:5", "m2:5", "m2:5 m3:5 m3:6")
	h.expectNoRows(1)
	h.applyManifests("m2:5 m3:5 m3:6 m1:5")
	h.expectDirectories("m2-5-0 m3-5-0 m3-6-0 refused")
	h.chooseDirectory(3, "db-6-0")
	h.expectDirectories("m2-5-0 m3-5-0 m3-6-0 m1-6-0")
}

// The second port has the lower row, which is reused first.
func TestInstanceFindsItsDirectoryWhenOnlyItsLastRowWasReused(t *testing.T) {
	for _, id := range []string{"", "#a"} {
		h := newHistory(t, "m0:5 m1:5"+id, "m1:5"+id, "m1:6"+id, "", "m2:5")
		h.applyManifests("m2:5 m1:6" + id)
		h.expectDirectories("m2-5-0 m1-5-0")
	}
}

func TestDecisionDoesNotCoverALaterLossOfTheIdentity(t *testing.T) {
	for _, choice := range []region.DirectoryChoice{region.ChoiceNewData, region.ChoiceChecked} {
		h := newHistory(t, "m1:5 m2:6", "m1:5")
		h.requireSuccess(os.Rename(filepath.Join(h.getHostDirectory(2), "db-6-0"), filepath.Join(h.getHostDirectory(2), "db-5-0")))
		h.requireSuccess(h.tryMove(0, "m2:5", choice))
		h.expectDirectories("m2-5-1")
		h.requireSuccess(os.Remove(filepath.Join(h.getHostDirectory(2), "db-5-1", "identity")))
		h.applyManifests("m2:5")
		h.expectDirectories("refused")
		h.chooseDirectory(0, choice)
		h.expectDirectories("m2-5-2")
	}
}

func TestAppliedChoiceTakesNoLaterDirectoryWithItsName(t *testing.T) {
	h := newHistory(t, "m1:5")
	h.chooseDirectory(0, "db-6-0") // absent, so it keeps its own
	h.applyManifests("m1:5 m1:6")
	h.expectDirectories("m1-5-0 m1-6-0")
}

func TestRetirementOutlastsItsRowAndTheAgent(t *testing.T) {
	h := newHistory(t, "m1:5 m2:5", "m2:5 m3:5", "m2:5 m3:5 m0:5")
	h.expectNoRows(1)
	h.stores[1] = nil
	h.applyManifests("m2:5 m3:5 m0:5 m1:6")
	h.expectDirectories("m2-5-0 m3-5-0 m0-5-0 m1-6-0")
}

// db/0 gets a second UID at the rename, leaves data on m3 with that, and has its first UID again after the rollback.
func TestRestoredInstanceIsRefusedBesideRetiredData(t *testing.T) {
	h := newHistoryWithUndeclaredRename(t, "m1:5 m2:5", "m1:6 m2:5")
	h.moveInstance(0, "m3:6")
	h.applyManifests("m2:5")
	h.renameCounts[1] = 0
	h.restoreVersion(0)
	h.moveInstance(0, "m3:5")
	h.expectDirectories("refused m2-5-0")
}

// The instances get new UIDs at the rename, and the second then has the first one's former port.
func TestRestoredInstanceTakesNoDirectoryOfAnotherUIDByItsPort(t *testing.T) {
	h := newLegacyHistory(t, "m1:5 m1:6")
	h.usesRenamedFrom, h.omitsRenamedFrom, h.renameCounts[1] = true, true, 1
	h.applyManifests("m1:7 m1:8")
	h.isLegacy, h.reclaimsRows = false, false
	h.chooseDirectory(0, "db-5-0")
	h.chooseDirectory(1, "db-6-0")
	h.moveInstance(0, "m1:9")
	h.moveInstance(1, "m1:5")
	h.restoreVersion(0)
	h.expectDirectories("refused refused")
}

func TestRetirementDoesNotOutlastItsRowAndARecovery(t *testing.T) {
	h := newHistory(t, "m1:5 m2:5", "m2:5 m3:5", "m2:5 m3:5 m0:5")
	h.loseVersions(3)
	h.applyManifests("m2:5 m3:5 m0:5 m1:6")
	h.expectDirectories("m2-5-0 m3-5-0 m0-5-0 refused")
}

func TestUndeclaredRenameInTwoChangesNeedsADecision(t *testing.T) {
	for _, isLegacy := range []bool{false, true} {
		h := &planHistory{t: t, root: t.TempDir(), reclaimsRows: true, isLegacy: isLegacy, usesRenamedFrom: true, omitsRenamedFrom: true}
		h.applyManifests("m1:5 m2:5")
		h.isAbsent[1] = true
		h.applyManifests("m2:5")
		h.isAbsent[1], h.renameCounts[1] = false, 1
		h.applyManifests("m1:6 m2:5")
		h.expectDirectories("refused m2-5-0")
	}
}

func TestUndeclaredRenameToAFormerNameNeedsADecision(t *testing.T) {
	h := newHistory(t, "m1:5 m2:5")
	h.reclaimsRows, h.usesRenamedFrom, h.renameCounts[1] = false, true, 1
	h.applyManifests("m1:5 m2:5")
	h.renameCounts[1] = 0
	h.applyManifests("m1:6 m2:5")
	h.expectDirectories("refused m2-5-0")
}

// The disk of m1 is now in the host that the manifest adds as m3, and a later change removes m1.
func TestNewInstanceIsRefusedBesideTheDataOfAMachineThatIsStillDeclared(t *testing.T) {
	for port, expected := range map[string]string{"5": "m2-5-0 m3-5-0", "6": "m2-5-0 refused"} {
		h := newHistory(t, "m1:5 m2:5")
		h.requireSuccess(os.Rename(h.getHostDirectory(1), h.getHostDirectory(3)))
		h.applyManifests("m1:5 m2:5 m3:" + port)
		if h.launches[2].refusal == nil {
			t.Errorf("the instance at port %s starts in %s, expected a refusal", port, h.launches[2].name)
		}
		h.isAbsent[1] = true
		h.applyManifests("m2:5 m3:" + port)
		h.expectDirectories(expected)
	}
}

// newHistoryWithUndeclaredRename gives m1 another name and address without renamed_from.
func newHistoryWithUndeclaredRename(t *testing.T, former, present string) *planHistory {
	h := newHistory(t, former)
	h.usesRenamedFrom, h.omitsRenamedFrom, h.renameCounts = true, true, [hostCount]int{1: 1}
	h.applyManifests(present)
	return h
}

func TestUndeclaredRenameWithAnotherAddressAndPortNeedsADecision(t *testing.T) {
	for choice, expected := range map[region.DirectoryChoice]string{"db-5-0": "m1-5-0 m2-5-0", region.ChoiceNewData: "m1-7-0 m2-5-0"} {
		h := newHistoryWithUndeclaredRename(t, "m1:5 m2:5", "m1:6 m2:5")
		h.expectDirectories("refused m2-5-0")
		h.applyManifests("m1:6 m2:5", "m1:7 m2:5")
		if err := h.launches[0].refusal; err == nil || !strings.Contains(err.Error(), "db-5-0 may be its own; run lumen move") {
			t.Errorf("the launch gives %v, expected a refusal that names db-5-0 and lumen move", err)
		}
		h.chooseDirectory(0, choice)
		h.expectDirectories(expected)
	}
}

func TestUndeclaredRenameRefusesNoLaunchWithoutUnassignedData(t *testing.T) {
	newHistoryWithUndeclaredRename(t, "m1:5 m2:5", "m1:5 m1:6 m2:5").expectDirectories("m1-5-0 m1-6-0 m2-5-0")

	h := newHistory(t, "m1:5 m2:5")
	h.requireSuccess(os.RemoveAll(h.getHostDirectory(1))) // another host replaces it
	h.usesRenamedFrom, h.omitsRenamedFrom, h.renameCounts = true, true, [hostCount]int{1: 1}
	h.applyManifests("m1:6 m2:5")
	h.expectDirectories("m1-6-0 m2-5-0")
}
