package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/network/pki"
)

// NodeWriter writes the directories of ledger nodes that lumen init did not create.
type NodeWriter struct {
	cluster   Cluster
	files     client.NodeFiles
	authority *pki.Authority
	signer    *pki.Authority // of the nodes' certificates
}

// LoadAuthority is LoadSigner for a command that needs the CA itself.
func LoadAuthority(directory string) (*pki.Authority, error) {
	authority, err := LoadSigner(directory)
	if err == nil && authority.IsMachineIssuer() {
		return nil, fmt.Errorf("%s is a machine issuer, which only provisions machines; --ca must name the CA", directory)
	}
	return authority, err
}

// LoadSigner is pki.LoadAuthority for the value of a --ca flag.
func LoadSigner(directory string) (*pki.Authority, error) {
	authority, err := pki.LoadAuthority(directory)
	if err != nil {
		return nil, fmt.Errorf("%w; --ca must name the directory ca that lumen init wrote, or its successor", err)
	}
	return authority, nil
}

// CreateAuthorityProof returns what a ledger node requires before it hands out the input of NewNodeWriter.
func CreateAuthorityProof(authorityDirectory string) ([]byte, error) {
	authority, err := LoadAuthority(authorityDirectory)
	if err != nil {
		return nil, err
	}
	return authority.CreateProof(nil)
}

// NewNodeWriter fails unless authorityDirectory holds the CA of the cluster that files describe.
func NewNodeWriter(authorityDirectory string, files client.NodeFiles) (*NodeWriter, error) {
	authority, err := LoadAuthority(authorityDirectory)
	if err != nil {
		return nil, err
	}
	w := &NodeWriter{files: files, authority: authority, signer: authority}
	if err := decodeVersionedJSON(files.Cluster, &w.cluster, &w.cluster.Version); err != nil {
		return nil, fmt.Errorf("%s: %w", ClusterFile, err)
	}
	if authority.Fingerprint() != w.cluster.Fingerprint {
		return nil, fmt.Errorf("%s is the CA of cluster %s, expected %s", authorityDirectory, authority.Fingerprint(), w.cluster.Fingerprint)
	}
	return w, nil
}

// Authority returns the cluster's CA.
func (w *NodeWriter) Authority() *pki.Authority { return w.authority }

// UseFormerAuthority lets the predecessor in authorityDirectory, if any, sign the nodes' certificates. Call it during a rotation:
// a host that has been off since its beginning learns of the new CA only from a node that it can verify.
func (w *NodeWriter) UseFormerAuthority(authorityDirectory string) error {
	former, err := pki.LoadAuthority(filepath.Join(authorityDirectory, formerAuthorityDirectory))
	if err == nil {
		w.signer = former
	} else if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("load the former CA in %s: %w", authorityDirectory, err)
	}
	return nil
}

// IsDirectoryOf reports whether directory holds the credentials of member.
func (w *NodeWriter) IsDirectoryOf(directory string, member client.Member) bool {
	opened, err := Open(directory)
	return err == nil && opened.Config.Fingerprint == w.cluster.Fingerprint && opened.Config.Identity == buildIdentity(member)
}

func buildIdentity(member client.Member) pki.Identity {
	return pki.NewLedgerIdentity(member.Name, region.NodeID(member.ID))
}

// WriteLearner creates directory for a member that has no log yet.
func (w *NodeWriter) WriteLearner(directory string, member client.Member, membership client.Membership) error {
	return createAtomically(directory, func(staging string) error { return w.writeNode(staging, member, membership) })
}

// WriteRecoveredCluster creates outputDirectory, with a directory NAME for each of nodes. They form
// a new cluster whose log begins with snapshot, at the base index of their IDs' epoch. It replaces former.
func (w *NodeWriter) WriteRecoveredCluster(
	outputDirectory string, nodes []Node, snapshot []byte, revocations []pki.Revocation, former client.Membership,
) (client.Membership, error) {
	encodedFormer, err := encodeMembership(former)
	if err != nil {
		return client.Membership{}, err
	}
	if w.files.Revocations, err = EncodeRevocations(0, revocations); err != nil {
		return client.Membership{}, err
	}
	recovered := Cluster{Nodes: nodes}
	for _, witness := range w.cluster.Witnesses {
		witness.Incarnation = 0 // unknown until the first leader has asked
		recovered.Witnesses = append(recovered.Witnesses, witness)
	}
	initial, membership := recovered.buildInitialState(), recovered.GetInitialMembership()
	initial.Index, initial.Data = nodes[0].ID.Epoch().GetBaseIndex(), snapshot
	return membership, createAtomically(outputDirectory, func(staging string) error {
		if err := os.Mkdir(staging, directoryMode); err != nil {
			return err
		}
		for _, member := range membership.Members {
			directory := filepath.Join(staging, member.Name)
			if err := errors.Join(w.writeNode(directory, member, membership), writeFile(directory, formerMembersFile, encodedFormer)); err != nil {
				return err
			}
			if err := consensus.Initialize(filepath.Join(directory, RaftDirectory), region.NodeID(member.ID), initial); err != nil {
				return err
			}
		}
		return nil
	})
}

func (w *NodeWriter) writeNode(directory string, member client.Member, membership client.Membership) error {
	pair, err := w.signer.Issue(buildIdentity(member), member.RaftEndpoint.Addr())
	if err != nil {
		return err
	}
	if err := writeKeyPair(directory, pair); err != nil {
		return err
	}
	return errors.Join(
		writeFile(directory, pki.CAFile, w.authority.RootsPEM), writeFile(directory, ClusterFile, w.files.Cluster),
		writeFile(directory, PlanFile, w.files.Plan), writeFile(directory, LaunchFile, w.files.Launches),
		writeFile(directory, RevocationsFile, w.files.Revocations), (&Directory{Path: directory}).WriteMembership(membership))
}

// CheckAbsent fails if path exists.
func CheckAbsent(path string) error {
	_, err := os.Lstat(path)
	if err == nil {
		return fmt.Errorf("%s: %w; no data directory is ever overwritten, so choose another --output", path, fs.ErrExist)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// createAtomically lets create make a directory at a staging path, then syncs it and renames it to path.
func createAtomically(path string, create func(staging string) error) error {
	path = filepath.Clean(path)
	parent, err := lockDirectory(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer parent.Close()
	// Under the lock, an existing staging directory is that of a killed run.
	staging := filepath.Join(parent.Name(), stagingEntry)
	if err := errors.Join(CheckAbsent(path), os.RemoveAll(staging)); err != nil {
		return err
	}
	defer os.RemoveAll(staging)
	if err := create(staging); err != nil {
		return err
	}
	if err := unix.Syncfs(int(parent.Fd())); err != nil {
		return fmt.Errorf("sync %s: %w", staging, err)
	}
	return errors.Join(os.Rename(staging, path), parent.Sync())
}

// ReserveEpoch returns an epoch above lostEpoch and above each that the CA directory has reserved
// before, so that two recoveries never share node IDs, even if they know nothing of each other.
func ReserveEpoch(authorityDirectory string, lostEpoch region.Epoch) (region.Epoch, error) {
	directory, err := lockDirectory(authorityDirectory)
	if err != nil {
		return 0, err
	}
	defer directory.Close()
	formatName := func(epoch region.Epoch) string { return fmt.Sprintf("epoch-%d", epoch) }
	next := lostEpoch + 1
	for epoch := next; epoch <= region.MaxEpoch; epoch++ {
		if CheckAbsent(filepath.Join(authorityDirectory, formatName(epoch))) != nil {
			next = epoch + 1
		}
	}
	if next > region.MaxEpoch {
		return 0, fmt.Errorf("the cluster has used all %d recoveries; create a new one with lumen init", region.MaxEpoch)
	}
	return next, errors.Join(writeFile(authorityDirectory, formatName(next), nil), directory.Sync())
}
