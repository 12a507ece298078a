package consensus

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// witnessDelay is how long a leader waits for the last voter before it also asks the witnesses. It
// spares the witnesses a sync for each entry of a healthy cluster.
const witnessDelay = 10 * time.Millisecond

// attestation is what a leader has asked of the witnesses, or what one of them has accepted.
type attestation struct {
	index region.LedgerIndex
	round clock.Instant
}

// witnessRecord is a witness's latest reply.
type witnessRecord struct {
	WitnessState
	heardTime clock.Instant
}

// requestGrants asks the witnesses once a majority has voted, and again at each tick.
func (c *Core) requestGrants(isTick bool) {
	campaign := c.election.campaign
	if (isTick || !campaign.hasRequestedGrants) && c.tallyVotes().majority > 0 {
		campaign.hasRequestedGrants = true
		c.askActiveWitnesses(WitnessRequest{Nonce: campaign.nonce, Position: c.log.getLastPosition()})
	}
}

// requestAttestations asks the witnesses for what lacks a wide quorum, and returns when to call it again.
func (c *Core) requestAttestations(isTick bool) (deadline clock.Instant) {
	leadership, indexes := c.leadership, c.tallyIndexes()
	if indexes.majority <= leadership.wideIndex && leadership.round <= leadership.wideRound {
		leadership.witnessDeadline = clock.Never
		return clock.Never
	}
	leadership.witnessDeadline = min(leadership.witnessDeadline, c.now.Add(witnessDelay))
	isVoterLagging := c.tallyRounds().all < leadership.wideRound || c.isEstablishedLeader() && indexes.all < leadership.wideIndex
	if c.now < leadership.witnessDeadline && !isVoterLagging {
		return leadership.witnessDeadline
	}
	if needed := (attestation{indexes.majority, leadership.round}); isTick || needed != leadership.requestedAttestation {
		leadership.requestedAttestation = needed
		request := WitnessRequest{Round: needed.round}
		if needed.index >= leadership.firstIndex {
			request.Position = Position{c.getTerm(), needed.index}
		}
		c.askActiveWitnesses(request)
	}
	return clock.Never
}

func (c *Core) askActiveWitnesses(request WitnessRequest) {
	c.askWitnesses(c.log.getLatest().listActiveWitnesses(), request)
}

func (c *Core) askWitnesses(witnesses []Witness, request WitnessRequest) {
	request.Sender, request.Cluster, request.Term = c.id, c.cluster, c.getTerm()
	for _, witness := range witnesses {
		request.Machine, request.Endpoint = witness.Machine, witness.Endpoint
		c.output.WitnessRequests = append(c.output.WitnessRequests, request)
	}
}

// StepWitnessReply passes in the reply of the machine that reply.Request names.
func (c *Core) StepWitnessReply(now clock.Instant, reply WitnessReply) {
	c.now = now
	request := reply.Request
	if request.Cluster != c.cluster || c.failure != nil {
		return
	}
	c.witnesses[request.Machine] = witnessRecord{reply.State, now}
	if reply.State.Cluster == c.cluster && reply.State.Term > c.getTerm() {
		c.raiseTerm(reply.State.Term)
	}
	if !reply.IsAccepted || request.Term != c.getTerm() {
		return
	}
	key := witnessKey{request.Machine, reply.State.Incarnation}
	if campaign := c.election.campaign; campaign != nil && request.Nonce == campaign.nonce {
		campaign.grants[key] = 1
		c.releaseVotes()
	} else if c.leadership != nil && request.Nonce == 0 {
		previous := c.leadership.attestations[key]
		c.leadership.attestations[key] = attestation{max(previous.index, request.Position.Index), max(previous.round, request.Round)}
		c.leadership.answeredProbes[request.Machine] = c.leadership.probeCount
		c.advanceQuorums()
	}
}
