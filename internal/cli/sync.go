package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cli/daemon"
	"lumen.example/lumen.git/internal/cluster/plansync"
	"lumen.example/lumen.git/internal/manifest/importer/kubernetes"
)

// The limits of --interval. The upper one keeps the confirmations more frequent than the shipped alerts expect.
const minSyncInterval, maxSyncInterval = 100 * time.Millisecond, 10 * time.Minute

// WatchKubernetes starts the watches of a cluster.
type WatchKubernetes func(context.Context, kubernetes.WatchOptions, *slog.Logger) (plansync.Source, error)

// NewSyncCommand returns lumen sync. The executable passes it to Run, so that this package does not link client-go.
func NewSyncCommand(watch WatchKubernetes) *cobra.Command {
	return newCommandGroup("sync", "Keep the plan equal to what the region's normal scheduler runs", newSyncKubernetesCommand(watch),
		newSyncControlCommand(client.ActionApproveSync, "The held change is applied within one --interval of lumen sync.", &cobra.Command{
			Use: "approve ID", Short: "Accept the large removal that lumen status shows as held", Args: cobra.ExactArgs(1),
		}),
		newSyncControlCommand(client.ActionForgetSync, "The record of lumen sync is deleted. A sync that still runs creates it again.", &cobra.Command{
			Use: "forget", Short: "Delete the record of a sync that you no longer run, so that lumen doctor and the alerts do not expect it", Args: cobra.NoArgs,
		}))
}

func newSyncKubernetesCommand(watch WatchKubernetes) *cobra.Command {
	command := &cobra.Command{
		Use:   "kubernetes --kubeconfig FILE --base FILE",
		Short: "Watch a Kubernetes cluster, and apply its changes to the plan",
		Long: "Watch a Kubernetes cluster, and apply its changes as lumen import kubernetes and lumen apply would, until SIGINT or SIGTERM.\n" +
			"An invalid item is set aside, a large removal is held for lumen sync approve, and nothing changes during an outage or\n" +
			"a recovery. lumen status shows each of these. No boot depends on this command.",
		Args: cobra.NoArgs,
	}
	config, options, flags := plansync.Config{Reason: "lumen sync kubernetes", ChangeTimeout: planChangeTimeout}, kubernetes.WatchOptions{}, command.Flags()
	flags.StringVar(&options.KubeconfigPath, "kubeconfig", "", "kubeconfig `file` whose current context is the cluster (required)")
	flags.StringVar(&config.BasePath, "base", "", "the base `file` of lumen import, which is read again for each change (required)")
	flags.StringVar(&options.NamespaceSelector, "namespace-selector", "lumen.example/gated=true", "label `selector` of the namespaces whose pods run lumen wait; '' selects all")
	flags.DurationVar(&config.Interval, "interval", 30*time.Second, "least `time` between two changes, and the time between two confirmations of the plan")
	flags.DurationVar(&config.RemovalWindow, "removal-window", time.Hour, "`time` within which small removals count as one")
	flags.BoolVar(&config.KeepsIdleWatts, "keep-idle-watts", false, "charge the idle_watts of a deleted node until lumen stay-off, also once its agent is silent")
	addLabelFlags(flags, &options.Options)
	directories, logging := addProvisionFlags(command), daemon.AddLogFlags(command)
	return connectOperator(command, func(operator *client.Operator, _ []string) error {
		if err := checkSyncFlags(&config, &options); err != nil {
			return err
		}
		config.OutputDirectory = directories.buildRequest(operator, nil).OutputDirectory
		config.WriteDirectory = func(ctx context.Context, machine string) error {
			return directories.buildRequest(operator, []string{machine}).Write(ctx)
		}
		return daemon.RunDaemon(command, logging, func(ctx context.Context, logger *slog.Logger) (err error) {
			config.Operator, config.Logger = operator, logger
			config.Source, err = watch(ctx, options, logger)
			if err == nil {
				plansync.Run(ctx, config)
			}
			return err
		})
	})
}

func checkSyncFlags(config *plansync.Config, options *kubernetes.WatchOptions) error {
	switch {
	case options.KubeconfigPath == "" || config.BasePath == "":
		return errors.New("--kubeconfig and --base are required")
	case config.Interval < minSyncInterval || config.Interval > maxSyncInterval:
		return fmt.Errorf("--interval is %v, expected %v to %v", config.Interval, minSyncInterval, maxSyncInterval)
	case config.RemovalWindow < config.Interval:
		return fmt.Errorf("--removal-window %v is shorter than --interval %v", config.RemovalWindow, config.Interval)
	}
	_, err := os.Stat(config.BasePath)
	return err
}

func newSyncControlCommand(action client.SyncAction, outcome string, command *cobra.Command) *cobra.Command {
	control := client.SyncControl{Action: action}
	command.Flags().StringVar(&control.Reason, "reason", "", "`text` that lumen events shows beside your name (required)")
	cobra.CheckErr(command.MarkFlagRequired("reason"))
	return connectLeader(command, func(ctx context.Context, operator *client.Operator, arguments []string) (err error) {
		if action == client.ActionApproveSync {
			control.HoldID, err = strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return fmt.Errorf("ID %q is not a number; lumen status shows that of the held change", arguments[0])
			}
		}
		if err := operator.ControlSync(ctx, control); err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), outcome)
		return err
	})
}
