package cli

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

const (
	referencePath    = "../../docs/commands.md"
	referenceCommand = "UPDATE_REFERENCE=1 go test ./internal/cli -run CommandReference"
)

func writeReference(text *strings.Builder, parent *cobra.Command) {
	for _, command := range parent.Commands() {
		if command.Hidden {
			continue
		}
		if !command.HasSubCommands() || command.HasAvailableFlags() {
			usage := strings.TrimSpace(fmt.Sprintf("%s\n\n%s\n\n%s", command.UseLine(), strings.TrimSpace(cmp.Or(command.Long, command.Short)), command.Flags().FlagUsages()))
			fmt.Fprintf(text, "\n## %s\n\n```text\n%s\n```\n", command.CommandPath(), usage)
		}
		writeReference(text, command)
	}
}

func TestCommandReferenceIsCurrent(t *testing.T) {
	var expected strings.Builder
	fmt.Fprintf(&expected, "# Commands\n\nGenerated from each command's `--help` by `%s`.\n\n"+
		"The exit status is 0 for success, 1 for findings, and 2 for invalid input or usage. With `--json`, an error is also the `error` field of the output. `source <(lumen completion bash)` completes\n"+
		"commands, flags and the names in the cluster of `LUMEN_CONFIG`; `zsh` and `fish` work too.\n", referenceCommand)
	writeReference(&expected, newRootCommand(NewSyncCommand(nil)))
	if os.Getenv("UPDATE_REFERENCE") != "" {
		if err := os.WriteFile(referencePath, []byte(expected.String()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if actual, err := os.ReadFile(referencePath); err != nil || string(actual) != expected.String() {
		t.Errorf("%s differs from --help (read error: %v); run %s", referencePath, err, referenceCommand)
	}
}
