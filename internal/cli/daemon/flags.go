package daemon

import (
	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/scheduler"
)

// AddPolicyFlag adds the --policy of a ledger node, which rehearsals take too.
func AddPolicyFlag(command *cobra.Command, policy *scheduler.Policy) {
	command.Flags().Var(policy, "policy", "order of starts; barrier, eager and critical-path are references for comparison")
}

func addRecordFlag(command *cobra.Command, recordDirectory *string) {
	command.Flags().StringVar(recordDirectory, "record", "", "for a drill across hosts: sync every event to a new file in this `directory`, for lumen merge")
}
