// Package cmdline holds what the command lines of lumen and lumend share.
package cmdline

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Exit statuses.
const (
	ExitSuccess  = 0
	ExitFindings = 1
	ExitInvalid  = 2
)

// ErrLogged ends a command with ExitInvalid. The command has already logged the cause.
var ErrLogged = errors.New("the command logged its error")

// NewRoot returns the root command of a program. It leaves errors to ReportError.
func NewRoot(name, summary string, commands []*cobra.Command) *cobra.Command {
	root := &cobra.Command{Use: name, Short: summary, SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(commands...)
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

// ReportError prints the error of a command, if there is one, and returns the exit status.
func ReportError(err error) int {
	if err == nil {
		return ExitSuccess
	}
	if !errors.Is(err, ErrLogged) {
		fmt.Fprintln(os.Stderr, err)
	}
	return ExitInvalid
}

// CancelOnTermination returns a context that SIGINT or SIGTERM cancels.
func CancelOnTermination(command *cobra.Command) (context.Context, context.CancelFunc) {
	return signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM)
}

// CompleteFlagValues makes the shell offer values for the flag called name.
func CompleteFlagValues(command *cobra.Command, name string, values ...string) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
}
