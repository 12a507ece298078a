package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/plan"
)

// MembersFile overrides the nodes of ClusterFile. It is absent until the membership first changes.
const MembersFile = "members.json"

// firstAnnouncementPort is above the default ports of ledger nodes, witnesses and discovery.
const firstAnnouncementPort = 7490

type membersDocument struct {
	documentHeader
	client.Membership
}

// ConvertToConsensus returns the node as the replicated configuration holds it.
func (n Node) ConvertToConsensus() consensus.Member {
	return consensus.Member{ID: n.ID, Name: n.Name, Endpoint: n.RaftEndpoint, AgentEndpoint: n.AgentEndpoint, OperatorEndpoint: n.OperatorEndpoint}
}

// DescribeMembership returns the membership that a replicated configuration holds.
func DescribeMembership(members []consensus.Member, highestNodeID region.NodeID) client.Membership {
	return client.Membership{HighestNodeID: uint64(highestNodeID), Members: column.Map(members, func(m consensus.Member) client.Member {
		return client.Member{
			ID: uint64(m.ID), Name: m.Name, IsLearner: m.IsLearner,
			RaftEndpoint: m.Endpoint, AgentEndpoint: m.AgentEndpoint, OperatorEndpoint: m.OperatorEndpoint,
		}
	})}
}

// GetInitialMembership returns the membership that lumen init created.
func (c *Cluster) GetInitialMembership() client.Membership {
	return DescribeMembership(column.Map(c.Nodes, Node.ConvertToConsensus), c.Nodes[len(c.Nodes)-1].ID)
}

// CheckMembership rejects a membership that no cluster can have committed.
func CheckMembership(membership client.Membership) error {
	if count := len(membership.Members); count == 0 || count > consensus.MaxMembers {
		return fmt.Errorf("the membership has %d members, expected 1 to %d", count, consensus.MaxMembers)
	}
	for _, member := range membership.Members {
		if member.ID == 0 || member.ID > membership.HighestNodeID || !member.AgentEndpoint.IsValid() {
			return fmt.Errorf("member %q needs an agent_endpoint and an ID from 1 to %d", member.Name, membership.HighestNodeID)
		}
	}
	return nil
}

// ReadMembership returns the newest membership that the directory stores.
func (d *Directory) ReadMembership() (client.Membership, error) {
	original, err := d.readMembersFile(MembersFile)
	copied, copyErr := d.readMembersFile(MembersFile + CopySuffix)
	switch {
	case errors.Is(err, fs.ErrNotExist) && errors.Is(copyErr, fs.ErrNotExist):
		return d.Config.GetInitialMembership(), nil
	case errors.Is(err, fs.ErrNotExist), !errors.Is(err, diskformat.ErrVersion) && copied.IsNewerThan(original):
		return copied, copyErr
	default:
		return original, err
	}
}

func (d *Directory) readMembersFile(name string) (client.Membership, error) {
	var document membersDocument
	if err := d.readDocument(name, &document, &document.documentHeader); err != nil {
		return client.Membership{}, err
	}
	if err := CheckMembership(document.Membership); err != nil {
		return client.Membership{}, fmt.Errorf("%s: %w", filepath.Join(d.Path, name), err)
	}
	return document.Membership, nil
}

// WriteMembership atomically replaces and syncs MembersFile and its copy.
func (d *Directory) WriteMembership(membership client.Membership) error {
	encoded, err := encodeMembership(membership)
	if err != nil {
		return err
	}
	return d.replaceFileAndCopy(MembersFile, encoded)
}

func encodeMembership(membership client.Membership) ([]byte, error) {
	encoded, err := json.MarshalIndent(membersDocument{placeholderHeader, membership}, "", "  ")
	return insertChecksum(encoded), err
}

// chooseAnnouncementPort returns a port that nothing declared uses at any address.
func chooseAnnouncementPort(nodes []Node, witnesses []consensus.Witness, compiled *plan.Plan) (uint16, error) {
	var isUsed [math.MaxUint16 + 1]bool
	for _, instance := range compiled.Instances {
		isUsed[instance.Port] = true
	}
	for endpoint := range listEndpoints(nodes, witnesses) {
		isUsed[endpoint.Port()] = true
	}
	for port := firstAnnouncementPort; port < len(isUsed); port++ {
		if !isUsed[port] {
			return uint16(port), nil
		}
	}
	return 0, fmt.Errorf("agents need one port from %d up that no instance declares", firstAnnouncementPort)
}
