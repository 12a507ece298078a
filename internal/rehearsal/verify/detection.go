package verify

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// renewalResolution merges the renewals of the many machines that one fault hits.
const renewalResolution = 50 * time.Millisecond

// renewal is a moment at which a leader may have begun machine_timeout anew for a machine that was already dead.
type renewal struct {
	time clock.Instant
	// reach is the longest time since the previous sign of life: after a longer silence the machine must be suspended.
	reach time.Duration
}

// detectionState bounds how long the ledger may count what has died. It rests on the faults
// that really occurred, and on nothing that the ledger says about a machine.
type detectionState struct {
	renewals []renewal // in time order
	term     region.Sequence
}

// noteLateMessages takes the end of a pause, partition or delay, after which old heartbeats may arrive.
func (c *Checker) noteLateMessages() {
	renewals := c.detection.renewals
	if last := len(renewals) - 1; last >= 0 && c.now/clock.Instant(renewalResolution) == renewals[last].time/clock.Instant(renewalResolution) {
		renewals[last] = renewal{c.now, renewals[last].reach + c.now.Sub(renewals[last].time)}
		return
	}
	c.detection.renewals = append(renewals, renewal{c.now, machineTimeout})
}

// noteTerm takes an applied entry. A failover extends no bound.
func (c *Checker) noteTerm(event *history.Event) {
	c.detection.term = max(c.detection.term, event.Sequence)
}

// computeDetectionHorizon returns the time of the oldest death that a fresh view at moment may lack.
func (c *Checker) computeDetectionHorizon(moment clock.Instant) clock.Instant {
	if c.detection.term == 0 {
		return c.header.Origin // a history of an earlier release does not show its elections
	}
	horizon := moment.Add(-detectionDelay)
	for _, renewed := range slices.Backward(c.detection.renewals) {
		if renewed.time < horizon {
			break
		}
		horizon = min(horizon, renewed.time.Add(-renewed.reach))
	}
	return max(horizon, c.header.Origin)
}

// findDeadInstance returns "" unless an answer lists an instance whose death every fresh view must show.
func (c *Checker) findDeadInstance(service region.ServiceID, lookup *history.Lookup) string {
	getReadyEnd := func(id region.InstanceID) clock.Instant {
		if c.instances[id].ready {
			return clock.Never
		}
		return c.instances[id].readyEnd
	}
	for _, index := range lookup.Instances {
		id := slices.MaxFunc(c.listNamedInstances(service, index), func(a, b region.InstanceID) int { return cmp.Compare(getReadyEnd(a), getReadyEnd(b)) })
		if instance := &c.instances[id]; !instance.ready && instance.readyEnd != distantPast && instance.readyEnd < c.computeDetectionHorizon(lookup.SendTime) {
			return fmt.Sprintf("lists %s, whose loss was detectable %s before the request", c.layout.FormatInstance(id), lookup.SendTime.Sub(instance.readyEnd))
		}
	}
	return ""
}
