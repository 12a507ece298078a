// Package cli implements the commands of the lumen executable, one per file. Those that lumend has too are in package daemon.
package cli

import (
	"encoding/json"
	"errors"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/cli/cmdline"
	"lumen.example/lumen.git/internal/cli/daemon"
)

// errFindings ends a command with cmdline.ExitFindings. The command has already printed the findings.
var errFindings = errors.New("the command reported findings")

// commandConstructors is filled by the init function of each command's file.
var commandConstructors []func() *cobra.Command

func registerCommand(constructor func() *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

func newRootCommand(extraCommands ...*cobra.Command) *cobra.Command {
	commands := append(daemon.NewCommands(), extraCommands...)
	for _, constructor := range commandConstructors {
		commands = append(commands, constructor())
	}
	root := cmdline.NewRoot("lumen", "Bring a region back from total power loss, in dependency order and within power budgets", commands)
	addNameCompletion(root)
	return root
}

// newCommandGroup returns a parent of subcommands. Unlike Cobra's default, it rejects an unknown one.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(group *cobra.Command, _ []string) error { return group.Help() }}
	group.AddCommand(subcommands...)
	return group
}

// Run executes one command line of lumen and returns its exit status.
func Run(arguments []string, extraCommands ...*cobra.Command) int {
	root := newRootCommand(extraCommands...)
	root.SetArgs(arguments)
	command, err := root.ExecuteC()
	if errors.Is(err, errFindings) {
		return cmdline.ExitFindings
	}
	asJSON, _ := command.Flags().GetBool("json")
	if err != nil && asJSON && command.Annotations[printedAnnotation] == "" {
		_ = printJSON(command, map[string]string{"error": err.Error()})
	}
	return cmdline.ReportError(err)
}

// printedAnnotation marks a command that has written its JSON object.
const printedAnnotation = "printed_json"

// printJSON writes value as the command's one JSON object.
func printJSON(command *cobra.Command, value any) error {
	command.Annotations = map[string]string{printedAnnotation: "true"}
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
