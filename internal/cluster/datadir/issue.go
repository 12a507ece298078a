package datadir

import (
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/network/pki"
)

// formerAuthorityDirectory is in the directory of a new CA until its rotation is finished, and holds the key pair of its predecessor.
const formerAuthorityDirectory = "former"

// CreateUser creates directory, with an operator.yaml and the credentials of a user.
func CreateUser(directory string, authority *pki.Authority, identity pki.Identity, regionName string, membership client.Membership) error {
	return createAtomically(directory, func(staging string) error {
		writer := clusterWriter{layout: Layout{Root: staging, Cluster: Cluster{Region: regionName}}, authority: authority}
		return errors.Join(os.Mkdir(staging, directoryMode), writer.writeUser(identity, membership))
	})
}

// CreateHostCredentials creates directory, with the three files that replace those of a data directory, or that are a machine issuer.
// encodedCluster is the content of ClusterFile, of which a machine keeps a copy.
func CreateHostCredentials(directory string, authority *pki.Authority, identity pki.Identity, address netip.Addr, encodedCluster []byte) error {
	roots := authority.RootsPEM
	if identity.Role == pki.RoleAgent {
		roots = appendInitialCluster(roots, encodedCluster)
	}
	return createAtomically(directory, func(staging string) error {
		writer := clusterWriter{authority: authority}
		return errors.Join(writer.issueKeyPair(staging, identity, address), writeFile(staging, pki.CAFile, roots))
	})
}

// CreateSuccessorAuthority creates directory, with the next CA after the one in predecessorDirectory.
func CreateSuccessorAuthority(directory, predecessorDirectory string) error {
	predecessor, err := LoadAuthority(predecessorDirectory)
	if err != nil {
		return err
	}
	successor, err := predecessor.NewSuccessor()
	if err != nil {
		return err
	}
	return createAtomically(directory, func(staging string) error {
		epochFiles, err := fs.Glob(os.DirFS(predecessorDirectory), "epoch-*") // of ReserveEpoch
		err = errors.Join(err, writeKeyPair(staging, successor.KeyPair), writeFile(staging, pki.CAFile, successor.RootsPEM),
			writeKeyPair(filepath.Join(staging, formerAuthorityDirectory), predecessor.KeyPair))
		for _, name := range epochFiles {
			err = errors.Join(err, writeFile(staging, name, nil))
		}
		return err
	})
}

// RemoveFormerAuthority removes the key and the certificate of its predecessor from the directory of a CA.
func RemoveFormerAuthority(directory string) error {
	opened, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer opened.Close()
	if err := os.RemoveAll(filepath.Join(directory, formerAuthorityDirectory)); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(filepath.Join(directory, pki.CAFile)), opened.Sync())
}
