package consensus

import (
	"net/netip"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// InitialIncarnation is the incarnation that InitializeWitness writes.
const InitialIncarnation Incarnation = 1

// WitnessRequest is a candidate's request for a grant, or a leader's request for an attestation.
type WitnessRequest struct {
	Sender   region.NodeID
	Machine  region.MachineID
	Endpoint netip.AddrPort
	Cluster  ClusterID
	Term     region.Term
	// Nonce names a candidate's campaign, and is 0 from a leader.
	Nonce uint64
	// Position is the end of a candidate's log. From a leader it is zero, or an entry of its own term
	// that a majority of nodes has synced.
	Position Position
	// Round is a time on the leader's clock before the request was sent.
	Round clock.Instant
}

// WitnessReply answers Request, and goes to its Sender.
type WitnessReply struct {
	Request    WitnessRequest
	IsAccepted bool
	// IsPending says that the request will be accepted once it is synced. State is then the earlier, synced one.
	IsPending bool
	State     WitnessState
	// SyncDuration is that of the witness's last write, or of the one in progress if that is longer.
	SyncDuration time.Duration
}

// WitnessState is all that a witness stores. Within a cluster, Term and Position only rise.
type WitnessState struct {
	Incarnation Incarnation `json:"incarnation"`
	Cluster     ClusterID   `json:"cluster"`
	Term        region.Term `json:"term"`
	Position    Position    `json:"position"`
}

// AnswerRequest holds the rules of a witness. If the reply's State differs from s, the caller must
// sync it before it sends the reply.
func (s WitnessState) AnswerRequest(request WitnessRequest) WitnessReply {
	if request.Cluster > s.Cluster {
		s = WitnessState{Incarnation: s.Incarnation, Cluster: request.Cluster}
	}
	isAccepted := request.Cluster == s.Cluster && request.Term >= s.Term
	if request.Nonce != 0 {
		isAccepted = isAccepted && request.Term > s.Term && !request.Position.IsBefore(s.Position)
	} else if isAccepted && s.Position.IsBefore(request.Position) {
		s.Position = request.Position
	}
	if isAccepted {
		s.Term = request.Term
	}
	return WitnessReply{Request: request, IsAccepted: isAccepted, State: s}
}
