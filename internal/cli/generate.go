package cli

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/rehearsal/workload"
)

func init() { registerCommand(newGenerateCommand) }

func newGenerateCommand() *cobra.Command {
	var options workload.Options
	var outputDirectory string
	command := &cobra.Command{
		Use:   "generate --output DIRECTORY",
		Short: "Write the manifest and scenario of a synthetic region",
		Long: "Write the manifest and scenario of a synthetic region. By default it has 40,000 machines, 2.1M\n" +
			"instances and 18,000 services. The same flags give the same bytes.",
		Example: "  lumen generate --output region --machines 100 --instances 3000 --hard-cycles 0",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			manifestPath, scenarioPath, err := workload.WriteRegion(outputDirectory, options)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "manifest  %s\nscenario  %s\n", manifestPath, scenarioPath)
			if err == nil && len(options.Errors) > 0 {
				_, err = fmt.Fprintf(command.OutOrStdout(), "corrected %s\n", filepath.Join(outputDirectory, workload.TruePrefix+filepath.Base(manifestPath)))
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&outputDirectory, "output", "", "`directory` to write; it must be absent or empty")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of all random choices")
	flags.StringVar(&options.Profile, "profile", workload.DefaultProfile, "kind of region: "+strings.Join(workload.ListProfiles(), ", "))
	flags.Float64Var(&options.Scale, "scale", 1, "size relative to the full region, at most 5")
	flags.IntVar(&options.Machines, "machines", 0, "number of machines (default: from --scale)")
	flags.IntVar(&options.Instances, "instances", 0, "number of instances (default: 52.5 per machine)")
	flags.IntVar(&options.Services, "services", 0, "number of services (default: from the instances)")
	flags.IntVar(&options.Edges, "edges", 0, "approximate number of dependencies (default: from the services)")
	flags.IntVar(&options.LeafDomains, "leaf-domains", 0, "number of leaf power domains (default: from the machines)")
	flags.IntVar(&options.HardCycles, "hard-cycles", 3, "number of hard dependency cycles, whose services are refused")
	flags.IntVar(&options.Faults, "faults", 0, "number of temporary faults in the scenario; 12 include a region-wide power cut (default: from --profile)")
	flags.BoolVar(&options.UniformPriorities, "uniform-priorities", false, "give every service priority 2")
	flags.Float64Var(&options.PreparedShare, "prepared-share", 0, "assumed part of each start, from 0 to 1, that a prepare command does")
	flags.StringSliceVar(&options.Errors, "errors", nil, "`kinds` in which the manifest is wrong, any of "+strings.Join(workload.ListErrors(), ",")+"; adds true-region.yaml")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	command.MarkFlagsMutuallyExclusive("scale", "machines")
	return command
}
