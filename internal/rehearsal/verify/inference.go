package verify

import (
	"cmp"
	"math"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
)

// These repeat docs/scheduler.md and docs/history.md.
const (
	firstOverloadSpareTime = 15 * time.Second
	firstYieldMargin       = time.Minute
	maxUnlimitedExcuses    = 16

	observedEdgesBit, windowsBit = 1, 2
)

// inferenceState holds what the ledger has done on evidence.
type inferenceState struct {
	disabledBits uint64
	preempted    map[grantKey]bool
	counts       map[instanceKey]*bootCounts
}

// bootCounts are lower bounds for one instance in one boot of its machine.
type bootCounts struct {
	machine                       region.MachineID
	bootTime                      clock.Instant
	preemptionCount, excusedCount int
	preemptionTime                clock.Instant      // of the latest
	excuseIndex                   region.LedgerIndex // likewise; a node repeats it when it replays its log
}

// findBootCounts returns those of the boot that received the grant of event. If that is unknown, it returns counts that nothing keeps.
func (c *Checker) findBootCounts(event *history.Event) *bootCounts {
	grant, kept := &c.protocol.grants[c.locateInstance(event)], c.protocol.controls.inference.counts
	counts := kept[identifyInstance(event)]
	if grant.generation != event.Generation {
		return &bootCounts{}
	}
	if counts == nil || counts.machine != event.Machine || counts.bootTime != grant.bootTime {
		counts = &bootCounts{machine: event.Machine, bootTime: grant.bootTime}
		kept[identifyInstance(event)] = counts
	}
	return counts
}

// getDecidedService returns the service of event in the plan version of its entry.
func (c *Checker) getDecidedService(event *history.Event) *manifest.Service {
	if decided := c.layout.FindActiveVersion(event.LedgerIndex); int(event.Service) < len(decided.Services) {
		return &decided.Services[event.Service]
	}
	return &c.layout.Services[event.Service]
}

// checkAdvisoryPreemption judges the ledger's record. It allows a tenth for the rate of the leader's clock.
func (c *Checker) checkAdvisoryPreemption(event *history.Event) {
	inference, id := &c.protocol.controls.inference, c.locateInstance(event)
	if inference.preempted[identifyGrant(event)] {
		return
	}
	inference.preempted[identifyGrant(event)] = true
	name, service, counts := c.layout.FormatInstance(id), c.getDecidedService(event), c.findBootCounts(event)
	requiredBit, firstSpareTime := uint64(windowsBit), firstOverloadSpareTime
	if event.Detail == history.DetailYieldPreemption {
		requiredBit, firstSpareTime = observedEdgesBit, service.StartEstimate+firstYieldMargin
	}
	spareSeconds := math.Ldexp(c.header.Speed.ToClock(firstSpareTime).Seconds(), counts.preemptionCount-1)
	maxAge := c.now.Sub(max(counts.preemptionTime, c.protocol.grants[id].earliestCommit)) + recordingDelay
	switch {
	case inference.disabledBits&requiredBit != 0:
		c.reportViolation(rulePreemption, "%s has a %s record, although an operator has disabled that inference", name, event.Detail)
	case service.Type != manifest.TypeDaemon || service.StartTogether != manifest.TogetherNone:
		c.reportViolation(rulePreemption, "%s has a %s record, although it is no daemon or has start_together", name, event.Detail)
	case counts.preemptionCount > 0 && maxAge.Seconds() < 0.9*spareSeconds:
		c.reportViolation(rulePreemption, "%s has a %s record at most %v after its grant, although %d earlier ones spare it for %.1f s",
			name, event.Detail, maxAge, counts.preemptionCount, spareSeconds)
	}
	counts.preemptionCount++
	counts.preemptionTime = c.now
}

func (c *Checker) checkExcuse(event *history.Event) {
	name, service, counts := c.layout.FormatInstance(c.locateInstance(event)), c.getDecidedService(event), c.findBootCounts(event)
	if counts.excuseIndex == event.LedgerIndex {
		return
	}
	counts.excuseIndex = event.LedgerIndex
	counts.excusedCount += int(min(event.Digest, math.MaxUint16))
	limit := cmp.Or(service.MaxAttempts, maxUnlimitedExcuses)
	switch {
	case c.protocol.controls.inference.disabledBits == observedEdgesBit|windowsBit:
		c.reportViolation(ruleExcuse, "an attempt of %s is excused, although an operator has disabled all inference", name)
	case service.MaxAttempts == 1 || service.MaxAttempts > 1 && service.Type != manifest.TypeDaemon:
		c.reportViolation(ruleExcuse, "an attempt of %s is excused, although it is no daemon with a max_attempts above 1", name)
	case counts.excusedCount > limit:
		c.reportViolation(ruleExcuse, "%d attempts of %s are excused in one boot, above its limit of %d", counts.excusedCount, name, limit)
	}
}
