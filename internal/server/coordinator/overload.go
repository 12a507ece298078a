package coordinator

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// lateHeartbeatGap is above every gap that the relays' bursts cause.
	lateHeartbeatGap = feed.HeartbeatInterval + 2*feed.BurstInterval
	// A region is overloaded if, within one MachineTimeout, it has a late heartbeat for every machinesPerLateHeartbeat
	// machines, in at least minLateGroupCount relay groups that hold most machines. No local fault causes that.
	machinesPerLateHeartbeat, minLateGroupCount = 100, 8
	// maxOverloadDuration ends the postponements, because waves and lookups wait for them (P4).
	maxOverloadDuration = 5 * time.Minute
)

// overload detects that heartbeats are late all over the region. A silent machine is then probably alive, and its
// suspension would enlarge every delta, and so make more heartbeats late (journal/full-size-drill.md).
type overload struct {
	beginTime, endTime clock.Instant
	window             lateHeartbeats
}

type lateHeartbeats struct {
	beginTime                clock.Instant
	count, groupMachineCount int
	groups                   map[*plan.RelayGroup]bool
}

func (o *overload) noteLateHeartbeat(now clock.Instant, group *plan.RelayGroup, machineCount int) {
	late := &o.window
	if late.groups == nil || now.Sub(late.beginTime) >= feed.MachineTimeout {
		*late = lateHeartbeats{beginTime: now, groups: map[*plan.RelayGroup]bool{}}
	}
	late.count++
	if !late.groups[group] {
		late.groups[group], late.groupMachineCount = true, late.groupMachineCount+len(group.Machines)
	}
	if late.count*machinesPerLateHeartbeat < machineCount || len(late.groups) < minLateGroupCount || 2*late.groupMachineCount <= machineCount {
		return
	}
	if now >= o.endTime {
		o.beginTime = late.beginTime
	}
	o.endTime = now.Add(feed.MaxDelay)
}

// getPostponement returns the addition to the timeout of a machine that has been silent since silenceTime. An
// outage that itself makes the other machines late, as by the loss of their relays, gets none.
func (o *overload) getPostponement(now, silenceTime clock.Instant) time.Duration {
	if silenceTime < o.beginTime || now >= min(o.endTime, o.beginTime.Add(maxOverloadDuration)) {
		return 0
	}
	return feed.MaxDelay
}
