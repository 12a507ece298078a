package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"errors"
)

// proofPrefix cannot be mistaken for a certificate, which is the only other thing that a CA signs.
const proofPrefix = "lumen: the caller holds the CA key"

// CreateProof returns evidence, for a ledger node, that the holder of the CA's key makes request.
// The proof of an empty request is as secret as a node's directory.
func (a *Authority) CreateProof(request []byte) ([]byte, error) {
	return crypto.SignMessage(a.signer.PrivateKey.(crypto.Signer), rand.Reader, append([]byte(proofPrefix), request...), crypto.SHA256)
}

// CheckProof checks that one of the CAs has created proof for request.
func (r *Roots) CheckProof(request, proof []byte) error {
	for _, authority := range r.certificates {
		if authority.CheckSignature(x509.ECDSAWithSHA256, append([]byte(proofPrefix), request...), proof) == nil {
			return nil
		}
	}
	return errors.New("the caller has not shown the key of this cluster's CA")
}
