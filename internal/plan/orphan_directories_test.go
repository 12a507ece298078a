package plan_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport"
)

// expectUncertainNames checks the directories that the last change leaves to the agents.
func (h *planHistory) expectUncertainNames(expected ...string) {
	h.t.Helper()
	var actual []string
	for _, move := range h.lastSuccessor.ListUncertainMoves() {
		actual = append(actual, move.UncertainNames...)
	}
	if !slices.Equal(actual, expected) {
		h.t.Errorf("version %d has the uncertain directories %v, expected %v", len(h.versions), actual, expected)
	}
}

func (h *planHistory) expectNoRows(machine region.MachineID) {
	h.t.Helper()
	if rows := h.getActive().ListHostedInstances(machine); len(rows) > 0 {
		h.t.Fatalf("m%d has the rows %v, expected none", machine, rows)
	}
}

func TestMoveSkipsTheDirectoryOfASiblingWhoseRowWasReused(t *testing.T) {
	h := planHistory{t: t, reclaimsRows: true}
	h.applyManifests("m1:5 m2:5", "m1:5", "m1:5 m3:5")
	h.expectNoRows(2)
	h.moveInstance(0, "m2:5")
	h.expectDirectories("m2-5-1 m3-5-0")
	h.expectUncertainNames()
	h.applyManifests("m2:5 m3:5", "m3:5", "m3:5 m3:6 m3:7", "m3:5 m3:6 m3:7 m3:8", "m2:5")
	h.expectDirectories("m2-5-1")
}

func TestOrphanDirectoryReturnsOnlyToItsInstance(t *testing.T) {
	for index, expected := range []string{"m1-5-0 m3-5-0", "m2-5-0 m1-5-1"} {
		h := planHistory{t: t, reclaimsRows: true}
		h.applyManifests("m1:5", "m2:5", "m2:5 m3:5")
		h.expectNoRows(1)
		h.moveInstance(index, "m1:5")
		h.expectDirectories(expected)
		h.expectUncertainNames()
	}
}

func TestMoveAfterARollbackReturnsToItsDirectory(t *testing.T) {
	h := planHistory{t: t, reclaimsRows: true}
	h.applyManifests("m1:5 m2:5")
	h.moveInstance(0, "m3:5")
	h.applyManifests("m3:5 m2:5")
	h.changePlan(func(s *plan.Successor) { s.Restore(h.versions[0]) })
	h.moveInstance(0, "m3:5")
	h.expectDirectories("m3-5-0 m2-5-0")
}

func TestMoveSkipsADirectoryThatASiblingHasInherited(t *testing.T) {
	h := planHistory{t: t}
	h.applyManifests("m1:5", "m1:6")
	h.moveInstance(0, "m2:6")
	h.applyManifests("m2:6 m1:6")
	h.expectDirectories("m2-6-0 m1-5-0")
	h.moveInstance(1, "m3:6")
	h.applyManifests("m2:6 m3:6")
	h.moveInstance(0, "m1:6")
	h.expectDirectories("m1-6-1 m3-6-0")
}

func TestMoveBackAtAnotherPortReturnsToItsDirectory(t *testing.T) {
	h := planHistory{t: t, reclaimsRows: true}
	h.applyManifests("m1:5")
	h.moveInstance(0, "m2:6")
	h.moveInstance(0, "m1:6")
	h.expectDirectories("m1-5-0")
	h.expectUncertainNames("db-6-0") // to which an operator may have copied newer data
	h.changePlan(func(s *plan.Successor) { s.Restore(h.versions[0]) })
	h.expectDirectories("m1-5-0")
}

func TestMoveToAnExpiredOrphanDirectoryIsUncertain(t *testing.T) {
	h := planHistory{t: t, reclaimsRows: true}
	h.applyManifests("m1:5 m2:5", "m1:5")
	for step := range 140 {
		h.applyManifests(fmt.Sprintf("m1:5 m%d:%d", step%2*3, 10+step), "m1:5")
	}
	h.moveInstance(0, "m2:5")
	h.expectUncertainNames("db-5-0", "db-*")
}

// Each instance has one index. A rollback returns to a version that declares the same instances.
func TestMovesKeepEachDirectoryWithOneInstance(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		h, placements := planHistory{t: t, reclaimsRows: true, skipsEncoding: true}, []string{"m0:5", "m1:5"}
		h.applyManifests(strings.Join(placements, " "))
		identities, firstVersion := []int{0, 1}, 0
		users, directories := map[string]int{}, map[string]string{} // by directory; by identity and placement
		for step := range 25 {
			active, free := h.getActive(), []string{"m0:5", "m1:5", "m2:5", "m3:5"}
			for index, id := range active.Services[0].Instances {
				placements[index] = fmt.Sprintf("m%d:5", active.Instances[id].Machine)
				free = slices.DeleteFunc(free, func(placement string) bool { return placement == placements[index] })
				name, key := nameDirectories(active)[id], fmt.Sprint(identities[index], placements[index])
				if user, exists := users[name]; exists && user != identities[index] || cmp.Or(directories[key], name) != name {
					r.Fatalf("instance %d gets %s; it had %q, and the users are %v", identities[index], name, directories[key], users)
				}
				users[name], directories[key] = identities[index], name
			}
			index, destination := rapid.IntRange(0, len(placements)-1).Draw(r, "index"), rapid.SampledFrom(free).Draw(r, "destination")
			kind := rapid.SampledFrom([]string{"move", "move", "rollback", "resize"}).Draw(r, "kind")
			// In a manifest, the origin of a restored move would mean the moved instance, not the sibling that is there now.
			if kind == "resize" && len(placements) == 2 && slices.ContainsFunc(active.Moves, func(move plan.Move) bool {
				ids := active.Services[0].Instances
				return move.Destination == ids[index] && active.GetPlacement(move.Origin) == active.GetPlacement(ids[1-index])
			}) {
				h.applyManifests(strings.Join(placements, " "))
			}
			switch {
			case kind == "move":
				h.moveInstance(index, destination)
				placements[index] = destination
			case kind == "rollback":
				version := rapid.IntRange(firstVersion, len(h.versions)-1).Draw(r, "version")
				h.changePlan(func(s *plan.Successor) { s.Restore(h.versions[version]) })
				continue
			case len(placements) == 2:
				placements, identities, firstVersion = slices.Delete(placements, index, index+1), slices.Delete(identities, index, index+1), len(h.versions)
			default: // a manifest adds the instance at an unused port, so that it does not declare a former one again
				h.applyManifests(fmt.Sprint(placements[0], " m4:", step+1))
				h.moveInstance(1, destination)
				placements, identities, firstVersion = append(placements, destination), append(identities, step+2), len(h.versions)
			}
			h.applyManifests(strings.Join(placements, " "))
		}
	})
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
	h.applyManifests("m2:5", "m3:5")
	plan.ClearRowPairs(h.getActive()) // they would keep the rows of m2
	h.applyManifests("m3:5 m3:6 m3:7", "m3:5 m3:6 m3:7 m3:8")
	h.expectNoRows(2)
	h.changePlan(func(s *plan.Successor) { s.Restore(h.versions[3]) })
	h.expectDirectories("m2-5-1")
}

func TestRollbackRestoresTheDirectoryOfAMoveOrigin(t *testing.T) {
	h := planHistory{t: t, reclaimsRows: true}
	h.applyManifests("m1:5", "m1:7")
	h.moveInstance(0, "m2:7")
	h.applyManifests("m2:7", "m2:5", "m2:6")
	h.expectNoRows(1)
	h.changePlan(func(s *plan.Successor) { s.Restore(h.versions[2]) })
	h.moveInstance(0, "m1:7")
	h.expectDirectories("m1-5-0")
	h.expectUncertainNames()
}

// IN2 is expected to fail. The rollback ends the move at another port, which the plan takes for a removal and an addition.
func TestKnownRollbackToAnotherPortForgetsTheDirectoryOfAMove(t *testing.T) {
	h := planHistory{t: t, reclaimsRows: true}
	h.applyManifests("m1:5 m3:5", "m1:6 m3:6", "m1:5 m3:5")
	h.moveInstance(0, "m2:5")
	h.changePlan(func(s *plan.Successor) { s.Restore(h.versions[1]) })
	h.moveInstance(0, "m2:6")
	name := nameDirectories(h.getActive())[h.getActive().Services[0].Instances[0]]
	isChecked := slices.ContainsFunc(h.lastSuccessor.ListUncertainMoves(), func(move plan.UncertainMove) bool { return move.IsUncertain("db-5-0") })
	testsupport.ExpectKnownIssue(t, name == "db m2 6 0" && !isChecked, "after a rollback to another port, a move back gets an empty directory")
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

// The data of db/0 is in m1-5-0, but no version that is retained at the upgrade shows that.
func TestMoveToAnUntracedRowIsUncertain(t *testing.T) {
	h := newUpgradedHistory(t)
	h.versions = []*plan.Plan{h.getActive()}
	h.applyManifests("m2:5 m3:5")
	h.moveInstance(1, "m1:5")
	h.expectUncertainNames("db-5-0")
}

func TestMoveToARowThatAnEarlierReleaseReusedIsUncertain(t *testing.T) {
	h := planHistory{t: t, reclaimsRows: true}
	h.applyManifests("m1:5 m2:5", "m1:5", "m1:5 m3:5")
	plan.ClearLaterRows(h.getActive())
	h.moveInstance(0, "m2:5")
	h.expectUncertainNames("db-5-0", "db-*")
}

func TestMoveToAnUntracedRowAtAnotherPortIsUncertain(t *testing.T) {
	h := newUpgradedHistory(t)
	h.versions = []*plan.Plan{h.getActive()}
	h.moveInstance(0, "m1:6")
	h.expectUncertainNames("db-5-0")
}

func TestUnrecordedDirectoryAtAnotherPortIsUncertain(t *testing.T) {
	h := planHistory{t: t, reclaimsRows: true}
	h.applyManifests("m1:5 m2:7 m2:5", "m1:5 m2:7", "m1:5 m2:7 m3:5")
	plan.ClearLaterRows(h.getActive())
	h.moveInstance(0, "m2:6")
	move := h.lastSuccessor.ListUncertainMoves()[0]
	for name, expected := range map[string]bool{"db-5-0": true, "db-6-0": true, "db-7-0": false, "db-1-5-0": false, "db-5-0.damaged": false} {
		if actual := move.IsUncertain(name); actual != expected {
			t.Errorf("IsUncertain(%q) = %t, expected %t", name, actual, expected)
		}
	}
}

func TestReturnToADirectoryThatTwoInstancesHadIsUncertain(t *testing.T) {
	for index := range 2 {
		for _, destination := range []string{"m1:5", "m1:6"} {
			h := planHistory{t: t}
			h.applyManifests("m1:5", "m1:6")
			h.moveInstance(0, "m2:6")
			h.applyManifests("m2:6 m1:6")
			h.moveInstance(1, "m3:6")
			h.applyManifests("m2:6 m3:6")
			h.moveInstance(index, destination)
			if moves := h.lastSuccessor.ListUncertainMoves(); len(moves) != 1 || !slices.Contains(moves[0].UncertainNames, "db-5-0") {
				t.Errorf("the move of db/%d to %s gives the uncertain moves %v, expected one with db-5-0", index, destination, moves)
			}
		}
	}
}

func TestReturnToTheDirectoryOfARemovedSiblingIsUncertain(t *testing.T) {
	h := planHistory{t: t, reclaimsRows: true}
	h.applyManifests("m1:5", "m1:6")
	h.moveInstance(0, "m2:6")
	h.applyManifests("m2:6", "m2:6 m1:6", "m2:6", "m2:5") // the last one could reuse the row of the sibling
	h.moveInstance(0, "m1:5")
	h.expectUncertainNames("db-5-0")
}

func TestReturnToAnInheritedDirectoryIsCertain(t *testing.T) {
	for _, isUpgraded := range []bool{false, true} {
		h := planHistory{t: t, reclaimsRows: true}
		h.applyManifests("m1:5 m2:5", "m1:6 m2:6")
		if isUpgraded {
			plan.ClearLaterRows(h.getActive())
			h.versions = []*plan.Plan{h.getActive()}
		}
		h.moveInstance(0, "m3:6")
		h.moveInstance(0, "m1:6")
		h.expectDirectories("m1-5-0 m2-5-0")
		h.expectUncertainNames()
	}
}
