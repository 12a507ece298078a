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
	for _, name := range names {
		host, isDeclared := hostsByHolder[pki.NewAgentIdentity(strings.ToLower(name), 0).FormatHolder()]
		if isDeclared {
			err = errors.Join(err, w.writeMachine(outputDirectory, files, host))
		} else {
			err = errors.Join(err, fmt.Errorf("the active plan does not declare machine %q", name))
		}
	}
	return errors.Join(err, unix.Syncfs(int(output.Fd())))
}

func (w MachineWriter) decodeActivePlan() (files *PlanFiles, err error) {
	if w.Files.AppliedPlan != nil {
		files, err = DecodeBundle(w.Files.AppliedPlan)
	} else if w.Files.Plan != nil {
		files, err = DecodePlanFiles(w.Files.Plan, w.Files.Launches)
	}
	return files, err
}

func (w MachineWriter) writeMachine(outputDirectory string, files *PlanFiles, host client.Host) error {
	identity, err := pki.ParseHolder(host.Holder)
	identity.ID = host.ID
	path, staging := filepath.Join(outputDirectory, identity.Name), &Directory{Path: filepath.Join(outputDirectory, stagingEntry)}
	pair, issueErr := w.Authority.Issue(identity, host.Endpoint.Addr())
	if err := errors.Join(err, issueErr, CheckAbsent(path), os.RemoveAll(staging.Path)); err != nil {
		return err
	}
	defer os.RemoveAll(staging.Path)
	err = errors.Join(writeKeyPair(staging.Path, pair), writeFile(staging.Path, pki.CAFile, appendInitialCluster(w.Authority.RootsPEM, w.Files.Cluster)),
		writeFile(staging.Path, ClusterFile, w.Files.Cluster), writeFile(staging.Path, RevocationsFile, w.Files.Revocations), w.writeChangedMembership(staging))
	if err == nil && files != nil {
		err = staging.writeMachinePlan(files, region.MachineID(host.ID), identity.Name)
	}
	if err != nil {
		return err
	}
	return os.Rename(staging.Path, path)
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
