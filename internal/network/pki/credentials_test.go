package pki

import (
	"crypto/tls"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func mustCreateAuthority(t *testing.T) *Authority {
	t.Helper()
	authority, err := NewAuthority("test")
	if err != nil {
		t.Fatal(err)
	}
	return authority
}

func TestHandshakeChecksClusterRoleIdentityAndRevocation(t *testing.T) {
	authority, foreign := mustCreateAuthority(t), mustCreateAuthority(t)
	node, agent := mustIssue(t, authority, NewLedgerIdentity("ledger-1", 1)), mustIssue(t, authority.WithIssueIndex(7), NewAgentIdentity("m1", 1))
	operator, revoked := mustIssue(t, authority, NewOperatorIdentity("operator")), mustIssue(t, authority.WithIssueIndex(6), agent.Identity())
	node.Revoke(Revocation{Identity: agent.Identity(), IssuedBefore: 7}, Revocation{Identity: agent.Identity(), IssuedBefore: 3})
	server, client := node.NewServerConfig(AllowRoles(RoleAgent)), agent.NewClientConfig(ExpectNode(1))
	replaceCertificates := func(config *tls.Config, holders ...*Credentials) *tls.Config {
		config = config.Clone()
		config.Certificates, config.GetConfigForClient = nil, nil
		for _, holder := range holders {
			config.Certificates = append(config.Certificates, holder.certificate.Load().Certificate)
		}
		return config
	}
	listener := listenOnLoopback(t)
	for _, test := range []struct {
		name           string
		server, client *tls.Config
		expected       string
	}{
		{"expected peers", server, client, "<nil>"},
		{"agent as server", agent.NewServerConfig(ExpectNode(1)), node.NewClientConfig(ExpectMachine(1)), "<nil>"},
		{"another node", server, agent.NewClientConfig(ExpectNode(2)), "expected the ledger with ID 2"},
		{"agent with a node's ID", replaceCertificates(server, agent), client, "expected the ledger with ID 1"},
		{"operator as server", replaceCertificates(server, operator), client, "failed to verify certificate"},
		{"wrong role", server, operator.NewClientConfig(ExpectNode(1)), "expected a role in [agent]"},
		{"revoked client", server, revoked.NewClientConfig(ExpectNode(1)), "is revoked"},
		{"no client certificate", server, replaceCertificates(client), "didn't provide a certificate"},
		{"client of another cluster", server, replaceCertificates(client, mustIssue(t, foreign, agent.Identity())), "unknown authority"},
		{"server of another cluster", replaceCertificates(server, mustIssue(t, foreign, node.Identity())), client, "unknown authority"},
	} {
		if actual := fmt.Sprint(runHandshake(listener, test.server, test.client)); !strings.Contains(actual, test.expected) {
			t.Errorf("%s: handshake = %s, expected %s", test.name, actual, test.expected)
		}
	}
}

// P6: Lumen's own configurations never read the wall clock, and a client that does, and that
// compares the IP address as curl would, accepts the certificates at any date.
func TestCertificatesAreValidAtAnyWallClock(t *testing.T) {
	authority := mustCreateAuthority(t)
	pair, err := authority.Issue(NewLedgerIdentity("ledger-1", 1), netip.MustParseAddr("127.0.0.1"))
	if err != nil {
		t.Fatal(err)
	}
	node, err := parseCredentials(authority.KeyPair.Certificate, pair)
	if err != nil {
		t.Fatal(err)
	}
	operator, server := mustIssue(t, authority, NewOperatorIdentity("operator")), node.NewServerConfig(AllowRoles(RoleOperator))
	for _, config := range []*tls.Config{server, operator.NewClientConfig(ExpectNode(1))} {
		if config.Time == nil || !config.Time().Equal(verificationTime) {
			t.Errorf("Config.Time is not fixed at %v", verificationTime)
		}
	}
	for _, wallClock := range []time.Time{time.Unix(0, 0), time.Now().AddDate(10, 0, 0), time.Now().AddDate(1000, 0, 0)} {
		client := &tls.Config{
			RootCAs: operator.Roots().pool, Certificates: []tls.Certificate{operator.certificate.Load().Certificate}, Time: func() time.Time { return wallClock },
		}
		if err := runHandshake(listenOnLoopback(t), server, client); err != nil {
			t.Errorf("handshake at %v: %v", wallClock, err)
		}
	}
}

func TestLoadedAuthorityIssuesForTheSameCluster(t *testing.T) {
	authority, directory := mustCreateAuthority(t), t.TempDir()
	for name, content := range map[string][]byte{CertificateFile: authority.KeyPair.Certificate, KeyFile: authority.KeyPair.Key} {
		if err := os.WriteFile(filepath.Join(directory, name), content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	loaded, err := LoadAuthority(directory)
	if err != nil {
		t.Fatal(err)
	}
	if actual := mustIssue(t, loaded, NewLedgerIdentity("ledger-4", 4)).Fingerprint(); actual != authority.Fingerprint() {
		t.Errorf("Fingerprint() = %s, expected %s", actual, authority.Fingerprint())
	}
}
