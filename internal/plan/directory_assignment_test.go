package plan_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// planHistory holds the versions of a plan with one service. A placement is written MACHINE:PORT.
type planHistory struct {
	t        *testing.T
	replace  manifest.ReplacePolicy
	running  []region.InstanceID
	versions []*plan.Plan

	reclaimsRows  bool
	skipsEncoding bool // which takes most of the time
	lastSuccessor *plan.Successor
}

func (h *planHistory) parsePlacement(text string) (placement manifest.Instance) {
	if _, err := fmt.Sscanf(text, "m%d:%d", &placement.Machine, &placement.Port); err != nil {
		h.t.Fatal(err)
	}
	return placement
}

func (h *planHistory) getActive() *plan.Plan { return h.versions[len(h.versions)-1] }

func (h *planHistory) changePlan(change func(*plan.Successor)) {
	prepareSuccessor := func(successor *plan.Successor) {
		successor.NoteProcesses(func(id region.InstanceID) bool { return slices.Contains(h.running, id) })
		earlier := slices.Clone(h.versions[:len(h.versions)-1])
		slices.Reverse(earlier)
		successor.NoteEarlierPlans(slices.Values(earlier))
		if h.reclaimsRows {
			successor.ReclaimRows(1, func(region.InstanceID) bool { return true })
		}
		change(successor)
		h.lastSuccessor = successor
	}
	if !h.skipsEncoding {
		h.versions = append(h.versions, buildSuccessor(h.t, h.getActive(), prepareSuccessor))
		return
	}
	prepareSuccessor(plan.NewSuccessor(h.getActive(), 1))
	next, err := h.lastSuccessor.Build()
	if err != nil {
		h.t.Fatal(err)
	}
	h.versions = append(h.versions, next)
}

func (h *planHistory) compileManifest(placements string) *plan.Plan {
	service := manifest.Service{Name: "db", Policy: manifest.NewPolicy(), Instances: column.Map(strings.Fields(placements), h.parsePlacement)}
	service.Replace = h.replace
	return plan.Compile(&manifest.Manifest{
		Domains: []manifest.Domain{{Parent: region.NoDomain}}, Machines: []manifest.Machine{{Name: "m0"}, {Name: "m1"}, {Name: "m2"}, {Name: "m3"}, {Name: "m4"}},
		Services: []manifest.Service{service},
	})
}

func (h *planHistory) applyManifests(manifests ...string) {
	for _, placements := range manifests {
		if declared := h.compileManifest(placements); h.versions == nil {
			h.versions = []*plan.Plan{declared}
		} else {
			h.changePlan(func(successor *plan.Successor) { successor.Declare(declared, true) })
		}
	}
}

func (h *planHistory) moveInstance(index int, destination string) {
	placement := h.parsePlacement(destination)
	h.changePlan(func(s *plan.Successor) {
		s.Move(h.getActive().Services[0].Instances[index], placement.Machine, placement.Port)
	})
}

// expectDirectories takes MACHINE-PORT-OCCURRENCE for each index.
func (h *planHistory) expectDirectories(expected string) {
	h.t.Helper()
	names, replacer := nameDirectories(h.getActive()), strings.NewReplacer("db ", "", " ", "-")
	actual := column.Map(h.getActive().Services[0].Instances, func(id region.InstanceID) string { return replacer.Replace(names[id]) })
	if strings.Join(actual, " ") != expected {
		h.t.Errorf("version %d has the directories %v, expected %s", len(h.versions), actual, expected)
	}
}

func TestMoveBackReturnsToTheFormerDirectory(t *testing.T) {
	h := planHistory{t: t}
	h.applyManifests("m1:5 m2:5")
	h.moveInstance(0, "m3:5")
	h.applyManifests("m2:5 m3:5")
	h.moveInstance(1, "m1:5")
	h.expectDirectories("m2-5-0 m1-5-0")
	h.moveInstance(1, "m0:5")
	h.moveInstance(1, "m1:5")
	h.expectDirectories("m2-5-0 m1-5-0")
}

func TestSiblingsKeepSeparateDirectoriesAtOnePlacement(t *testing.T) {
	h := planHistory{t: t}
	h.applyManifests("m1:5 m2:5")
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
		"m3:5 m1:5": "m3-5-0 m1-5-1", "m1:5 m3:5": "m1-5-1 m3-5-0", "m1:5 m2:5": "m3-5-0 m1-5-1", "m1:5 m2:5 m3:5": "m1-5-1 m2-5-0 m3-5-0",
	} {
		h := planHistory{t: t}
		h.applyManifests("m1:5 m2:5")
		h.moveInstance(0, "m3:5")
		h.moveInstance(1, "m1:5")
		h.applyManifests(placements)
		h.expectDirectories(expected)
		h.changePlan(func(s *plan.Successor) { s.Restore(h.versions[0]) })
		h.expectDirectories("m1-5-0 m2-5-0")
	}
}

func TestRevertedMovesReturnToTheirOwnDirectories(t *testing.T) {
	h := planHistory{t: t}
	h.applyManifests("m1:5 m2:5")
	h.moveInstance(0, "m3:5")
	h.moveInstance(1, "m1:5")
	h.changePlan(func(s *plan.Successor) { s.Declare(h.versions[0], false) })
	h.expectDirectories("m1-5-0 m2-5-0")
}

func TestReuseOfAVacatedRowRenamesNoDirectory(t *testing.T) {
	h := planHistory{t: t}
	h.applyManifests("m1:5 m2:5")
	h.moveInstance(0, "m3:5")
	h.moveInstance(1, "m1:5")
	h.applyManifests("m3:5 m1:5", "m3:5")
	h.changePlan(func(s *plan.Successor) {
		s.ReclaimRows(1, func(region.InstanceID) bool { return true })
		s.Declare(h.compileManifest("m3:5 m0:5"), true)
	})
	h.applyManifests("m3:5 m1:5")
	h.expectDirectories("m3-5-0 m1-5-1")
}

func TestRunningInstanceThatIsDeclaredAgainKeepsItsDirectory(t *testing.T) {
	h := planHistory{t: t, running: []region.InstanceID{1}}
	h.applyManifests("m1:5 m1:6", "m1:5", "m1:6")
	h.expectDirectories("m1-6-0")
	h.applyManifests("m1:7", "m1:6 m1:7")
	h.expectDirectories("m1-6-0 m1-7-0")
}

func TestFormerPortsGetTheirDirectoriesBack(t *testing.T) {
	h := planHistory{t: t}
	h.applyManifests("m1:5 m1:6", "m1:7 m1:8", "m1:8", "m1:5 m1:6")
	h.expectDirectories("m1-5-0 m1-6-0")
	h.applyManifests("m1:5")
	h.changePlan(func(s *plan.Successor) { s.Restore(h.versions[2]) })
	h.expectDirectories("m1-6-0")
}

func TestOnlyStatelessInstanceKeepsItsDirectory(t *testing.T) {
	h := planHistory{t: t, replace: manifest.ReplaceAlways}
	h.applyManifests("m1:5", "m1:6")
	h.expectDirectories("m1-5-0")
	h.applyManifests("m1:7 m2:7")
	h.expectDirectories("m1-7-0 m2-7-0")
}

func TestMoveTakesNoDirectoryOfARemovedSibling(t *testing.T) {
	h := planHistory{t: t}
	h.applyManifests("m1:5 m2:5", "m1:5")
	h.moveInstance(0, "m2:5")
	h.expectDirectories("m2-5-1")
}

func TestOnlyInstanceReturnsToThePlacementOfAnEarlierManifest(t *testing.T) {
	h := planHistory{t: t}
	h.applyManifests("m1:5", "m2:5", "m3:5")
	h.moveInstance(0, "m1:5")
	h.expectDirectories("m1-5-0")
}

func TestRowOfAnEarlierReleaseReturnsOnlyToItsInstance(t *testing.T) {
	for index, expected := range []string{"m1-5-0 m2-5-0", "m0-5-0 m1-5-1"} {
		h := planHistory{t: t}
		h.applyManifests("m1:5 m2:5")
		for _, destination := range []string{"m3:5", "m0:5"} {
			h.moveInstance(0, destination)
			h.applyManifests(destination + " m2:5")
		}
		plan.ClearLaterRows(h.getActive())
		h.moveInstance(index, "m1:5")
		h.expectDirectories(expected)
	}
}

func TestRollbackRestoresADirectoryWhoseRowWasReused(t *testing.T) {
	h := planHistory{t: t}
	h.applyManifests("m1:5", "m1:6")
	for _, placements := range []string{"m2:6", "m3:6 m3:7", "m0:6 m0:7 m0:8"} {
		h.changePlan(func(s *plan.Successor) {
			s.ReclaimRows(1, func(region.InstanceID) bool { return true })
			s.Declare(h.compileManifest(placements), true)
		})
	}
	h.changePlan(func(s *plan.Successor) { s.Restore(h.versions[1]) })
	h.expectDirectories("m1-5-0")
}

func TestRowThatAMovedInstanceLeftIsNotReused(t *testing.T) {
	h := planHistory{t: t}
	h.applyManifests("m1:5 m2:5")
	h.moveInstance(0, "m3:5")
	h.applyManifests("m3:5 m2:5")
	h.changePlan(func(s *plan.Successor) {
		s.ReclaimRows(1, func(region.InstanceID) bool { return true })
		s.Declare(h.compileManifest("m3:5 m2:5 m0:5"), true)
	})
	h.moveInstance(1, "m1:5")
	h.expectDirectories("m3-5-0 m1-5-1 m0-5-0")
}

func TestRecoveredPlanWithAnotherDirectoryIsRefused(t *testing.T) {
	lost := planHistory{t: t}
	lost.applyManifests("m1:5", "m1:5 m1:6", "m1:6")
	for version, isRefused := range []bool{true, false, false} {
		recovered := buildSuccessor(t, lost.versions[version], func(s *plan.Successor) {
			s.ReclaimRows(^region.Generation(0), func(region.InstanceID) bool { return false }) // of the last epoch
			s.Declare(lost.compileManifest("m1:6"), true)
		})
		if err := recovered.CheckDescent(lost.getActive(), 1); (err != nil) != isRefused {
			t.Errorf("CheckDescent after a recovery from version %d = %v, expected a refusal: %t", version+1, err, isRefused)
		}
	}
}
