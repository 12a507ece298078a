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
	"lumen.example/lumen.git/internal/cluster/membership"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/network/httpapi"
)

// memberService changes the ledger's members and announces them to the agents.
type memberService struct {
	*process
	announcer *membership.Announcer
}

func (s *memberService) registerHandlers(mux *http.ServeMux) {
	mux.Handle("GET /v1/members", operatorHandler(s.handleListMembers))
	mux.Handle("POST /v1/members", operatorHandler(s.handleAddMember))
	mux.Handle("DELETE /v1/members/{id}", operatorHandler(s.handleRemoveMember))
	mux.Handle("POST /v1/node-files", operatorHandler(s.handleGetNodeFiles))
}

func (s *memberService) handleListMembers(*http.Request) (any, *client.Error) {
	membership, isLeader := s.getMembership()
	if !isLeader || membership.IsRemoved(s.self.ID) {
		return nil, errNotLeader
	}
	list := client.MemberList{Membership: membership, Leader: s.self.Name, UninformedMachines: []string{}, UnaccountedMachines: []string{}}
	needsAnnouncement := s.needsAnnouncement(membership)
	s.visitMachines(func(id region.MachineID, machine *ledger.Machine) {
		if needsAnnouncement && !s.announcer.IsInformed(id, membership) {
			list.UninformedMachines = append(list.UninformedMachines, s.getPlan().Machines[id].Name)
		}
		if machine.IsUnaccounted {
			list.UnaccountedMachines = append(list.UnaccountedMachines, s.getPlan().Machines[id].Name)
		}
	})
	return list, nil
}

func (s *memberService) handleAddMember(request *http.Request) (any, *client.Error) {
	var body client.MemberRequest
	if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
		return nil, &client.Error{StatusCode: http.StatusBadRequest, Message: `the body must be {"name": NAME, "raft_endpoint": "ADDRESS:PORT"}`}
	}
	membership, isLeader := s.getMembership()
	if !isLeader {
		return nil, errNotLeader
	}
	if member, isMember := membership.FindMemberByName(body.Name); isMember && member.RaftEndpoint == body.RaftEndpoint {
		return membership, nil
	}
	firstID := region.NodeID(membership.HighestNodeID + 1)
	nodes, err := s.getCluster().PlaceNodes([]client.MemberRequest{body}, firstID, membership.Members, s.getPlan())
	if err != nil {
		return nil, &client.Error{StatusCode: http.StatusBadRequest, Message: err.Error()}
	}
	return s.describeMemberChange(s.node.AddMember(request.Context(), nodes[0].ConvertToConsensus()))
}

func (s *memberService) handleRemoveMember(request *http.Request) (any, *client.Error) {
	id, err := strconv.ParseUint(request.PathValue("id"), 10, 64)
	if err != nil {
		return nil, &client.Error{StatusCode: http.StatusBadRequest, Message: fmt.Sprintf("node ID %q is not a number", request.PathValue("id"))}
	}
	return s.describeMemberChange(s.node.RemoveMember(request.Context(), region.NodeID(id)))
}

func (s *memberService) describeMemberChange(err error) (any, *client.Error) {
	switch {
	case errors.Is(err, consensus.ErrNotLeader) || errors.Is(err, context.Canceled):
		return nil, errNotLeader
	case err != nil:
		return nil, &client.Error{StatusCode: http.StatusConflict, Message: err.Error()}
	}
	membership, _ := s.getMembership()
	return membership, nil
}

func (s *memberService) handleGetNodeFiles(request *http.Request) (any, *client.Error) {
	var body client.NodeFilesRequest
	if failure := httpapi.DecodeBody(request, &body); failure != nil {
		return nil, failure
	}
	if !body.OmitPlan {
		if err := s.directory.Credentials.Roots().CheckProof(nil, body.AuthorityProof); err != nil {
			return nil, &client.Error{StatusCode: http.StatusForbidden, Message: err.Error()}
		}
	}
	files, err := s.directory.Config.EncodeNodeFiles(s.initial.files.EncodedPlan, s.initial.files.Launches)
	if err == nil {
		files.Revocations, err = datadir.EncodeRevocations(0, s.directory.Credentials.ListRevocations())
	}
	if err != nil {
		return nil, &client.Error{StatusCode: http.StatusInternalServerError, Message: err.Error()}
	}
	if body.OmitPlan {
		return client.NodeFiles{Cluster: files.Cluster, Revocations: files.Revocations}, nil
	}
	if applied := s.plans.Load().active.stored; applied != nil {
		files.AppliedPlan = applied.GetEncoded()
	}
	return files, nil
}
