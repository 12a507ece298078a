package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// The leader probes every witness candidate twice a second. A probe costs the witness no sync.
	probeTicks = electionTicks
	// maxMissedProbes is how long a witness may be silent (3 s) before a live candidate replaces it.
	// It is short because replacement needs a wide quorum, so it must precede the loss of a node.
	maxMissedProbes = 6
)

// tickWitnesses keeps live witnesses in force. The set changes by two entries: the old and the new
// set together and, once that is committed, the new set alone.
func (c *Core) tickWitnesses() {
	isProbeDue := c.leadership.tickCount%probeTicks == 0
	c.leadership.tickCount++
	current := c.log.getApplied()
	if len(current.OutgoingWitnesses) > 0 {
		c.proposeWitnesses(current.Witnesses, nil)
	} else if isProbeDue {
		if selected := c.selectWitnesses(current); !slices.Equal(selected, current.Witnesses) {
			c.proposeWitnesses(selected, current.Witnesses)
		}
	}
	if isProbeDue {
		c.leadership.probeCount++
		c.askWitnesses(current.WitnessCandidates, WitnessRequest{})
	}
}

// proposeWitnesses does nothing while another change is in progress; a later tick retries.
func (c *Core) proposeWitnesses(witnesses, outgoing []Witness) {
	if next, err := c.beginChange(); err == nil {
		next.Witnesses, next.OutgoingWitnesses = witnesses, outgoing
		_ = c.proposeChange(raftpb.ConfChangeUpdateNode, 0, next) // the library ignores a change of node 0
	}
}

// selectWitnesses returns the first live candidates, with their current incarnations. If too few are
// live, silent witnesses stay, so that the set never shrinks.
func (c *Core) selectWitnesses(current *Configuration) []Witness {
	var live, silent []Witness
	for _, candidate := range current.WitnessCandidates {
		answeredProbe, hasAnswered := c.leadership.answeredProbes[candidate.Machine]
		missedCount := c.leadership.probeCount - answeredProbe
		index := findMachine(current.Witnesses, candidate.Machine)
		if index >= 0 {
			candidate = current.Witnesses[index]
		}
		if hasAnswered {
			candidate.Incarnation = c.witnesses[candidate.Machine].Incarnation
		}
		switch {
		case index >= 0 && missedCount >= maxMissedProbes:
			silent = append(silent, candidate)
		case index >= 0 || hasAnswered && missedCount == 0:
			live = append(live, candidate)
		}
	}
	selected := slices.Concat(live, silent)[:len(current.Witnesses)]
	slices.SortFunc(selected, func(a, b Witness) int {
		return findMachine(current.WitnessCandidates, a.Machine) - findMachine(current.WitnessCandidates, b.Machine)
	})
	return selected
}
