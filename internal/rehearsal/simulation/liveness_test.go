package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/testsupport"
)

var (
	firstRegion = flag.Uint64("first-region", 0, "the first seed of TestLiveness")
	regionCount = flag.Uint64("region-count", 1500, "the number of seeds of TestLiveness")
)

// Each variant of checkLiveness has its own range of seeds.
const (
	regionRangeSize     = 1 << 40
	firstPreparedRegion = iota * regionRangeSize
	firstPaddedRegion
	firstNeededMemberRegion
)

// quietTimeout is how long no process may start, become ready or exit before a run has ended.
// It exceeds soft_timeout and every timer of the scheduler. maxRecoveryTime, for each 30 instances, ends a livelock.
const quietTimeout, maxRecoveryTime = 8 * time.Minute, time.Hour

// livenessRun is a run that is judged by its processes alone, not by the ledger or by the measures.
type livenessRun struct {
	*simulator
	lastEventTime                clock.Instant
	launchTimes                  map[region.InstanceID]clock.Instant
	preemptionCount, repeatCount int
	survivors                    survivors
	// maxInferredWait adds to quietTimeout, since trials and spare times double.
	maxInferredWait time.Duration
}

// runUntilReady runs until the faults have ended and every expected instance is ready, and returns those that are not.
func runUntilReady(config Config, expected []region.InstanceID, neededMembers ...region.InstanceID) (run *livenessRun, missing []region.InstanceID) {
	run = newLivenessRun(config)
	return run, run.waitUntilReady(expected, neededMembers...)
}

func newLivenessRun(config Config) *livenessRun {
	run := &livenessRun{launchTimes: map[region.InstanceID]clock.Instant{}}
	config.Recorder = func(event history.Event) {
		run.lastEventTime = event.Time
		if event.Kind == history.ProcessStart {
			run.launchTimes[config.Plan.Services[event.Service].Instances[event.Index]] = event.Time
		}
	}
	wasPreempted, wasReady := map[region.InstanceID]bool{}, instanceSet(0)
	config.ObserveEntry = func(_ clock.Instant, applier *coordinator.Coordinator, changes *ledger.Changes) {
		for _, victim := range changes.Preempted {
			run.preemptionCount++
			if wasPreempted[victim.Instance] {
				run.repeatCount++
			}
		}
		var present, ready instanceSet
		for id := range region.InstanceID(min(len(config.Plan.Instances), maxSetSize)) {
			record := applier.State().GetInstance(id)
			wasPreempted[id] = record.WasPreempted()
			if record.Phase != region.PhaseIdle {
				present |= 1 << id
			}
			if record.Phase.IsReady() {
				ready |= 1 << id
			}
		}
		if wasReady&^ready != 0 {
			run.survivors = survivors{present, ready | present&run.getReadyProcesses()}
		}
		wasReady = ready
	}
	run.simulator = newSimulator(config)
	return run
}

func (r *livenessRun) waitUntilReady(expected []region.InstanceID, neededMembers ...region.InstanceID) []region.InstanceID {
	timeLimit := maxRecoveryTime * time.Duration((len(expected)+29)/30)
	if faults := r.config.Scenario.Faults; len(faults) > 0 && faults[len(faults)-1].Action == scenario.SetBudget {
		timeLimit += faults[len(faults)-1].At
	}
	for {
		r.advanceClock(r.now.Add(time.Second))
		for _, needed := range neededMembers {
			r.finishMembers(needed)
		}
		missing := slices.DeleteFunc(slices.Clone(expected), func(id region.InstanceID) bool { return r.emulator.GetState(id).Phase.IsReady() })
		if r.faults.scheduledCount+len(r.faults.waiting) == 0 &&
			(len(missing) == 0 || r.now.Sub(r.lastEventTime) > quietTimeout+r.maxInferredWait || r.now.Sub(0) > timeLimit) {
			return missing
		}
	}
}

// getReadyProcesses includes those whose machine is cut off, and so has not reported them.
func (r *livenessRun) getReadyProcesses() (ready instanceSet) {
	for id := range r.launchTimes {
		if r.emulator.GetState(id).Phase.IsReady() {
			ready |= 1 << id
		}
	}
	return ready
}

// livenessResult is the outcome of one seed.
type livenessResult struct {
	config                       Config
	kind                         tightness
	failure                      string // empty if the region has recovered
	isComplete, isImpossible     bool   // without the faults; with them, until the budgets rise
	duration                     time.Duration
	preemptionCount, repeatCount int
}

func checkLiveness(seed uint64) livenessResult {
	g := regionGenerator{rand.New(rand.NewPCG(seed, 1)), &manifest.Manifest{}}
	result := livenessResult{kind: tightness(seed % uint64(tightnessCount))}
	variant := seed - seed%regionRangeSize
	g.generateManifest(result.kind)
	if variant == firstPaddedRegion {
		result.kind %= oneOrderWithKills // whose exhaustive search would not end
		g.multiplyInstances(result.kind)
	}
	config := NewConfig(g.declared, g.generateScenario())
	config.Seed, config.EmptyLedger = seed, g.IntN(4) == 0
	var expected []region.InstanceID
	for id := range region.InstanceID(len(config.Plan.Instances)) {
		expected = append(expected, id)
	}
	reference, absent := runUntilReady(config, expected)
	result.config, result.failure = config, reference.describeFailure(absent) // the inputs must not change before its measures have ended
	if result.failure != "" {
		return result
	}

	config.Scenario.Faults = g.generateFaults(result.kind, min(reference.lastEventTime.Sub(0), 5*time.Minute)+10*time.Second)
	if aimed := region.InstanceID(g.IntN(len(config.Plan.Instances))); result.kind != oneOrder && g.IntN(4) > 0 {
		config.Scenario.Faults = append(config.Scenario.Faults[:g.IntN(len(config.Scenario.Faults))],
			g.aimFaults(config.Plan.Instances[aimed].Service, reference.launchTimes[aimed].Sub(0))...)
	}
	slices.SortStableFunc(config.Scenario.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	var neededMembers []region.InstanceID
	switch variant {
	case firstPreparedRegion:
		expected = g.addPreparations(&config, result.kind, expected)
	case firstPaddedRegion:
		expected = g.addPreparations(&config, result.kind, expected)
		g.padRegion(&config)
	case firstNeededMemberRegion:
		neededMembers = g.addNeededMembers(&config, result.kind)
	}
	run, missing := runUntilReady(config, expected, neededMembers...)
	result.isImpossible = len(missing) > 0 && result.kind == oneOrderWithKills && run.lacksPower(recoveryGoal{newInstanceSet(expected), newInstanceSet(neededMembers)})
	if result.isImpossible {
		config.Scenario.Faults = append(config.Scenario.Faults, g.generateBudgetRises(run.now.Sub(0))...)
		run, missing = runUntilReady(config, expected, neededMembers...)
	}
	result.config, result.isComplete, result.duration = config, true, run.lastEventTime.Sub(0)
	result.preemptionCount, result.repeatCount = run.preemptionCount, run.repeatCount
	result.failure = run.describeFailure(missing)
	return result
}

// describeFailure ends the run, and returns "" if it has no violation and missing is empty.
func (r *livenessRun) describeFailure(missing []region.InstanceID) string {
	switch verdict, err := r.observer.Finish(r.now); {
	case err != nil || verdict.Violations > 0:
		return fmt.Sprintf("error %v\n%s", err, verdict.FormatViolations())
	case len(missing) > 0:
		return r.describeInstances(missing)
	default:
		return ""
	}
}

func (r *livenessRun) describeInstances(instances []region.InstanceID) string {
	var text strings.Builder
	state := r.cluster.primary.State()
	fmt.Fprintf(&text, "not ready at %v, with the last event at %v:\n", r.now.Sub(0), r.lastEventTime.Sub(0))
	for _, id := range instances {
		fmt.Fprintf(&text, "  %s: record %+v, gate %s, start %s\n", r.plan.FormatInstance(id), state.GetInstance(id),
			state.CheckGate(r.plan.GetServiceID(id)).Reason, state.CheckStart(id).Reason)
	}
	return text.String()
}

// TestLiveness requires that every instance becomes ready without faults, and after passing ones.
// With -artifacts it keeps the inputs of each failure for lumen simulate.
func TestLiveness(t *testing.T) { searchLiveness(t, checkLiveness, *firstRegion, *regionCount) }

// TestLivenessWithPreparations requires the same of a region that has gained preparations.
func TestLivenessWithPreparations(t *testing.T) {
	searchLiveness(t, checkLiveness, firstPreparedRegion+*firstRegion, *regionCount/3)
}

// TestLivenessWithPreparationsInALargeRegion covers the order in which preparations go ahead of starts.
func TestLivenessWithPreparationsInALargeRegion(t *testing.T) {
	searchLiveness(t, checkLiveness, firstPaddedRegion+*firstRegion, *regionCount/30)
}

// TestLivenessWithNeededMembers requires it of a region whose groups each need one particular member.
func TestLivenessWithNeededMembers(t *testing.T) {
	searchLiveness(t, checkLiveness, firstNeededMemberRegion+*firstRegion, *regionCount/10)
}

func TestLivenessWithADeadMachine(t *testing.T) {
	searchLiveness(t, checkLivenessWithDeadMachine, *firstRegion, *regionCount/3)
}

func TestRegionsOfFormerStalls(t *testing.T) {
	for _, seed := range []uint64{3164, 2_047_286, 2_098_697, 31_041_584, firstNeededMemberRegion + 748_102_198, firstNeededMemberRegion + 900_082, firstNeededMemberRegion + 53_000_314} {
		if result := checkLiveness(seed); result.failure != "" {
			t.Errorf("region %d: %s", seed, result.failure)
		}
	}
	if result := checkLivenessWithLoweredBudgets(53_001_764); result.failure != "" {
		t.Errorf("an obstructing start is not preempted: %s", result.failure)
	}
	if result := checkLivenessWithDeadMachine(53_004_008); result.failure != "" {
		t.Errorf("a machine takes no replacement after the end of its reboot loop: %s", result.failure)
	}
	if result := checkLivenessWithDeadMachine(31_001_806); result.failure != "" {
		t.Errorf("a group waits for its member on a lost machine: %s", result.failure)
	}
}

func searchLiveness(t *testing.T, checkRegion func(seed uint64) livenessResult, first, count uint64) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	const maxReportCount = 20
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	results := make(chan livenessResult)
	go func() {
		for offset := range count {
			workers.Go(func() error { results <- checkRegion(first + offset); return nil })
		}
		_ = workers.Wait() // no worker returns an error
		close(results)
	}()
	var totals [tightnessCount]livenessTotals
	failureCount := 0
	for result := range results {
		totals[result.kind].addResult(result)
		if result.failure != "" {
			failureCount++
			if failureCount <= maxReportCount {
				reportStall(t, result)
			}
		}
	}
	for kind, total := range totals {
		t.Logf("%v: %+v", tightness(kind), total)
	}
}

type livenessTotals struct {
	regions, completeWithoutFaults, stalled, impossible, preemptions, repeatedPreemptions int
	secondsOfRecovered                                                                    int
}

func (t *livenessTotals) addResult(result livenessResult) {
	t.regions++
	t.preemptions += result.preemptionCount
	t.repeatedPreemptions += result.repeatCount
	if result.isComplete {
		t.completeWithoutFaults++
	}
	switch {
	case result.failure != "":
		t.stalled++
	case result.isImpossible:
		t.impossible++
	default:
		t.secondsOfRecovered += int(result.duration.Seconds())
	}
}

func reportStall(t *testing.T, result livenessResult) {
	config := result.config
	directory := fmt.Sprintf("%s/%d", t.ArtifactDir(), config.Seed)
	if err := os.Mkdir(directory, 0o700); err != nil {
		t.Fatal(err)
	}
	_, manifestErr := manifest.Write(directory, config.Manifest)
	if _, scenarioErr := scenario.Write(directory, config.Manifest, config.Scenario); manifestErr != nil || scenarioErr != nil {
		t.Errorf("write the inputs: %v, %v", manifestErr, scenarioErr)
	}
	t.Errorf("-first-region %d (%v, --empty-ledger=%v): %s", config.Seed%regionRangeSize, result.kind, config.EmptyLedger, result.failure)
}
