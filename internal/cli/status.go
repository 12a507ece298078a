package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cli/cmdline"
	"lumen.example/lumen.git/internal/server/inspect"
)

func init() { registerCommand(newStatusCommand) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show whether the recovery is moving, when it will end and what holds it up",
		Long: "Show the progress of the recovery, a forecast, the blockers with the commands that would help,\n" +
			"the fullest power domains and the ledger's health. lumen explain gives the details of a blocker.\n\n" +
			"The exit status is 1 after a stall, a refused service or an alarm, or if no leader has current data.",
		Args: cobra.NoArgs,
	}
	asJSON := command.Flags().Bool("json", false, "print one JSON object; with --watch, one a line")
	isWatching := command.Flags().Bool("watch", false, "repeat until interrupted")
	interval := command.Flags().Duration("interval", 2*time.Second, "time between two updates of --watch")
	return connectOperator(command, func(operator *client.Operator, _ []string) error {
		if *isWatching {
			return watchStatus(command, operator, *interval, *asJSON)
		}
		status, err := operator.GetStatus(command.Context())
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(command, status)
		} else {
			err = inspect.WriteStatus(command.OutOrStdout(), status)
		}
		if err == nil && (status.Progress == nil || status.Progress.StallCount+len(status.Progress.Alarms) > 0) {
			return errFindings
		}
		return err
	})
}

func watchStatus(command *cobra.Command, operator *client.Operator, interval time.Duration, asJSON bool) error {
	const minInterval = 100 * time.Millisecond
	if interval < minInterval {
		return fmt.Errorf("--interval %v is below the minimum of %v", interval, minInterval)
	}
	ctx, cancel := cmdline.CancelOnTermination(command)
	defer cancel()
	for ticks := time.Tick(interval); ; {
		err := printStatusFrame(ctx, command, operator, asJSON)
		if _, isRefusal := errors.AsType[*client.Error](err); isRefusal { // a request limit passes
			command.PrintErrln(err)
		} else if err != nil && ctx.Err() == nil {
			return err
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
	}
}

func printStatusFrame(ctx context.Context, command *cobra.Command, operator *client.Operator, asJSON bool) error {
	const clearScreen = "\x1b[H\x1b[2J"
	status, err := operator.GetStatus(ctx)
	if err != nil {
		return err
	}
	if asJSON {
		return json.NewEncoder(command.OutOrStdout()).Encode(status)
	}
	// One write for the whole frame, so that it does not flicker.
	frame := bytes.NewBufferString("\n")
	if term.IsTerminal(int(os.Stdout.Fd())) {
		frame = bytes.NewBufferString(clearScreen)
	}
	if err := inspect.WriteStatus(frame, status); err != nil {
		return err
	}
	_, err = frame.WriteTo(command.OutOrStdout())
	return err
}
