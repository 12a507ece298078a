package consensus

import (
	"cmp"
	"slices"

	"lumen/internal/clock"
	"lumen/internal/region"
)

// tally holds the highest values that a majority of nodes, and a wide quorum, have acknowledged.
type tally[Value cmp.Ordered] struct{ majority, wide Value }

func computeTally[Value cmp.Ordered](c *Core, own Value, getValue func(*follower) Value) tally[Value] {
	values := make([]Value, 0, MaxMembers)
	for voter := range c.log.getApplied().iterateVoters {
		if voter.ID == c.id {
			values = append(values, own)
		} else {
			values = append(values, getValue(c.leadership.getFollower(voter.ID)))
		}
	}
	slices.Sort(values)
	majority := values[(len(values)-1)/2]
	return tally[Value]{majority, majority}
}

func (c *Core) tallyIndexes() tally[region.LedgerIndex] {
	return computeTally(c, c.log.getLastIndex(), func(f *follower) region.LedgerIndex { return f.match.Index })
}

func (c *Core) tallyRounds() tally[clock.Instant] {
	return computeTally(c, c.leadership.round, func(f *follower) clock.Instant { return f.round })
}

func (c *Core) hasWideVote() bool {
	voteCount, _ := c.countVotes()
	return 2*voteCount > c.log.getApplied().countVoters()
}
