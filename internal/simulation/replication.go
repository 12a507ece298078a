package simulation

import (
	"fmt"
	"time"

	"lumen/internal/coordinator"
	"lumen/internal/ledger"
)

// timerResolution is the least delay of a timer, so that a past deadline cannot stop the clock.
const timerResolution = time.Millisecond

// getReceiver returns the coordinator for one input, and asks it for a batch afterwards. It ignores
// the input unless it leads.
func (s *simulator) getReceiver() *coordinator.Coordinator {
	s.cluster.proposalTime = s.now
	return s.cluster.primary
}

func (s *simulator) proposeBatch() {
	c := &s.cluster
	if batch := c.primary.ProposeBatch(s.now); batch != nil {
		c.inFlight = batch
		s.scheduleEvent(s.drawDelay(s.config.Network.Commit), func() {
			if c.leader != nil && c.inFlight == batch {
				s.applyEntry(batch)
			}
		})
	}
	c.proposalTime = max(c.primary.GetDeadline(), s.now.Add(timerResolution))
}

// applyEntry commits batch as the next entry of the present term.
func (s *simulator) applyEntry(batch *ledger.Batch) {
	c := &s.cluster
	c.inFlight = nil
	index := c.primary.State().Index() + 1
	if c.follower != nil {
		c.follower.Apply(s.now, index, c.term, batch)
	}
	changes := s.getReceiver().Apply(s.now, index, c.term, batch)
	s.statistics.Entries++
	s.statistics.RejectedGrants += len(changes.Rejected)
	s.acknowledgeBudgets(batch.Budgets, index)
	s.publishChanges(changes)
}

// replaceReplicas gives a new leader its coordinator, so that it inherits none of the last leader's
// memory: a follower's if it followed the last term, else one that has only read the disk.
func (s *simulator) replaceReplicas(wasFollower bool) {
	c := &s.cluster
	if len(s.config.Scenario.Faults) == 0 {
		return
	}
	snapshot := c.primary.State().CaptureSnapshot().Encode()
	restoreReplica := func() *coordinator.Coordinator {
		state, err := ledger.RestoreState(s.plan, snapshot)
		if err != nil {
			panic(fmt.Sprintf("restore the snapshot of term %d: %v", c.term, err))
		}
		return coordinator.New(s.now, state, s.config.Coordinator)
	}
	if c.follower == nil || !wasFollower {
		c.follower = restoreReplica()
	}
	c.primary, c.follower = c.follower, restoreReplica()
}
