// Package daemon implements the commands that run on every host of a region. They are all of lumend,
// which runs as root and therefore links no rehearsal or importer, and they are part of lumen.
package daemon

import (
	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/cli/cmdline"
)

// NewCommands returns the two daemons, and the commands that a host's units run beside them.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{newServerCommand(), newAgentCommand(), newGateCommand(), newWaitCommand(), newShutdownCommand(), newVersionCommand()}
}

// Run executes one command line of lumend and returns its exit status.
func Run(arguments []string) int {
	root := cmdline.NewRoot("lumend", "Run Lumen on a host of the region. The operator's commands are in lumen", NewCommands())
	root.SetArgs(arguments)
	return cmdline.ReportError(root.Execute())
}
