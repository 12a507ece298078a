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
	heardTime    clock.Instant
	syncDuration time.Duration
}

// requestGrants asks the witnesses once a majority has voted, and again at each tick.
func (c *Core) requestGrants(isTick bool) {
	campaign := c.election.campaign
	if (isTick || !campaign.hasRequestedGrants) && c.tallyVotes(false).majority > 0 {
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
		c.askForAttestation(needed)
	}
	return clock.Never
}

// askForAttestation needs an index that a majority of the voters has synced.
func (c *Core) askForAttestation(needed attestation) {
	request := WitnessRequest{Round: needed.round}
	if needed.index >= c.leadership.firstIndex {
		request.Position = Position{c.getTerm(), needed.index}
	}
	c.askActiveWitnesses(request)
}

func (c *Core) askActiveWitnesses(request WitnessRequest) {
	c.askWitnesses(c.log.getLatest().ListActiveWitnesses(), request)
}

func (c *Core) askWitnesses(witnesses []Witness, request WitnessRequest) {
	request.Sender, request.Cluster, request.Term = c.id, c.cluster, c.getTerm()
	candidates := c.log.getLatest().WitnessCandidates
	for _, witness := range witnesses {
		// The candidates have the newest endpoints. A reply counts by its machine and incarnation, wherever it comes from.
		if index := findMachine(candidates, witness.Machine); index >= 0 {
			witness = candidates[index]
		}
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
	c.witnesses[request.Machine] = witnessRecord{reply.State, now, reply.SyncDuration}
	if reply.State.Cluster == c.cluster && reply.State.Term > c.getTerm() {
		c.raiseTerm(reply.State.Term)
	}
	if reply.State.Cluster == c.cluster && c.log.getLastPosition().IsBefore(reply.State.Position) {
		c.noteWitnessAhead()
	}
	if !reply.IsAccepted && !reply.IsPending || request.Term != c.getTerm() {
		return
	}
	key := witnessKey{request.Machine, reply.State.Incarnation}
	switch campaign := c.election.campaign; {
	case campaign != nil && request.Nonce == campaign.nonce && reply.IsPending:
		if reply.SyncDuration < hungSyncDuration {
			campaign.grantDeadlines[key] = now.Add(minElectionTimeout)
		}
	case campaign != nil && request.Nonce == campaign.nonce:
		campaign.grants[key] = 1
		c.releaseVotes()
	case c.leadership != nil && request.Nonce == 0:
		c.leadership.answeredProbes[request.Machine] = c.leadership.probeCount
		c.recordAttestation(key, reply)
	}
}

// recordAttestation counts what the witness has synced. A round needs only the term, so reads do not wait for a position.
func (c *Core) recordAttestation(key witnessKey, reply WitnessReply) {
	if reply.State.Cluster != c.cluster || reply.State.Term != c.getTerm() {
		return
	}
	attested := c.leadership.attestations[key]
	attested.round = max(attested.round, reply.Request.Round)
	if synced := reply.State.Position; synced.Term == c.getTerm() {
		attested.index = max(attested.index, min(synced.Index, reply.Request.Position.Index))
	}
	c.leadership.attestations[key] = attested
	c.advanceQuorums()
}
