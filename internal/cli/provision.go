package cli

import (
	"cmp"
	"context"
	"path/filepath"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/cluster/repair"
)

func init() { registerCommand(newProvisionCommand) }

type provisionOptions struct{ authorityDirectory, outputDirectory string }

func addProvisionFlags(command *cobra.Command) *provisionOptions {
	options := &provisionOptions{}
	command.Flags().StringVar(&options.authorityDirectory, "ca", "", "the `directory` of the CA or of a machine issuer, for new machines (default: ca beside operator.yaml)")
	command.Flags().StringVar(&options.outputDirectory, "output", "", "`directory` for the data directories of new machines (default: machines beside operator.yaml)")
	return options
}

func (o *provisionOptions) buildRequest(operator *client.Operator, machines []string) repair.Provision {
	layout := datadir.Layout{Root: filepath.Dir(operator.GetConfigPath())}
	return repair.Provision{
		Operator: operator, Machines: machines,
		AuthorityDirectory: cmp.Or(o.authorityDirectory, layout.GetAuthorityDirectory()), OutputDirectory: cmp.Or(o.outputDirectory, layout.GetMachineDirectory("")),
	}
}

func (o *provisionOptions) provisionMachines(ctx context.Context, command *cobra.Command, operator *client.Operator, machines []string) error {
	request := o.buildRequest(operator, machines)
	if err := request.Write(ctx); err != nil {
		return err
	}
	command.PrintErrln("Copy each of these directories to its machine, and run lumen agent there:")
	for _, name := range machines {
		command.PrintErrln(" ", filepath.Join(request.OutputDirectory, name))
	}
	return nil
}

func newProvisionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "provision MACHINE...",
		Short: "Write a new data directory for machines of the active plan",
		Long:  "Write a new data directory for machines of the active plan, as after the loss of a disk.\nlumen apply does this for the machines that it adds.",
		Args:  cobra.MinimumNArgs(1),
	}
	options := addProvisionFlags(command)
	return connectLeader(command, func(ctx context.Context, operator *client.Operator, arguments []string) error {
		return options.provisionMachines(ctx, command, operator, arguments)
	})
}
