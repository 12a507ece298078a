package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/importer"
	"lumen.example/lumen.git/internal/manifest/importer/backstage"
	"lumen.example/lumen.git/internal/manifest/importer/compose"
	"lumen.example/lumen.git/internal/manifest/importer/kubernetes"
	"lumen.example/lumen.git/internal/manifest/importer/systemd"
)

func init() { registerCommand(newImportCommand) }

// importFlags are the options that all importers share.
type importFlags struct {
	basePath, outputDirectory string
	placement                 kubernetes.Options
	asJSON                    bool
}

func newImportCommand() *cobra.Command {
	var options importFlags
	command := &cobra.Command{
		Use:   "import",
		Short: "Write a manifest from Compose files, systemd units, a Backstage catalog or saved kubectl output",
		Long: "Write a manifest to standard output. Standard error lists, with file and line, each edge that is dropped or made\n" +
			"soft and each declaration that cannot be translated. A cycle is imported; lumen check names it.\n" +
			"An import reads neither the network nor the shell's environment, and runs nothing.",
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return errors.New("name a format: lumen import compose, systemd, backstage or kubernetes")
		},
	}
	flags := command.PersistentFlags()
	flags.StringVar(&options.basePath, "base", "", "your own `file` of ledger nodes, domains, machines, watts and overrides, in the manifest's format")
	flags.StringVar(&options.outputDirectory, "output", "", "write region.yaml, machines.csv and instances.csv to this `directory`, as a large region needs")
	flags.BoolVar(&options.asJSON, "json", false, "print the manifest as JSON")
	flags.StringArrayVar(&options.placement.Files, "placement", nil, "`file` with the output of kubectl get nodes,pods --all-namespaces -o json; repeatable")
	addLabelFlags(flags, &options.placement)
	command.MarkFlagsMutuallyExclusive("output", "json")
	command.AddCommand(options.newComposeCommand(), options.newSystemdCommand(), &cobra.Command{
		Use: "backstage FILE|DIRECTORY...", Short: "Import the components and resources of a Backstage catalog", Args: cobra.MinimumNArgs(1),
		Example: "  lumen import backstage catalog/ --placement pods.json --base site.yaml --output region",
		RunE:    options.runImport(backstage.Import),
	}, &cobra.Command{
		Use: "kubernetes FILE...", Short: "Import the nodes and workloads of saved kubectl output", Args: cobra.MinimumNArgs(1),
		Example: "  kubectl get nodes,pods --all-namespaces -o json > pods.json\n  lumen import kubernetes pods.json --base site.yaml --output region",
		RunE: options.runImport(func(files []string) (*manifest.Import, error) {
			cluster := options.placement
			cluster.Files, options.placement.Files = append(files, cluster.Files...), nil
			return kubernetes.Import(cluster)
		}),
	})
	return command
}

func addLabelFlags(flags *pflag.FlagSet, options *kubernetes.Options) {
	flags.StringVar(&options.DomainLabel, "domain-label", kubernetes.DefaultDomainLabel, "node `label` that names the power domain")
	flags.StringVar(&options.ServiceLabel, "service-label", "", "pod `label` that names the service (default: the name of the pod's controller)")
}

func (f *importFlags) newComposeCommand() *cobra.Command {
	var options compose.Options
	command := &cobra.Command{
		Use: "compose FILE...", Short: "Import a Docker Compose project; later files override earlier ones", Args: cobra.MinimumNArgs(1),
		Example: "  lumen import compose compose.yaml compose.override.yaml > region.yaml",
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.Profiles, "profile", nil, "also import the services of this `profile`, or '*' for all; repeatable")
	flags.BoolVar(&options.NoOverride, "no-override", false, "do not add compose.override.yaml to a single file of a default name")
	flags.StringVar(&options.ProjectName, "project-name", "", "the project's `name` (default: as for docker compose)")
	flags.StringArrayVar(&options.EnvFiles, "env-file", nil, "`file` of variables (default: .env beside the first file); repeatable")
	assignments := flags.StringArray("env", nil, "`NAME=VALUE`, or NAME to take it from this shell; it is written into the manifest; repeatable")
	command.RunE = f.runImport(func(files []string) (*manifest.Import, error) {
		options.Files, options.Variables = files, map[string]string{}
		for _, assignment := range *assignments {
			name, value, hasValue := strings.Cut(assignment, "=")
			if !hasValue {
				value, hasValue = os.LookupEnv(name)
			}
			if !hasValue || name == "" {
				return nil, fmt.Errorf("--env %q has no value, and the shell has no such variable", name)
			}
			options.Variables[name] = value
		}
		return compose.Import(command.Context(), options)
	})
	return command
}

func (f *importFlags) newSystemdCommand() *cobra.Command {
	var options systemd.Options
	command := &cobra.Command{
		Use: "systemd DIRECTORY|UNIT_FILE...", Short: "Import systemd units; earlier directories override later ones", Args: cobra.MinimumNArgs(1),
		Example: "  lumen import systemd /etc/systemd/system /usr/lib/systemd/system --unit nginx --unit 'shop-*' > region.yaml",
		RunE: f.runImport(func(paths []string) (*manifest.Import, error) {
			options.Paths = paths
			return systemd.Import(options)
		}),
	}
	command.Flags().StringArrayVar(&options.Units, "unit", nil, "import the units that match this `pattern`, and what they pull in (default: all); repeatable")
	command.Flags().BoolVar(&options.IsExternal, "external", false, "have Lumen start the units with systemctl, instead of gating the starts of systemd")
	command.Flags().StringArrayVar(&options.Instances, "instance", nil, "create the instance with this `name` of each selected template; repeatable")
	return command
}

func (f *importFlags) runImport(read func(paths []string) (*manifest.Import, error)) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, paths []string) error {
		imported, err := read(paths)
		if err == nil && len(f.placement.Files) > 0 {
			err = kubernetes.AddPlacement(imported, f.placement)
		}
		if err != nil {
			return errors.New(terminal.Escape(err.Error()))
		}
		declared, err := importer.BuildManifest(imported, f.basePath)
		notes := bufio.NewWriter(command.ErrOrStderr())
		for _, note := range imported.Notes {
			fmt.Fprintln(notes, terminal.Escape(note.String()))
		}
		err = errors.Join(err, notes.Flush())
		switch {
		case err != nil:
			return err
		case f.outputDirectory != "":
			return f.writeDirectory(declared, slices.Concat(paths, f.placement.Files, imported.InputPaths))
		case f.asJSON:
			return declared.WriteJSON(command.OutOrStdout())
		default:
			return declared.WriteYAML(command.OutOrStdout())
		}
	}
}

func (f *importFlags) writeDirectory(declared *manifest.Manifest, inputPaths []string) error {
	output, outputErr := os.Stat(f.outputDirectory)
	base, baseErr := os.Stat(filepath.Dir(f.basePath))
	if f.basePath != "" && outputErr == nil && baseErr == nil && os.SameFile(output, base) {
		return fmt.Errorf("--output %s is the directory of the base file, whose own files could be overwritten; choose another", f.outputDirectory)
	}
	if path := manifest.FindOverwrittenPath(f.outputDirectory, inputPaths); path != "" {
		return fmt.Errorf("--output %s would overwrite the input file %s; choose another directory", f.outputDirectory, terminal.Escape(path))
	}
	_, err := manifest.Write(f.outputDirectory, declared)
	return err
}
