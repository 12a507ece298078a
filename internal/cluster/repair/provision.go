package repair

import (
	"context"
	"path/filepath"
	"slices"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/network/pki"
)

// Provision describes new data directories for machines. The CA's key never leaves this process.
type Provision struct {
	Operator                            *client.Operator
	AuthorityDirectory, OutputDirectory string
	Machines                            []string
}

// Check fails if Write would fail once the machines are declared, for lack of the CA or of free paths.
func (p Provision) Check(ctx context.Context) error {
	for _, name := range p.Machines {
		if err := datadir.CheckAbsent(filepath.Join(p.OutputDirectory, name)); err != nil {
			return err
		}
	}
	_, err := openNodeWriter(ctx, p.Operator, p.AuthorityDirectory)
	return err
}

// Write creates the directories. A certificate names the machine's ID, which is final only in an active plan.
func (p Provision) Write(ctx context.Context) error {
	writer, err := openNodeWriter(ctx, p.Operator, p.AuthorityDirectory)
	if err != nil {
		return err
	}
	members, err := p.Operator.ListMembers(ctx)
	if err != nil {
		return err
	}
	if err := p.recordReissues(ctx, writer); err != nil {
		return err
	}
	return writer.WriteMachines(p.OutputDirectory, p.Machines, members.Membership)
}

// recordReissues keeps the earlier revocation or rotation of a machine from covering its new certificate.
func (p Provision) recordReissues(ctx context.Context, writer *datadir.NodeWriter) error {
	list, err := p.Operator.ListCertificates(ctx)
	if err != nil {
		return err
	}
	for _, revocation := range list.Revocations {
		revoked, _ := pki.ParseHolder(revocation.Holder)
		if revoked.Role != pki.RoleAgent || !slices.ContainsFunc(p.Machines, func(name string) bool { return strings.EqualFold(name, revoked.Name) }) {
			continue
		}
		issueIndex, err := p.Operator.ChangeCertificates(ctx, client.CertificateChange{Action: client.ActionIssue, Holder: revocation.Holder, Reason: "a new data directory"})
		if err != nil {
			return err
		}
		writer.SetIssueIndex(region.LedgerIndex(issueIndex))
	}
	return nil
}

func openNodeWriter(ctx context.Context, operator *client.Operator, authorityDirectory string) (*datadir.NodeWriter, error) {
	proof, err := datadir.CreateAuthorityProof(authorityDirectory)
	if err != nil {
		return nil, err
	}
	files, err := operator.GetNodeFiles(ctx, client.NodeFilesRequest{AuthorityProof: proof})
	if err != nil {
		return nil, err
	}
	return datadir.NewNodeWriter(authorityDirectory, files)
}
