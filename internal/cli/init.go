package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/cli/cmdline"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/analysis"
)

func init() { registerCommand(newInitCommand) }

func newInitCommand() *cobra.Command {
	var outputDirectory string
	var allowRefused bool
	command := &cobra.Command{
		Use:   "init MANIFEST --output DIR",
		Short: "Create a cluster: its CA, and a data directory for each ledger node and machine",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runInit(command, arguments[0], outputDirectory, allowRefused)
		},
	}
	command.Flags().StringVar(&outputDirectory, "output", "", "directory in which to create the cluster (required)")
	command.Flags().BoolVar(&allowRefused, "allow-refused", false, "create the cluster even if hard cycles keep services from starting")
	return command
}

func runInit(command *cobra.Command, manifestPath, outputDirectory string, allowRefused bool) error {
	if outputDirectory == "" {
		return errors.New("--output is required: the directory in which to create the cluster")
	}
	declared, compiled, refusals, err := compileManifest(command, manifestPath)
	if err != nil {
		return err
	}
	if len(refusals.Refused) > 0 && !allowRefused {
		fmt.Fprintln(command.ErrOrStderr(), "\nNo cluster was created. Resolve the cycles, or pass --allow-refused to run without these services.")
		return errFindings
	}
	ctx, cancel := cmdline.CancelOnTermination(command)
	defer cancel()
	layout, err := datadir.CreateContext(ctx, outputDirectory, declared, compiled)
	if err != nil {
		return err
	}

	output := command.OutOrStdout()
	fmt.Fprintf(output, "Created the cluster of region %q.\n", layout.Cluster.Region)
	fmt.Fprintf(output, "Fingerprint: %s\nPlan digest: %s\n\n", layout.Cluster.Fingerprint, layout.Cluster.PlanDigest)
	fmt.Fprintln(output, "Copy each of these directories to its host:")
	for _, node := range layout.Cluster.Nodes {
		fmt.Fprintf(output, "  %s  (Raft %s, agents %s, operator API %s)\n",
			layout.GetNodeDirectory(node.Name), node.RaftEndpoint, node.AgentEndpoint, node.OperatorEndpoint)
	}
	fmt.Fprintf(output, "  %s  (one for each machine, %d in all)\n\n", layout.GetMachineDirectory("NAME"), len(compiled.Machines))
	fmt.Fprintf(output, "Operator commands take --config %s.\n", layout.GetOperatorConfigPath())
	fmt.Fprintf(output, "%s holds the only copy of the CA key. Keep it offline: no boot needs it.\n", layout.GetAuthorityDirectory())
	return nil
}

// compileManifest prints the port conflicts and hard cycles of a manifest.
func compileManifest(command *cobra.Command, path string) (declared *manifest.Manifest, compiled *plan.Plan, refusals analysis.Refusals, err error) {
	if declared, err = manifest.Load(path); err != nil {
		return nil, nil, refusals, err
	}
	compiled = plan.Compile(declared)
	conflicts := analysis.FindPortConflicts(declared, compiled)
	conflicts.WriteText(command.ErrOrStderr())
	err = conflicts.CheckProbes()
	if err == nil {
		refusals = analysis.FindRefusals(declared, compiled)
		refusals.WriteText(command.ErrOrStderr())
	}
	return declared, compiled, refusals, err
}
