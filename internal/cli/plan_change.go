package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/server/planchange"
)

// planChangeTimeout exceeds the leader's longest wait for the machines to fetch a plan.
const planChangeTimeout = 5 * time.Minute

func init() {
	registerCommand(newMoveCommand)
	registerCommand(newRollbackCommand)
	registerCommand(newPlansCommand)
}

// planChangeOptions holds the flags that apply, move and rollback share.
type planChangeOptions struct {
	change client.PlanChange
	asJSON bool
}

func addPlanChangeFlags(command *cobra.Command) *planChangeOptions {
	options, flags := &planChangeOptions{}, command.Flags()
	flags.StringVar(&options.change.Reason, "reason", "", "`text` that lumen plans and lumen events show beside your name (required without --dry-run)")
	flags.BoolVar(&options.change.DryRun, "dry-run", false, "show the difference and change nothing")
	flags.Uint32Var(&options.change.BaseVersion, "base-version", 0, "refuse unless this plan `version`, such as that of a reviewed dry run, is still active")
	flags.BoolVar(&options.asJSON, "json", false, "print one JSON object")
	return options
}

func (o *planChangeOptions) addManifestFlags(command *cobra.Command) {
	command.Flags().BoolVar(&o.change.AllowRefused, "allow-refused", false, "accept hard cycles that keep services from starting")
	command.Flags().BoolVar(&o.change.AllowRemoval, "allow-removal", false, "accept a change that removes a large part of the machines, services, instances or edges")
	command.Flags().BoolVar(&o.change.StopRemoved, "stop-removed", false, "stop every removed instance that still runs, also those of earlier changes")
}

// runPlanChange makes the change against the version that its preview saw. directories is nil for a
// change that cannot add a machine.
func (o *planChangeOptions) runPlanChange(ctx context.Context, command *cobra.Command, operator *client.Operator, directories *provisionOptions) error {
	if o.change.Reason == "" && !o.change.DryRun {
		return errors.New("a reason is required: pass --reason TEXT, or --dry-run to see the difference")
	}
	preview := o.change
	preview.DryRun = true
	result, err := operator.ChangePlan(ctx, preview)
	if err != nil {
		return err
	}
	if !o.asJSON {
		fmt.Fprint(command.OutOrStdout(), planchange.FormatDiff(result))
	}
	result.DryRun = o.change.DryRun
	if !o.change.DryRun && result.Version != result.BaseVersion {
		if err := o.commitPlanChange(ctx, command, operator, directories, result); err != nil {
			return err
		}
	}
	if o.asJSON {
		return printJSON(command, result)
	}
	_, err = fmt.Fprint(command.OutOrStdout(), planchange.FormatOutcome(result))
	return err
}

func (o *planChangeOptions) commitPlanChange(
	ctx context.Context, command *cobra.Command, operator *client.Operator, directories *provisionOptions, result *client.PlanChangeResult,
) error {
	o.change.BaseVersion = result.BaseVersion
	committed, err := operator.ChangePlan(ctx, o.change)
	if err != nil {
		return err
	}
	result.Version, result.LedgerIndex = committed.Version, committed.LedgerIndex
	if directories == nil || len(result.NeedDirectories) == 0 {
		return nil
	}
	// The CA may be offline. A machine without a directory is only silent.
	if err := directories.provisionMachines(ctx, command, operator, result.NeedDirectories); err != nil {
		command.PrintErrf("warning: %v\nPlan version %d is active. For each machine that lacks its new directory, run: lumen provision %s\n",
			err, result.Version, strings.Join(result.NeedDirectories, " "))
	}
	return nil
}

func newMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "move SERVICE/INDEX|MACHINE|DOMAIN [DESTINATION]",
		Short: "Move one instance, or all of a machine or a domain, as when that is dark",
		Long: "Move one instance, or all of a machine or a domain, as when that is dark.\n" +
			"An instance must have no open grant: run lumen fence for a silent machine, or lumen stop on a live one. Its data is not copied.\n" +
			"DESTINATION is a machine or a domain. Within it, or else in the region, Lumen chooses live machines of the same pool, and\n" +
			"names the instances that stay.\n" +
			"A later lumen apply keeps the move for as long as the manifest names the old machine.",
		Args: cobra.RangeArgs(1, 2),
	}
	options, move := addPlanChangeFlags(command), client.Move{}
	command.Flags().BoolVar(&move.OnlyNeeded, "needed", false, "move only the instances that min_ready lacks on the other live machines")
	command.Flags().StringVar(&move.Directory, "directory", "", "the `name` of the directory on the destination that has its data")
	command.Flags().BoolVar(&move.NewData, "new-data", false, "let it start in an empty directory beside data whose owner is unknown")
	command.Flags().BoolVar(&move.DirectoriesChecked, "directories-checked", false, "like --new-data, but take a directory without an identity that has its port")
	command.MarkFlagsMutuallyExclusive("directory", "new-data", "directories-checked")
	command.Flags().Uint16Var(&move.Port, "port", 0, "its `port` on the new machine (default: the present one)")
	return connectLeaderWithin(command, planChangeTimeout, func(ctx context.Context, operator *client.Operator, arguments []string) error {
		move.Instance, options.change.Move = arguments[0], &move
		if len(arguments) > 1 {
			move.Machine = arguments[1]
		}
		return options.runPlanChange(ctx, command, operator, nil)
	})
}

func newRollbackCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rollback VERSION",
		Short: "Return to an earlier plan version",
		Long:  "Return to an earlier plan version, with its commands and moves.\nThis is a new version, under the rules of lumen apply. lumen plans lists the retained versions.",
		Args:  cobra.ExactArgs(1),
	}
	options := addPlanChangeFlags(command)
	options.addManifestFlags(command)
	return connectLeaderWithin(command, planChangeTimeout, func(ctx context.Context, operator *client.Operator, arguments []string) error {
		version, err := strconv.ParseUint(arguments[0], 10, 32)
		if err != nil || version == 0 {
			return fmt.Errorf("version %q is not a number from 1 up; lumen plans lists the versions", arguments[0])
		}
		options.change.RollbackVersion = uint32(version)
		return options.runPlanChange(ctx, command, operator, nil)
	})
}

func newPlansCommand() *cobra.Command {
	command := &cobra.Command{Use: "plans", Short: "List the plan versions, the moved instances, the replacements, and the removed instances that still run", Args: cobra.NoArgs}
	asJSON := command.Flags().Bool("json", false, "print one JSON object")
	return connectLeader(command, func(ctx context.Context, operator *client.Operator, _ []string) error {
		history, err := operator.ListPlans(ctx)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, history)
		}
		_, err = fmt.Fprint(command.OutOrStdout(), terminal.Escape(planchange.FormatHistory(history)))
		return err
	})
}
