package pki

import (
	"crypto/tls"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func createIssuer(signer *Authority, name string) *Authority {
	issuer := requireValue(parseAuthority(requireValue(signer.Issue(Identity{Role: RoleIssuer, Name: name}, netip.Addr{})), generateP256Key))
	issuer.RootsPEM = signer.RootsPEM
	return issuer
}

func TestMachineIssuerSignsOnlyAgentsOfItsCluster(t *testing.T) {
	authority, agent := mustCreateAuthority(t), NewAgentIdentity("m1", 1)
	issuer, revoked := createIssuer(authority.WithIssueIndex(9), "sync"), createIssuer(authority.WithIssueIndex(8), "sync")
	verifier, acceptAny := mustIssue(t, authority, NewLedgerIdentity("ledger-1", 1)), func(Identity) error { return nil }
	verifier.Revoke(Revocation{Identity: Identity{Role: RoleIssuer, Name: "sync"}, IssuedBefore: 9}, Revocation{Identity: NewAgentIdentity("stolen", 2), IssuedBefore: 5})
	issuePair := func(signer *Authority, identity Identity, appended ...byte) KeyPair {
		pair := requireValue(signer.Issue(identity, netip.Addr{}))
		return KeyPair{slices.Concat(pair.Certificate, appended), pair.Key}
	}
	agentPair := issuePair(authority, agent)
	agentAsSigner := &Authority{signer: requireValue(tls.X509KeyPair(agentPair.Certificate, agentPair.Key)), generateKey: generateP256Key}
	const onlyAgents, unknown = "may sign only those of agents", "unknown authority"
	listener := listenOnLoopback(t)
	for _, test := range []struct {
		name     string
		pair     KeyPair
		expected string
	}{
		{"agent", issuePair(issuer, agent), "<nil>"},
		{"agent of the CA, followed by the CA", issuePair(authority, agent, authority.RootsPEM...), "<nil>"},
		{"ledger node", issuePair(issuer, NewLedgerIdentity("ledger-2", 2)), onlyAgents},
		{"operator", issuePair(issuer, AuthorityHolder), onlyAgents},
		{"read-only user", issuePair(issuer, Identity{Role: RoleReadOnly, Name: "viewer"}), onlyAgents},
		{"second issuer", createIssuer(issuer, "second").KeyPair, onlyAgents},
		{"agent of a second issuer", issuePair(createIssuer(issuer, "second"), agent), unknown},
		{"issuer of another cluster", issuePair(createIssuer(mustCreateAuthority(t), "sync"), agent), unknown},
		{"foreign agent, followed by the issuer", issuePair(mustCreateAuthority(t), agent, issuer.KeyPair.Certificate...), unknown},
		{"agent of an agent", issuePair(agentAsSigner, agent, agentPair.Certificate...), unknown},
		{"revoked issuer with a high issue index", issuePair(revoked.WithIssueIndex(1000), agent), "is revoked with issuer/sync"},
		{"revoked machine", issuePair(issuer, NewAgentIdentity("stolen", 2)), "is revoked"},
	} {
		certificate := requireValue(tls.X509KeyPair(test.pair.Certificate, test.pair.Key))
		holder, signer := &tls.Config{Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true, SessionTicketsDisabled: true}, &Credentials{}
		signer.certificate.Store(&ownCertificate{Certificate: certificate})
		results := map[string]error{
			"client": runHandshake(listener, verifier.NewServerConfig(acceptAny), holder),
			"signer": verifier.VerifyStatement("test", requireValue(signer.SignStatement("test", nil)), acceptAny),
		}
		if !requireValue(parseIdentity(certificate.Leaf)).IsUser() { // its key usage already excludes a server
			results["server"] = runHandshake(listener, holder, verifier.NewClientConfig(acceptAny))
		}
		for use, err := range results {
			if !strings.Contains(fmt.Sprint(err), test.expected) {
				t.Errorf("%s as %s: %v, expected %s", test.name, use, err, test.expected)
			}
		}
	}
	if err := mustIssue(t, authority, agent).ReplaceKeyPair(issuePair(issuer, agent), func() error { return nil }); err == nil {
		t.Error("ReplaceKeyPair accepted a certificate from a machine issuer")
	}
}

// The operator client and the first release read the role from any certificate that the standard verifier accepts.
func TestStandardVerifierRefusesWhatAnIssuerSigns(t *testing.T) {
	first := mustCreateAuthority(t)
	for _, authority := range []*Authority{first, requireValue(first.NewSuccessor())} {
		issuer := createIssuer(authority, "sync")
		pair := requireValue(issuer.Issue(NewLedgerIdentity("ledger-1", 1), netip.Addr{}))
		server := &tls.Config{Certificates: []tls.Certificate{requireValue(tls.X509KeyPair(pair.Certificate, pair.Key))}}
		client := &tls.Config{RootCAs: requireValue(ParseRoots(authority.RootsPEM)).pool, ServerName: ServerName}
		if err := runHandshake(listenOnLoopback(t), server, client); !strings.Contains(fmt.Sprint(err), "path length") {
			t.Errorf("%s: handshake = %v, expected a violation of the path length", authority.Name(), err)
		}
		client.RootCAs.AppendCertsFromPEM(issuer.KeyPair.Certificate) // as for Prometheus
		if err := runHandshake(listenOnLoopback(t), server, client); err != nil {
			t.Errorf("%s: handshake of a client that trusts the issuer: %v", authority.Name(), err)
		}
	}
}
