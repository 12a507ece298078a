package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"net/netip"
)

// The actions of a CertificateChange.
const (
	ActionIssue          Action = "issue"
	ActionRevoke         Action = "revoke"
	ActionSetAuthorities Action = "set_authorities"
)

// CertificateChange is the body of POST /v1/certificates.
type CertificateChange struct {
	Action Action `json:"action"`
	// Holder is user/NAME, machine/NAME, node/NAME or issuer/NAME. It is "region" for set_authorities, and for an issue to all hosts.
	Holder    string `json:"holder"`
	Reason    string `json:"reason"`
	RequestID string `json:"request_id,omitempty"`
	// IssuedBefore, if set, makes revoke spare the certificates that were issued at that ledger index or later.
	IssuedBefore uint64 `json:"issued_before,omitempty"`
	// RootsPEM are the CAs of set_authorities. AuthorityProof is their signature by a CA that is trusted now.
	RootsPEM       string `json:"roots_pem,omitempty"`
	AuthorityProof []byte `json:"authority_proof,omitempty"`
}

// CertificateList is the body of GET /v1/certificates.
type CertificateList struct {
	// Authorities names the trusted CAs: two during a rotation.
	Authorities []string     `json:"authorities"`
	Revocations []Revocation `json:"revocations"`
	// UninformedMachines are confirmed, and have not told this leader that they store both.
	UninformedMachines []string `json:"uninformed_machines"`
}

// Revocation covers the certificates of Holder that were issued before a ledger index.
type Revocation struct {
	Holder       string `json:"holder"`
	ID           uint64 `json:"id"` // as in Host; 0 for a user
	IssuedBefore uint64 `json:"issued_before"`
	// IsImplied is set if no operator gave the revocation: the machine took its ID from a removed one.
	IsImplied bool `json:"is_implied,omitempty"`
	// IsLocked is set if the revocation also covers all that a machine issuer signs, until a certificate is issued for the machine again.
	IsLocked bool `json:"is_locked,omitempty"`
}

// Host locates the operator endpoint of a ledger node or an agent.
type Host struct {
	// Holder is node/NAME or machine/NAME.
	Holder   string         `json:"holder"`
	ID       uint64         `json:"id"`
	Endpoint netip.AddrPort `json:"endpoint"`
}

// HostList is the body of GET /v1/certificates/hosts.
type HostList struct {
	Hosts []Host `json:"hosts"`
}

// HostCertificate is the body of GET /v1/host/certificate.
type HostCertificate struct {
	IssueIndex  uint64   `json:"issue_index"`
	Issuer      string   `json:"issuer"` // the name of a CA, or issuer/NAME
	Authorities []string `json:"authorities"`
}

// ChangeCertificates commits change, and returns its ledger index.
func (o *Operator) ChangeCertificates(ctx context.Context, change CertificateChange) (uint64, error) {
	var receipt Receipt
	change.RequestID = cmp.Or(change.RequestID, rand.Text())
	err := o.callLeader(ctx, http.MethodPost, "/v1/certificates", change, &receipt)
	return receipt.LedgerIndex, err
}

// ListCertificates returns the leader's CAs and revocations.
func (o *Operator) ListCertificates(ctx context.Context) (list CertificateList, err error) {
	err = o.callLeader(ctx, http.MethodGet, "/v1/certificates", nil, &list)
	return list, err
}

// ListHosts returns the ledger nodes, then the machines.
func (o *Operator) ListHosts(ctx context.Context) ([]Host, error) {
	var list HostList
	err := o.callLeader(ctx, http.MethodGet, "/v1/certificates/hosts", nil, &list)
	return list.Hosts, err
}

// GetRegion returns the region that the configuration names.
func (o *Operator) GetRegion() string { return o.config.Load().Region }
