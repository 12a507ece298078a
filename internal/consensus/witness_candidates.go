package consensus

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// buildCandidates ranks the witnesses that preferred omits last, so that they stay in force until live candidates replace them.
func (c *Configuration) buildCandidates(preferred []Witness) []Witness {
	candidates := slices.Clip(preferred)
	for _, witness := range c.ListActiveWitnesses() {
		if findMachine(candidates, witness.Machine) < 0 {
			candidates = append(candidates, witness)
		}
	}
	return candidates
}

// SetWitnessCandidates proposes a new list of candidates, best first. That changes no quorum by itself.
func (c *Core) SetWitnessCandidates(preferred []Witness) error {
	next, err := c.beginChange()
	if err != nil {
		return err
	}
	next.WitnessCandidates = next.buildCandidates(preferred)
	return c.proposeChange(raftpb.ConfChangeUpdateNode, 0, next)
}

// SetWitnessCandidates is Core.SetWitnessCandidates, but returns only once the list is committed. A repeat
// drops the witnesses that have been replaced since, and otherwise writes nothing.
func (n *Node) SetWitnessCandidates(ctx context.Context, preferred []Witness) error {
	return n.changeMembers(ctx, func() error { return n.core.SetWitnessCandidates(preferred) }, func(configuration *Configuration) bool {
		return slices.Equal(configuration.WitnessCandidates, configuration.buildCandidates(preferred))
	})
}

// SetWitnessDomains is Core.SetWitnessDomains. The caller must not modify domains afterwards.
func (n *Node) SetWitnessDomains(domains WitnessDomains) {
	trySend(n.requests, func() { n.core.SetWitnessDomains(domains) })
}

// SetWitnessCount is Core.SetWitnessCount.
func (n *Node) SetWitnessCount(count int) {
	trySend(n.requests, func() { n.core.SetWitnessCount(count) })
}
