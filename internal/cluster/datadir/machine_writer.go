package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/pki"
)

// MachineWriter writes the directories of machines that lumen init did not create.
type MachineWriter struct {
	Authority *pki.Authority
	// Files may lack the plan. The agent then fetches that at its first start.
	Files      client.NodeFiles
	Membership client.Membership
	Hosts      []client.Host
}

// WriteMachines creates the directory NAME under outputDirectory for each of names, which the active plan
// must declare. It overwrites none, and one that fails does not affect the others.
func (w MachineWriter) WriteMachines(outputDirectory string, names []string) error {
	files, err := w.decodeActivePlan()
	if err != nil {
		return err
	}
	hostsByHolder := map[string]client.Host{}
	for _, host := range w.Hosts {
		hostsByHolder[strings.ToLower(host.Holder)] = host
	}
	output, err := lockDirectory(outputDirectory)
	if err != nil {
		return err
	}
	defer output.Close()
	// Under the lock, an existing staging directory is that of a killed run.
	staging := filepath.Join(outputDirectory, stagingEntry)
	if err := errors.Join(os.RemoveAll(staging), os.Mkdir(staging, directoryMode)); err != nil {
		return err
	}
	defer os.RemoveAll(staging)
	for _, name := range names {
		host, isDeclared := hostsByHolder[pki.NewAgentIdentity(strings.ToLower(name), 0).FormatHolder()]
		if isDeclared {
			err = errors.Join(err, w.stageMachine(outputDirectory, files, host))
		} else {
			err = errors.Join(err, fmt.Errorf("the active plan does not declare machine %q", name))
		}
	}
	return errors.Join(err, publishMachines(staging, output))
}

// publishMachines syncs before it renames, so that a power cut leaves each directory complete or absent.
func publishMachines(staging string, output *os.File) error {
	if err := unix.Syncfs(int(output.Fd())); err != nil {
		return fmt.Errorf("sync %s: %w", staging, err)
	}
	entries, err := os.ReadDir(staging)
	for _, entry := range entries {
		err = errors.Join(err, os.Rename(filepath.Join(staging, entry.Name()), filepath.Join(output.Name(), entry.Name())))
	}
	return errors.Join(err, output.Sync())
}

func (w MachineWriter) decodeActivePlan() (files *PlanFiles, err error) {
	if w.Files.AppliedPlan != nil {
		files, err = DecodeBundle(w.Files.AppliedPlan)
	} else if w.Files.Plan != nil {
		files, err = DecodePlanFiles(w.Files.Plan, w.Files.Launches)
	}
	return files, err
}

func (w MachineWriter) stageMachine(outputDirectory string, files *PlanFiles, host client.Host) error {
	identity, err := pki.ParseHolder(host.Holder)
	identity.ID = host.ID
	path, staging := filepath.Join(outputDirectory, identity.Name), &Directory{Path: filepath.Join(outputDirectory, stagingEntry, identity.Name)}
	pair, issueErr := w.Authority.Issue(identity, host.Endpoint.Addr())
	if err := errors.Join(err, issueErr, CheckAbsent(path), os.RemoveAll(staging.Path)); err != nil {
		return err
	}
	err = errors.Join(writeKeyPair(staging.Path, pair), writeFile(staging.Path, pki.CAFile, appendInitialCluster(w.Authority.RootsPEM, w.Files.Cluster)),
		writeFile(staging.Path, ClusterFile, w.Files.Cluster), writeFile(staging.Path, RevocationsFile, w.Files.Revocations), w.writeChangedMembership(staging))
	if err == nil && files != nil {
		err = staging.writeMachinePlan(files, region.MachineID(host.ID), identity.Name)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(staging.Path))
	}
	return nil
}

// writeChangedMembership omits the membership of lumen init, which no leader announces and so could not repair.
func (w MachineWriter) writeChangedMembership(directory *Directory) error {
	var cluster Cluster
	if err := decodeVersionedJSON(w.Files.Cluster, &cluster, &cluster.Version); err != nil {
		return fmt.Errorf("%s: %w", ClusterFile, err)
	}
	if len(cluster.Nodes) > 0 && !w.Membership.IsNewerThan(cluster.GetInitialMembership()) {
		return nil
	}
	return directory.WriteMembership(w.Membership)
}

func (d *Directory) writeMachinePlan(files *PlanFiles, id region.MachineID, name string) error {
	if !files.Plan.HasMachine(id, name) {
		return fmt.Errorf("plan version %d does not declare machine %q", files.Plan.Revision.Version(), name)
	}
	bundle, err := files.BuildMachineBundle(id)
	if err != nil {
		return err
	}
	return d.WriteActivePlan(bundle)
}
