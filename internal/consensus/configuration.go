package consensus

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"lumen.example/lumen.git/internal/base/region"
)

// MaxMembers allows seven ledger nodes, and two more while some are being replaced.
const MaxMembers = 9

// ClusterID identifies one history of the ledger. It is the index at which that history starts, so
// a recovered cluster has a higher ID than the cluster that it replaces.
type ClusterID region.LedgerIndex

// Member is one ledger node.
type Member struct {
	ID   region.NodeID `json:"id"`
	Name string        `json:"name"`
	// Endpoint is the address of the node's Raft listener.
	Endpoint netip.AddrPort `json:"endpoint"`
	// AgentEndpoint and OperatorEndpoint are replicated for the application.
	AgentEndpoint    netip.AddrPort `json:"agent_endpoint,omitzero"`
	OperatorEndpoint netip.AddrPort `json:"operator_endpoint,omitzero"`
	// IsLearner is true from AddMember until the node has caught up. A learner is in no quorum.
	IsLearner bool `json:"learner,omitempty"`
}

// Incarnation identifies one state file of a witness. A witness that loses its file draws a new
// incarnation, and so is not mistaken for the witness that made the earlier promises.
type Incarnation uint64

// Witness is an agent that takes part in wide quorums.
type Witness struct {
	Machine  region.MachineID `json:"machine"`
	Name     string           `json:"name"`
	Endpoint netip.AddrPort   `json:"endpoint"`
	// Incarnation is InitialIncarnation after InitializeWitness. If it is 0, the witness counts only
	// once a leader has learned its incarnation and committed it.
	Incarnation Incarnation `json:"incarnation"`
}

// Configuration is the replicated description of a cluster. Its slices are never modified in place.
type Configuration struct {
	Cluster ClusterID `json:"cluster"`
	Members []Member  `json:"members"`
	// HighestNodeID is the highest ID that any member ever had. A new member's must be higher.
	HighestNodeID region.NodeID `json:"highest_node_id"`
	// Witnesses may be empty; a majority of nodes then decides alone, and an old disk is not tolerated.
	Witnesses []Witness `json:"witnesses,omitempty"`
	// OutgoingWitnesses is the previous set during a joint change, which needs a majority of each.
	OutgoingWitnesses []Witness `json:"outgoing_witnesses,omitempty"`
	// WitnessCandidates are the machines that host a witness, best first. The leader makes the first
	// live ones the Witnesses.
	WitnessCandidates []Witness `json:"witness_candidates,omitempty"`
}

func (c *Configuration) findMember(id region.NodeID) (Member, bool) {
	for _, member := range c.Members {
		if member.ID == id {
			return member, true
		}
	}
	return Member{}, false
}

func (c *Configuration) isRemoved(id region.NodeID) bool {
	_, isMember := c.findMember(id)
	return !isMember && id <= c.HighestNodeID
}

func (c *Configuration) iterateVoters(yield func(Member) bool) {
	for _, member := range c.Members {
		if !member.IsLearner && !yield(member) {
			return
		}
	}
}

func (c *Configuration) countVoters() (count int) {
	for range c.iterateVoters {
		count++
	}
	return count
}

func (c *Configuration) validate() error {
	if c.countVoters() == 0 || len(c.Members) > MaxMembers {
		return fmt.Errorf("a cluster needs at least 1 voter and at most %d members, but would have %d voters among %d members",
			MaxMembers, c.countVoters(), len(c.Members))
	}
	for index, member := range c.Members {
		if member.ID == 0 || !member.Endpoint.IsValid() {
			return fmt.Errorf("member %q needs a nonzero ID and an endpoint, but has ID %d and endpoint %s", member.Name, member.ID, member.Endpoint)
		}
		for _, other := range c.Members[:index] {
			if other.ID == member.ID || other.Name == member.Name || other.Endpoint == member.Endpoint {
				return fmt.Errorf("members %q (ID %d, %s) and %q (ID %d, %s) share a name, ID or endpoint",
					other.Name, other.ID, other.Endpoint, member.Name, member.ID, member.Endpoint)
			}
		}
	}
	for index, witness := range c.WitnessCandidates {
		if findMachine(c.WitnessCandidates, witness.Machine) != index {
			return fmt.Errorf("machine %q is listed as a witness twice", witness.Name)
		}
	}
	return nil
}

// ListActiveWitnesses returns each machine of the current and the outgoing set once.
func (c *Configuration) ListActiveWitnesses() []Witness {
	active := slices.Clip(c.Witnesses)
	for _, witness := range c.OutgoingWitnesses {
		if findMachine(active, witness.Machine) < 0 {
			active = append(active, witness)
		}
	}
	return active
}

// findMachine returns the index of machine in witnesses, or -1.
func findMachine(witnesses []Witness, machine region.MachineID) int {
	return slices.IndexFunc(witnesses, func(witness Witness) bool { return witness.Machine == machine })
}

func (c *Configuration) encode() []byte { return mustSucceed(json.Marshal(c)) }

func decodeConfiguration(data []byte) (*Configuration, error) {
	configuration := new(Configuration)
	if err := json.Unmarshal(data, configuration); err != nil {
		return nil, fmt.Errorf("decode cluster configuration: %w", err)
	}
	return configuration, nil
}

// describeSnapshot returns Raft's view of a snapshot. The application's state is stored separately.
func (c *Configuration) describeSnapshot(position Position) *raftpb.Snapshot {
	state := new(raftpb.ConfState)
	for _, member := range c.Members {
		if member.IsLearner {
			state.Learners = append(state.Learners, uint64(member.ID))
		} else {
			state.Voters = append(state.Voters, uint64(member.ID))
		}
	}
	return raftpb.EnsureSnapshot(&raftpb.Snapshot{Data: c.encode(), Metadata: &raftpb.SnapshotMetadata{
		ConfState: state, Index: new(uint64(position.Index)), Term: new(uint64(position.Term)),
	}})
}

// mustSucceed unwraps the result of a call that fails only if an invariant of this package is broken.
func mustSucceed[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}
