package cli

import (
	"github.com/spf13/cobra"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/server/inspect"
)

func init() { registerCommand(newExplainCommand) }

func newExplainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "explain SERVICE|INSTANCE|MACHINE|DOMAIN",
		Short: "Say why something is not ready, and which command would help",
		Long: "Follow a wait down to its root cause, and print the command that would help.\n" +
			"An instance is SERVICE/INDEX. Write service/NAME, machine/NAME or domain/NAME if a name is ambiguous,\n" +
			"and region for whatever holds up the most.\n\n" +
			"The exit status is 1 if the root cause is a stall, or if no leader has current data.",
		Example: "  lumen explain orders-db\n  lumen explain orders-db/3\n  lumen explain domain/pd-001\n  lumen explain region",
		Args:    cobra.ExactArgs(1),
	}
	asJSON := command.Flags().Bool("json", false, "print one JSON object")
	return connectOperator(command, func(operator *client.Operator, arguments []string) error {
		explanation, err := operator.Explain(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(command, explanation)
		} else {
			err = inspect.WriteExplanation(command.OutOrStdout(), explanation)
		}
		if err == nil && (explanation.IsStall || !explanation.IsCurrent) {
			return errFindings
		}
		return err
	})
}
