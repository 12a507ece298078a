package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/drill"
)

func init() { registerCommand(newMergeCommand) }

func newMergeCommand() *cobra.Command {
	var historyPath string
	var asJSON bool
	command := &cobra.Command{
		Use:   "merge MANIFEST RECORD_DIRECTORY... --output HISTORY",
		Short: "Merge the records of several hosts into one history for lumen verify",
		Long: "Merge the files that lumen server --record and lumen agent --record wrote, in and below the directories.\n" +
			"Events are ordered by cause, so the hosts' clocks need not agree.",
		Example: "  lumen merge region.yaml records --output run.history\n  lumen verify region.yaml run.history",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			declared, err := manifest.Load(arguments[0])
			if err != nil {
				return err
			}
			files, err := createRecordFiles("", historyPath, "")
			if err != nil {
				return err
			}
			summary, err := drill.MergeRecords(declared, arguments[1:], files.history)
			if err := errors.Join(err, files.close()); err != nil {
				return err
			}
			if asJSON {
				return printJSON(command, summary)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "merged %d records over %.1f s, with %d instances ready at the end\n",
				summary.RecordCount, summary.Seconds, summary.InstancesReady)
			return err
		},
	}
	command.Flags().StringVar(&historyPath, "output", "", "`file` that receives the history")
	command.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	_ = command.MarkFlagRequired("output") // fails only for an unknown flag
	return command
}
