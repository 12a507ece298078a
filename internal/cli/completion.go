package cli

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/client"
)

// completionTimeout keeps the shell responsive while the cluster is down.
const completionTimeout = time.Second

// addNameCompletion lets each command below root complete names from the cluster, wherever its usage
// line has SERVICE, INSTANCE, MACHINE, DOMAIN, DEPENDENCY or TARGET.
func addNameCompletion(root *cobra.Command) {
	for _, command := range root.Commands() {
		if command.Flags().Lookup("config") != nil && command.ValidArgsFunction == nil {
			command.ValidArgsFunction = completeNames
		}
		addNameCompletion(command)
	}
}

func listArgumentKinds(command *cobra.Command, argumentIndex int) (kinds []client.SubjectKind) {
	placeholders := strings.Fields(command.Use)[1:]
	if argumentIndex >= len(placeholders) {
		return nil
	}
	placeholder := strings.NewReplacer("DEPENDENCY", "SERVICE", "SERVICE/INDEX", "INSTANCE").Replace(placeholders[argumentIndex])
	for _, kind := range []client.SubjectKind{client.SubjectService, client.SubjectInstance, client.SubjectMachine, client.SubjectDomain} {
		if strings.Contains(placeholder, strings.ToUpper(string(kind))) || strings.Contains(placeholder, "TARGET") {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

func completeNames(command *cobra.Command, arguments []string, prefix string) (names []cobra.Completion, directive cobra.ShellCompDirective) {
	kinds := listArgumentKinds(command, len(arguments))
	if len(kinds) == 0 {
		return nil, cobra.ShellCompDirectiveDefault
	}
	directive = cobra.ShellCompDirectiveNoFileComp
	for _, match := range searchCluster(command, prefix) {
		switch {
		case !strings.HasPrefix(match.Name, prefix):
		case slices.Contains(kinds, match.Kind):
			names = append(names, match.Name)
		case match.Kind == client.SubjectService && slices.Contains(kinds, client.SubjectInstance):
			names, directive = append(names, match.Name+"/"), directive|cobra.ShellCompDirectiveNoSpace
		}
	}
	return names, directive
}

// searchCluster returns nothing after an error, which a shell could not show.
func searchCluster(command *cobra.Command, query string) []client.Match {
	operator, _, err := openOperator(command)
	if err != nil {
		return nil
	}
	defer operator.Close()
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	result, err := operator.Search(ctx, query)
	if err != nil {
		return nil
	}
	return result.Matches
}
