// Package datadir creates and reads the self-contained directories from which ledger nodes and
// agents boot (P6).
package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/network/pki"
)

// FormatVersion is the version of the directory layout, of ClusterFile and of LaunchFile.
const FormatVersion = 1

// The entries of a data directory, besides the three files of package pki.
const (
	ClusterFile   = "cluster.json"
	PlanFile      = "plan.bin"
	LaunchFile    = "launch.json.zst"
	RaftDirectory = "raft"
)

const (
	fileMode      = 0o600
	directoryMode = 0o700
)

// Cluster is the content of ClusterFile, which is the same in every directory of a cluster.
type Cluster struct {
	Version     int             `json:"version"`
	Region      string          `json:"region"`
	Fingerprint pki.Fingerprint `json:"fingerprint"`
	// PlanDigest is the plan.Digest of PlanFile, as its String method formats it.
	PlanDigest string `json:"plan_digest"`
	// AnnouncementPort is where every agent listens for changes of the membership.
	AnnouncementPort uint16 `json:"announcement_port"`
	// Nodes are those of lumen init. Directory.ReadMembership returns the present ones.
	Nodes []Node `json:"nodes"`
	// Witnesses are the machines whose agents host a witness, best first.
	Witnesses []consensus.Witness `json:"witnesses"`
}

// Node locates one ledger node.
type Node struct {
	ID               region.NodeID  `json:"id"`
	Name             string         `json:"name"`
	RaftEndpoint     netip.AddrPort `json:"raft_endpoint"`
	AgentEndpoint    netip.AddrPort `json:"agent_endpoint"`
	OperatorEndpoint netip.AddrPort `json:"operator_endpoint"`
	Domain           string         `json:"domain,omitempty"`
}

// Config is what a ledger node or agent needs to find its cluster. Identity and Address are read
// from its certificate, so they cannot differ from what its peers see.
type Config struct {
	Cluster
	Identity pki.Identity
	Address  netip.Addr
}

// Directory is an opened data directory. It holds no descriptor and no lock.
type Directory struct {
	Path        string
	Config      Config
	Credentials *pki.Credentials
	// ClusterDamage says why an agent's Config is from the copy in pki.CAFile, or is nil.
	ClusterDamage error
}

// Open reads the configuration and credentials of a ledger node's or a machine's directory; the
// caller checks Config.Identity.Role. It succeeds even if PlanFile or LaunchFile is damaged.
func Open(directory string) (*Directory, error) {
	path := filepath.Join(directory, ClusterFile)
	content, damage := readClusterFile(directory)
	if content == nil {
		return nil, fmt.Errorf("%w; expected a directory nodes/NAME or machines/NAME from lumen init", damage)
	}
	var cluster Cluster
	if err := decodeVersionedJSON(content, &cluster, &cluster.Version); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	credentials, err := pki.LoadCredentials(directory)
	if err != nil {
		return nil, err
	}
	if damage != nil && credentials.Identity().Role != pki.RoleAgent {
		return nil, damage
	}
	if err := cluster.checkConsistency(credentials); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	config := Config{Cluster: cluster, Identity: credentials.Identity(), Address: credentials.Address()}
	opened := &Directory{Path: directory, Config: config, Credentials: credentials, ClusterDamage: damage}
	// The readers of these files replace one that is damaged.
	_, membershipErr := opened.ReadMembership()
	_, revocationsErr := opened.ReadRevocations()
	if err := diskformat.SelectVersionError(membershipErr, revocationsErr); err != nil {
		return nil, err
	}
	return opened, nil
}

// GetRaftDirectory returns the directory of a ledger node's consensus store.
func (d *Directory) GetRaftDirectory() string { return filepath.Join(d.Path, RaftDirectory) }

// decodeVersionedJSON decodes into value, of which version is a field. Another version explains
// any decoding error, so it is reported first.
func decodeVersionedJSON(content []byte, value any, version *int) error {
	err := json.Unmarshal(content, value)
	if *version != FormatVersion && (err == nil || *version != 0) {
		return diskformat.CheckVersion(*version, FormatVersion)
	}
	return err
}

func (c *Cluster) checkConsistency(credentials *pki.Credentials) error {
	if c.Fingerprint != credentials.Fingerprint() {
		return fmt.Errorf("fingerprint is %q, but %s belongs to cluster %s", c.Fingerprint, pki.CAFile, credentials.Fingerprint())
	}
	if len(c.Nodes) == 0 {
		return fmt.Errorf("region %q has no ledger node", c.Region)
	}
	for _, node := range c.Nodes {
		if node.ID == 0 || !node.RaftEndpoint.IsValid() || !node.AgentEndpoint.IsValid() || !node.OperatorEndpoint.IsValid() {
			return fmt.Errorf("ledger node %q lacks its ID or one of its three endpoints", node.Name)
		}
	}
	return nil
}

func (c *Cluster) encode() ([]byte, error) {
	encoded, err := json.MarshalIndent(c, "", "  ")
	return append(encoded, '\n'), err
}

// EncodeNodeFiles returns the input of NewNodeWriter.
func (c *Cluster) EncodeNodeFiles(encodedPlan []byte, launches Launches) (client.NodeFiles, error) {
	encodedCluster, clusterErr := c.encode()
	encodedLaunches, launchErr := c.EncodeLaunches(launches)
	return client.NodeFiles{Cluster: encodedCluster, Plan: encodedPlan, Launches: encodedLaunches}, errors.Join(clusterErr, launchErr)
}
