package consensus

import (
	"cmp"
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// tally holds the highest values that were acknowledged by every voter, by a majority of voters, and
// by such a majority together with a majority of each set of witnesses.
type tally[Value cmp.Ordered] struct{ all, majority, witnessed Value }

// getWide returns the highest value that has a wide quorum.
func (t tally[Value]) getWide() Value { return max(t.all, t.witnessed) }

// witnessKey makes only the replies of a witness's configured incarnation count.
type witnessKey struct {
	machine     region.MachineID
	incarnation Incarnation
}

func computeTally[Value cmp.Ordered](
	log *memoryLog, getNodeValue func(region.NodeID) Value, getWitnessValue func(witnessKey) Value,
) tally[Value] {
	values := make([]Value, 0, MaxMembers)
	for voter := range log.getApplied().iterateVoters {
		values = append(values, getNodeValue(voter.ID))
	}
	return tallyValues(values, log.getLatest(), func(witness Witness) Value {
		return getWitnessValue(witnessKey{witness.Machine, witness.Incarnation})
	})
}

// tallyValues takes one value for each voter, and overwrites them.
func tallyValues[Value cmp.Ordered](values []Value, latest *Configuration, getWitnessValue func(Witness) Value) (result tally[Value]) {
	result.all, result.majority = slices.Min(values), findMajorityValue(values)
	result.witnessed = result.majority
	for _, witnesses := range [...][]Witness{latest.Witnesses, latest.OutgoingWitnesses} {
		values = values[:0]
		for _, witness := range witnesses {
			values = append(values, getWitnessValue(witness))
		}
		if len(values) > 0 {
			result.witnessed = min(result.witnessed, findMajorityValue(values))
		}
	}
	return result
}

// findMajorityValue sorts values and returns the highest that a majority of them reach.
func findMajorityValue[Value cmp.Ordered](values []Value) Value {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func (c *Core) tallyIndexes() tally[region.LedgerIndex] {
	return computeTally(c.log, func(id region.NodeID) region.LedgerIndex {
		return c.leadership.getFollower(id).match.Index
	}, func(key witnessKey) region.LedgerIndex { return c.leadership.attestations[key].index })
}

func (c *Core) tallyRounds() tally[clock.Instant] {
	return computeTally(c.log, func(id region.NodeID) clock.Instant {
		if id == c.id {
			return c.leadership.round
		}
		return c.leadership.getFollower(id).round
	}, func(key witnessKey) clock.Instant { return c.leadership.attestations[key].round })
}

// tallyVotes counts a vote or a grant as 1, and its absence as 0. With includesPending, it also counts those that are
// being synced, and the grants that are not yet requested. Nothing counts until the candidate's own vote is synced.
func (c *Core) tallyVotes(includesPending bool) tally[int] {
	campaign, emptyLogCount := c.election.campaign, 0
	if _, isSynced := campaign.votes[c.id]; !isSynced {
		return tally[int]{}
	}
	votes := computeTally(c.log, func(id region.NodeID) int {
		vote, hasVoted := campaign.votes[id]
		if vote.HasEmptyLog {
			emptyLogCount++
		}
		if hasVoted || includesPending && c.now < campaign.voteDeadlines[id] {
			return 1
		}
		return 0
	}, func(key witnessKey) int {
		if includesPending && (!campaign.hasRequestedGrants || c.now < campaign.grantDeadlines[key]) {
			return 1
		}
		return campaign.grants[key]
	})
	if 2*emptyLogCount > c.log.getApplied().countVoters() {
		votes.all = 0 // these voters may have committed without the others, which only the witnesses know
	}
	return votes
}
