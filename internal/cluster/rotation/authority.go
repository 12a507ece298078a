package rotation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/network/pki"
)

const maxListedHosts = 10

// BeginRotation creates the next CA in outputDirectory, unless an earlier call has, and makes the cluster trust both.
func (i *Issuer) BeginRotation(ctx context.Context, outputDirectory string) error {
	list, err := i.operator.ListCertificates(ctx)
	if err != nil {
		return err
	}
	isRotating := len(list.Authorities) > 1
	if !isRotating && datadir.CheckAbsent(outputDirectory) == nil {
		if err := datadir.CreateSuccessorAuthority(outputDirectory, i.directory); err != nil {
			return err
		}
	}
	successor, err := pki.LoadAuthority(outputDirectory)
	switch isSuccessor := err == nil && bytes.Equal(successor.RootsPEM, slices.Concat(i.authority.KeyPair.Certificate, successor.KeyPair.Certificate)); {
	case isRotating && (!isSuccessor || !slices.Contains(list.Authorities, successor.Name())):
		return fmt.Errorf("a rotation between the CAs %q is in progress; finish it first", list.Authorities)
	case !isSuccessor:
		return fmt.Errorf("%s exists, and holds no successor of the CA in %s; choose another --output", outputDirectory, i.directory)
	}
	return i.setAuthorities(ctx, successor.RootsPEM)
}

func (i *Issuer) setAuthorities(ctx context.Context, rootsPEM []byte) error {
	proof, err := i.authority.CreateProof(rootsPEM)
	if err != nil {
		return err
	}
	return CommitAndAnnounce(ctx, i.operator, client.CertificateChange{
		Action: client.ActionSetAuthorities, Holder: AllHosts, RootsPEM: string(rootsPEM), AuthorityProof: proof, Reason: i.reason,
	})
}

// FinishRotation gives every host a certificate of this CA, and then retires the other. With
// skipsMachines it carries on without the machines that fail, and returns why each did.
func (i *Issuer) FinishRotation(ctx context.Context, skipsMachines bool) (skipped []error, err error) {
	if !i.operator.TrustsAuthority(i.authority.KeyPair.Certificate) {
		return nil, fmt.Errorf("this operator.yaml would stop working; run lumen certificate issue user/NAME --ca %s, and use its result", i.directory)
	}
	hosts, err := i.operator.ListHosts(ctx)
	if err != nil {
		return nil, err
	}
	var nodes, machines []client.Host
	for _, host := range hosts {
		if GetIdentity(host).Role == pki.RoleLedger {
			nodes = append(nodes, host)
		} else {
			machines = append(machines, host)
		}
	}
	// No host presents the new CA's certificate until all its peers accept that.
	nodes, nodeFailures := i.listOutdatedHosts(ctx, nodes)
	machines, skipped = i.listOutdatedHosts(ctx, machines)
	if err := summarizeFailures(nodeFailures, skipped, skipsMachines); err != nil {
		return nil, err
	}
	authority, _, err := i.recordIssue(ctx, AllHosts)
	if err != nil {
		return nil, err
	}
	install := func(_ int, host client.Host) error { return i.installCertificate(ctx, authority, host) }
	skipped = append(skipped, visitHosts(machines, install)...)
	if err := summarizeFailures(visitHosts(nodes, install), skipped, skipsMachines); err != nil {
		return nil, err
	}
	// The directories that this CA creates from now on need not trust its predecessor.
	if err := datadir.RemoveFormerAuthority(i.directory); err != nil {
		return nil, err
	}
	return skipped, i.setAuthorities(ctx, i.authority.KeyPair.Certificate)
}

// checkHostsTrustSuccessor guards a node's first certificate of the new CA. A host learns of that CA only from a node that it can verify.
func (i *Issuer) checkHostsTrustSuccessor(ctx context.Context) error {
	list, err := i.operator.ListCertificates(ctx)
	if err != nil || slices.Index(list.Authorities, i.authority.Name()) == 0 {
		return err
	}
	hosts, err := i.operator.ListHosts(ctx)
	if err != nil {
		return err
	}
	if _, failures := i.listOutdatedHosts(ctx, hosts); len(failures) > 0 {
		return fmt.Errorf("%w\nthese hosts (%d) may not trust %s yet, and would be locked out; start them, or pass the former CA as --ca",
			errors.Join(failures[:min(len(failures), maxListedHosts)]...), len(failures), i.authority.Name())
	}
	return nil
}

// listOutdatedHosts returns the hosts that trust this CA and have another's certificate.
func (i *Issuer) listOutdatedHosts(ctx context.Context, hosts []client.Host) (outdated []client.Host, failures []error) {
	outdated = make([]client.Host, len(hosts))
	failures = visitHosts(hosts, func(index int, host client.Host) error {
		certificate, err := i.callHost(ctx, host, http.MethodGet, nil)
		if err == nil && !slices.Contains(certificate.Authorities, i.authority.Name()) {
			err = fmt.Errorf("%s does not trust %s yet", host.Holder, i.authority.Name())
		}
		if err == nil && certificate.Issuer != i.authority.Name() {
			outdated[index] = host
		}
		return err
	})
	return slices.DeleteFunc(outdated, func(host client.Host) bool { return host == client.Host{} }), failures
}

func summarizeFailures(nodeFailures, machineFailures []error, skipsMachines bool) error {
	switch {
	case len(nodeFailures) > 0:
		return fmt.Errorf("%w\nboth CAs stay trusted; start or remove these ledger nodes, then repeat the command", errors.Join(nodeFailures...))
	case len(machineFailures) > 0 && !skipsMachines:
		return fmt.Errorf("%w\nboth CAs stay trusted, because machines failed (%d); repeat the command, or lock them out with --force",
			errors.Join(machineFailures[:min(len(machineFailures), maxListedHosts)]...), len(machineFailures))
	}
	return nil
}
