package consensus

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// quorumProbeLifetime lets the repeats of a request share one probe, which on slow disks outlasts each of them.
const quorumProbeLifetime = 3 * time.Second

// Exclusion names what an operation takes out of every quorum.
type Exclusion struct {
	// RemovedNode, unless it is 0, is no longer a member.
	RemovedNode region.NodeID
	// LostNode, unless it is 0, stays a member and no longer answers.
	LostNode region.NodeID
	// IsWitnessLost, unless it is nil, selects the witnesses that no longer answer.
	IsWitnessLost func(Witness) bool
}

func (e Exclusion) coversWitness(witness Witness) bool {
	return e.IsWitnessLost != nil && e.IsWitnessLost(witness)
}

// quorumProbe is an empty entry. Whoever has synced it has worked since it was appended.
type quorumProbe struct {
	index    region.LedgerIndex
	deadline clock.Instant
}

// hasQuorum reports whether the selected nodes and witnesses form a wide quorum after exclusion.
func (c *Core) hasQuorum(exclusion Exclusion, isNodeCounted func(region.NodeID) bool, isWitnessCounted func(Witness) bool) bool {
	countIf := func(isCounted bool) int {
		if isCounted {
			return 1
		}
		return 0
	}
	values := make([]int, 0, MaxMembers)
	for voter := range c.log.getApplied().iterateVoters {
		if voter.ID != exclusion.RemovedNode {
			values = append(values, countIf(voter.ID != exclusion.LostNode && isNodeCounted(voter.ID)))
		}
	}
	return len(values) > 0 && tallyValues(values, c.log.getLatest(), func(witness Witness) int {
		return countIf(!exclusion.coversWitness(witness) && isWitnessCounted(witness))
	}).getWide() > 0
}

func (c *Core) isNodeWorking(id region.NodeID) bool {
	return c.isReachable(id) && c.leadership.getFollower(id).stalledTicks < maxStalledTicks
}

func (c *Core) isWitnessWorking(witness Witness) bool {
	record, hasAnswered := c.witnesses[witness.Machine]
	return !c.hasWitnessFailed(witness.Machine) && (!hasAnswered || record.Incarnation == witness.Incarnation)
}

// affectsQuorum is false for an exclusion of only learners and spare witnesses.
func (c *Core) affectsQuorum(exclusion Exclusion) bool {
	isVoter := func(id region.NodeID) bool {
		member, isMember := c.log.getApplied().findMember(id)
		return isMember && !member.IsLearner
	}
	return isVoter(exclusion.RemovedNode) || isVoter(exclusion.LostNode) || slices.ContainsFunc(c.log.getLatest().ListActiveWitnesses(), exclusion.coversWitness)
}

// CheckQuorum fails if exclusion, with the failures that the leader has noticed, would leave no wide quorum.
// It returns ErrChangeInProgress while the leader hears no majority.
func (c *Core) CheckQuorum(exclusion Exclusion) error {
	if c.leadership == nil {
		return ErrNotLeader
	}
	if !c.affectsQuorum(exclusion) || c.hasQuorum(exclusion, c.isNodeWorking, c.isWitnessWorking) {
		return nil
	}
	if !c.hasQuorum(Exclusion{}, c.isReachable, func(Witness) bool { return true }) {
		return ErrChangeInProgress // as after a pause of this process: it soon hears a majority, or steps down
	}
	return c.buildQuorumError(exclusion)
}

func (c *Core) buildQuorumError(exclusion Exclusion) error {
	var failedNodes, missingWitnesses []string
	voterCount := 0
	for voter := range c.log.getApplied().iterateVoters {
		if voter.ID != exclusion.RemovedNode {
			voterCount++
			if voter.ID == exclusion.LostNode || !c.isNodeWorking(voter.ID) {
				failedNodes = append(failedNodes, voter.Name)
			}
		}
	}
	nodes := fmt.Sprintf("the nodes %q do not answer or do not acknowledge entries", failedNodes)
	if exclusion.LostNode != 0 {
		nodes += ", or would be locked out"
	}
	if 2*len(failedNodes) >= voterCount {
		return fmt.Errorf("no majority would be reachable among %d voters: %s", voterCount, nodes)
	}
	for _, witness := range c.log.getLatest().ListActiveWitnesses() {
		if exclusion.coversWitness(witness) || !c.isWitnessWorking(witness) {
			missingWitnesses = append(missingWitnesses, witness.Name)
		}
	}
	return fmt.Errorf("the ledger would lack the witnesses %q, which it needs while %s", missingWitnesses, nodes)
}

// ConfirmQuorum is CheckQuorum, but returns ErrChangeInProgress until the remaining quorum has synced a new entry.
// Nothing else reveals a host that failed just now, or a disk that hangs while the ledger is idle.
func (c *Core) ConfirmQuorum(exclusion Exclusion) error {
	if err := c.CheckQuorum(exclusion); err != nil || !c.affectsQuorum(exclusion) {
		return err
	}
	leadership := c.leadership
	probe := &leadership.quorumProbe
	if c.now >= probe.deadline {
		if leadership.isLeaving || c.raft.Propose(nil) != nil {
			return ErrChangeInProgress
		}
		probe.index = c.log.getLastIndex() + 1
	}
	probe.deadline = c.now.Add(quorumProbeLifetime)
	if c.hasQuorum(exclusion, func(id region.NodeID) bool {
		return leadership.getFollower(id).match.Index >= probe.index
	}, func(witness Witness) bool {
		return leadership.attestations[witnessKey{witness.Machine, witness.Incarnation}].index >= probe.index
	}) {
		probe.deadline = 0
		return nil
	}
	c.askForAttestation(attestation{c.tallyIndexes().majority, leadership.round})
	return ErrChangeInProgress
}

// CheckQuorum is Core.CheckQuorum.
func (n *Node) CheckQuorum(ctx context.Context, exclusion Exclusion) error {
	return n.retryOnLoop(ctx, func() error { return n.core.CheckQuorum(exclusion) })
}

// ConfirmQuorum is Core.ConfirmQuorum, but waits for the result.
func (n *Node) ConfirmQuorum(ctx context.Context, exclusion Exclusion) error {
	return n.retryOnLoop(ctx, func() error { return n.core.ConfirmQuorum(exclusion) })
}
