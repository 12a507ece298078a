package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cluster/datadir"
)

func init() { registerCommand(newApplyCommand) }

func newApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply MANIFEST",
		Short: "Change the running cluster to a new manifest, also during a recovery",
		Long: "Change the running cluster to a new manifest, also during a recovery.\n" +
			"It shows the difference first. Instances are matched by service, machine and port. Nothing is restarted, and a\n" +
			"removed instance keeps running unless you pass --stop-removed. A new command applies from the next start.\n" +
			"lumen plans lists the versions, and lumen rollback returns to one. lumen member changes the ledger nodes.",
		Args: cobra.ExactArgs(1),
	}
	options := addPlanChangeFlags(command)
	options.addManifestFlags(command)
	command.Flags().BoolVar(&options.change.RevertMoves, "revert-moves", false, "return the instances of lumen move to the manifest's machines")
	directories := addProvisionFlags(command)
	return connectLeaderWithin(command, planChangeTimeout, func(ctx context.Context, operator *client.Operator, arguments []string) error {
		declared, compiled, refusals, err := compileManifest(command, arguments[0])
		if err != nil {
			return err
		}
		if len(refusals.Refused) > 0 && !options.change.AllowRefused {
			fmt.Fprintln(command.ErrOrStderr(), "\nNothing was changed. Resolve the cycles, or pass --allow-refused to run without these services.")
			if options.asJSON {
				_ = printJSON(command, refusals) // the exit status is already that of a failure
			}
			return errFindings
		}
		options.change.Manifest, err = datadir.EncodeManifest(declared, compiled)
		if err != nil {
			return err
		}
		return options.runPlanChange(ctx, command, operator, directories)
	})
}
