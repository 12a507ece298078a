package pki

import (
	"cmp"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"slices"
)

// Statement is content that a host has signed, so that it can pass through hosts which its reader does not trust.
type Statement struct {
	Content     []byte `json:"content"`
	Certificate []byte `json:"certificate"` // DER, followed by that of its machine issuer
	Signature   []byte `json:"signature"`
}

// buildSignedBytes cannot be mistaken for the input of a TLS 1.3 signature, which begins with 64 spaces.
func buildSignedBytes(purpose string, content []byte) []byte {
	return append([]byte("lumen statement: "+purpose+"\x00"), content...)
}

// SignStatement returns a statement that is valid only for purpose.
func (c *Credentials) SignStatement(purpose string, content []byte) (Statement, error) {
	own := c.certificate.Load()
	signature, err := crypto.SignMessage(own.PrivateKey.(crypto.Signer), rand.Reader, buildSignedBytes(purpose, content), crypto.SHA256)
	return Statement{Content: content, Certificate: slices.Concat(own.Certificate.Certificate...), Signature: signature}, err
}

// VerifyStatement checks the signer as a handshake would: it is of this cluster, is not revoked and passes check.
func (c *Credentials) VerifyStatement(purpose string, statement Statement, check PeerCheck) error {
	signer, certificate, err := c.Roots().verifyEncodedChain(statement.Certificate)
	if err == nil {
		err = cmp.Or(c.CheckRevocation(signer), check(signer.Identity),
			certificate.CheckSignature(x509.ECDSAWithSHA256, buildSignedBytes(purpose, statement.Content), statement.Signature))
	}
	if err != nil {
		return fmt.Errorf("verify the signer of the %s: %w", purpose, err)
	}
	return nil
}
