package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cli/cmdline"
	"lumen.example/lumen.git/internal/server/dashboard"
)

func init() { registerCommand(newUICommand) }

func newUICommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ui",
		Short: "Open the dashboard in a browser",
		Long: "Serve the dashboard on 127.0.0.1 until Ctrl-C, and open it if there is a desktop. It reads from the leader with\n" +
			"your certificate, and can change nothing. The printed address holds a secret token: do not share it.",
		Example: "  lumen ui --config cluster/operator.yaml\n  ssh -L 7480:127.0.0.1:7480 HOST lumen ui --config operator.yaml --port 7480",
		Args:    cobra.NoArgs,
	}
	port := command.Flags().Uint16("port", 0, "local `port` (default: a free one)")
	printsOnly := command.Flags().Bool("no-browser", false, "only print the address")
	return connectOperator(command, func(operator *client.Operator, _ []string) error {
		ctx, cancel := cmdline.CancelOnTermination(command)
		defer cancel()
		proxy, err := dashboard.StartProxy(operator, *port)
		if err != nil {
			return err
		}
		defer proxy.Close()
		command.PrintErrln("The dashboard is at this address until Ctrl-C:")
		fmt.Fprintln(command.OutOrStdout(), proxy.URL)
		if hasDesktop := os.Getenv("DISPLAY")+os.Getenv("WAYLAND_DISPLAY") != ""; hasDesktop && !*printsOnly {
			if err := proxy.OpenBrowser(ctx); err != nil {
				command.PrintErrf("warning: no browser was opened: %v\n", err)
			}
		}
		<-ctx.Done()
		return nil
	})
}
