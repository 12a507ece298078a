package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/server/doctor"
)

func init() { registerCommand(newDoctorCommand) }

func newDoctorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Check whether a cold start would work now",
		Long: "Check whether a cold start would work now: the ledger nodes, the plan, and every agent with its\n" +
			"executables and its disk. It starts nothing. The exit status is 1 if a check fails.",
		Args: cobra.NoArgs,
	}
	asJSON := command.Flags().Bool("json", false, "print one JSON object")
	timeout := command.Flags().Duration("timeout", 2*time.Minute, "longest wait for the leader's checks")
	return connectOperator(command, func(operator *client.Operator, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		list, err := doctor.CheckCluster(ctx, operator)
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(command, list)
		} else {
			_, err = fmt.Fprint(command.OutOrStdout(), doctor.FormatChecks(list))
		}
		if err == nil && doctor.HasFailure(list) {
			return errFindings
		}
		return err
	})
}
