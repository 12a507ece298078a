package protocolsim

import (
	"flag"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport"
)

const quickSeedCount = 200

var (
	firstSeed    = flag.Uint64("first-seed", 1, "the first seed of TestSeeds")
	seedCount    = flag.Uint64("seed-count", quickSeedCount, "the number of seeds of TestSeeds")
	maxFailures  = flag.Int64("max-failures", 5, "the number of failed seeds after which TestSeeds starts no more")
	printsEvents = flag.Bool("events", false, "print the region, faults and events of each seed")
)

// runSeeds starts the selected seeds in order, and returns the results of those that it started.
func runSeeds(first, count uint64) []Result {
	var workers errgroup.Group
	var failureCount atomic.Int64
	var trace io.Writer
	workers.SetLimit(runtime.GOMAXPROCS(0))
	if *printsEvents {
		trace = os.Stdout
		workers.SetLimit(1)
	}
	results, startedCount := make([]Result, count), uint64(0)
	for ; startedCount < count && failureCount.Load() < *maxFailures; startedCount++ {
		offset := startedCount
		workers.Go(func() error {
			results[offset] = Run(first+offset, trace)
			if results[offset].Failure != nil {
				failureCount.Add(1)
			}
			return results[offset].Failure
		})
	}
	_ = workers.Wait() // results holds every failure
	return results[:startedCount]
}

// TestSeeds checks P1 to P6, the invariants and the recovery for each selected seed.
func TestSeeds(t *testing.T) { checkSeeds(t, *firstSeed) }

func TestSeedsWithControlsAndHandover(t *testing.T) { checkSeeds(t, FirstOperatorSeed) }

func TestSeedsWithPlanChanges(t *testing.T) { checkSeeds(t, FirstPlanChangeSeed) }

func TestSeedsWithReplacements(t *testing.T) { checkSeeds(t, FirstReplacementSeed) }

func TestSeedsWithPreparations(t *testing.T) {
	for _, first := range []uint64{0, FirstOperatorSeed, FirstPlanChangeSeed, FirstPowerEvidenceSeed} {
		checkSeedCount(t, first+PreparationSeedOffset, *seedCount/4)
	}
}

func TestSeedsWithPowerEvidence(t *testing.T) { checkSeeds(t, FirstPowerEvidenceSeed) }

func TestSeedsWithAutomaticHandover(t *testing.T) {
	checkSeedCount(t, FirstAutomaticHandoverSeed, *seedCount/3)
}

func TestSeedsWithPlanChangesInStandby(t *testing.T) {
	checkSeedCount(t, FirstAutomaticHandoverSeed+ReclaimSeedOffset, *seedCount/8)
}

func TestSeedsWithGatedServices(t *testing.T) { checkSeeds(t, FirstGatedSeed) }

func TestSeedsWithReusedIDs(t *testing.T) {
	checkSeedsReach(t, firstPlanChangeSeeds, ReclaimSeedOffset, "reused instance ID", "reused machine ID", "reused service ID")
}

// P3: no UID has two live processes.
func TestSeedsWithChangedIdentities(t *testing.T) {
	checkSeedsReach(t, firstPlanChangeSeeds, ReclaimSeedOffset+IdentitySeedOffset, "migration to UIDs", "UID at another port", "UID on another machine", "UID on a renamed machine",
		"new term during a wait for a predecessor", "reboot that ends a wait for a predecessor")
}

func TestSeedsWithAWrongManifest(t *testing.T) {
	checkSeedsReach(t, slices.Concat(firstPlanChangeSeeds, []uint64{0, FirstOperatorSeed}), WrongManifestSeedOffset+*firstSeed-1,
		"lookup of an unready service", "collapse", "advisory preemption", "control disable_inference")
}

// firstPlanChangeSeeds has the first of each kind of seed with plan changes.
var firstPlanChangeSeeds = []uint64{FirstPlanChangeSeed, FirstPlanChangeSeed + PreparationSeedOffset, FirstReplacementSeed, FirstGatedSeed}

// checkSeedsReach runs seeds from seedOffset above each of firstSeeds, and expects each of countNames to occur.
func checkSeedsReach(t *testing.T, firstSeeds []uint64, seedOffset uint64, countNames ...string) {
	testsupport.SkipIfShort(t)
	counts := map[string]int{}
	for _, first := range firstSeeds {
		for offset, result := range runSeeds(first+seedOffset, *seedCount/uint64(len(firstSeeds))) {
			for _, name := range countNames {
				counts[name] += result.Counts[name]
			}
			if result.Failure != nil {
				t.Errorf("seed %d failed: %v", first+seedOffset+uint64(offset), result.Failure)
			}
		}
	}
	for name, count := range counts {
		t.Logf("%s: %d", name, count)
		if count == 0 {
			t.Error("expected at least 1")
		}
	}
}

// These once stalled: a vacated slot, a replacement that cannot fit, a rejected grant of a replacement, and the reservations
// of a broken service and of a replaced instance.
func TestSeedsOfFormerStalls(t *testing.T) {
	for _, seed := range []uint64{FirstPowerEvidenceSeed + 365, FirstPowerEvidenceSeed + 155_044, FirstReplacementSeed + 152_353, FirstReplacementSeed + 152_587,
		FirstReplacementSeed + 171_172, FirstAutomaticHandoverSeed + 921_193, FirstGatedSeed + 681_368} {
		checkSeedCount(t, seed, 1)
	}
}

// Each declares a oneshot at a port whose completion has passed to another port.
func TestSeedsThatDeclareAOneshotAgain(t *testing.T) {
	checkSeedCount(t, FirstGatedSeed+681_056, 1)
	checkSeedCount(t, FirstGatedSeed+931_064, 1)
}

func checkSeeds(t *testing.T, first uint64) { checkSeedCount(t, first, *seedCount) }

func checkSeedCount(t *testing.T, first, count uint64) {
	testsupport.SkipIfShort(t)
	results, counts := runSeeds(first, count), map[string]int{}
	// About one seed in 20 adopts a preparation, and each change of timing draws them anew.
	hasAdopted := func(result Result) bool { return result.Counts["adopted preparation"] > 0 || result.Failure != nil }
	if first%FirstOperatorSeed >= PreparationSeedOffset && count >= quickSeedCount/3 && !slices.ContainsFunc(results, hasAdopted) {
		results = append(results, runSeeds(first+count, 2*count)...)
	}
	var totalDuration, longestRecovery time.Duration
	for offset, result := range results {
		if seed := first + uint64(offset); result.Failure != nil {
			t.Errorf("seed %d failed: %v\nreplay: go test ./internal/rehearsal/simulation/protocolsim -run 'TestSeeds$' -v -first-seed %d -seed-count 1 -events",
				seed, result.Failure, seed)
		}
		totalDuration, longestRecovery = totalDuration+result.Duration, max(longestRecovery, result.RecoveryDuration)
		for name, count := range result.Counts {
			counts[name] += count
		}
	}
	t.Logf("counts: %v", counts)
	t.Logf("%d seeds, %v simulated, longest recovery %v", len(results), totalDuration.Round(time.Second), longestRecovery)
	if first%FirstOperatorSeed >= PreparationSeedOffset && len(results) >= quickSeedCount/4 && counts["adopted preparation"] == 0 {
		t.Errorf("no seed from %d adopted a running preparation", first)
	}
	for _, name := range []string{"automatic handover", "grant in standby", "gate opened after a reboot", "lowered gate surge"} {
		if isAutomaticHandoverSeed(first) && len(results) >= quickSeedCount/3 && counts[name] == 0 {
			t.Errorf("no seed from %d reached %q", first, name)
		}
	}
	if len(results) >= quickSeedCount {
		requireCoverage(t, first, counts)
		checkForcedPauses(t, first)
	}
}

// checkForcedPauses reruns some seeds from first with forcesPauses, because random faults rarely pause a process that has effects left.
func checkForcedPauses(t *testing.T, first uint64) {
	const name, forcedSeedCount = "pause between a flush and its effects", 6
	pauseCount := 0
	for seed := first; seed < first+forcedSeedCount; seed++ {
		s := newSimulation(seed, nil)
		s.settings.forcesPauses = true
		result := s.runPhases()
		if result.Failure != nil {
			t.Errorf("seed %d failed with forcesPauses: %v", seed, result.Failure)
		}
		pauseCount += result.Counts[name]
	}
	t.Logf("with forcesPauses: %s:%d", name, pauseCount)
	if pauseCount == 0 {
		t.Errorf("no seed from %d reached %q with forcesPauses", first, name)
	}
}

// requireCoverage fails if a change has made the simulation miss a fault or a protocol step.
func requireCoverage(t *testing.T, first uint64, counts map[string]int) {
	expected := []string{
		"lost message", "delayed message", "duplicated message", "old disk", "dead minority",
		"election", "warm failover", "snapshot transfer", "registration", "adoption without a record", "wave", "waiver", "absence",
		"launch", "answered lookup", "delayed write", "postponed dial", "request of the former build", "message dropped by a full link",
	}
	for _, kind := range faultKinds {
		expected = append(expected, kind.name)
	}
	if first >= FirstGatedSeed {
		expected = append(expected, "released caller", "added caller", "released caller without lumen gate", "withdrawn call", "joined grant",
			"grant closed by a call", "gated grant without a record")
	} else if first >= FirstAutomaticHandoverSeed {
		expected = append(expected, "downtime hold", "released caller")
	} else if first >= FirstPowerEvidenceSeed {
		expected = append(expected, "automatic fence", "unpowered machine", "control stay_off", "control allow_on", "ready replacement with after_fence")
	} else if first >= FirstReplacementSeed {
		expected = append(expected, "ready replacement with always", "ready replacement with after_fence", "apply", "open gate")
	} else if first >= FirstPlanChangeSeed {
		expected = append(expected, "apply", "move", "rollback", "failed plan change", "plan switch", "skipped plan version", "new relay group", "stop",
			"agent restart after a plan change")
	} else if first >= FirstOperatorSeed {
		expected = append(expected, "stop", "open gate", "power cut after a handover", "downtime hold", "launch beside the normal scheduler")
		for action := range ledger.ActionArm + 1 {
			expected = append(expected, "control "+action.String())
		}
	}
	for _, name := range expected {
		if counts[name] == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}

func TestReplayGivesEqualDigest(t *testing.T) {
	testsupport.SkipIfShort(t)
	seeds := map[uint64]uint64{} // by digest
	for seed := range uint64(12) {
		var trace strings.Builder
		expected, actual := Run(seed, nil), Run(seed, &trace)
		if actual.Digest != expected.Digest {
			t.Errorf("seed %d: the traced replay has digest %x, expected %x", seed, actual.Digest, expected.Digest)
		}
		if !strings.Contains(trace.String(), "applies entry") {
			t.Errorf("seed %d: the trace of %d bytes shows no entry", seed, trace.Len())
		}
		if other, isRepeated := seeds[actual.Digest]; isRepeated {
			t.Errorf("seeds %d and %d both have digest %x", other, seed, actual.Digest)
		}
		seeds[actual.Digest] = seed
	}
}
