// Package rotation issues and replaces certificates. It runs where the operator keeps the CA's key,
// which no ledger node or agent ever holds.
package rotation

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/network/pki"
)

const pollInterval = 200 * time.Millisecond

// Issuer makes changes that need the CA's key. Each is safe to repeat after a failure.
type Issuer struct {
	operator    *client.Operator
	directory   string
	authority   *pki.Authority
	credentials *pki.Credentials
	reason      string
}

// NewIssuer loads the CA in authorityDirectory, and checks that the cluster trusts it.
func NewIssuer(ctx context.Context, operator *client.Operator, authorityDirectory, reason string) (*Issuer, error) {
	authority, err := datadir.LoadAuthority(authorityDirectory)
	if err != nil {
		return nil, err
	}
	list, err := operator.ListCertificates(ctx)
	if err != nil {
		return nil, err
	}
	// A successor's name is random. The first CAs of all clusters share theirs.
	if !slices.Contains(list.Authorities, authority.Name()) || !authority.IsSuccessor() && !operator.TrustsAuthority(authority.KeyPair.Certificate) {
		return nil, fmt.Errorf("the cluster does not trust the CA in %s, which is retired or belongs to another cluster", authorityDirectory)
	}
	credentials, err := authority.IssueCredentials(pki.AuthorityHolder)
	if err != nil {
		return nil, err
	}
	applyRevocations(credentials, list) // No new key may go to the holder of a revoked one.
	return &Issuer{operator, authorityDirectory, authority, credentials, reason}, nil
}

func applyRevocations(credentials *pki.Credentials, list client.CertificateList) {
	for _, revocation := range list.Revocations {
		identity := GetIdentity(client.Host{Holder: revocation.Holder, ID: revocation.ID})
		applied := pki.Revocation{Identity: identity, IssuedBefore: region.LedgerIndex(revocation.IssuedBefore)}
		if revocation.IsLocked {
			applied.LockedAt = applied.IssuedBefore
		}
		credentials.Revoke(applied)
	}
}

// recordIssue returns the CA with the issue index of a new ledger record.
func (i *Issuer) recordIssue(ctx context.Context, holder string) (*pki.Authority, uint64, error) {
	issueIndex, err := i.operator.ChangeCertificates(ctx, client.CertificateChange{Action: client.ActionIssue, Holder: holder, Reason: i.reason})
	return i.authority.WithIssueIndex(region.LedgerIndex(issueIndex)), issueIndex, err
}

func (i *Issuer) findHost(ctx context.Context, holder string) (client.Host, error) {
	hosts, err := i.operator.ListHosts(ctx)
	if err != nil {
		return client.Host{}, err
	}
	return FindHost(hosts, holder)
}

// Issue writes credentials to outputDirectory, and returns their issue index. A host is found by the name of identity.
func Issue(ctx context.Context, operator *client.Operator, authorityDirectory, reason string, identity pki.Identity, outputDirectory string) (uint64, error) {
	issuer, err := NewIssuer(ctx, operator, authorityDirectory, reason)
	if err != nil {
		return 0, err
	}
	authority, issueIndex, err := issuer.recordIssue(ctx, identity.FormatHolder())
	if err != nil {
		return 0, err
	}
	if identity.IsUser() {
		return issueIndex, datadir.CreateUser(outputDirectory, authority, identity, operator.GetRegion(), operator.GetMembership())
	}
	if identity.Role == pki.RoleIssuer {
		return issueIndex, datadir.CreateHostCredentials(outputDirectory, authority, identity, netip.Addr{}, nil)
	}
	host, err := issuer.findHost(ctx, identity.FormatHolder())
	if err != nil {
		return 0, err
	}
	files, err := operator.GetNodeFiles(ctx, client.NodeFilesRequest{OmitPlan: true})
	if err != nil {
		return 0, err
	}
	return issueIndex, datadir.CreateHostCredentials(outputDirectory, authority, GetIdentity(host), host.Endpoint.Addr(), files.Cluster)
}

// IssueOffline is Issue for a user, without a ledger record and therefore with issue index 0.
func IssueOffline(operator *client.Operator, authorityDirectory string, identity pki.Identity, outputDirectory string) error {
	if !identity.IsUser() {
		return fmt.Errorf("%s cannot be issued offline: only a user needs nothing from the ledger", identity.FormatHolder())
	}
	authority, err := datadir.LoadAuthority(authorityDirectory)
	if err != nil {
		return err
	}
	return datadir.CreateUser(outputDirectory, authority, identity, operator.GetRegion(), operator.GetMembership())
}

// RotateHost installs a new certificate in a running host, and then revokes its earlier ones.
func (i *Issuer) RotateHost(ctx context.Context, holder string) error {
	host, err := i.findHost(ctx, holder)
	if err != nil {
		return err
	}
	certificate, err := i.callHost(ctx, host, http.MethodGet, nil)
	if err == nil && GetIdentity(host).Role == pki.RoleLedger && certificate.Issuer != i.authority.Name() {
		err = i.checkHostsTrustSuccessor(ctx)
	}
	if err != nil {
		return err
	}
	authority, issueIndex, err := i.recordIssue(ctx, host.Holder)
	if err == nil {
		err = i.installCertificate(ctx, authority, host)
	}
	if err != nil {
		return err
	}
	return CommitAndAnnounce(ctx, i.operator, client.CertificateChange{Action: client.ActionRevoke, Holder: host.Holder, IssuedBefore: issueIndex, Reason: i.reason})
}

// CommitAndAnnounce returns once change is committed and every confirmed machine stores it.
func CommitAndAnnounce(ctx context.Context, operator *client.Operator, change client.CertificateChange) error {
	ledgerIndex, err := operator.ChangeCertificates(ctx, change)
	if err != nil {
		return err
	}
	for uninformed := "some machines"; ; time.Sleep(pollInterval) {
		list, err := operator.ListCertificates(ctx)
		if err != nil {
			return fmt.Errorf("the change is committed at ledger index %d, but has not reached %s yet (%s); the leader keeps trying, and lumen certificate list shows the rest",
				ledgerIndex, uninformed, err.Error())
		}
		if len(list.UninformedMachines) == 0 {
			return nil
		}
		uninformed = fmt.Sprintf("%d machines, such as %s,", len(list.UninformedMachines), list.UninformedMachines[0])
	}
}
