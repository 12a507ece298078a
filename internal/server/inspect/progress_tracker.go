package inspect

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/server/forecast"
)

const (
	ticksPerSecond = 10
	// maxStartSamples bounds the recent starts from which the forecast learns how instances vary.
	maxStartSamples = 1 << 15
	// replayThreshold is the gain of ledger time on the node's clock from which entries count as replayed.
	replayThreshold = time.Second
)

// tick is scenario time since a ProgressTracker's origin. It has 32 bits to keep a capture short, and
// differences of up to 13 years are exact.
type tick uint32

func (t tick) getSecondsSince(earlier tick) float64 { return float64(t-earlier) / ticksPerSecond }

// machineTimes dates the last outage of one machine.
type machineTimes struct {
	bootIndex   region.LedgerIndex // as of its last confirmation
	silenceTime tick
	bootTime    tick
	bootSeconds float32 // from silenceTime to bootTime, as of that boot
}

// times is the part of a ProgressTracker that a capture copies.
type times struct {
	// instances has the last progress of each instance. The attempts of a crash loop are none.
	instances    []tick
	replacements map[region.InstanceID]tick // likewise; one that precedes the node's start is missing, and so dated to it
	// probeFailures dates the instances that fail their probe after their start and warmup. That is no progress.
	probeFailures map[region.InstanceID]tick
	machines      []machineTimes
	services      []forecast.ObservedStarts
	startSamples  []forecast.StartSample
	// recentStarts counts the finished starts in each of the last rateSeconds, modulo that.
	recentStarts [rateSeconds]struct{ second, count uint32 }
	readyTime    tick // of the last start that finished
	resumeTime   tick // of the last new leader, budget or mode, after which everything may move again
}

// ProgressTracker dates the changes of a ledger on one node's clock. All that precedes the node's start is
// dated to that start, so a restart delays the report of a stall and never invents one. A ProgressTracker is
// not safe for concurrent use.
type ProgressTracker struct {
	times
	origin     clock.Instant
	speed      clock.Speed
	isStarting bitset.BitSet
	// isRunning and runningReplacements have the instances whose grant is open, and whose start and warmup are over.
	isRunning           bitset.BitSet
	runningReplacements map[region.InstanceID]bool
	sampleCount         int
	// ledgerOrigin is the ledger time at origin, as far as the entries so far show it.
	ledgerOrigin  time.Duration
	recoveryIndex region.LedgerIndex
}

// NewProgressTracker returns the tracker of state. Every later change of state must be passed to Observe.
func NewProgressTracker(now clock.Instant, state *ledger.State, speed clock.Speed) *ProgressTracker {
	t := &ProgressTracker{origin: now, speed: speed, ledgerOrigin: state.Time(), recoveryIndex: state.RecoveryStart().Index}
	t.replacements, t.probeFailures, t.runningReplacements = map[region.InstanceID]tick{}, map[region.InstanceID]tick{}, map[region.InstanceID]bool{}
	t.extendToPlan(0, state)
	return t
}

func (t *ProgressTracker) getTick(now clock.Instant) tick {
	return tick(t.speed.ToScenario(now.Sub(t.origin)) / (time.Second / ticksPerSecond))
}

// extendToPlan relies on no table of the plan ever shrinking.
func (t *ProgressTracker) extendToPlan(now tick, state *ledger.State) {
	compiled := state.Plan()
	for len(t.instances) < len(compiled.Instances) {
		t.instances = append(t.instances, now)
	}
	for id := len(t.machines); id < len(compiled.Machines); id++ {
		t.machines = append(t.machines, machineTimes{bootIndex: state.GetMachine(region.MachineID(id)).BootIndex, silenceTime: now})
	}
	t.services = append(t.services, make([]forecast.ObservedStarts, len(compiled.Services)-len(t.services))...)
}

func (t *ProgressTracker) resetReusedRows(now tick, changes *ledger.Changes) {
	for _, id := range changes.Reused.Instances {
		t.instances[id] = now
		t.isStarting.Clear(uint(id))
		t.isRunning.Clear(uint(id))
		delete(t.probeFailures, id)
	}
	for _, id := range changes.Reused.Machines {
		t.machines[id] = machineTimes{silenceTime: now}
	}
	for _, id := range changes.Reused.Services {
		t.services[id] = forecast.ObservedStarts{}
	}
	if len(changes.Reused.Services) > 0 {
		t.sampleCount, t.startSamples = 0, t.startSamples[:0]
	}
}

// Observe takes the changes of one applied entry.
func (t *ProgressTracker) Observe(instant clock.Instant, state *ledger.State, changes *ledger.Changes) {
	now := t.getTick(instant)
	t.extendToPlan(now, state)
	t.resetReusedRows(now, changes)
	t.discardOldStarts(instant, state)
	if changes.TermStarted || changes.BudgetChanged || changes.ModeChanged || len(changes.MinReadies) > 0 {
		t.resumeTime = now
	}
	for id := range ledger.PrefetchInstances(state, changes.Instances, t.instances) {
		record := state.GetInstance(id)
		if t.isStarting.Test(uint(id)) && record.Phase.IsReady() {
			t.observeStart(state.Plan().Instances[id].Service, now.getSecondsSince(t.instances[id]))
			t.countStart(now)
		}
		t.isStarting.SetTo(uint(id), record.Phase == region.PhaseStarting && !record.IsFailing())
		if !t.observeProbe(now, id, record, t.isRunning.Test(uint(id))) && !record.IsInCrashLoop() {
			t.instances[id] = now
		}
		t.isRunning.SetTo(uint(id), isRunning(record))
	}
	for _, id := range changes.Preparations {
		t.instances[id] = now
	}
	for _, id := range changes.Replacements {
		record := state.GetInstance(id)
		isProbeChange := t.observeProbe(now, id, record, t.runningReplacements[id])
		t.runningReplacements[id] = isRunning(record)
		switch {
		case !state.HasReplacement(id):
			delete(t.replacements, id)
			delete(t.runningReplacements, id)
		case isProbeChange:
		case record.Phase.IsReady():
			t.replacements[id], t.readyTime = now, now
		case !record.IsInCrashLoop():
			t.replacements[id] = now
		}
	}
	for _, id := range changes.Confirmations {
		seen, machine := &t.machines[id], state.GetMachine(id)
		if !machine.Status.IsConfirmed() {
			seen.silenceTime = now
		} else if machine.BootIndex != seen.bootIndex {
			seen.bootIndex, seen.bootTime = machine.BootIndex, now
			seen.bootSeconds = float32(max(now.getSecondsSince(seen.silenceTime), 1))
		}
	}
}

func isRunning(record ledger.Instance) bool {
	return record.Phase.IsOpen() && !record.Phase.DrawsStartWatts() && !record.IsHeld()
}

// observeProbe reports whether only the readiness of a running instance has changed.
func (t *ProgressTracker) observeProbe(now tick, id region.InstanceID, record ledger.Instance, wasRunning bool) bool {
	isProbeChange := wasRunning && isRunning(record)
	if _, isKnown := t.probeFailures[id]; !isProbeChange || record.Phase.IsReady() {
		delete(t.probeFailures, id)
	} else if !isKnown {
		t.probeFailures[id] = now
	}
	return isProbeChange
}

// discardOldStarts keeps two kinds of start from the forecast: replayed ones, which take no time on
// this node's clock, and those of an earlier recovery, whose durations the ledger has recorded.
func (t *ProgressTracker) discardOldStarts(now clock.Instant, state *ledger.State) {
	if ledgerOrigin := state.Time() - now.Sub(t.origin); ledgerOrigin >= t.ledgerOrigin+replayThreshold {
		t.ledgerOrigin = ledgerOrigin
		t.isStarting.ClearAll()
	}
	if index := state.RecoveryStart().Index; index != t.recoveryIndex {
		t.recoveryIndex, t.sampleCount, t.startSamples = index, 0, t.startSamples[:0]
		clear(t.services)
		clear(t.recentStarts[:])
	}
}

func (t *times) countStart(now tick) {
	second := uint32(now / ticksPerSecond)
	bucket := &t.recentStarts[second%rateSeconds]
	if bucket.second != second {
		bucket.second, bucket.count = second, 0
	}
	bucket.count++
	t.readyTime = now
}

func (t *times) countRecentStarts(now tick) (count uint32) {
	for _, bucket := range t.recentStarts {
		if uint32(now/ticksPerSecond)-bucket.second < rateSeconds {
			count += bucket.count
		}
	}
	return count
}

func (t *ProgressTracker) observeStart(service region.ServiceID, seconds float64) {
	t.services[service].Count++
	t.services[service].TotalSeconds += seconds
	sample := forecast.StartSample{Service: service, Seconds: float32(seconds)}
	if t.sampleCount < maxStartSamples {
		t.startSamples = append(t.startSamples, sample)
	} else {
		t.startSamples[t.sampleCount%maxStartSamples] = sample
	}
	t.sampleCount++
}
