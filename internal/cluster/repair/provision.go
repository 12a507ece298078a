package repair

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/cluster/rotation"
	"lumen.example/lumen.git/internal/network/pki"
)

// Provision describes new data directories for machines. AuthorityDirectory holds the CA or a machine issuer,
// whose key never leaves this process.
type Provision struct {
	Operator                            *client.Operator
	AuthorityDirectory, OutputDirectory string
	Machines                            []string
}

// Write creates the directories. A certificate names the machine's ID, which is final only in an active plan.
func (p Provision) Write(ctx context.Context) error {
	signer, err := datadir.LoadSigner(p.AuthorityDirectory)
	if err != nil {
		return err
	}
	list, err := p.Operator.ListCertificates(ctx)
	if err != nil {
		return err
	}
	files, err := p.fetchFiles(ctx, signer, list)
	if err != nil {
		return err
	}
	members, membersErr := p.Operator.ListMembers(ctx)
	hosts, hostsErr := p.Operator.ListHosts(ctx)
	issueIndex, issueErr := p.recordReissues(ctx, list.Revocations)
	if err := cmp.Or(membersErr, hostsErr, issueErr); err != nil {
		return err
	}
	writer := datadir.MachineWriter{Authority: signer.WithIssueIndex(issueIndex), Files: files, Membership: members.Membership, Hosts: hosts}
	return writer.WriteMachines(p.OutputDirectory, p.Machines)
}

// fetchFiles gets no plan for a machine issuer, so no command or env passes through its host.
func (p Provision) fetchFiles(ctx context.Context, signer *pki.Authority, list client.CertificateList) (client.NodeFiles, error) {
	if !signer.IsMachineIssuer() {
		return fetchNodeFiles(ctx, p.Operator, p.AuthorityDirectory)
	}
	files, err := p.Operator.GetNodeFiles(ctx, client.NodeFilesRequest{OmitPlan: true})
	if err != nil {
		return files, err
	}
	return files, rotation.CheckMachineIssuer(signer, files.Cluster, list)
}

// recordReissues returns an issue index that no earlier revocation or rotation of the machines covers.
func (p Provision) recordReissues(ctx context.Context, revocations []client.Revocation) (issueIndex region.LedgerIndex, _ error) {
	for _, revocation := range revocations {
		revoked, _ := pki.ParseHolder(revocation.Holder)
		if revoked.Role != pki.RoleAgent || !slices.ContainsFunc(p.Machines, func(name string) bool { return strings.EqualFold(name, revoked.Name) }) {
			continue
		}
		if revocation.IsImplied {
			issueIndex = max(issueIndex, region.LedgerIndex(revocation.IssuedBefore))
			continue
		}
		ledgerIndex, err := p.Operator.ChangeCertificates(ctx, client.CertificateChange{Action: client.ActionIssue, Holder: revocation.Holder, Reason: "a new data directory"})
		if err != nil {
			return 0, err
		}
		issueIndex = region.LedgerIndex(ledgerIndex)
	}
	return issueIndex, nil
}

func fetchNodeFiles(ctx context.Context, operator *client.Operator, authorityDirectory string) (client.NodeFiles, error) {
	proof, err := datadir.CreateAuthorityProof(authorityDirectory)
	if err != nil {
		return client.NodeFiles{}, err
	}
	return operator.GetNodeFiles(ctx, client.NodeFilesRequest{AuthorityProof: proof})
}

func openNodeWriter(ctx context.Context, operator *client.Operator, authorityDirectory string) (*datadir.NodeWriter, error) {
	files, err := fetchNodeFiles(ctx, operator, authorityDirectory)
	if err != nil {
		return nil, err
	}
	writer, err := datadir.NewNodeWriter(authorityDirectory, files)
	if err != nil {
		return nil, err
	}
	list, err := operator.ListCertificates(ctx)
	if err == nil && slices.Index(list.Authorities, writer.Authority().Name()) > 0 {
		err = writer.UseFormerAuthority(authorityDirectory)
	}
	return writer, err
}
