package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/terminal"
)

func init() { registerCommand(newEventsCommand) }

func newEventsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "events",
		Short: "List the operators' actions and the alarms, with who and why",
		Long: "List the operators' actions and the alarms, oldest first, with who and why. The ledger keeps the last 10,000.\n" +
			"Times are the leader's wall clock. Without a leader the list may be incomplete, and the exit status is 1.",
		Args: cobra.NoArgs,
	}
	afterIndex := command.Flags().Uint64("after", 0, "list only the events after this ledger `index`")
	asJSON := command.Flags().Bool("json", false, "print one JSON object")
	return connectOperator(command, func(operator *client.Operator, _ []string) error {
		list, err := operator.ListEvents(command.Context(), *afterIndex)
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(command, list)
		} else {
			_, err = fmt.Fprint(command.OutOrStdout(), formatEvents(list))
		}
		if err == nil && !list.IsCurrent {
			return errFindings
		}
		return err
	})
}

func formatEvents(list *client.EventList) string {
	var text strings.Builder
	for _, event := range list.Events {
		date := "-"
		if !event.Time.IsZero() {
			date = event.Time.Format(time.RFC3339)
		}
		fmt.Fprintf(&text, "%8d  %-20s  %s %s, by %s: %s\n",
			event.LedgerIndex, date, event.Action, terminal.EscapeLine(event.Target), terminal.EscapeLine(event.Actor), terminal.EscapeLine(event.Reason))
		if event.Effect != "" {
			fmt.Fprintf(&text, "%32s%s\n", "", terminal.EscapeLine(event.Effect))
		}
	}
	if len(list.Events) == 0 {
		text.WriteString("No events.\n")
	}
	if !list.IsCurrent {
		text.WriteString("No leader answered, so the newest events may be missing.\n")
	}
	return text.String()
}
