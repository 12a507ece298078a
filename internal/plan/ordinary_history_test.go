package plan_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport"
)

// A service with one port changes its machines, by manifests and rollbacks. No launch may need an operator, although
// TestEveryInstanceFindsItsOwnData accepts some refusals in such a history.
func TestScalingAtOnePortRefusesNoLaunch(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(random *rapid.T) {
		h := &planHistory{t: random, root: t.TempDir(), reclaimsRows: true, isLegacy: rapid.Bool().Draw(random, "legacy")}
		applyHosts := func(hosts []int) {
			var placements []string
			for _, host := range hosts {
				placements = append(placements, fmt.Sprintf("m%d:5", host))
			}
			random.Log(placements, h.isAbsent, h.isDown, h.isStandby, h.isLegacy, h.tryManifest(strings.Join(placements, " ")))
		}
		applyHosts([]int{0, 1})
		for range 16 {
			var hosts []int
			for _, id := range h.getActive().Services[0].Instances {
				hosts = append(hosts, int(h.getActive().Machines[h.getActive().Instances[id].Machine].Name[1]-'0'))
			}
			host := rapid.IntRange(0, 3).Draw(random, "host")
			others := slices.DeleteFunc(slices.Clone(hosts), func(other int) bool { return other == host })
			switch rapid.SampledFrom([]string{"add", "add", "remove", "remove machine", "redeclare", "rollback", "outage", "standby", "upgrade"}).Draw(random, "step") {
			case "add":
				hosts = append(others, host)
			case "remove":
				hosts = others
			case "remove machine":
				h.isAbsent[host] = true
				applyHosts(others)
				h.isAbsent[host], hosts = false, others
			case "redeclare":
				applyHosts(nil)
			case "rollback":
				if earlier := rapid.SampledFrom(h.versions).Draw(random, "version"); !slices.ContainsFunc(earlier.Machines, func(machine plan.Machine) bool { return machine.IsRemoved }) {
					random.Log(earlier.Revision.Version(), h.tryChange(func(s *plan.Successor) { s.Restore(earlier) }))
				}
			case "outage":
				h.isDown[host], h.stores[host] = !h.isDown[host], nil
			case "standby":
				h.isStandby = !h.isStandby
			case "upgrade":
				h.isLegacy = false
			}
			h.requireNoRefusal()
			applyHosts(hosts)
			h.requireNoRefusal()
		}
	})
}

func (h *planHistory) requireNoRefusal() {
	for index, started := range h.launches {
		if started.refusal != nil {
			h.t.Fatalf("the launch of db/%d in version %d is refused: %v", index, len(h.versions), started.refusal)
		}
	}
}

func TestDuplicatesTakeRetiredDirectoriesInOrder(t *testing.T) {
	h := newHistory(t, "m1:0 m1:0 m1:0", "m1:0", "m1:0 m2:0 m2:0")
	h.applyManifests("m1:0 m2:0 m2:0 m1:0")
	h.expectDirectories("m1-0-0 m2-0-0 m2-0-1 m1-0-1")
}

// Only the second directory has the data of the instance that remains.
func TestDuplicateNeedsADecisionBesideDataThatIsNotRetired(t *testing.T) {
	h := newHistory(t, "m1:0#a m1:0#b")
	h.applyManifests("m1:0#b", "m1:0")
	h.usesRenamedFrom, h.omitsRenamedFrom, h.renameCounts = true, true, [hostCount]int{1: 1}
	h.applyManifests("m1:0 m2:0")
	h.expectDirectories("refused m2-0-0")
}

func TestInstanceThatWasScaledAwayMovesBesideRetiredData(t *testing.T) {
	h := newHistory(t, "m1:5 m2:5 m3:5", "m2:5 m3:5", "m1:5 m2:5 m3:5", "m1:5 m3:5")
	h.moveInstance(0, "m2:5")
	h.expectDirectories("m2-5-1 m3-5-0")
}

func TestInstanceThatReturnsBeforeItsFirstLaunchTakesOverTheOnlyData(t *testing.T) {
	h := newHistory(t, "m1:5 m2:5", "m2:5", "m2:5 m3:5")
	h.isStandby = true
	h.applyManifests("m1:5 m2:5 m3:5")
	h.isAbsent[1] = true
	h.applyManifests("m2:5 m3:5")
	h.isAbsent[1], h.isStandby = false, false
	h.restoreVersion(3)
	h.expectDirectories("m1-5-0 m2-5-0 m3-5-0")
}

func TestRemovalBeforeTheUpgradeIsARetirement(t *testing.T) {
	h := newLegacyHistory(t, "m1:5 m2:5 m3:5", "m2:5")
	h.isStandby = true
	h.applyManifests("m1:6 m2:5")
	h.isStandby, h.isLegacy = false, false
	h.moveInstance(1, "m3:5")
	h.expectDirectories("m1-6-0 m3-5-1")
}

func TestRenameBeforeTheUpgradeIsNoRetirement(t *testing.T) {
	h := newLegacyHistory(t, "m1:5 m2:5")
	h.isStandby, h.usesRenamedFrom, h.omitsRenamedFrom, h.renameCounts[1] = true, true, true, 1
	h.applyManifests("m1:6 m2:5")
	h.renameCounts[1] = 0
	h.applyManifests("m1:7 m2:5")
	h.isStandby, h.isLegacy = false, false
	h.applyManifests("m1:7 m2:5")
	h.expectDirectories("refused m2-5-0")
}

func TestCheckNamesTheRefusalOfAPlanWithoutUIDsBeforeTheLaunch(t *testing.T) {
	for _, isLegacy := range []bool{true, false} {
		h := &planHistory{t: t, root: t.TempDir(), isLegacy: isLegacy}
		h.applyManifests("m1:5 m2:5")
		h.isStandby, h.usesRenamedFrom, h.omitsRenamedFrom, h.renameCounts[1] = true, true, true, 1
		h.applyManifests("m1:6 m2:5")
		id, directory := h.getActive().Services[0].Instances[0], filepath.Join(h.getHostDirectory(1), "db-5-0")
		if err := h.stores[1].CheckLaunch(t.Context(), id); err == nil || !strings.Contains(err.Error(), "db-5-0 may be its own") {
			t.Errorf("CheckLaunch() = %v with isLegacy %t, expected a refusal that names db-5-0", err, isLegacy)
		}
		h.requireSuccess(os.Rename(directory, directory+".old"))
		h.requireSuccess(h.stores[1].CheckLaunch(t.Context(), id))
	}
}

// db/0 leaves data on m3, and is removed. A rollback restores it after the reuse of that row, and a rename gives it a second UID.
func TestKnownInstanceStartsEmptyBesideDataRetiredUnderItsEarlierUID(t *testing.T) {
	h := newHistory(t, "m1:5 m2:5")
	h.moveInstance(0, "m3:5")
	h.applyManifests("m2:5", "m2:5 m0:5 m0:6")
	h.expectNoRows(3)
	h.restoreVersion(0)
	h.usesRenamedFrom, h.omitsRenamedFrom, h.renameCounts[1] = true, true, 1
	h.applyManifests("m1:5 m2:5")
	h.expectDirectories("m1-5-0 m2-5-0")
	h.moveInstance(0, "m3:5")
	testsupport.ExpectKnownIssue(t, h.launches[0].refusal == nil && h.launches[0].name != "db-5-0", "db/0 starts in an empty directory beside its data")
}
