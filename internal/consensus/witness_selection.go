package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"lumen.example/lumen.git/internal/base/region"
)

const (
	// The leader probes every witness candidate twice a second. No reply to a probe waits for a check of the disk.
	probeTicks = electionTicks
	// maxMissedProbes is how long a witness may be silent (3 s) before a live candidate replaces it.
	// It is short because replacement needs a wide quorum, so it must precede the loss of a node.
	maxMissedProbes = 6
	// A witness whose write takes maxWitnessSyncDuration yields to a candidate whose write takes under half of that.
	maxWitnessSyncDuration = 3 * time.Second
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

// WitnessDomains maps a machine to the largest power domain that holds it and a minority of the ledger
// nodes, at least one. The ledger survives the loss of such a domain only with most witnesses outside it.
type WitnessDomains map[region.MachineID]string

// SpreadWitnesses returns candidates in their order, except that those come last that would give one
// domain half or more of activeCount witnesses.
func (d WitnessDomains) SpreadWitnesses(candidates []Witness, activeCount int) []Witness {
	var preferred, deferred []Witness
	countByDomain := map[string]int{}
	for _, candidate := range candidates {
		domain, isLimited := d[candidate.Machine]
		countByDomain[domain]++
		if isLimited && 2*countByDomain[domain] >= activeCount && len(preferred) < activeCount {
			deferred = append(deferred, candidate)
		} else {
			preferred = append(preferred, candidate)
		}
	}
	return append(preferred, deferred...)
}

// SetWitnessDomains takes the domains of the candidates, for this node's terms as the leader.
func (c *Core) SetWitnessDomains(domains WitnessDomains) { c.witnessDomains = domains }

// SetWitnessCount takes the number of witnesses to keep in force, for this node's terms as the leader. With 0 the number stays.
func (c *Core) SetWitnessCount(count int) { c.witnessCount = count }

func (c *Core) hasWitnessFailed(machine region.MachineID) bool {
	missedCount := c.leadership.probeCount - c.leadership.answeredProbes[machine]
	return missedCount >= maxMissedProbes || c.witnesses[machine].syncDuration >= hungSyncDuration
}

// selectWitnesses returns the first live candidates, with their current incarnations. If too few are
// live, it adds those with slow disks, and then silent witnesses stay, so that no failure shrinks the set.
func (c *Core) selectWitnesses(current *Configuration) []Witness {
	var live, slow, silent []Witness
	for _, candidate := range current.WitnessCandidates {
		answeredProbe, hasAnswered := c.leadership.answeredProbes[candidate.Machine]
		missedCount, record := c.leadership.probeCount-answeredProbe, c.witnesses[candidate.Machine]
		index := findMachine(current.Witnesses, candidate.Machine)
		if index >= 0 {
			candidate.Incarnation = current.Witnesses[index].Incarnation
		}
		if hasAnswered {
			candidate.Incarnation = record.Incarnation
		}
		// A spare must have synced this term, or the joint set could confirm no round.
		isReadySpare := hasAnswered && missedCount == 0 && record.Term == c.getTerm()
		switch {
		case index >= 0 && c.hasWitnessFailed(candidate.Machine):
			silent = append(silent, candidate)
		case index < 0 && (!isReadySpare || c.hasWitnessFailed(candidate.Machine)):
		case record.syncDuration >= maxWitnessSyncDuration || index < 0 && record.syncDuration >= maxWitnessSyncDuration/2:
			slow = append(slow, candidate)
		default:
			live = append(live, candidate)
		}
	}
	count := len(current.Witnesses)
	if c.witnessCount > 0 && c.witnessCount <= len(live)+len(slow) {
		count = c.witnessCount
	}
	selected := append(c.witnessDomains.SpreadWitnesses(slices.Concat(live, slow), count), silent...)[:count]
	slices.SortFunc(selected, func(a, b Witness) int {
		return findMachine(current.WitnessCandidates, a.Machine) - findMachine(current.WitnessCandidates, b.Machine)
	})
	return selected
}
