package simulation

import (
	"fmt"
	"sync"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/server/coordinator"
)

// timerResolution is the least delay of a timer, so that a past deadline cannot stop the clock.
const timerResolution = time.Millisecond

// getReceiver returns the coordinator for one input, and asks it for a batch afterwards. It ignores
// the input unless it leads.
func (s *simulator) getReceiver() *coordinator.Coordinator {
	s.cluster.proposalTime = s.now
	return s.cluster.primary
}

// requestTimeBatch stands for a ledger node's batch of each minute, where that matters: a reboot loop ends by the ledger time.
func (s *simulator) requestTimeBatch() {
	state := s.cluster.primary.State()
	if s.now.Sub(0)-state.Time() < time.Minute {
		return
	}
	for id := range region.MachineID(len(state.Plan().Machines)) {
		if state.IsInRebootLoop(id) {
			s.cluster.primary.RequestBatch()
		}
	}
}

func (s *simulator) proposeBatch() {
	c := &s.cluster
	s.requestTimeBatch()
	if batch := c.primary.ProposeBatch(s.now); batch != nil {
		c.inFlight, batch.Time = batch, s.now.Sub(0)
		s.scheduleEvent(s.drawDelay(s.config.Network.Commit)+s.computeSyncDelay(), func() {
			if c.leader != nil && c.inFlight == batch {
				s.applyEntry(batch)
			}
		})
	}
	s.beginFenceQueries(c.primary)
	c.proposalTime = max(c.primary.GetDeadline(), s.now.Add(timerResolution))
}

// applyEntry commits batch as the next entry of the present term.
func (s *simulator) applyEntry(batch *ledger.Batch) {
	c := &s.cluster
	c.inFlight = nil
	index := c.primary.State().Index() + 1
	if !s.mayFailOver() {
		c.follower = nil
	} else if c.follower != nil {
		c.follower.entries.push(committedEntry{s.now, index, c.term, batch})
	}
	changes := s.getReceiver().Apply(s.now, index, c.term, batch)
	if s.config.ObserveEntry != nil {
		s.config.ObserveEntry(s.now, c.primary, changes)
	}
	s.statistics.Entries++
	s.statistics.RejectedGrants += len(changes.Rejected)
	s.acknowledgeBudgets(batch.Controls, index)
	coordinator.RecordInferences(s.cluster.primary.State(), changes, s.recordEvent)
	s.publishChanges(changes)
}

// replaceReplicas gives a new leader its coordinator, so that it inherits none of the last leader's
// memory: a follower's if it followed the last term, else one that has only read the disk.
func (s *simulator) replaceReplicas(wasFollower bool) {
	c := &s.cluster
	if len(s.config.Scenario.Faults) == 0 {
		return
	}
	now, term, snapshot := s.now, c.term, c.primary.State().CaptureSnapshot().Encode()
	restoreReplica := func() *coordinator.Coordinator {
		state, err := ledger.RestoreState(s.plan, snapshot)
		if err != nil {
			panic(fmt.Sprintf("restore the snapshot of term %d: %v", term, err))
		}
		return coordinator.New(now, state, s.config.Coordinator)
	}
	if c.follower != nil && wasFollower {
		c.follower.entries.drain()
		c.primary = c.follower.getReplica()
	} else if s.statistics.Elections > 0 {
		c.primary = restoreReplica()
	}
	c.follower = nil
	if s.mayFailOver() {
		c.follower = newFollower(restoreReplica)
	}
}

// mayFailOver reports whether a fault of the scenario can still cause an election.
func (s *simulator) mayFailOver() bool {
	return s.faults.scheduledCount > 0 || len(s.faults.waiting) > 0 || s.cluster.leader == nil
}

// follower restores its replica and applies the log on a second core.
type follower struct {
	getReplica func() *coordinator.Coordinator
	entries    pipeline[committedEntry]
}

type committedEntry struct {
	time  clock.Instant
	index region.LedgerIndex
	term  region.Term
	batch *ledger.Batch
}

func newFollower(restoreReplica func() *coordinator.Coordinator) *follower {
	getReplica := sync.OnceValue(restoreReplica)
	return &follower{getReplica, pipeline[committedEntry]{chunkSize: followerChunkSize, consume: func(entry *committedEntry) {
		getReplica().Apply(entry.time, entry.index, entry.term, entry.batch)
	}}}
}
