package daemon

import (
	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/scheduler"
)

// AddPolicyFlag adds the --policy of a ledger node, which rehearsals take too.
func AddPolicyFlag(command *cobra.Command, policy *scheduler.Policy) {
	command.Flags().Var(policy, "policy", "order of starts; barrier, eager and critical-path are references for comparison")
}

// AddAgentFlags adds the switches of an agent, which a drill applies to all of its agents.
func AddAgentFlags(command *cobra.Command, options *agent.Options) {
	command.Flags().BoolVar(&options.DirectStream, "direct-streams", false, "connect to the ledger nodes without a relay: one hop fewer, for a region of a few hundred machines")
	command.Flags().BoolVar(&options.FollowAllServices, "follow-all-services", false, "hold every service's instances: a faster first lookup, for more traffic")
}

func addRecordFlag(command *cobra.Command, recordDirectory *string) {
	command.Flags().StringVar(recordDirectory, "record", "", "for a drill across hosts: sync every event to a new file in this `directory`, for lumen merge")
}
