// Package pki issues and checks the certificates of one cluster. A certificate names one identity,
// and no check depends on the wall clock.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
)

// Role says what the holder of a certificate may do.
type Role string

// The values are stored in certificates.
const (
	RoleLedger   Role = "ledger"
	RoleAgent    Role = "agent"
	RoleOperator Role = "operator"
	RoleReadOnly Role = "read-only"
	// RoleIssuer signs the certificates of agents. No listener admits it.
	RoleIssuer Role = "issuer"
)

// Identity is the subject of a certificate.
type Identity struct {
	Role Role   `json:"role"`
	Name string `json:"name"`
	// ID is a ledger node's region.NodeID, an agent's region.MachineID, or 0 for a user.
	ID uint64 `json:"id"`
}

// NewLedgerIdentity returns the identity of a ledger node.
func NewLedgerIdentity(name string, node region.NodeID) Identity {
	return Identity{Role: RoleLedger, Name: name, ID: uint64(node)}
}

// NewAgentIdentity returns the identity of a machine's agent.
func NewAgentIdentity(name string, machine region.MachineID) Identity {
	return Identity{Role: RoleAgent, Name: name, ID: uint64(machine)}
}

// NewOperatorIdentity returns the identity of an operator.
func NewOperatorIdentity(name string) Identity { return Identity{Role: RoleOperator, Name: name} }

// AuthorityHolder is the identity with which a command that holds the CA's key calls hosts. No user
// can have its name, so no revocation covers it.
var AuthorityHolder = NewOperatorIdentity("CA holder")

// IsUser reports whether the identity is that of a person or of a monitoring system.
func (i Identity) IsUser() bool { return i.Role == RoleOperator || i.Role == RoleReadOnly }

// NodeID returns the Raft ID, and whether the identity is a ledger node's.
func (i Identity) NodeID() (region.NodeID, bool) { return region.NodeID(i.ID), i.Role == RoleLedger }

// MachineID returns the machine, and whether the identity is an agent's.
func (i Identity) MachineID() (region.MachineID, bool) {
	return region.MachineID(i.ID), i.Role == RoleAgent
}

// String names the holder in logs and errors.
func (i Identity) String() string { return fmt.Sprintf("%s %q (ID %d)", i.Role, i.Name, i.ID) }

// foldCase returns the form in which identities are compared. A plan change may alter the case of a machine's name.
func (i Identity) foldCase() Identity {
	i.Name = strings.ToLower(i.Name)
	return i
}

func (i Identity) buildSubject() pkix.Name {
	return pkix.Name{
		CommonName:         i.Name,
		OrganizationalUnit: []string{string(i.Role)},
		SerialNumber:       strconv.FormatUint(i.ID, 10),
	}
}

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	subject := certificate.Subject
	id, err := strconv.ParseUint(subject.SerialNumber, 10, 64)
	if err != nil || len(subject.OrganizationalUnit) != 1 {
		return Identity{}, fmt.Errorf("certificate subject %q names no role and ID", subject)
	}
	return Identity{Role: Role(subject.OrganizationalUnit[0]), Name: subject.CommonName, ID: id}, nil
}

// Peer is the verified other end of a connection.
type Peer struct {
	Identity
	// IssueIndex is the ledger index at which the certificate's issue was recorded, or 0.
	IssueIndex region.LedgerIndex
	Authority  string // the common name of its CA, which is unique within a cluster
	Issuer     *Peer  // the machine issuer between the certificate and its CA, or nil
}

// GetSigner returns the name of the CA, or issuer/NAME.
func (p Peer) GetSigner() string {
	if p.Issuer != nil {
		return p.Issuer.FormatHolder()
	}
	return p.Authority
}

// GetPeer returns the peer of a connection whose configuration is from Credentials, and has therefore verified it.
func GetPeer(state *tls.ConnectionState) (Peer, error) {
	if state == nil || !state.HandshakeComplete || len(state.PeerCertificates) == 0 {
		return Peer{}, errors.New("the peer presented no verified certificate")
	}
	return parseChain(state.PeerCertificates)
}

// PeerCheck decides during a handshake whether a member of the cluster is the expected peer.
type PeerCheck func(Identity) error

// AllowRoles accepts every identity that has one of roles.
func AllowRoles(roles ...Role) PeerCheck {
	return func(peer Identity) error {
		if !slices.Contains(roles, peer.Role) {
			return fmt.Errorf("peer is %s, expected a role in %v", peer, roles)
		}
		return nil
	}
}

// ExpectNode accepts only the given ledger node.
func ExpectNode(node region.NodeID) PeerCheck { return ExpectIdentity(RoleLedger, uint64(node)) }

// ExpectMachine accepts only the agent of the given machine.
func ExpectMachine(machine region.MachineID) PeerCheck {
	return ExpectIdentity(RoleAgent, uint64(machine))
}

// ExpectIdentity accepts only the host with the given role and ID.
func ExpectIdentity(role Role, id uint64) PeerCheck {
	return func(peer Identity) error {
		if peer.Role != role || peer.ID != id {
			return fmt.Errorf("peer is %s, expected the %s with ID %d", peer, role, id)
		}
		return nil
	}
}
