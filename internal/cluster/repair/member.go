// Package repair holds the operator's procedures that change the ledger nodes: adding one, removing
// one, and replacing a cluster whose quorum is lost.
package repair

import (
	"context"
	"fmt"
	"net/netip"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/manifest"
)

// ParseNode reads NAME=ADDRESS or NAME=ADDRESS:PORT.
func ParseNode(text string) (client.MemberRequest, error) {
	name, location, _ := strings.Cut(text, "=")
	if address, err := netip.ParseAddr(location); err == nil {
		return client.MemberRequest{Name: name, RaftEndpoint: netip.AddrPortFrom(address, manifest.DefaultNodePort)}, nil
	}
	endpoint, err := netip.ParseAddrPort(location)
	if err != nil {
		return client.MemberRequest{}, fmt.Errorf("node %q: expected NAME=ADDRESS or NAME=ADDRESS:PORT, with an IP address", text)
	}
	return client.MemberRequest{Name: name, RaftEndpoint: endpoint}, nil
}

// AddMember commits a learner and then writes its data directory. In that order, no certificate ever
// names an ID that another node may still get. A repeat completes an interrupted call.
func AddMember(ctx context.Context, operator *client.Operator, request client.MemberRequest, authorityDirectory, outputDirectory string) (client.Member, error) {
	writer, err := openNodeWriter(ctx, operator, authorityDirectory)
	if err != nil {
		return client.Member{}, err
	}
	existing, isMember := operator.GetMembership().FindMemberByName(request.Name)
	isWritten := isMember && writer.IsDirectoryOf(outputDirectory, existing)
	if err := datadir.CheckAbsent(outputDirectory); err != nil && !isWritten {
		return client.Member{}, err
	}
	membership, err := operator.AddMember(ctx, request)
	member, isMember := membership.FindMemberByName(request.Name)
	switch {
	case err != nil || isWritten:
		return member, err
	case !isMember:
		return member, fmt.Errorf("node %q was removed while it was being added", request.Name)
	case !member.IsLearner:
		return member, fmt.Errorf("node %q already votes and has a directory; to replace it, remove it first", request.Name)
	}
	if err := writer.WriteLearner(outputDirectory, member, membership); err != nil {
		return member, fmt.Errorf("node %q is a learner without a directory, so repeat this command or remove it: %w", request.Name, err)
	}
	return member, nil
}

// RemoveMember returns once a remaining node leads. Until then the removed node's vote may be needed.
func RemoveMember(ctx context.Context, operator *client.Operator, name string) (client.MemberList, error) {
	list, err := operator.ListMembers(ctx)
	if err != nil {
		return list, err
	}
	member, isMember := list.FindMemberByName(name)
	if !isMember {
		return list, fmt.Errorf("node %q is not a member; the members are %s", name, joinNames(list.Members))
	}
	if _, err := operator.RemoveMember(ctx, member.ID); err != nil {
		return list, fmt.Errorf("remove node %q: %w", name, err)
	}
	return operator.ListMembers(ctx)
}

func joinNames(members []client.Member) string {
	return strings.Join(column.Map(members, func(member client.Member) string { return member.Name }), ", ")
}
