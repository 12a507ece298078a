package pki

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"time"
)

// Fingerprint is the SHA-256, in hexadecimal, of a cluster's CA certificate.
type Fingerprint string

func computeFingerprint(authority *x509.Certificate) Fingerprint {
	sum := sha256.Sum256(authority.Raw)
	return Fingerprint(hex.EncodeToString(sum[:]))
}

// Credentials are one identity's key pair, the CA that it trusts and the revocations that it
// knows of. They are safe for concurrent use.
type Credentials struct {
	identity    Identity
	fingerprint Fingerprint
	certificate tls.Certificate
	roots       *x509.CertPool
	hosts       removedHosts
	revocations
}

// LoadCredentials reads CAFile, CertificateFile and KeyFile from directory, and checks that they
// belong together.
func LoadCredentials(directory string) (*Credentials, error) {
	authorityPEM, err := os.ReadFile(filepath.Join(directory, CAFile))
	if err != nil {
		return nil, err
	}
	pair, err := readKeyPair(directory)
	if err != nil {
		return nil, err
	}
	credentials, err := parseCredentials(authorityPEM, pair)
	if err != nil {
		return nil, fmt.Errorf("load credentials from %s: %w", directory, err)
	}
	return credentials, nil
}

func parseCredentials(authorityPEM []byte, pair KeyPair) (*Credentials, error) {
	block, _ := pem.Decode(authorityPEM)
	if block == nil {
		return nil, fmt.Errorf("%s holds no PEM block", CAFile)
	}
	authority, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", CAFile, err)
	}
	c := &Credentials{fingerprint: computeFingerprint(authority), roots: x509.NewCertPool()}
	c.roots.AddCert(authority)
	c.hosts.seen, c.hosts.isRemoved = map[SerialNumber]Identity{}, map[Role]func(uint64) bool{}
	if c.certificate, err = tls.X509KeyPair(pair.Certificate, pair.Key); err != nil {
		return nil, fmt.Errorf("parse %s and %s: %w", CertificateFile, KeyFile, err)
	}
	options := x509.VerifyOptions{
		Roots: c.roots, CurrentTime: verificationTime, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if _, err := c.certificate.Leaf.Verify(options); err != nil {
		return nil, fmt.Errorf("verify %s against %s: %w", CertificateFile, CAFile, err)
	}
	if c.identity, err = parseIdentity(c.certificate.Leaf); err != nil {
		return nil, err
	}
	return c, nil
}

// Identity returns the identity that the credentials prove.
func (c *Credentials) Identity() Identity { return c.identity }

// Address returns the address that the certificate was issued for, or the zero value.
func (c *Credentials) Address() (address netip.Addr) {
	if addresses := c.certificate.Leaf.IPAddresses; len(addresses) > 0 {
		address, _ = netip.AddrFromSlice(addresses[0])
	}
	return address
}

// SerialNumber returns the serial number of the credentials' own certificate.
func (c *Credentials) SerialNumber() SerialNumber { return getSerialNumber(c.certificate.Leaf) }

// Fingerprint identifies the cluster.
func (c *Credentials) Fingerprint() Fingerprint { return c.fingerprint }

// NewServerConfig returns a configuration that requires a client certificate which is from this
// cluster, is not revoked and passes check.
func (c *Credentials) NewServerConfig(check PeerCheck) *tls.Config {
	config := c.newConfig(check)
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, c.roots
	return config
}

// NewClientConfig returns a configuration that requires a server certificate which is from this
// cluster, is not revoked and passes check.
func (c *Credentials) NewClientConfig(check PeerCheck) *tls.Config {
	config := c.newConfig(check)
	config.ServerName, config.RootCAs = ServerName, c.roots
	return config
}

func (c *Credentials) newConfig(check PeerCheck) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{c.certificate},
		// Go's default, X25519MLKEM768, costs 19 to 37% more (journal/tls-handshake.md).
		CurvePreferences: []tls.CurveID{tls.CurveP256},
		Time:             func() time.Time { return verificationTime },
		// Ticket expiry and key rotation follow Time, which never advances.
		SessionTicketsDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, err := GetPeer(&state)
			if err != nil {
				return err
			}
			c.notePeer(peer)
			if c.IsRevoked(peer.SerialNumber) {
				return fmt.Errorf("certificate %x of %s is revoked", peer.SerialNumber, peer.Identity)
			}
			return check(peer.Identity)
		},
	}
}
