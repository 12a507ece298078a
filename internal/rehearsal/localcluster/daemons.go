package localcluster

import (
	"cmp"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/cluster/datadir"
)

// Daemons runs the production commands that take a data directory, such as lumen server and lumen agent.
type Daemons struct {
	// Program is the executable, which may be on the PATH, and any arguments before the subcommand.
	Program []string
	// WorkingDirectory is where relative data directories are. It is optional.
	WorkingDirectory string
	// SharedLogPath, if set, replaces the log of each data directory.
	SharedLogPath string
	// Processes holds the latest process of each data directory.
	Processes map[string]*Process

	agentDirectories []string
}

// Start runs the program with subcommand, dataDirectory and flags. The directory's previous process must have been reaped.
func (d *Daemons) Start(subcommand, dataDirectory string, flags ...string) error {
	executable, err := exec.LookPath(d.Program[0])
	if err != nil {
		return err
	}
	started, err := Command{
		Executable: executable, Arguments: slices.Concat(d.Program, []string{subcommand, dataDirectory}, flags),
		WorkingDirectory: d.WorkingDirectory, LogPath: d.GetLogPath(dataDirectory),
	}.Start()
	if err != nil {
		return fmt.Errorf("start %s %s: %w", subcommand, dataDirectory, err)
	}
	if d.Processes == nil {
		d.Processes = map[string]*Process{}
	}
	d.Processes[dataDirectory] = &started
	if subcommand == "agent" {
		d.agentDirectories = append(d.agentDirectories, filepath.Join(d.WorkingDirectory, dataDirectory))
	}
	return nil
}

// GetLogPath returns a path outside dataDirectory, so that the log does not count toward its size.
func (d *Daemons) GetLogPath(dataDirectory string) string {
	return cmp.Or(d.SharedLogPath, filepath.Join(d.WorkingDirectory, dataDirectory)+".log")
}

// Kill returns once dataDirectory has no process. The instances of an agent keep running.
func (d *Daemons) Kill(dataDirectory string) {
	if process := d.Processes[dataDirectory]; process != nil {
		process.Stop(syscall.SIGKILL)
	}
}

// KillAll calls Kill for every data directory.
func (d *Daemons) KillAll() {
	for dataDirectory := range d.Processes {
		d.Kill(dataDirectory)
	}
}

// Close kills every process, and everything that the agents have started.
func (d *Daemons) Close() error {
	d.KillAll()
	var identities []string
	for _, path := range d.agentDirectories {
		directory, err := datadir.Open(path)
		if err != nil {
			return err
		}
		machine, _ := directory.Config.Identity.MachineID()
		identities = append(identities, agent.FormatIdentity(directory.Config.Fingerprint, machine))
	}
	return supervisor.KillAll(identities...)
}
