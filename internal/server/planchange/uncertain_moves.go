package planchange

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/plan"
)

const maxConcurrentDirectoryQueries = 64

// DirectoryQuery returns the directories with data on machine that match one of directoryNames, by plan.MatchesDirectory.
type DirectoryQuery func(machine region.MachineID, directoryNames []string) (usedNames []string, err error)

// CheckUncertainMoves refuses a move whose data directory neither the plan nor the destination's agent shows to be right.
// It calls query concurrently.
func (c *Change) CheckUncertainMoves(query DirectoryQuery) error {
	movesByMachine := map[region.MachineID][]plan.UncertainMove{}
	for _, move := range c.uncertainMoves {
		machine := c.Next.Instances[move.Destination].Machine
		movesByMachine[machine] = append(movesByMachine[machine], move)
	}
	problemsByMachine := make([][]string, len(movesByMachine))
	var queries errgroup.Group
	queries.SetLimit(maxConcurrentDirectoryQueries)
	for index, machine := range slices.Sorted(maps.Keys(movesByMachine)) {
		queries.Go(func() error {
			problemsByMachine[index] = c.listDirectoryProblems(machine, movesByMachine[machine], query)
			return nil
		})
	}
	_ = queries.Wait()
	problems := slices.Concat(problemsByMachine...)
	if len(problems) == 0 {
		return nil
	}
	return Refuse("the plan does not record whose data may be at the destination of %s: %s; under instances/instances of that agent, "+
		"make sure that the directory which the instance gets has its own data or none, and then pass --directories-checked; "+
		"on a renamed machine, also move away the service's directories that belong to no instance",
		terminal.FormatQuantity(len(problems), "instance"), strings.Join(problems[:min(len(problems), maxListedItems)], "; "))
}

func (c *Change) listDirectoryProblems(machine region.MachineID, moves []plan.UncertainMove, query DirectoryQuery) (problems []string) {
	var directoryNames []string
	for _, move := range moves {
		directoryNames = append(directoryNames, move.UncertainNames...)
	}
	usedNames, err := query(machine, directoryNames)
	for _, move := range moves {
		subject := formatPlacement(c.Next, move.Destination) + " gets " + move.DirectoryName
		names := slices.DeleteFunc(slices.Clone(usedNames), func(name string) bool { return !move.IsUncertain(name) })
		if err != nil {
			problems = append(problems, fmt.Sprintf("%s, and the agent is down or too old to check %s (%v)", subject, formatNames(move.UncertainNames), err))
		} else if len(names) > 0 {
			problems = append(problems, fmt.Sprintf("%s, and there is data in %s", subject, formatNames(names)))
		}
	}
	return problems
}
