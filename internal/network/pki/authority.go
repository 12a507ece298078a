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
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/big"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

// The files of a credentials directory. A CA's directory has a CAFile only during a rotation.
const (
	CAFile          = "ca.pem"
	CertificateFile = "certificate.pem"
	KeyFile         = "key.pem"
)

// ServerName is the DNS name in the certificate of every ledger node and agent. It is never
// resolved: it lets a standard verifier run.
const ServerName = "cluster.lumen"

// Lumen verifies at the fixed verificationTime. The validity period is wide, so that tools which do
// read the wall clock also accept the certificates.
var (
	validFrom        = time.Date(1960, time.January, 1, 0, 0, 0, 0, time.UTC)
	validUntil       = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
	verificationTime = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)
)

// A serial number is the issue index, followed by randomSerialBits.
const randomSerialBits = 64

// KeyPair is a certificate and its private key, both in PEM.
type KeyPair struct {
	Certificate, Key []byte
}

// Authority is a cluster's certificate authority, or one of its machine issuers. It is safe for concurrent use.
type Authority struct {
	// KeyPair is its certificate and the signing key.
	KeyPair KeyPair
	// RootsPEM is the CAFile for what it issues: the CA's certificate, and during a rotation its predecessor's.
	RootsPEM    []byte
	signer      tls.Certificate
	generateKey keyGenerator
	issueIndex  region.LedgerIndex
}

type keyGenerator func() (crypto.Signer, error)

// generateP256Key creates a key that every TLS client accepts, and whose handshake costs no more
// than Ed25519's (journal/tls-handshake.md).
func generateP256Key() (crypto.Signer, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

// FirstAuthorityName is the name of the CA that precedes every rotation.
const FirstAuthorityName = "Lumen CA"

// NewAuthority creates the CA of a new cluster.
func NewAuthority(regionName string) (*Authority, error) {
	return newAuthority(pkix.Name{CommonName: FirstAuthorityName, Organization: []string{regionName}}, generateP256Key)
}

// NewSuccessor creates the next CA of the same cluster. Its RootsPEM includes a.
func (a *Authority) NewSuccessor() (*Authority, error) {
	successor, err := newAuthority(pkix.Name{
		CommonName: "Lumen CA " + rand.Text()[:8], Organization: a.signer.Leaf.Subject.Organization, SerialNumber: string(a.Fingerprint()),
	}, a.generateKey)
	if err == nil {
		successor.RootsPEM = slices.Concat(a.KeyPair.Certificate, successor.KeyPair.Certificate)
	}
	return successor, err
}

func newSignerTemplate(subject pkix.Name) *x509.Certificate {
	return &x509.Certificate{Subject: subject, KeyUsage: x509.KeyUsageCertSign, BasicConstraintsValid: true, IsCA: true, MaxPathLenZero: true}
}

func newAuthority(subject pkix.Name, generateKey keyGenerator) (*Authority, error) {
	pair, err := createKeyPair(generateKey, nil, 0, newSignerTemplate(subject))
	if err != nil {
		return nil, err
	}
	return parseAuthority(pair, generateKey)
}

// LoadAuthority reads a CA or a machine issuer from the CertificateFile and KeyFile of directory.
func LoadAuthority(directory string) (*Authority, error) {
	pair, err := readKeyPair(directory)
	if err != nil {
		return nil, err
	}
	authority, err := parseAuthority(pair, generateP256Key)
	if err != nil {
		return nil, err
	}
	if rootsPEM, err := os.ReadFile(filepath.Join(directory, CAFile)); err == nil {
		authority.RootsPEM = rootsPEM
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return authority, nil
}

func parseAuthority(pair KeyPair, generateKey keyGenerator) (*Authority, error) {
	signer, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	if err != nil {
		return nil, fmt.Errorf("parse the CA's key pair: %w", err)
	}
	if !signer.Leaf.IsCA {
		return nil, fmt.Errorf("the certificate of %q is not that of a CA", signer.Leaf.Subject.CommonName)
	}
	return &Authority{KeyPair: pair, RootsPEM: pair.Certificate, signer: signer, generateKey: generateKey}, nil
}

// WithIssueIndex returns a copy whose certificates have issueIndex instead of 0.
func (a *Authority) WithIssueIndex(issueIndex region.LedgerIndex) *Authority {
	copied := *a
	copied.issueIndex = issueIndex
	return &copied
}

// IsMachineIssuer reports whether hosts accept only the certificates of agents from a.
func (a *Authority) IsMachineIssuer() bool { return isMachineIssuer(a.signer.Leaf) }

// IsSuccessor reports whether a is from NewSuccessor.
func (a *Authority) IsSuccessor() bool { return a.signer.Leaf.Subject.SerialNumber != "" }

// Name returns the Peer.Authority of its certificates.
func (a *Authority) Name() string { return a.signer.Leaf.Subject.CommonName }

// Issue creates a key and a certificate for identity. A valid address is added as a subject
// alternative name, for clients such as curl that compare it with the address they dialed.
func (a *Authority) Issue(identity Identity, address netip.Addr) (KeyPair, error) {
	template := &x509.Certificate{
		Subject:     identity.buildSubject(),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if identity.Role == RoleIssuer {
		template = newSignerTemplate(template.Subject)
	}
	if identity.Role == RoleLedger || identity.Role == RoleAgent {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{ServerName}
	}
	if address.IsValid() {
		template.IPAddresses = []net.IP{address.AsSlice()}
	}
	pair, err := createKeyPair(a.generateKey, &a.signer, a.issueIndex, template)
	if a.IsMachineIssuer() {
		pair.Certificate = append(pair.Certificate, a.KeyPair.Certificate...)
	}
	return pair, err
}

// IssueCredentials is Issue for credentials that are used in this process and never stored.
func (a *Authority) IssueCredentials(identity Identity) (*Credentials, error) {
	pair, err := a.Issue(identity, netip.Addr{})
	if err != nil {
		return nil, err
	}
	return parseCredentials(a.RootsPEM, pair)
}

// Fingerprint identifies the cluster of a CA.
func (a *Authority) Fingerprint() Fingerprint { return computeFingerprint(a.signer.Leaf) }

// createKeyPair signs template with issuer, or with the new key if issuer is nil.
func createKeyPair(generateKey keyGenerator, issuer *tls.Certificate, issueIndex region.LedgerIndex, template *x509.Certificate) (KeyPair, error) {
	key, err := generateKey()
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate a key: %w", err)
	}
	serialNumber, err := rand.Int(rand.Reader, big.NewInt(math.MaxInt64))
	if err != nil {
		return KeyPair{}, fmt.Errorf("draw a serial number: %w", err)
	}
	template.SerialNumber = new(big.Int).SetUint64(uint64(issueIndex))
	template.SerialNumber.Lsh(template.SerialNumber, randomSerialBits).Add(template.SerialNumber, serialNumber.Add(serialNumber, big.NewInt(1)))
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
		Certificate: pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: certificate}),
		Key:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
	}, nil
}

// readKeyPair prefers a certificate at the start of KeyFile. A rotation writes one there, because no rename replaces two files.
func readKeyPair(directory string) (pair KeyPair, err error) {
	if pair.Key, err = os.ReadFile(filepath.Join(directory, KeyFile)); err != nil {
		return KeyPair{}, err
	}
	if block, rest := pem.Decode(pair.Key); block != nil && block.Type == certificateBlock {
		return KeyPair{pem.EncodeToMemory(block), rest}, nil
	}
	pair.Certificate, err = os.ReadFile(filepath.Join(directory, CertificateFile))
	return pair, err
}
