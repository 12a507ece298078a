package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
)

// Member is one ledger node.
type Member struct {
	ID               uint64         `json:"id"`
	Name             string         `json:"name"`
	RaftEndpoint     netip.AddrPort `json:"raft_endpoint"`
	AgentEndpoint    netip.AddrPort `json:"agent_endpoint"`
	OperatorEndpoint netip.AddrPort `json:"operator_endpoint"`
	// IsLearner is true until a new node has caught up. A learner is in no quorum.
	IsLearner bool `json:"learner,omitempty"`
}

// Membership is a committed list of the ledger nodes.
type Membership struct {
	// HighestNodeID is the highest ID ever used. IDs only rise, also across a recovery.
	HighestNodeID uint64   `json:"highest_node_id"`
	Members       []Member `json:"members"`
}

// IsNewerThan orders memberships: an addition raises HighestNodeID, and a removal shortens Members.
func (m Membership) IsNewerThan(other Membership) bool {
	return m.HighestNodeID > other.HighestNodeID || m.HighestNodeID == other.HighestNodeID && len(m.Members) < len(other.Members)
}

// FindMember returns the member with the given ID.
func (m Membership) FindMember(id uint64) (Member, bool) {
	return m.findMember(func(member Member) bool { return member.ID == id })
}

// FindMemberByName returns the member with the given name.
func (m Membership) FindMemberByName(name string) (Member, bool) {
	return m.findMember(func(member Member) bool { return member.Name == name })
}

func (m Membership) findMember(matches func(Member) bool) (Member, bool) {
	if i := slices.IndexFunc(m.Members, matches); i >= 0 {
		return m.Members[i], true
	}
	return Member{}, false
}

// IsRemoved reports whether id can never be a member again.
func (m Membership) IsRemoved(id uint64) bool {
	_, isMember := m.FindMember(id)
	return !isMember && id <= m.HighestNodeID
}

// MemberList is the body of GET /v1/members.
type MemberList struct {
	Membership
	Leader string `json:"leader"`
	// UninformedMachines have not told this leader that they store the membership.
	UninformedMachines []string `json:"uninformed_machines"`
	// UnaccountedMachines have not registered since a recovery, and are charged their worst case.
	UnaccountedMachines []string `json:"unaccounted_machines"`
}

// MemberRequest is the body of POST /v1/members.
type MemberRequest struct {
	Name         string         `json:"name"`
	RaftEndpoint netip.AddrPort `json:"raft_endpoint"`
}

// NodeFiles holds the files that are equal on all ledger nodes. Launches may contain secrets.
type NodeFiles struct {
	Cluster  []byte `json:"cluster"`
	Plan     []byte `json:"plan"`
	Launches []byte `json:"launches"`
	// AppliedPlan is the active plan with its launch fields, unless that is Plan.
	AppliedPlan []byte `json:"applied_plan,omitempty"`
	// Revocations makes a new host refuse revoked certificates before it has reached the ledger.
	Revocations []byte `json:"revocations"`
}

// ListMembers returns the leader's list of members.
func (o *Operator) ListMembers(ctx context.Context) (list MemberList, err error) {
	err = o.callLeader(ctx, http.MethodGet, "/v1/members", nil, &list)
	return list, err
}

// AddMember commits a learner under a new ID. A repeat succeeds and changes nothing.
func (o *Operator) AddMember(ctx context.Context, request MemberRequest) (Membership, error) {
	return o.changeMembers(ctx, http.MethodPost, "/v1/members", request)
}

// RemoveMember commits the removal of a node. A repeat succeeds and changes nothing.
func (o *Operator) RemoveMember(ctx context.Context, id uint64) (Membership, error) {
	return o.changeMembers(ctx, http.MethodDelete, fmt.Sprintf("/v1/members/%d", id), nil)
}

func (o *Operator) changeMembers(ctx context.Context, method, path string, body any) (membership Membership, err error) {
	if err := o.callLeader(ctx, method, path, body, &membership); err != nil {
		return Membership{}, err
	}
	o.AdoptMembership(membership)
	return membership, nil
}

// NodeFilesRequest is the body of POST /v1/node-files.
type NodeFilesRequest struct {
	// AuthorityProof shows that the caller holds the CA's key, and could therefore become a ledger node.
	AuthorityProof []byte `json:"authority_proof"`
	// OmitPlan asks for only Cluster and Revocations, which hold no secret and need no AuthorityProof.
	OmitPlan bool `json:"omit_plan,omitempty"`
}

// GetNodeFiles returns the files from which the directory of a new node is made.
func (o *Operator) GetNodeFiles(ctx context.Context, request NodeFilesRequest) (files NodeFiles, err error) {
	err = o.callLeader(ctx, http.MethodPost, "/v1/node-files", request, &files)
	return files, err
}

// GetMembership returns the nodes that the client calls. Only their operator endpoints are set.
func (o *Operator) GetMembership() Membership { return o.config.Load().getMembership() }

func (c *Config) getMembership() Membership {
	membership := Membership{HighestNodeID: c.HighestNodeID}
	for _, node := range c.Nodes {
		membership.Members = append(membership.Members, Member{ID: node.ID, Name: node.Name, OperatorEndpoint: node.Endpoint})
	}
	return membership
}

// AdoptMembership makes the client call the nodes of membership and refuse removed ones, if it is
// newer than what the client knows. GetStatus calls it. SaveConfig makes it last.
func (o *Operator) AdoptMembership(membership Membership) {
	for {
		current := o.config.Load()
		if len(membership.Members) == 0 || !membership.IsNewerThan(current.getMembership()) {
			return
		}
		next := *current
		next.HighestNodeID, next.Nodes = membership.HighestNodeID, nil
		for _, member := range membership.Members {
			next.Nodes = append(next.Nodes, ConfigNode{ID: member.ID, Name: member.Name, Endpoint: member.OperatorEndpoint})
		}
		o.config.CompareAndSwap(current, &next)
		o.http.CloseIdleConnections()
	}
}

// refuseRemovedNode runs after the certificate chain of a node has been verified.
func (o *Operator) refuseRemovedNode(state tls.ConnectionState) error {
	subject := state.PeerCertificates[0].Subject
	id, err := strconv.ParseUint(subject.SerialNumber, 10, 64)
	if err == nil && o.GetMembership().IsRemoved(id) {
		return fmt.Errorf("the removed node %q (ID %d) answers at this endpoint; stop it", subject.CommonName, id)
	}
	return err
}
