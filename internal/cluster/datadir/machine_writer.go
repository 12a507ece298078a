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

// WriteMachines creates the directory NAME under outputDirectory for each of names, which the active plan
// must declare. It overwrites none.
func (w *NodeWriter) WriteMachines(outputDirectory string, names []string, membership client.Membership) error {
	files, err := w.decodeActivePlan()
	if err != nil {
		return err
	}
	idsByName := map[string]region.MachineID{}
	for id, machine := range files.Plan.Machines {
		if !machine.IsRemoved {
			idsByName[strings.ToLower(machine.Name)] = region.MachineID(id)
		}
	}
	output, err := lockDirectory(outputDirectory)
	if err != nil {
		return err
	}
	defer output.Close()
	staging := filepath.Join(outputDirectory, stagingEntry)
	defer os.RemoveAll(staging)
	for _, name := range names {
		id, isDeclared := idsByName[strings.ToLower(name)]
		if !isDeclared {
			return fmt.Errorf("plan version %d does not declare machine %q", files.Plan.Revision.Version(), name)
		}
		directory := filepath.Join(outputDirectory, files.Plan.Machines[id].Name)
		if err := errors.Join(CheckAbsent(directory), os.RemoveAll(staging), w.writeMachine(staging, files, id, membership),
			writeFile(staging, RevocationsFile, w.files.Revocations)); err != nil {
			return err
		}
		if err := os.Rename(staging, directory); err != nil {
			return err
		}
	}
	return unix.Syncfs(int(output.Fd()))
}

func (w *NodeWriter) decodeActivePlan() (*PlanFiles, error) {
	if w.files.AppliedPlan == nil {
		return DecodePlanFiles(w.files.Plan, w.files.Launches)
	}
	return DecodeBundle(w.files.AppliedPlan)
}

func (w *NodeWriter) writeMachine(directory string, files *PlanFiles, id region.MachineID, membership client.Membership) error {
	machine := &files.Plan.Machines[id]
	pair, issueErr := w.authority.Issue(pki.NewAgentIdentity(machine.Name, id), machine.Address)
	bundle, bundleErr := files.BuildMachineBundle(id)
	if err := errors.Join(issueErr, bundleErr); err != nil {
		return err
	}
	if err := writeKeyPair(directory, pair); err != nil {
		return err
	}
	created := &Directory{Path: directory}
	return errors.Join(
		writeFile(directory, pki.CAFile, appendInitialCluster(w.authority.RootsPEM, w.files.Cluster)), writeFile(directory, ClusterFile, w.files.Cluster),
		created.WriteActivePlan(bundle), created.WriteMembership(membership))
}
