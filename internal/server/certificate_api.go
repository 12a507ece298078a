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

func (s *trustService) registerHandlers(mux *http.ServeMux) {
	mux.Handle("GET /v1/certificates", operatorHandler(s.handleListCertificates))
	mux.Handle("GET /v1/certificates/hosts", operatorHandler(func(*http.Request) (any, *client.Error) { return client.HostList{Hosts: s.listHosts()}, nil }))
	mux.Handle("POST /v1/certificates", operatorHandler(s.handleChangeCertificates))
	s.trust.RegisterCertificateHandlers(mux)
}

func (s *trustService) listHosts() (hosts []client.Host) {
	current, _ := s.getMembership()
	for _, member := range current.Members {
		hosts = append(hosts, rotation.NewHost(pki.NewLedgerIdentity(member.Name, region.NodeID(member.ID)), member.OperatorEndpoint))
	}
	var compiled *plan.Plan
	s.withReplica(func(_ clock.Instant, replica *Replica) { compiled = replica.Coordinator().State().Plan() })
	for id, machine := range compiled.Machines {
		if !machine.IsRevoked {
			endpoint := netip.AddrPortFrom(machine.Address, s.directory.Config.AnnouncementPort)
			hosts = append(hosts, rotation.NewHost(pki.NewAgentIdentity(machine.Name, region.MachineID(id)), endpoint))
		}
	}
	return hosts
}

// adoptCurrentTrust fails unless this node leads. Its credentials then reflect every committed change.
func (s *trustService) adoptCurrentTrust() (ledgerIndex region.LedgerIndex, failure *client.Error) {
	s.withReplica(func(now clock.Instant, replica *Replica) {
		ledgerIndex = replica.Coordinator().State().Index()
		if !replica.hasRecentProof(now) {
			failure = errNotLeader
		}
	})
	if err := s.trust.Adopt(s.getTrust()); err != nil {
		return 0, httpapi.NewError(http.StatusInternalServerError, "store the ledger's trust on %s: %v", s.self.Name, err)
	}
	return ledgerIndex, failure
}

func (s *trustService) handleListCertificates(*http.Request) (any, *client.Error) {
	if _, failure := s.adoptCurrentTrust(); failure != nil {
		return nil, failure
	}
	audience := s.getTrustAudience()
	list := client.CertificateList{Authorities: s.directory.Credentials.Roots().Names(), Revocations: []client.Revocation{}, UninformedMachines: []string{}}
	for _, revocation := range audience.Trust.Revocations {
		list.Revocations = append(list.Revocations, client.Revocation{
			Holder: revocation.FormatHolder(), ID: revocation.ID, IssuedBefore: uint64(revocation.IssuedBefore), IsLocked: revocation.IsLocked(),
		})
	}
	list.Revocations = slices.Compact(list.Revocations) // a user has one for each role
	for id, machine := range audience.Plan.Machines {
		if machine.FirstIssueIndex > 0 && !machine.IsRevoked {
			list.Revocations = append(list.Revocations, client.Revocation{
				Holder: pki.NewAgentIdentity(machine.Name, 0).FormatHolder(), ID: uint64(id), IssuedBefore: uint64(machine.FirstIssueIndex), IsImplied: true,
			})
		}
	}
	for _, machine := range s.trustAnnouncer.ListUninformed(audience) {
		list.UninformedMachines = append(list.UninformedMachines, audience.Plan.Machines[machine].Name)
	}
	return list, nil
}

func (s *trustService) handleChangeCertificates(request *http.Request) (any, *client.Error) {
	var body client.CertificateChange
	if failure := httpapi.DecodeBody(request, &body); failure != nil {
		return nil, failure
	}
	caller, _ := pki.GetPeer(request.TLS) // httpapi.Authorize has checked it
	attribution, err := control.NewAttribution(body.RequestID, caller.Name, body.Reason, body, time.Now())
	if err != nil {
		return nil, httpapi.NewError(http.StatusBadRequest, "%v", err)
	}
	if receipt, failure := s.findReceipt(attribution); receipt != nil || failure != nil {
		return receipt, failure
	}
	ledgerIndex, failure := s.adoptCurrentTrust()
	if failure != nil {
		return nil, failure
	}
	change, err := s.buildTrustChange(caller, body, ledgerIndex)
	if err != nil {
		return nil, httpapi.NewError(http.StatusBadRequest, "%v", err)
	}
	if body.Action == client.ActionRevoke {
		if failure := s.checkRevocationQuorum(request.Context(), change.Revocations); failure != nil {
			return nil, failure
		}
	}
	change.Event.Attribution = attribution
	return s.commitRequest(request.Context(), attribution, func(leader *coordinator.Coordinator) { leader.QueueTrustChange(change) })
}

func (s *trustService) buildTrustChange(caller pki.Peer, body client.CertificateChange, ledgerIndex region.LedgerIndex) (change ledger.TrustChange, err error) {
	change.Event = ledger.Event{Action: string(body.Action), Target: body.Holder}
	switch issuedBefore := region.LedgerIndex(body.IssuedBefore); {
	case body.Action == client.ActionIssue && body.Holder == rotation.AllHosts:
		change.Event.Detail = "new certificates for all hosts"
	case body.Action == client.ActionIssue:
		change.Event.Detail = "a new certificate"
		var identity pki.Identity
		identity, err = s.resolveHolder(body.Holder)
		change.Revocations = s.getTrust().ListUnlocks(identity)
	case body.Action == client.ActionRevoke && issuedBefore > ledgerIndex:
		err = fmt.Errorf("issued_before %d is beyond the ledger index %d", issuedBefore, ledgerIndex)
	case body.Action == client.ActionRevoke:
		change.Event.Detail = "all its certificates so far"
		if issuedBefore > 0 {
			change.Event.Detail = fmt.Sprintf("its certificates issued before ledger index %d", issuedBefore)
		}
		change.Revocations, err = s.buildRevocations(caller, body.Holder, issuedBefore)
	case body.Action == client.ActionSetAuthorities:
		change.Event.Target, change.RootsPEM = rotation.AllHosts, body.RootsPEM
		change.Event.Detail, err = s.checkRoots(caller, body)
	default:
		err = fmt.Errorf("action %q is not issue, revoke or set_authorities", body.Action)
	}
	return change, err
}

func (s *trustService) resolveHolder(holder string) (pki.Identity, error) {
	identity, err := pki.ParseHolder(holder)
	if err != nil || identity.Role == pki.RoleOperator || identity.Role == pki.RoleIssuer {
		return identity, err
	}
	host, err := rotation.FindHost(s.listHosts(), holder)
	return rotation.GetIdentity(host), err
}

func (s *trustService) buildRevocations(caller pki.Peer, holder string, issuedBefore region.LedgerIndex) ([]pki.Revocation, error) {
	identity, err := s.resolveHolder(holder)
	switch {
	case err != nil:
		return nil, err
	case len(s.getTrust().Revocations) >= pki.MaxRevocations:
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
func (s *trustService) checkRoots(caller pki.Peer, body client.CertificateChange) (description string, err error) {
	credentials := s.directory.Credentials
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
