package scheduler

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// Silence decides which machines are lost: those that are fenced, or silent for replace_after. Its clock runs only
// while a majority of the machines is confirmed, so neither a slow boot of the region nor a partition of the leader
// loses any. Followers keep it too, so a failover does not restart it.
type Silence struct {
	timeout         time.Duration
	confirmed, lost bitset.BitSet // by machine
	removed         bitset.BitSet // by machine

	confirmedCount, declaredCount int // without the removed machines

	// Times on the silence clock, which showed elapsed at updateTime.
	elapsed    time.Duration
	updateTime clock.Instant
	startTimes []time.Duration // by machine
	queue      []silentMachine // by startTime; an entry is outdated if its machine has been confirmed since
}

type silentMachine struct {
	machine   region.MachineID
	startTime time.Duration
}

// FollowPlan takes the machines of the first plan, or of a later one. The clocks of known machines keep running.
func (c *Silence) FollowPlan(now clock.Instant, state *ledger.State, speed clock.Speed) {
	c.advance(now)
	compiled := state.Plan()
	c.timeout, c.confirmedCount, c.declaredCount = speed.ToClock(compiled.ReplaceAfter), 0, 0
	for id := range region.MachineID(len(compiled.Machines)) {
		if int(id) == len(c.startTimes) {
			c.startTimes = append(c.startTimes, c.elapsed)
			c.queue = append(c.queue, silentMachine{id, c.elapsed})
		} else if c.removed.Test(uint(id)) && !compiled.Machines[id].IsRemoved && state.GetMachine(id).Registration == 0 { // a new machine has the row
			c.lost.Clear(uint(id))
			c.startTimes[id], c.queue = c.elapsed, append(c.queue, silentMachine{id, c.elapsed})
		}
		c.removed.SetTo(uint(id), compiled.Machines[id].IsRemoved)
		if !compiled.Machines[id].IsRemoved {
			c.declaredCount++
			c.confirmedCount += int(countChange(false, c.confirmed.Test(uint(id))))
		}
		c.observeMachine(now, state, id)
	}
}

// Observe takes the changes of an entry for which there is no Scheduler.
func (c *Silence) Observe(now clock.Instant, state *ledger.State, changes *ledger.Changes) {
	for _, id := range slices.Concat(changes.Confirmations, changes.Fences) {
		c.observeMachine(now, state, id)
	}
}

func (c *Silence) isRunning() bool { return 2*c.confirmedCount > c.declaredCount }

func (c *Silence) advance(now clock.Instant) {
	if c.isRunning() {
		c.elapsed += max(0, now.Sub(c.updateTime))
	}
	c.updateTime = now
}

func (c *Silence) isLost(machine region.MachineID) bool { return c.lost.Test(uint(machine)) }

// observeMachine catches up with the confirmation and the fence of a machine, and reports whether isLost has changed.
func (c *Silence) observeMachine(now clock.Instant, state *ledger.State, id region.MachineID) bool {
	c.advance(now)
	record, wasLost := state.GetMachine(id), c.isLost(id)
	isConfirmed := record.Status.IsConfirmed()
	change := countChange(c.confirmed.Test(uint(id)), isConfirmed)
	c.confirmed.SetTo(uint(id), isConfirmed)
	if !state.Plan().Machines[id].IsRemoved {
		c.confirmedCount += int(change)
	}
	if change < 0 {
		c.startTimes[id], c.queue = c.elapsed, append(c.queue, silentMachine{id, c.elapsed})
	}
	c.lost.SetTo(uint(id), !isConfirmed && (wasLost || record.IsFenced))
	return c.isLost(id) != wasLost
}

// expire returns the machines that have become lost by their silence.
func (c *Silence) expire(now clock.Instant) (machines []region.MachineID) {
	c.advance(now)
	for ; len(c.queue) > 0; c.queue = c.queue[1:] {
		first := c.queue[0]
		if c.confirmed.Test(uint(first.machine)) || c.isLost(first.machine) || c.startTimes[first.machine] != first.startTime {
			continue
		}
		if c.elapsed-first.startTime < c.timeout {
			break
		}
		c.lost.Set(uint(first.machine))
		machines = append(machines, first.machine)
	}
	return machines
}

func (c *Silence) getDeadline() clock.Instant {
	if len(c.queue) == 0 || !c.isRunning() {
		return clock.Never
	}
	return c.updateTime.Add(c.queue[0].startTime + c.timeout - c.elapsed)
}
