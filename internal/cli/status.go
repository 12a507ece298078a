package cli

import (
	"github.com/spf13/cobra"

	"lumen/client"
	"lumen/internal/inspect"
)

func init() { registerCommand(newStatusCommand) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the ledger's health and the progress of the recovery",
		Long: "Show the ledger's health and the progress of the recovery.\n" +
			"The exit status is 1 if no leader has current data, or if a service is refused.",
		Args: cobra.NoArgs,
	}
	asJSON := command.Flags().Bool("json", false, "print one JSON object")
	return connectOperator(command, func(operator *client.Operator, _ []string) error {
		status, err := operator.GetStatus(command.Context())
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(command, status)
		} else {
			err = inspect.WriteStatus(command.OutOrStdout(), status)
		}
		if err == nil && (status.Progress == nil || status.Progress.Services.Refused > 0) {
			return errFindings
		}
		return err
	})
}
