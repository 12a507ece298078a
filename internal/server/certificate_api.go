package server

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/rotation"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/network/httpapi"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server/control"
	"lumen.example/lumen.git/internal/server/coordinator"
)

func (p *process) registerCertificateHandlers(mux *http.ServeMux) {
	mux.Handle("GET /v1/certificates", operatorHandler(p.handleListCertificates))
	mux.Handle("GET /v1/certificates/hosts", operatorHandler(func(*http.Request) (any, *client.Error) { return client.HostList{Hosts: p.listHosts()}, nil }))
	mux.Handle("POST /v1/certificates", operatorHandler(p.handleChangeCertificates))
	p.trust.RegisterCertificateHandlers(mux)
}

func (p *process) listHosts() (hosts []client.Host) {
	current, _ := p.getMembership()
	for _, member := range current.Members {
		hosts = append(hosts, rotation.NewHost(pki.NewLedgerIdentity(member.Name, region.NodeID(member.ID)), member.OperatorEndpoint))
	}
	var compiled *plan.Plan
	p.withReplica(func(_ clock.Instant, replica *Replica) { compiled = replica.Coordinator().State().Plan() })
	for id, machine := range compiled.Machines {
		if !machine.IsRevoked {
			endpoint := netip.AddrPortFrom(machine.Address, p.directory.Config.AnnouncementPort)
			hosts = append(hosts, rotation.NewHost(pki.NewAgentIdentity(machine.Name, region.MachineID(id)), endpoint))
		}
	}
	return hosts
}

// adoptCurrentTrust fails unless this node leads. Its credentials then reflect every committed change.
func (p *process) adoptCurrentTrust() (ledgerIndex region.LedgerIndex, failure *client.Error) {
	p.withReplica(func(now clock.Instant, replica *Replica) {
		if ledgerIndex = replica.Coordinator().State().Index(); !replica.hasRecentProof(now) {
			failure = errNotLeader
		}
	})
	if err := p.trust.Adopt(p.getTrust()); err != nil {
		return 0, httpapi.NewError(http.StatusInternalServerError, "store the ledger's trust on %s: %v", p.self.Name, err)
	}
	return ledgerIndex, failure
}

func (p *process) handleListCertificates(*http.Request) (any, *client.Error) {
	if _, failure := p.adoptCurrentTrust(); failure != nil {
		return nil, failure
	}
	audience := p.getTrustAudience()
	list := client.CertificateList{Authorities: p.directory.Credentials.Roots().Names(), Revocations: []client.Revocation{}, UninformedMachines: []string{}}
	for _, revocation := range audience.Trust.Revocations {
		list.Revocations = append(list.Revocations, client.Revocation{Holder: revocation.FormatHolder(), ID: revocation.ID, IssuedBefore: uint64(revocation.IssuedBefore)})
	}
	list.Revocations = slices.Compact(list.Revocations) // a user has one for each role
	for _, machine := range p.trustAnnouncer.ListUninformed(audience) {
		list.UninformedMachines = append(list.UninformedMachines, audience.Plan.Machines[machine].Name)
	}
	return list, nil
}

func (p *process) handleChangeCertificates(request *http.Request) (any, *client.Error) {
	var body client.CertificateChange
	if failure := httpapi.DecodeBody(request, &body); failure != nil {
		return nil, failure
	}
	ledgerIndex, failure := p.adoptCurrentTrust()
	if failure != nil {
		return nil, failure
	}
	change, err := p.buildTrustChange(request, body, ledgerIndex)
	if err != nil {
		return nil, httpapi.NewError(http.StatusBadRequest, "%v", err)
	}
	return p.commitCommand(request, func(leader *coordinator.Coordinator) { leader.QueueTrustChange(change) })
}

func (p *process) buildTrustChange(request *http.Request, body client.CertificateChange, ledgerIndex region.LedgerIndex) (change ledger.TrustChange, err error) {
	caller, err := pki.GetPeer(request.TLS)
	if err != nil {
		return change, err
	}
	change.Event = ledger.Event{Action: string(body.Action), Target: body.Holder}
	if change.Event.Attribution, err = control.NewAttribution(body.RequestID, caller.Name, body.Reason, time.Now()); err != nil {
		return change, err
	}
	switch issuedBefore := region.LedgerIndex(body.IssuedBefore); {
	case body.Action == client.ActionIssue && body.Holder == rotation.AllHosts:
		change.Event.Detail = "new certificates for all hosts"
	case body.Action == client.ActionIssue:
		change.Event.Detail = "a new certificate"
		_, err = p.resolveHolder(body.Holder)
	case body.Action == client.ActionRevoke && issuedBefore > ledgerIndex:
		err = fmt.Errorf("issued_before %d is beyond the ledger index %d", issuedBefore, ledgerIndex)
	case body.Action == client.ActionRevoke:
		if change.Event.Detail = "all its certificates so far"; issuedBefore > 0 {
			change.Event.Detail = fmt.Sprintf("its certificates issued before ledger index %d", issuedBefore)
		}
		change.Revocations, err = p.buildRevocations(caller, body.Holder, issuedBefore)
	case body.Action == client.ActionSetAuthorities:
		change.Event.Target, change.RootsPEM = rotation.AllHosts, body.RootsPEM
		change.Event.Detail, err = p.checkRoots(caller, body)
	default:
		err = fmt.Errorf("action %q is not issue, revoke or set_authorities", body.Action)
	}
	return change, err
}

func (p *process) resolveHolder(holder string) (pki.Identity, error) {
	identity, err := pki.ParseHolder(holder)
	if err != nil || identity.Role == pki.RoleOperator {
		return identity, err
	}
	host, err := rotation.FindHost(p.listHosts(), holder)
	return rotation.GetIdentity(host), err
}

func (p *process) buildRevocations(caller pki.Peer, holder string, issuedBefore region.LedgerIndex) ([]pki.Revocation, error) {
	identity, err := p.resolveHolder(holder)
	switch {
	case err != nil:
		return nil, err
	case len(p.getTrust().Revocations) >= pki.MaxRevocations:
		return nil, fmt.Errorf("the ledger holds its limit of %d revocations; replace certificates with lumen certificate rotate-ca", pki.MaxRevocations)
	case identity == caller.Identity && (issuedBefore == 0 || caller.IssueIndex < issuedBefore):
		return nil, errors.New("this would revoke the certificate that made the request; issue a new one and make the request with that")
	case identity.Role == pki.RoleLedger && issuedBefore == 0:
		return nil, errors.New("a revoked node would still count toward the quorum; use lumen member remove, or lumen certificate rotate")
	}
	revocations := []pki.Revocation{{Identity: identity, IssuedBefore: issuedBefore}}
	if identity.Role == pki.RoleOperator {
		identity.Role = pki.RoleReadOnly
		revocations = append(revocations, pki.Revocation{Identity: identity, IssuedBefore: issuedBefore})
	}
	return revocations, nil
}

// checkRoots refuses CAs that would lock out this node or the caller, and otherwise describes them.
func (p *process) checkRoots(caller pki.Peer, body client.CertificateChange) (description string, err error) {
	credentials := p.directory.Credentials
	roots, err := pki.ParseRoots([]byte(body.RootsPEM))
	if err != nil {
		return "", err
	}
	if !slices.Contains(roots.Names(), caller.Authority) {
		err = fmt.Errorf("the certificate of %q is from %s, which would no longer be trusted; issue one from the new CA and use that", caller.Name, caller.Authority)
	}
	return fmt.Sprintf("the trusted CAs are %q", roots.Names()),
		cmp.Or(credentials.Roots().CheckProof([]byte(body.RootsPEM), body.AuthorityProof), credentials.CheckRoots(roots), err)
}
