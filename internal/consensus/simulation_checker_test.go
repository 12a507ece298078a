package consensus

import (
	"encoding/binary"
	"fmt"
	"hash/crc64"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// checker sees only events. Each application's state is a digest of all the entries up to its index,
// so a lost or changed entry shows as two digests for one index.
type checker struct {
	digests           map[region.LedgerIndex]uint64
	acknowledgedIndex region.LedgerIndex
	ledTerms          map[region.Term]bool
	violation         error
}

func newChecker() checker {
	return checker{digests: map[region.LedgerIndex]uint64{}, ledTerms: map[region.Term]bool{}}
}

func (c *checker) reportViolation(format string, arguments ...any) {
	if c.violation == nil {
		c.violation = fmt.Errorf(format, arguments...)
	}
}

// application keeps one proposal in flight while it leads, and requests reads on every node.
type application struct {
	index        region.LedgerIndex
	digest       uint64
	appliedTerm  region.Term
	leaderTerm   region.Term // 0 unless this node leads
	isProposing  bool
	stalledUntil clock.Instant
	// readFloors holds the acknowledged index at the request of each ReadID.
	readFloors     []region.LedgerIndex
	confirmedFloor region.LedgerIndex
}

var digestTable = crc64.MakeTable(crc64.ISO)

func (s *simulation) scheduleClient(node *simulatedNode) {
	s.scheduleInput(node, s.drawDuration(200*time.Millisecond), func() {
		state := &node.application
		node.core.SetReach(node.reach-node.lateCount, node.reach)
		if state.leaderTerm != 0 || s.random.IntN(4) == 0 {
			node.core.RequestRead(ReadID(len(state.readFloors)))
			state.readFloors = append(state.readFloors, s.checker.acknowledgedIndex)
		}
		if state.leaderTerm != 0 && !state.isProposing {
			state.isProposing = true
			node.core.Propose(state.leaderTerm, binary.AppendUvarint(nil, s.random.Uint64()))
		}
		s.scheduleClient(node)
	})
}

func (s *simulation) applyEvents(node *simulatedNode) {
	state := &node.application
	if s.now < state.stalledUntil {
		return
	}
	for event := node.core.NextEvent(); event != nil; event = node.core.NextEvent() {
		s.checker.applyEvent(node.id, state, event)
		if digest := state.digest; node.core.NeedsSnapshot() {
			node.core.SaveSnapshot(state.index, func() []byte { return binary.AppendUvarint(nil, digest) })
		}
	}
}

func (c *checker) applyEvent(id region.NodeID, state *application, event Event) {
	switch event := event.(type) {
	case Restored:
		state.index = event.Index
		state.digest, _ = binary.Uvarint(event.Data)
	case Committed:
		if event.Index != state.index+1 {
			c.reportViolation("node %d got entry %d after entry %d", id, event.Index, state.index)
		}
		state.index, state.appliedTerm = event.Index, event.Term
		state.digest = crc64.Update(state.digest+uint64(event.Term), digestTable, event.Data)
		state.isProposing = state.isProposing && len(event.Data) == 0
	case LeaderChanged:
		state.leaderTerm, state.isProposing = 0, false
		if event.Leader == id {
			if c.ledTerms[event.Term] || state.appliedTerm != event.Term {
				c.reportViolation("repeated term: node %d took office in term %d a second time, or before the term's first entry", id, event.Term)
			}
			state.leaderTerm, c.ledTerms[event.Term] = event.Term, true
		}
	case ReadConfirmed:
		state.confirmedFloor = state.readFloors[event.ID]
		if state.index < state.confirmedFloor {
			c.reportViolation("stale read: node %d confirmed index %d, but %d was acknowledged", id, state.index, state.confirmedFloor)
		}
	}
	if expected, found := c.digests[state.index]; found && expected != state.digest {
		c.reportViolation("lost entry: node %d has another history at acknowledged index %d", id, state.index)
	}
	c.digests[state.index], c.acknowledgedIndex = state.digest, max(c.acknowledgedIndex, state.index)
}
