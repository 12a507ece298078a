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

// listDocumentedCommands returns the commands below parent that get a section.
func listDocumentedCommands(parent *cobra.Command) (commands []*cobra.Command) {
	for _, command := range parent.Commands() {
		if command.Hidden {
			continue
		}
		if !command.HasSubCommands() || command.HasAvailableFlags() {
			commands = append(commands, command)
		}
		commands = append(commands, listDocumentedCommands(command)...)
	}
	return commands
}

// collapseSpaces removes the padding of a flag's help, which depends on the command's other flags.
func collapseSpaces(line string) string { return strings.Join(strings.Fields(line), " ") }

// writeReference describes the flags of example once. A command only names those that it has with the same help and default.
func writeReference(text *strings.Builder, root, example *cobra.Command) {
	commonUsage := example.Flags().FlagUsages()
	fmt.Fprintf(text, "\nMany commands take these common flags:\n\n```text\n%s```\n", commonUsage)
	isCommon := map[string]bool{}
	for line := range strings.Lines(commonUsage) {
		isCommon[collapseSpaces(line)] = true
	}
	for _, command := range listDocumentedCommands(root) {
		var flagUsage string
		var commonNames []string
		for line := range strings.Lines(command.Flags().FlagUsages()) {
			if isCommon[collapseSpaces(line)] {
				commonNames = append(commonNames, strings.Fields(line)[0])
			} else {
				flagUsage += line
			}
		}
		if len(commonNames) > 0 {
			flagUsage += "      " + strings.Join(commonNames, ", ")
		}
		usage := strings.TrimSpace(fmt.Sprintf("%s\n\n%s\n\n%s", command.UseLine(), strings.TrimSpace(cmp.Or(command.Long, command.Short)), flagUsage))
		fmt.Fprintf(text, "\n## %s\n\n```text\n%s\n```\n", command.CommandPath(), usage)
	}
}

func TestCommandReferenceIsCurrent(t *testing.T) {
	var expected strings.Builder
	fmt.Fprintf(&expected, "# Commands\n\nGenerated from each command's `--help` by `%s`.\n\n"+
		"The exit status is 0 for success, 1 for findings, and 2 for invalid input or usage. With `--json`, an error is also the `error` field of the output. `source <(lumen completion bash)` completes\n"+
		"commands, flags and the names in the cluster of `LUMEN_CONFIG`; `zsh` and `fish` work too.\n", referenceCommand)
	root := newRootCommand(NewSyncCommand(nil))
	pause, _, err := root.Find([]string{"pause"}) // it has the flags of every control, and no other
	if err != nil {
		t.Fatal(err)
	}
	writeReference(&expected, root, pause)
	if os.Getenv("UPDATE_REFERENCE") != "" {
		if err := os.WriteFile(referencePath, []byte(expected.String()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if actual, err := os.ReadFile(referencePath); err != nil || string(actual) != expected.String() {
		t.Errorf("%s differs from --help (read error: %v); run %s", referencePath, err, referenceCommand)
	}
}
