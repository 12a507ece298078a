package cli

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/cli/cmdline"
)

const logPollInterval = 500 * time.Millisecond

func init() { registerCommand(newLogsCommand) }

func newLogsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "logs INSTANCE|SERVICE",
		Short: "Print an instance's standard output and error",
		Long: "Print the standard output and error of all attempts of the instance SERVICE/INDEX, from its machine.\n" +
			"For a service it takes the instance that lumen explain names as the root cause, or else the first.\n" +
			"It needs one ledger node and no leader. Control characters are printed as escape sequences.",
		Args: cobra.ExactArgs(1),
	}
	tailLines := command.Flags().Uint32P("tail", "n", 100, "print the last `N` lines")
	follows := command.Flags().BoolP("follow", "f", false, "keep printing new output until interrupted")
	return connectOperator(command, func(operator *client.Operator, arguments []string) error {
		ctx, cancel := cmdline.CancelOnTermination(command)
		defer cancel()
		instance := arguments[0]
		if service := instance; !strings.Contains(instance, "/") {
			explanation, err := operator.Explain(ctx, "service/"+service)
			if err != nil {
				return err
			}
			instance = chooseLogInstance(service, explanation)
			command.PrintErrln("showing", instance)
		}
		reader := logReader{operator, instance, client.LogQuery{TailLines: int(*tailLines)}, command}
		err := reader.copyToEnd(ctx)
		if err == nil && *follows {
			err = reader.followLog(ctx)
		}
		if ctx.Err() == nil {
			return err
		}
		return nil
	})
}

var darkCauses = []client.CauseKind{client.CauseDarkMachine, client.CauseDarkDomain}

func chooseLogInstance(service string, explanation *client.Explanation) string {
	// A replacement has more to show than an original on a dark machine.
	for _, note := range explanation.Notes {
		if note.Kind == client.CauseReplacement && len(explanation.Chain) > 0 && slices.Contains(darkCauses, explanation.Chain[len(explanation.Chain)-1].Kind) {
			return note.Subject.Name
		}
	}
	for _, cause := range explanation.Chain {
		if strings.HasPrefix(cause.Instance, service+"/") {
			return cause.Instance
		}
	}
	return service + "/0"
}

type logReader struct {
	operator *client.Operator
	instance string
	query    client.LogQuery
	command  *cobra.Command
}

func (r *logReader) copyToEnd(ctx context.Context) error {
	for {
		chunk, err := r.operator.ReadLog(ctx, r.instance, r.query)
		if err != nil {
			return err
		}
		if chunk.HasGap {
			r.command.PrintErrln("warning: the log was rotated, so some output is missing or repeated")
		}
		r.query.Offset = &chunk.NextOffset
		if _, err := io.WriteString(r.command.OutOrStdout(), terminal.Escape(string(chunk.Data))); err != nil || !chunk.HasMore {
			return err
		}
	}
}

// followLog outlasts a restart of the agent or of the ledger nodes.
func (r *logReader) followLog(ctx context.Context) error {
	for hasFailed := false; ctx.Err() == nil; time.Sleep(logPollInterval) {
		err := r.copyToEnd(ctx)
		if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && refusal.StatusCode != http.StatusBadGateway {
			return err
		}
		if err != nil && !hasFailed && ctx.Err() == nil {
			r.command.PrintErrf("warning: %s; retrying\n", terminal.Escape(err.Error()))
		}
		hasFailed = err != nil
	}
	return nil
}
