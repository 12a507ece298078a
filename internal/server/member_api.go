package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/ledger"
)

func (p *process) registerMemberHandlers(mux *http.ServeMux) {
	mux.Handle("GET /v1/members", operatorHandler(p.handleListMembers))
	mux.Handle("POST /v1/members", operatorHandler(p.handleAddMember))
	mux.Handle("DELETE /v1/members/{id}", operatorHandler(p.handleRemoveMember))
	mux.Handle("POST /v1/node-files", operatorHandler(p.handleGetNodeFiles))
}

// getMembership returns the membership as of this node's commit index, and whether the node leads.
func (p *process) getMembership() (membership client.Membership, isLeader bool) {
	status := p.node.GetStatus()
	return datadir.DescribeMembership(status.Configuration.Members, status.Configuration.HighestNodeID), status.Leader == status.ID
}

func (p *process) handleListMembers(*http.Request) (any, *client.Error) {
	membership, isLeader := p.getMembership()
	if !isLeader || membership.IsRemoved(p.self.ID) {
		return nil, errNotLeader
	}
	list := client.MemberList{Membership: membership, Leader: p.self.Name, UninformedMachines: []string{}, UnaccountedMachines: []string{}}
	needsAnnouncement := p.needsAnnouncement(membership)
	p.visitMachines(func(id region.MachineID, machine *ledger.Machine) {
		if needsAnnouncement && !p.announcer.IsInformed(id, membership) {
			list.UninformedMachines = append(list.UninformedMachines, p.getPlan().Machines[id].Name)
		}
		if machine.IsUnaccounted {
			list.UnaccountedMachines = append(list.UnaccountedMachines, p.getPlan().Machines[id].Name)
		}
	})
	return list, nil
}

func (p *process) handleAddMember(request *http.Request) (any, *client.Error) {
	var body client.MemberRequest
	if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
		return nil, &client.Error{StatusCode: http.StatusBadRequest, Message: `the body must be {"name": NAME, "raft_endpoint": "ADDRESS:PORT"}`}
	}
	membership, isLeader := p.getMembership()
	if !isLeader {
		return nil, errNotLeader
	}
	if member, isMember := membership.FindMemberByName(body.Name); isMember && member.RaftEndpoint == body.RaftEndpoint {
		return membership, nil
	}
	firstID := region.NodeID(membership.HighestNodeID + 1)
	nodes, err := p.getCluster().PlaceNodes([]client.MemberRequest{body}, firstID, membership.Members, p.getPlan())
	if err != nil {
		return nil, &client.Error{StatusCode: http.StatusBadRequest, Message: err.Error()}
	}
	return p.describeMemberChange(p.node.AddMember(request.Context(), nodes[0].ConvertToConsensus()))
}

func (p *process) handleRemoveMember(request *http.Request) (any, *client.Error) {
	id, err := strconv.ParseUint(request.PathValue("id"), 10, 64)
	if err != nil {
		return nil, &client.Error{StatusCode: http.StatusBadRequest, Message: fmt.Sprintf("node ID %q is not a number", request.PathValue("id"))}
	}
	return p.describeMemberChange(p.node.RemoveMember(request.Context(), region.NodeID(id)))
}

func (p *process) describeMemberChange(err error) (any, *client.Error) {
	switch {
	case errors.Is(err, consensus.ErrNotLeader) || errors.Is(err, context.Canceled):
		return nil, errNotLeader
	case err != nil:
		return nil, &client.Error{StatusCode: http.StatusConflict, Message: err.Error()}
	}
	membership, _ := p.getMembership()
	return membership, nil
}

func (p *process) handleGetNodeFiles(request *http.Request) (any, *client.Error) {
	var body client.NodeFilesRequest
	err := json.NewDecoder(request.Body).Decode(&body)
	if err == nil {
		err = p.directory.Credentials.Roots().CheckProof(nil, body.AuthorityProof)
	}
	if err != nil {
		return nil, &client.Error{StatusCode: http.StatusForbidden, Message: err.Error()}
	}
	files, err := p.directory.Config.EncodeNodeFiles(p.initial.files.EncodedPlan, p.initial.files.Launches)
	if err == nil {
		files.Revocations, err = datadir.EncodeRevocations(0, p.directory.Credentials.ListRevocations())
	}
	if err != nil {
		return nil, &client.Error{StatusCode: http.StatusInternalServerError, Message: err.Error()}
	}
	if applied := p.plans.Load().active.stored; applied != nil {
		files.AppliedPlan = applied.Encoded
	}
	return files, nil
}
