package cli

import (
	"bufio"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cluster/repair"
)

func init() { registerCommand(newRecoverCommand) }

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover NAME=ADDRESS[:PORT]...",
		Short: "Replace a ledger whose quorum is permanently lost",
		Long: "Replace a ledger whose quorum is permanently lost with 1, 3, 5 or 7 new nodes, and lock out the old ones.\n" +
			"It shows what may be lost and asks first. It never changes the old data, and restarts no instance.",
		Args: cobra.MinimumNArgs(1),
	}
	authorityDirectory := addAuthorityFlag(command)
	outputDirectory := addRequiredFlag(command, "output", "the `directory` to create, with one data directory for each new node")
	sources := command.Flags().StringArray("from", nil, "data `directory` of an old node, even a damaged one; repeat it for each that is left (required)")
	cobra.CheckErr(command.MarkFlagRequired("from"))
	confirmation := command.Flags().String("confirm", "", "the `region`'s name, in place of typing it")
	return connectOperator(command, func(operator *client.Operator, arguments []string) error {
		config := repair.RecoveryConfig{
			Operator: operator, AuthorityDirectory: *authorityDirectory, SourceDirectories: *sources, OutputDirectory: *outputDirectory,
		}
		for _, argument := range arguments {
			node, err := repair.ParseNode(argument)
			if err != nil {
				return err
			}
			config.Nodes = append(config.Nodes, node)
		}
		recovery, err := repair.PrepareRecovery(command.Context(), config)
		if err != nil {
			return err
		}
		fmt.Fprint(command.OutOrStdout(), recovery.DescribeLosses())
		if err := confirmRegion(command, *confirmation, recovery.GetRegion()); err != nil {
			return err
		}
		if err := recovery.Commit(command.Context()); err != nil {
			return err
		}
		_, err = fmt.Fprint(command.OutOrStdout(), recovery.DescribeNextSteps())
		return err
	})
}

// confirmRegion reads a line from standard input if answer is empty.
func confirmRegion(command *cobra.Command, answer, regionName string) error {
	if answer == "" {
		command.PrintErrf("\nTo go on, type the region's name (%s): ", regionName)
		lines := bufio.NewScanner(command.InOrStdin())
		lines.Scan()
		answer = strings.TrimSpace(lines.Text())
	}
	if answer != regionName {
		return fmt.Errorf("the confirmation is %q, expected %q; nothing was recovered", answer, regionName)
	}
	return nil
}
