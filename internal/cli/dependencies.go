package cli

import (
	"github.com/spf13/cobra"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/server/inspect"
)

func init() { registerCommand(newDependenciesCommand) }

func newDependenciesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dependencies",
		Short: "Print the undeclared dependencies that Lumen has observed, as a change to the manifest",
		Long: "Print the new depends_on of each service that has an observed edge. Comments give the evidence, the suspected\n" +
			"cycles and the windows. Without a leader, it prints what the most advanced node has stored.",
		Args: cobra.NoArgs,
	}
	asJSON := command.Flags().Bool("json", false, "print one JSON object")
	return connectOperator(command, func(operator *client.Operator, _ []string) error {
		dependencies, err := operator.GetDependencies(command.Context())
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, dependencies)
		}
		return inspect.WriteDependencies(command.OutOrStdout(), dependencies)
	})
}
