package datadir

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// The entries of an output directory.
const (
	authorityEntry      = "ca"
	nodesEntry          = "nodes"
	machinesEntry       = "machines"
	operatorEntry       = "operator"
	operatorConfigEntry = "operator.yaml"
	stagingEntry        = ".lumen-init"
)

// clusterEntries is in the order of publication: the last one marks a complete cluster.
var clusterEntries = []string{authorityEntry, nodesEntry, machinesEntry, operatorEntry, operatorConfigEntry}

// Layout locates the parts of a created cluster.
type Layout struct {
	Root    string
	Cluster Cluster
}

// GetAuthorityDirectory returns the directory that holds the only copy of the CA's key.
func (l Layout) GetAuthorityDirectory() string { return filepath.Join(l.Root, authorityEntry) }

// GetNodeDirectory returns the data directory of a ledger node.
func (l Layout) GetNodeDirectory(name string) string { return filepath.Join(l.Root, nodesEntry, name) }

// GetMachineDirectory returns the data directory of a machine's agent.
func (l Layout) GetMachineDirectory(name string) string {
	return filepath.Join(l.Root, machinesEntry, name)
}

// GetOperatorDirectory returns the directory of the operator's credentials.
func (l Layout) GetOperatorDirectory() string { return filepath.Join(l.Root, operatorEntry) }

// GetOperatorConfigPath returns the file that operator commands take as --config.
func (l Layout) GetOperatorConfigPath() string { return filepath.Join(l.Root, operatorConfigEntry) }

// Create writes and syncs a new cluster under outputDirectory, Raft stores included. The directory
// may be absent or hold unrelated files, but no part of a cluster. A failure leaves none behind.
func Create(outputDirectory string, declared *manifest.Manifest, compiled *plan.Plan) (Layout, error) {
	return CreateContext(context.Background(), outputDirectory, declared, compiled)
}

// CreateContext is Create with cancellation.
func CreateContext(ctx context.Context, outputDirectory string, declared *manifest.Manifest, compiled *plan.Plan) (Layout, error) {
	writer, err := newClusterWriter(filepath.Join(outputDirectory, stagingEntry), declared, compiled)
	if err == nil {
		err = stageAndPublish(outputDirectory, func() error { return writer.writeCluster(ctx) })
	}
	if err != nil {
		return Layout{}, fmt.Errorf("create a cluster in %s: %w", outputDirectory, err)
	}
	return Layout{Root: outputDirectory, Cluster: writer.layout.Cluster}, nil
}

// stageAndPublish calls writeStaged to fill the staging directory, then moves its entries up.
func stageAndPublish(outputDirectory string, writeStaged func() error) error {
	output, err := lockDirectory(outputDirectory)
	if err != nil {
		return err
	}
	defer output.Close()
	for _, entry := range clusterEntries {
		if _, err := os.Lstat(filepath.Join(outputDirectory, entry)); err == nil {
			return fmt.Errorf("%s: %w; lumen init never overwrites a cluster, so choose another output directory", entry, fs.ErrExist)
		}
	}
	// Under the lock, an existing staging directory is that of a killed run.
	staging := filepath.Join(outputDirectory, stagingEntry)
	if err := errors.Join(os.RemoveAll(staging), os.Mkdir(staging, directoryMode)); err != nil {
		return err
	}
	defer os.RemoveAll(staging)
	if err := writeStaged(); err != nil {
		return err
	}
	// One syncfs replaces four fsync calls a machine (journal/data-directories.md).
	if err := unix.Syncfs(int(output.Fd())); err != nil {
		return fmt.Errorf("sync the file system: %w", err)
	}
	if err := moveEntries(staging, outputDirectory); err != nil {
		return err
	}
	return output.Sync()
}

func moveEntries(source, destination string) error {
	for i, entry := range clusterEntries {
		if err := os.Rename(filepath.Join(source, entry), filepath.Join(destination, entry)); err != nil {
			for _, moved := range clusterEntries[:i] {
				err = errors.Join(err, os.RemoveAll(filepath.Join(destination, moved)))
			}
			return err
		}
	}
	return nil
}

// lockDirectory creates path if it is absent, and locks it until the result is closed.
func lockDirectory(path string) (*os.File, error) {
	if err := os.MkdirAll(path, directoryMode); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		directory.Close()
		return nil, fmt.Errorf("lock %s against another lumen init, member add or recover: %w", path, err)
	}
	return directory, nil
}
