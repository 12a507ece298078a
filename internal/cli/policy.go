package cli

import (
	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/scheduler"
)

func addPolicyFlag(command *cobra.Command, policy *scheduler.Policy) {
	command.Flags().Var(policy, "policy", "order of starts; barrier, eager and critical-path are references for comparison")
}
