package daemon

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"syscall"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/agent/wait"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/cli/cmdline"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

func newWaitCommand() *cobra.Command {
	var request wait.Request
	var directory, invocation string
	var restartsUnit bool
	command := &cobra.Command{
		Use:   "wait SERVICE --id ID [-- COMMAND...]",
		Short: "Wait until an instance of a gated service may start",
		Long: "Wait until an instance of a gated service may start on this machine. Its own supervisor runs this before each start.\n" +
			"It exits with status 0, or executes COMMAND, once the start is granted. In standby it does so at once.\n" +
			"It has no timeout, and outlasts restarts of the agent.",
		Args: func(command *cobra.Command, arguments []string) error {
			if dashIndex := command.ArgsLenAtDash(); dashIndex < 0 && len(arguments) == 1 || dashIndex == 1 && len(arguments) > 1 && !request.HasExited {
				return nil
			}
			return errors.New("expected one SERVICE, and optionally -- and a command, which --exited excludes")
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Service, request.HasCommand = arguments[0], len(arguments) > 1
			request.UID, request.OwnerKind = os.Getenv(manifest.PodUIDVariable), os.Getenv(manifest.OwnerKindVariable)
			if err := request.Validate(); err != nil {
				return err
			}
			request.Service = input.ConvertName(request.Service) // as an import has named it
			if invocation != "" && !command.Flags().Changed("wait-directory") {
				directory = wait.FindHostDirectory()
			}
			if restartsUnit && wait.IsInvocationInterrupted(directory, request, invocation) {
				if err := wait.RestartUnit(command.Context(), request.ID); errors.Is(err, wait.ErrUnitStopping) {
					return err
				} else if err != nil {
					command.PrintErrf("cannot restart %s, so this call waits in its place: %v\n", request.ID, err)
				}
			}
			if !request.HasExited {
				return runWait(command, directory, invocation, request, arguments[1:])
			}
			if err := wait.SendNotice(directory, request); err != nil { // a failure would fail the caller's unit
				command.PrintErrf("the agent was not told of the exit, so the grant stays open until the next call: %v\n", err)
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&request.ID, "id", "", "`name` of the pod, unit or task, which is the same for each of its starts")
	flags.TextVar(&request.Address, "address", netip.Addr{}, "IP `address` at which to probe the instance, if that is not the machine's")
	flags.Uint16Var(&request.Port, "port", 0, "`port` of the instance, which must be that of the plan unless the plan has none")
	flags.StringVar(&invocation, "invocation", "", "`name` of this start; once one call with it has returned, the others return at once")
	flags.BoolVar(&restartsUnit, "restart-unit", false, "restart the systemd unit ID unless an earlier call with this --invocation has succeeded")
	flags.BoolVar(&request.HasExited, "exited", false, "do not wait; tell the agent that the last start under this ID has ended, which closes its grant")
	flags.StringVar(&directory, "wait-directory", wait.DefaultDirectory, "`directory` with the agent's socket")
	_ = command.MarkFlagRequired("id") // the flag exists
	return command
}

func runWait(command *cobra.Command, directory, invocation string, request wait.Request, arguments []string) error {
	if !wait.IsInvocationReleased(directory, request, invocation) {
		bootID, _ := clock.ReadBootID() // a sandbox may hide it, and a directory on a tmpfs needs none
		request.Namespace, request.Revision = wait.ReadNetworkNamespace(bootID), os.Getenv(manifest.RevisionVariable)
		request.HostPorts = os.Getenv(manifest.HostPortsVariable)
		if err := request.SetProbes(os.Getenv(manifest.PodProbesVariable)); err != nil { // a failure would keep the pod down in standby too
			command.PrintErrf("the probe of the plan applies: %v\n", err)
		}
		pid := os.Getppid()
		if request.HasCommand {
			pid = os.Getpid()
		}
		request.Process = wait.ReadProcess(bootID, pid)
		ctx, cancel := cmdline.CancelOnTermination(command)
		err := wait.AwaitRelease(ctx, directory, bootID, request, func(status string) { command.PrintErrln(status) })
		cancel()
		if err != nil {
			return err
		}
		if invocation != "" {
			_ = wait.MarkInvocationReleased(directory, request, invocation) // without it, the next call joins the grant
		}
	}
	if len(arguments) == 0 {
		return nil
	}
	// The executable may be on a file system that a dependency provides, so it is located only now.
	path, err := exec.LookPath(arguments[0])
	if err != nil {
		return err
	}
	return fmt.Errorf("execute %s: %w", path, syscall.Exec(path, arguments, os.Environ()))
}
