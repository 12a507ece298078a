package cli

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest/input"
)

const targetHelp = "\n\nTARGET is a service, SERVICE/INDEX, a machine, a domain or \"region\". If two kinds share a name, write\n" +
	"service/NAME, machine/NAME or domain/NAME."

// controlCommand declares the command of one control.
type controlCommand struct {
	action           client.Action
	use, short, long string
	argumentCount    int  // the first is the target, which is the region if there is none
	hasNoTarget      bool // the target is the region, whatever the arguments
	// parseValue reads the last argument.
	parseValue func(control *client.Control, text string) error
	// forceUsage and onlyUsage are empty if the control lacks that flag.
	forceUsage, onlyUsage string
}

var controlCommands = []controlCommand{
	{
		action: client.ActionPause, use: "pause", short: "Stop granting starts anywhere in the region",
		long: "Starts in progress go on, and nothing is stopped. A pause lasts until lumen resume, also across a power cut.",
	},
	{action: client.ActionResume, use: "resume", short: "Grant starts again after a pause"},
	{
		action: client.ActionRetry, use: "retry TARGET", argumentCount: 1, short: "Try failed instances again at once",
		long:       "It clears their backoff and their count of failed attempts, also past max_attempts." + targetHelp,
		forceUsage: "also restart the instances that run and are not ready, such as a hung start",
	},
	{
		action: client.ActionStop, use: "stop TARGET", argumentCount: 1, short: "Stop instances, in reverse dependency order",
		long: "Stopping a service also stops every service that needs it through hard edges. The instances are held until\n" +
			"lumen start, or until their machine boots again. Lumen's own processes keep running.\n" +
			"In standby only the region can be stopped. That prepares a planned outage: it ends standby, and what Lumen started." + targetHelp,
		forceUsage: "signal all instances at once, without waiting for their dependents to exit",
		onlyUsage:  "leave the dependents of a service running",
	},
	{
		action: client.ActionStart, use: "start TARGET", argumentCount: 1, short: "Release held instances",
		long: "They start in dependency order and within the budgets. For a service, this includes its hard dependents.\n" +
			"An instance that is held because it went down in standby is released only if TARGET is that instance or its service." + targetHelp,
		onlyUsage: "keep the dependents of a service held",
	},
	{
		action: client.ActionFence, use: "fence MACHINE|DOMAIN", argumentCount: 1, short: "Attest that silent machines are powered off, and free their power",
		long: "Check the power first: a false fence can overload a domain. If a fenced machine returns without a reboot, what it\n" +
			"runs is charged again and stopped, with an alarm. A machine that boots needs no further command.",
	},
	{
		action: client.ActionStayOff, use: "stay-off MACHINE|DOMAIN", argumentCount: 1, short: "Attest that silent machines are off and will stay off, and free their idle_watts too",
		long: "It includes lumen fence. Open their breakers or pull their cords first: a machine can power on by itself.\n" +
			"Run lumen allow-on before you switch them on. One that returns without it is charged again, with an alarm if that exceeds a budget.",
	},
	{
		action: client.ActionAllowOn, use: "allow-on MACHINE|DOMAIN", argumentCount: 1, short: "Charge the idle_watts of machines that stay off, so that they can be switched on",
		long:       "It is refused while a domain lacks the headroom, and says how much is missing. Lumen itself never switches power.",
		forceUsage: "charge them although a budget is then exceeded; nothing more starts there until the draw has fallen",
	},
	{
		action: client.ActionWaive, use: "waive SERVICE|region DEPENDENCY", argumentCount: 2, short: "Start a service without waiting for a soft dependency",
		long: "With region, it applies to every service with a soft edge to the dependency.\n" +
			"The waiver ends when the dependency is ready or the service's last grant closes. To drop a hard edge, change the manifest.",
		parseValue: func(control *client.Control, text string) error { control.Dependency = text; return nil },
	},
	{
		action: client.ActionSetMinReady, use: "min-ready SERVICE COUNT", argumentCount: 2, short: "Lower the min_ready of a service for this recovery",
		long: "Its dependents then start once COUNT instances are ready. The declared value returns at the handover, with the next\n" +
			"recovery, or when COUNT is that value. It is refused for a service with start_together.",
		parseValue: func(control *client.Control, text string) (err error) {
			if control.MinReady, err = strconv.Atoi(text); err != nil {
				return fmt.Errorf("count %q is not a number of instances", text)
			}
			return nil
		},
	},
	{
		action: client.ActionHandover, use: "handover", short: "Hand the region to its normal scheduler, and go to standby",
		long:       "lumen gate then passes on every machine. Lumen starts and restarts nothing until it is armed, and still answers lookups.",
		forceUsage: "hand over although a service is below min_ready or is starting; the normal scheduler knows no budgets",
	},
	{
		action: client.ActionArm, use: "arm", short: "Leave standby, so that machines that reboot are recovered",
		long: "Machines whose gate has opened stay with the normal scheduler. The region arms itself once half of its machines\n" +
			"are silent or newly rebooted and one has returned.",
	},
}

var setBudgetCommand = controlCommand{
	action: client.ActionSetBudget, use: "set DOMAIN WATTS", argumentCount: 2, short: "Set the power budget of a domain",
	long: "The budget survives a power cut. One below the present draw stops new starts there, and stops nothing that runs.",
	parseValue: func(control *client.Control, text string) error {
		budget, err := input.ParseWattsArgument(text)
		control.BudgetMilliwatts = new(int64(budget))
		return err
	},
}

func newInferenceCommand(action client.Action, verb, short, long string) *cobra.Command {
	command := controlCommand{
		action: action, use: verb + " observed-edges|windows|all", argumentCount: 1, hasNoTarget: true, short: short, long: long,
		parseValue: func(control *client.Control, text string) error {
			control.Inferences = text
			_, err := ledger.ParseInferences(text)
			return err
		},
	}.buildCommand()
	command.ValidArgsFunction = cobra.FixedCompletions(append(ledger.AllInferences.ListNames(), "all"), cobra.ShellCompDirectiveNoFileComp)
	return command
}

func init() {
	for _, declared := range controlCommands {
		registerCommand(declared.buildCommand)
	}
	registerCommand(func() *cobra.Command {
		return newCommandGroup("budget", "Change power budgets", setBudgetCommand.buildCommand())
	})
	registerCommand(func() *cobra.Command {
		return newCommandGroup("inference", "Turn observed edges and windows off and on",
			newInferenceCommand(client.ActionDisableInference, "disable", "Follow only the manifest, without a kind of inference",
				"It ends the waits and preemptions of that kind, and lasts across a power cut."),
			newInferenceCommand(client.ActionEnableInference, "enable", "Turn a kind of inference on again", "Both kinds are on by default."))
	})
}

func (c controlCommand) buildCommand() *cobra.Command {
	command := &cobra.Command{Use: c.use, Short: c.short, Long: c.short + ".\n" + c.long, Args: cobra.ExactArgs(c.argumentCount)}
	control, flags := client.Control{Action: c.action, Target: "region"}, command.Flags()
	flags.StringVar(&control.Reason, "reason", "", "`text` that lumen events shows beside your name (required without --dry-run)")
	flags.BoolVar(&control.DryRun, "dry-run", false, "show the effect and change nothing")
	asJSON := flags.Bool("json", false, "print one JSON object")
	if c.forceUsage != "" {
		flags.BoolVar(&control.Force, "force", false, c.forceUsage)
	}
	if c.onlyUsage != "" {
		flags.BoolVar(&control.Only, "only", false, c.onlyUsage)
	}
	if c.action == client.ActionStop {
		flags.BoolVar(&control.Release, "release", false, "give their run_watts to instances that a budget leaves out; they may then not fit again")
	}
	return connectLeader(command, func(ctx context.Context, operator *client.Operator, arguments []string) error {
		if len(arguments) > 0 && !c.hasNoTarget {
			control.Target = arguments[0]
		}
		if c.parseValue != nil {
			if err := c.parseValue(&control, arguments[len(arguments)-1]); err != nil {
				return err
			}
		}
		result, err := operator.SubmitControl(ctx, control)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, result)
		}
		return printControlResult(command, result)
	})
}

func printControlResult(command *cobra.Command, result *client.ControlResult) error {
	text := fmt.Sprintf("%s %s: %s.\n", result.Action, result.Target, result.Effect)
	for _, warning := range result.Warnings {
		text += "Warning: " + warning + ".\n"
	}
	if result.DryRun {
		text += "Dry run: nothing was changed."
	} else {
		text += fmt.Sprintf("Recorded at ledger index %d.", result.LedgerIndex)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), text)
	return err
}
