package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
)

// proofMessage cannot be mistaken for a certificate, which is the only other thing that a CA signs.
const proofMessage = "lumen: the caller holds the CA key"

// CreateProof returns evidence of the CA's key, for a ledger node. It is as secret as a node's directory.
func (a *Authority) CreateProof() ([]byte, error) {
	return crypto.SignMessage(a.signer.PrivateKey.(crypto.Signer), rand.Reader, []byte(proofMessage), crypto.SHA256)
}

// CheckProof checks that proof is from the CA that has verified the peer of a connection.
func CheckProof(state *tls.ConnectionState, proof []byte) error {
	chain := state.VerifiedChains[0]
	if chain[len(chain)-1].CheckSignature(x509.ECDSAWithSHA256, []byte(proofMessage), proof) != nil {
		return errors.New("the caller has not shown the key of this cluster's CA")
	}
	return nil
}
