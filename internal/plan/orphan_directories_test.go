package plan_test

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport"
)

func TestKnownMoveGetsTheDirectoryOfARemovedSibling(t *testing.T) {
	h := planHistory{t: t, reclaimsRows: true}
	getDirectory := func(index int) string {
		return nameDirectories(h.getActive())[h.getActive().Services[0].Instances[index]]
	}
	h.applyManifests("m1:5 m2:5")
	siblingDirectory := getDirectory(1)
	h.applyManifests("m1:5", "m1:5 m3:5")
	h.moveInstance(0, "m2:5")
	testsupport.ExpectKnownIssue(t, getDirectory(0) == siblingDirectory, "db/0 gets the directory of the removed db/1, whose row was reused")
}

func TestMoveToAFreshMachineGetsDirectoryZero(t *testing.T) {
	h := planHistory{t: t, reclaimsRows: true}
	h.applyManifests("m1:5 m2:5", "m1:5", "m1:5 m3:5")
	h.moveInstance(0, "m0:5")
	h.expectDirectories("m0-5-0 m3-5-0")
}

func TestMoveReusesNoRowAtAnotherOfItsDestinations(t *testing.T) {
	h := planHistory{t: t, reclaimsRows: true}
	h.applyManifests("m1:5 m1:6 m2:5", "m1:5 m1:6")
	h.changePlan(func(s *plan.Successor) {
		s.MoveAll([]plan.Placement{{ID: 0, Instance: h.parsePlacement("m2:5")}, {ID: 1, Instance: h.parsePlacement("m3:6")}})
	})
	h.expectDirectories("m2-5-1 m3-6-0")
}

func TestOnlyInstanceReturnsToADirectoryWhoseRowWasReused(t *testing.T) {
	h := planHistory{t: t, reclaimsRows: true}
	h.applyManifests("m1:5", "m2:5", "m3:5", "m0:5")
	h.moveInstance(0, "m1:5")
	h.expectDirectories("m1-5-0")
}

func TestRollbackRestoresTheNumberOfADirectory(t *testing.T) {
	h := planHistory{t: t, reclaimsRows: true}
	h.applyManifests("m1:5 m2:5", "m1:5")
	h.moveInstance(0, "m2:5")
	h.applyManifests("m2:5", "m3:5", "m3:5 m3:6 m3:7", "m3:5 m3:6 m3:7 m3:8")
	if rows := h.getActive().ListHostedInstances(region.MachineID(2)); len(rows) > 0 {
		t.Fatalf("m2 has the rows %v, expected none", rows)
	}
	h.changePlan(func(s *plan.Successor) { s.Restore(h.versions[3]) })
	h.expectDirectories("m2-5-1")
}

// newUpgradedHistory returns the versions in which db/0 left m1 under an earlier release.
func newUpgradedHistory(t *testing.T) *planHistory {
	h := &planHistory{t: t, reclaimsRows: true}
	h.applyManifests("m1:5 m2:5")
	h.moveInstance(0, "m3:5")
	h.applyManifests("m3:5 m2:5")
	plan.ClearLaterRows(h.getActive())
	return h
}

func TestRowOfAnEarlierReleaseOutlastsTheRetainedVersions(t *testing.T) {
	h := newUpgradedHistory(t)
	h.applyManifests("m3:5 m2:5 m0:5")
	h.versions = []*plan.Plan{h.getActive()}
	h.moveInstance(0, "m1:5")
	h.expectDirectories("m1-5-0 m2-5-0 m0-5-0")
}

// This is an expected failure: the data of db/0 is in m1-5-0, but no version that is retained at the upgrade shows that.
func TestKnownEmptyDirectoryAfterAnUnrecordedMove(t *testing.T) {
	h := newUpgradedHistory(t)
	h.versions = []*plan.Plan{h.getActive()}
	h.moveInstance(0, "m1:5")
	h.expectDirectories("m1-5-1 m2-5-0")
}
