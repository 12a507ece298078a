package pki

import (
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"

	"lumen.example/lumen.git/internal/base/region"
)

func isMachineIssuer(certificate *x509.Certificate) bool {
	identity, err := parseIdentity(certificate)
	return err == nil && identity.Role == RoleIssuer
}

// hasMachineIssuer is false for the chain of a client such as curl, which may append the CA.
func hasMachineIssuer(chain []*x509.Certificate) bool {
	return len(chain) > 1 && isMachineIssuer(chain[1])
}

// verifyChain accepts a certificate from one of the CAs, or an agent's that is followed by its machine issuer's.
// It verifies each link separately, because a CA has a path length of 0. Every verifier that does not check
// roles therefore refuses what an issuer signs (journal/machine-issuers.md).
func (r *Roots) verifyChain(chain []*x509.Certificate, usage x509.ExtKeyUsage) (Peer, error) {
	if len(chain) == 0 {
		return Peer{}, errors.New("no certificate was presented")
	}
	links := chain[:1]
	if hasMachineIssuer(chain) {
		links = []*x509.Certificate{chain[1], chain[0]}
	}
	signers := r.pool
	for _, certificate := range links {
		options := x509.VerifyOptions{Roots: signers, CurrentTime: verificationTime, KeyUsages: []x509.ExtKeyUsage{usage}}
		if _, err := certificate.Verify(options); err != nil {
			return Peer{}, fmt.Errorf("failed to verify certificate: %w", err)
		}
		signers = x509.NewCertPool()
		signers.AddCert(certificate)
	}
	return parseChain(chain)
}

// parseChain takes a chain whose signatures are verified.
func parseChain(chain []*x509.Certificate) (Peer, error) {
	peer, err := parsePeer(chain[0])
	if err != nil || !hasMachineIssuer(chain) {
		return peer, err
	}
	issuer, err := parsePeer(chain[1])
	if peer.Role != RoleAgent {
		return Peer{}, fmt.Errorf("the certificate of %s is from %s, which may sign only those of agents", peer.Identity, issuer.FormatHolder())
	}
	peer.Issuer, peer.Authority = &issuer, issuer.Authority
	return peer, err
}

func parsePeer(certificate *x509.Certificate) (Peer, error) {
	identity, err := parseIdentity(certificate)
	issueIndex := new(big.Int).Rsh(certificate.SerialNumber, randomSerialBits).Uint64()
	return Peer{Identity: identity, IssueIndex: region.LedgerIndex(issueIndex), Authority: certificate.Issuer.CommonName}, err
}
