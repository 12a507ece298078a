package pki

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"slices"
)

const certificateBlock = "CERTIFICATE"

// Fingerprint identifies a cluster. It is the SHA-256, in hexadecimal, of its first CA's certificate.
type Fingerprint string

// computeFingerprint reads it from the subject of a later CA.
func computeFingerprint(authority *x509.Certificate) Fingerprint {
	sum := sha256.Sum256(authority.Raw)
	return Fingerprint(cmp.Or(authority.Subject.SerialNumber, hex.EncodeToString(sum[:])))
}

// Roots are trusted CAs of one cluster: two during a rotation, and otherwise one. They are immutable.
type Roots struct {
	fingerprint  Fingerprint
	certificates []*x509.Certificate
	names        []string
	pool         *x509.CertPool
}

// ParseRoots reads the certificates in encoded, and skips its other PEM blocks.
func ParseRoots(encoded []byte) (*Roots, error) {
	r := &Roots{pool: x509.NewCertPool()}
	for block, rest := pem.Decode(encoded); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != certificateBlock {
			continue
		}
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("parse %s: %w", CAFile, err)
		}
		fingerprint := computeFingerprint(authority)
		r.fingerprint = cmp.Or(r.fingerprint, fingerprint)
		if r.fingerprint != fingerprint {
			return nil, fmt.Errorf("%s holds CAs of the two clusters %s and %s", CAFile, r.fingerprint, fingerprint)
		}
		r.pool.AddCert(authority)
		r.certificates, r.names = append(r.certificates, authority), append(r.names, authority.Subject.CommonName)
	}
	if len(r.names) == 0 {
		return nil, fmt.Errorf("%s holds no PEM block with a certificate", CAFile)
	}
	return r, nil
}

// Names returns the names of the CAs.
func (r *Roots) Names() []string { return slices.Clone(r.names) }

// EncodePEM returns the input of ParseRoots.
func (r *Roots) EncodePEM() (encoded []byte) {
	for _, certificate := range r.certificates {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: certificate.Raw})...)
	}
	return encoded
}

// ownCertificate is a key pair that Roots have verified.
type ownCertificate struct {
	tls.Certificate
	self Peer
}

func (r *Roots) verifyKeyPair(pair KeyPair) (*ownCertificate, error) {
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	if err != nil {
		return nil, fmt.Errorf("parse %s and %s: %w", CertificateFile, KeyFile, err)
	}
	self, _, err := r.verifyEncodedChain(slices.Concat(certificate.Certificate...))
	if err != nil {
		return nil, fmt.Errorf("verify %s against %s: %w", CertificateFile, CAFile, err)
	}
	return &ownCertificate{certificate, self}, nil
}

// verifyEncodedChain takes concatenated DER, and also returns its first certificate.
func (r *Roots) verifyEncodedChain(encoded []byte) (Peer, *x509.Certificate, error) {
	chain, err := x509.ParseCertificates(encoded)
	if err != nil {
		return Peer{}, nil, err
	}
	peer, err := r.verifyChain(chain, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return Peer{}, nil, err
	}
	return peer, chain[0], nil
}
