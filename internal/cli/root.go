// Package cli implements the commands of the lumen binary, one per file.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Exit statuses.
const (
	exitSuccess  = 0
	exitFindings = 1
	exitInvalid  = 2
)

// errFindings ends a command with exitFindings. The command has already printed the findings.
var errFindings = errors.New("the command reported findings")

// errLogged ends a command with exitInvalid. The command has already logged the cause.
var errLogged = errors.New("the command logged its error")

// commandConstructors is filled by the init function of each command's file.
var commandConstructors []func() *cobra.Command

func registerCommand(constructor func() *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "lumen",
		Short:         "Bring a region back from total power loss, in dependency order and within power budgets",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor())
	}
	addNameCompletion(root)
	addUsageToErrors(root)
	return root
}

// addUsageToErrors makes command and its subcommands show their usage when they reject their arguments.
func addUsageToErrors(command *cobra.Command) {
	usage := "\nusage: " + command.UseLine()
	if command.HasSubCommands() {
		usage = ""
	}
	for _, subcommand := range command.Commands() {
		addUsageToErrors(subcommand)
		usage += "\nusage: " + subcommand.UseLine()
	}
	if validateArguments := command.Args; validateArguments != nil {
		command.Args = func(_ *cobra.Command, arguments []string) error {
			if err := validateArguments(command, arguments); err != nil {
				return fmt.Errorf("%w%s", err, usage)
			}
			return nil
		}
	}
}

// newCommandGroup returns a parent of subcommands. Unlike Cobra's default, it rejects an unknown one.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(group *cobra.Command, _ []string) error { return group.Help() }}
	group.AddCommand(subcommands...)
	return group
}

// Run executes one command line and returns its exit status.
func Run(arguments []string) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	switch command, err := root.ExecuteC(); {
	case err == nil:
		return exitSuccess
	case errors.Is(err, errFindings):
		return exitFindings
	case errors.Is(err, errLogged):
		return exitInvalid
	default:
		fmt.Fprintln(os.Stderr, err)
		if asJSON, _ := command.Flags().GetBool("json"); asJSON && command.Annotations[printedAnnotation] == "" {
			_ = printJSON(command, map[string]string{"error": err.Error()})
		}
		return exitInvalid
	}
}

// cancelOnTermination returns a context that SIGINT or SIGTERM cancels.
func cancelOnTermination(command *cobra.Command) (context.Context, context.CancelFunc) {
	return signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM)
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
