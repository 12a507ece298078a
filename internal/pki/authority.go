package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"math"
	"math/big"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"time"
)

// The files of a credentials directory. An authority's directory has no CAFile.
const (
	CAFile          = "ca.pem"
	CertificateFile = "certificate.pem"
	KeyFile         = "key.pem"
)

// ServerName is the DNS name in the certificate of every ledger node and agent. It is never
// resolved: it lets the standard verifier run, and a PeerCheck then compares the identity.
const ServerName = "cluster.lumen"

// Lumen verifies at the fixed verificationTime. The validity period is wide, so that tools which do
// read the wall clock also accept the certificates.
var (
	validFrom        = time.Date(1960, time.January, 1, 0, 0, 0, 0, time.UTC)
	validUntil       = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
	verificationTime = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)
)

// SerialNumber is the random, nonzero identifier of one certificate.
type SerialNumber uint64

func getSerialNumber(certificate *x509.Certificate) SerialNumber {
	return SerialNumber(certificate.SerialNumber.Uint64())
}

// KeyPair is a certificate and its private key, both in PEM.
type KeyPair struct {
	Certificate, Key []byte
}

// Authority is a cluster's certificate authority. It is safe for concurrent use.
type Authority struct {
	// KeyPair is the self-signed certificate and the signing key.
	KeyPair     KeyPair
	signer      tls.Certificate
	generateKey keyGenerator
}

type keyGenerator func() (crypto.Signer, error)

// generateP256Key creates a key that every TLS client accepts, and whose handshake costs no more
// than Ed25519's (journal/tls-handshake.md).
func generateP256Key() (crypto.Signer, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

// NewAuthority creates the CA of a new cluster.
func NewAuthority(regionName string) (*Authority, error) {
	return newAuthority(regionName, generateP256Key)
}

func newAuthority(regionName string, generateKey keyGenerator) (*Authority, error) {
	pair, err := createKeyPair(generateKey, nil, &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Lumen CA", Organization: []string{regionName}},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	})
	if err != nil {
		return nil, err
	}
	return parseAuthority(pair, generateKey)
}

// LoadAuthority reads the CA from the CertificateFile and KeyFile of directory.
func LoadAuthority(directory string) (*Authority, error) {
	pair, err := readKeyPair(directory)
	if err != nil {
		return nil, err
	}
	return parseAuthority(pair, generateP256Key)
}

func parseAuthority(pair KeyPair, generateKey keyGenerator) (*Authority, error) {
	signer, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	if err != nil {
		return nil, fmt.Errorf("parse the CA's key pair: %w", err)
	}
	return &Authority{KeyPair: pair, signer: signer, generateKey: generateKey}, nil
}

// Issue creates a key and a certificate for identity. A valid address is added as a subject
// alternative name, for clients such as curl that compare it with the address they dialed.
func (a *Authority) Issue(identity Identity, address netip.Addr) (KeyPair, error) {
	template := &x509.Certificate{
		Subject:     identity.buildSubject(),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if identity.Role == RoleLedger || identity.Role == RoleAgent {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{ServerName}
	}
	if address.IsValid() {
		template.IPAddresses = []net.IP{address.AsSlice()}
	}
	return createKeyPair(a.generateKey, &a.signer, template)
}

// IssueCredentials is Issue for credentials that are used in this process and never stored.
func (a *Authority) IssueCredentials(identity Identity) (*Credentials, error) {
	pair, err := a.Issue(identity, netip.Addr{})
	if err != nil {
		return nil, err
	}
	return parseCredentials(a.KeyPair.Certificate, pair)
}

// Fingerprint identifies the cluster.
func (a *Authority) Fingerprint() Fingerprint { return computeFingerprint(a.signer.Leaf) }

// createKeyPair signs template with issuer, or with the new key if issuer is nil.
func createKeyPair(generateKey keyGenerator, issuer *tls.Certificate, template *x509.Certificate) (KeyPair, error) {
	key, err := generateKey()
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate a key: %w", err)
	}
	serialNumber, err := rand.Int(rand.Reader, big.NewInt(math.MaxInt64))
	if err != nil {
		return KeyPair{}, fmt.Errorf("draw a serial number: %w", err)
	}
	template.SerialNumber = serialNumber.Add(serialNumber, big.NewInt(1))
	template.NotBefore, template.NotAfter = validFrom, validUntil
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("sign the certificate of %q: %w", template.Subject, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("encode the key of %q: %w", template.Subject, err)
	}
	return KeyPair{
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		Key:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
	}, nil
}

func readKeyPair(directory string) (pair KeyPair, err error) {
	if pair.Certificate, err = os.ReadFile(filepath.Join(directory, CertificateFile)); err != nil {
		return KeyPair{}, err
	}
	pair.Key, err = os.ReadFile(filepath.Join(directory, KeyFile))
	return pair, err
}
