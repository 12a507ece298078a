package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

// Credentials are one identity's key pair, the CAs that it trusts and the revocations that it
// knows of. They are safe for concurrent use.
type Credentials struct {
	certificate atomic.Pointer[ownCertificate]
	roots       atomic.Pointer[Roots]
	// replacementMutex keeps the certificate valid under the roots, in memory and on disk.
	replacementMutex sync.Mutex

	mutex            sync.Mutex
	revocations      revocationTable
	authorities      []string           // the names of roots, or of the CAs that are about to replace them
	trustIndex       region.LedgerIndex // of the newest call of EnforceTrust
	isNodeRemoved    func(region.NodeID) bool
	isMachineRemoved func(id region.MachineID, name string, issueIndex region.LedgerIndex) bool
	watchers         map[*watcher]struct{}
}

// LoadCredentials reads CAFile, CertificateFile and KeyFile from directory, and checks that they
// belong together.
func LoadCredentials(directory string) (*Credentials, error) {
	rootsPEM, err := os.ReadFile(filepath.Join(directory, CAFile))
	if err != nil {
		return nil, err
	}
	pair, err := readKeyPair(directory)
	if err != nil {
		return nil, err
	}
	credentials, err := parseCredentials(rootsPEM, pair)
	if err != nil {
		return nil, fmt.Errorf("load credentials from %s: %w", directory, err)
	}
	return credentials, nil
}

func parseCredentials(rootsPEM []byte, pair KeyPair) (*Credentials, error) {
	roots, err := ParseRoots(rootsPEM)
	if err != nil {
		return nil, err
	}
	certificate, err := roots.verifyKeyPair(pair)
	if err != nil {
		return nil, err
	}
	c := &Credentials{revocations: revocationTable{}, authorities: roots.names, watchers: map[*watcher]struct{}{}}
	c.roots.Store(roots)
	c.certificate.Store(certificate)
	return c, nil
}

// Self returns the credentials' own certificate as their peers see it.
func (c *Credentials) Self() Peer { return c.certificate.Load().self }

// Identity returns the identity that the credentials prove.
func (c *Credentials) Identity() Identity { return c.Self().Identity }

// Address returns the address that the certificate was issued for, or the zero value.
func (c *Credentials) Address() netip.Addr { return c.certificate.Load().getAddress() }

func (c *ownCertificate) getAddress() (address netip.Addr) {
	if addresses := c.Leaf.IPAddresses; len(addresses) > 0 {
		address, _ = netip.AddrFromSlice(addresses[0])
	}
	return address
}

// Roots returns the trusted CAs.
func (c *Credentials) Roots() *Roots { return c.roots.Load() }

// Fingerprint identifies the cluster.
func (c *Credentials) Fingerprint() Fingerprint { return c.Roots().fingerprint }

// ReplaceKeyPair checks that pair is a later certificate of this host, calls persist, and then
// presents pair in new handshakes.
func (c *Credentials) ReplaceKeyPair(pair KeyPair, persist func() error) error {
	c.replacementMutex.Lock()
	defer c.replacementMutex.Unlock()
	next, err := c.Roots().verifyKeyPair(pair)
	if err != nil {
		return err
	}
	if next.self.Issuer != nil { // It could have an issue index that no later certificate reaches.
		return fmt.Errorf("the certificate is from %s, expected one from the CA", next.self.GetSigner())
	}
	if self := c.Self(); next.self.foldCase() != self.foldCase() || next.getAddress() != c.Address() || next.self.IssueIndex < self.IssueIndex {
		return fmt.Errorf("the certificate is for %s at %s with issue index %d, expected %s at %s with at least %d",
			next.self.Identity, next.getAddress(), next.self.IssueIndex, self.Identity, c.Address(), self.IssueIndex)
	}
	if err := persist(); err != nil {
		return err
	}
	c.certificate.Store(next)
	return nil
}

// CheckRoots refuses roots with which the process could not load its own credentials.
func (c *Credentials) CheckRoots(roots *Roots) error {
	if self := c.Self(); roots.fingerprint != c.Fingerprint() || !slices.Contains(roots.names, self.Authority) {
		return fmt.Errorf("the CAs %q of cluster %s do not include %q, which issued the certificate of %s", roots.names, roots.fingerprint, self.Authority, self.Identity)
	}
	return nil
}

// ReplaceRoots calls persist, and then trusts exactly roots. It does nothing if they are unchanged.
func (c *Credentials) ReplaceRoots(roots *Roots, persist func() error) error {
	c.replacementMutex.Lock()
	defer c.replacementMutex.Unlock()
	if roots.pool.Equal(c.Roots().pool) {
		return nil
	}
	if err := c.CheckRoots(roots); err != nil {
		return err
	}
	if err := persist(); err != nil {
		return err
	}
	c.changeRules(func() {
		c.roots.Store(roots)
		c.authorities = roots.names
	})
	return nil
}

// NewServerConfig returns a configuration that requires a client certificate which is from this
// cluster, is not revoked and passes check. It follows ReplaceKeyPair and ReplaceRoots.
func (c *Credentials) NewServerConfig(check PeerCheck) *tls.Config {
	config := c.newConfig(check, x509.ExtKeyUsageClientAuth)
	config.ClientAuth = tls.RequireAnyClientCert
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		current := config.Clone()
		current.Certificates, current.ClientCAs = []tls.Certificate{c.certificate.Load().Certificate}, c.Roots().pool
		return current, nil
	}
	return config
}

// NewClientConfig returns a configuration that requires a server certificate which is from this
// cluster, is not revoked and passes check. It holds the present key pair, so a long-lived
// client calls it for each connection.
func (c *Credentials) NewClientConfig(check PeerCheck) *tls.Config {
	config := c.newConfig(check, x509.ExtKeyUsageServerAuth)
	config.Certificates = []tls.Certificate{c.certificate.Load().Certificate}
	config.ServerName = ServerName
	return config
}

func (c *Credentials) newConfig(check PeerCheck, peerUsage x509.ExtKeyUsage) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// Go's default, X25519MLKEM768, costs 19 to 37% more (journal/tls-handshake.md).
		CurvePreferences: []tls.CurveID{tls.CurveP256},
		Time:             func() time.Time { return verificationTime },
		// Ticket expiry and key rotation follow Time, which never advances.
		SessionTicketsDisabled: true,
		// VerifyConnection replaces the standard verification, which knows no machine issuers.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, err := c.Roots().verifyChain(state.PeerCertificates, peerUsage)
			return cmp.Or(err, c.CheckRevocation(peer), check(peer.Identity))
		},
	}
}
