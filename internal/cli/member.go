package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cluster/repair"
)

// leaderNoticeDelay is the time after which a command on a terminal says that it waits for a leader.
const leaderNoticeDelay = 2 * time.Second

func init() { registerCommand(newMemberCommand) }

func newMemberCommand() *cobra.Command {
	return newCommandGroup("member", "List, add and remove ledger nodes", newMemberListCommand(), newMemberAddCommand(), newMemberRemoveCommand())
}

// connectLeader is connectOperator for a command that waits for a leader, up to --timeout.
func connectLeader(command *cobra.Command, run func(context.Context, *client.Operator, []string) error) *cobra.Command {
	return connectLeaderWithin(command, 30*time.Second, run)
}

func connectLeaderWithin(command *cobra.Command, defaultTimeout time.Duration, run func(context.Context, *client.Operator, []string) error) *cobra.Command {
	timeout := command.Flags().Duration("timeout", defaultTimeout, "longest wait for a leader")
	return connectOperator(command, func(operator *client.Operator, arguments []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		if term.IsTerminal(int(os.Stderr.Fd())) {
			defer time.AfterFunc(leaderNoticeDelay, func() {
				if status, err := operator.GetLedgerStatus(ctx); err == nil && status.Leader == "" && ctx.Err() == nil {
					command.PrintErrf("No leader answers; waiting up to --timeout %v. lumen status says why.\n", *timeout)
				}
			}).Stop()
		}
		err := run(ctx, operator, arguments)
		if errors.Is(err, context.DeadlineExceeded) {
			if refusal, isResponse := errors.AsType[*client.Error](err); isResponse && refusal.StatusCode == http.StatusTooManyRequests {
				return fmt.Errorf("a request limit lasted until --timeout %v: %w; this command is safe to repeat", *timeout, refusal)
			}
			return fmt.Errorf("no leader answered within --timeout %v; lumen status says why, and this command is safe to repeat", *timeout)
		}
		return err
	})
}

// addRequiredFlag adds a string flag without which command does not run.
func addRequiredFlag(command *cobra.Command, name, usage string) *string {
	value := command.Flags().String(name, "", usage+" (required)")
	cobra.CheckErr(command.MarkFlagRequired(name))
	return value
}

func addAuthorityFlag(command *cobra.Command) *string {
	return addRequiredFlag(command, "ca", "the `directory` ca that lumen init wrote")
}

func newMemberListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Show the ledger nodes, and the machines that do not know them yet", Args: cobra.NoArgs}
	asJSON := command.Flags().Bool("json", false, "print one JSON object")
	return connectLeader(command, func(ctx context.Context, operator *client.Operator, _ []string) error {
		list, err := operator.ListMembers(ctx)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, list)
		}
		status, err := operator.GetLedgerStatus(ctx)
		if err == nil {
			_, err = fmt.Fprint(command.OutOrStdout(), repair.FormatMembers(list, status.Nodes))
		}
		return err
	})
}

func newMemberAddCommand() *cobra.Command {
	command := &cobra.Command{Use: "add NAME=ADDRESS[:PORT]", Short: "Add a ledger node and write its data directory", Args: cobra.ExactArgs(1)}
	authorityDirectory := addAuthorityFlag(command)
	outputDirectory := addRequiredFlag(command, "output", "the data `directory` to create")
	return connectLeader(command, func(ctx context.Context, operator *client.Operator, arguments []string) error {
		request, err := repair.ParseNode(arguments[0])
		if err != nil {
			return err
		}
		member, err := repair.AddMember(ctx, operator, request, *authorityDirectory, *outputDirectory)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(),
			"%s has ID %d: Raft %s, agents %s, operator API %s.\nMove %s to that host and run lumen server on it. It votes once it has caught up.\n",
			member.Name, member.ID, member.RaftEndpoint, member.AgentEndpoint, member.OperatorEndpoint, *outputDirectory)
		return err
	})
}

func newMemberRemoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove NAME", Short: "Remove a ledger node and lock it out permanently", Args: cobra.ExactArgs(1)}
	return connectLeader(command, func(ctx context.Context, operator *client.Operator, arguments []string) error {
		list, err := repair.RemoveMember(ctx, operator, arguments[0])
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s is removed, and %s leads. Stop %[1]s and disable its start at boot.\n", arguments[0], list.Leader)
		return err
	})
}
