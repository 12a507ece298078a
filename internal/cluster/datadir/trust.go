package datadir

import (
	"encoding/json"
	"errors"
	"io/fs"
	"slices"

	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/pki"
)

// RevocationsFile is absent from the directories of lumen init until the first revocation or rotation.
const RevocationsFile = "revocations.json"

type revocationsDocument struct {
	documentHeader
	pki.Trust
}

// ReadRevocations returns the stored trust. Its CAs are those of the credentials.
func (d *Directory) ReadRevocations() (pki.Trust, error) {
	var original, copied revocationsDocument
	err := d.readDocument(RevocationsFile, &original, &original.documentHeader)
	switch {
	case err == nil:
		return original.Trust, nil
	case !errors.Is(err, diskformat.ErrVersion) && d.readDocument(RevocationsFile+CopySuffix, &copied, &copied.documentHeader) == nil:
		return copied.Trust, nil
	case errors.Is(err, fs.ErrNotExist):
		return pki.Trust{}, nil
	default:
		return pki.Trust{}, err
	}
}

// ApplyTrust changes the credentials and syncs the change. The revocations take effect even if it
// fails. The index is written last, so that an interrupted call is repeated.
func (d *Directory) ApplyTrust(trust pki.Trust) error {
	d.Credentials.Revoke(trust.Revocations...)
	if err := d.ApplyRoots(trust.RootsPEM); err != nil {
		return err
	}
	encoded, err := EncodeRevocations(trust.Index, d.Credentials.ListRevocations())
	if err != nil {
		return err
	}
	return d.replaceFileAndCopy(RevocationsFile, encoded)
}

// ApplyRoots syncs and uses the CAs in rootsPEM, unless that is empty or they are in use.
func (d *Directory) ApplyRoots(rootsPEM string) error {
	if rootsPEM == "" {
		return nil
	}
	roots, err := pki.ParseRoots([]byte(rootsPEM))
	if err != nil {
		return err
	}
	return d.Credentials.ReplaceRoots(roots, func() error { return d.writeRoots([]byte(rootsPEM)) })
}

// EncodeRevocations returns the content of RevocationsFile. With index 0, its host adopts whatever trust the ledger holds.
func EncodeRevocations(index region.LedgerIndex, revocations []pki.Revocation) ([]byte, error) {
	encoded, err := json.Marshal(revocationsDocument{placeholderHeader, pki.Trust{Index: index, Revocations: revocations}})
	return insertChecksum(encoded), err
}

func (d *Directory) writeRoots(rootsPEM []byte) error {
	encodedCluster, err := d.Config.encode()
	if err != nil {
		return err
	}
	return d.replaceFile(pki.CAFile, appendInitialCluster(rootsPEM, encodedCluster))
}

// ReplaceKeyPair checks and syncs a new certificate of this host, and starts to use it.
func (d *Directory) ReplaceKeyPair(pair pki.KeyPair) error {
	return d.Credentials.ReplaceKeyPair(pair, func() error {
		// The first rename switches both, so that no power cut leaves a key beside the wrong certificate.
		if err := d.replaceFile(pki.KeyFile, slices.Concat(pair.Certificate, pair.Key)); err != nil {
			return err
		}
		return d.replaceFile(pki.CertificateFile, pair.Certificate)
	})
}
