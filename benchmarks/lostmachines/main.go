// Command lostmachines simulates one seed of the lost-machines profile three times: as generated, with replace: never,
// and with no dead machine. It prints one line, and fails if replacement leaves other services down than it must.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

func main() {
	options := workload.Options{Profile: workload.LostMachinesProfile}
	flag.Uint64Var(&options.Seed, "seed", 1, "seed of the region")
	flag.Float64Var(&options.Scale, "scale", 1, "size relative to the full region")
	replaceAfter := flag.Duration("replace-after", 0, "orchestrator.replace_after, if not the default")
	flag.Parse()

	var expected []string
	variants := []func(*manifest.Manifest, *scenario.Scenario){
		func(declared *manifest.Manifest, actual *scenario.Scenario) {
			expected = listStranded(declared, actual)
		},
		forbidReplacements, reviveMachines,
	}
	results := make([]simulation.Result, len(variants))
	var runs sync.WaitGroup
	for index, adjust := range variants {
		runs.Go(func() {
			declared, actual, err := workload.Generate(options)
			if err == nil {
				declared.Orchestrator.ReplaceAfter = *replaceAfter
				adjust(declared, actual)
				results[index], err = simulation.Run(context.Background(), simulation.NewConfig(declared, actual))
			}
			if result := &results[index]; err != nil || result.Violations > 0 || result.SettledSeconds == nil {
				log.Fatalf("seed %d, variant %d: error %v, %d violations, reasons %v, stalls %v", options.Seed, index, err, result.Violations, result.Reasons, result.Stalls[:min(3, len(result.Stalls))])
			}
		})
	}
	runs.Wait()

	replaced, fixed, intact := &results[0], &results[1], &results[2]
	fmt.Printf("seed=%d unserved=%d need_state=%d replacements=%d settled=%.0f bound=%.0f stalls=%d never_unserved=%d never_settled=%.0f intact_unserved=%d intact_settled=%.0f ratio=%.3f\n",
		options.Seed, replaced.ServicesUnserved, len(expected), replaced.ReplacementsReady, *replaced.SettledSeconds, *replaced.BoundSeconds, len(replaced.Stalls),
		fixed.ServicesUnserved, *fixed.SettledSeconds, intact.ServicesUnserved, *intact.SettledSeconds, *replaced.SettledSeconds / *intact.SettledSeconds)
	var unserved []string
	for _, cause := range replaced.RootCauses {
		unserved = append(unserved, cause.Unserved...)
	}
	if !slices.Equal(slices.Sorted(slices.Values(unserved)), slices.Sorted(slices.Values(expected))) {
		log.Fatalf("seed %d: the unserved services are not those that need state on a dead machine", options.Seed)
	}
}

// listStranded returns the services that may not be replaced and are short of min_ready on the machines that boot, and
// those with a hard path to one. It reads the inputs alone.
func listStranded(declared *manifest.Manifest, actual *scenario.Scenario) (names []string) {
	isStranded := map[region.ServiceID]bool{}
	for id, service := range declared.Services {
		aliveCount := 0
		for _, instance := range service.Instances {
			if actual.Boot[instance.Machine] != scenario.Never {
				aliveCount++
			}
		}
		if service.Replace != manifest.ReplaceAlways && aliveCount < service.MinReady {
			isStranded[region.ServiceID(id)], names = true, append(names, service.Name)
		}
	}
	isBlocking := func(edge manifest.Dependency) bool { return !edge.Soft && isStranded[edge.Service] }
	for previousCount := -1; previousCount != len(names); {
		previousCount = len(names)
		for id, service := range declared.Services {
			if !isStranded[region.ServiceID(id)] && slices.ContainsFunc(service.DependsOn, isBlocking) {
				isStranded[region.ServiceID(id)], names = true, append(names, service.Name)
			}
		}
	}
	return names
}

func forbidReplacements(declared *manifest.Manifest, _ *scenario.Scenario) {
	for id := range declared.Services {
		declared.Services[id].SetReplace(manifest.ReplaceNever)
	}
}

// reviveMachines gives each dead machine the boot time of another one.
func reviveMachines(_ *manifest.Manifest, actual *scenario.Scenario) {
	alive := slices.DeleteFunc(slices.Clone(actual.Boot), func(boot time.Duration) bool { return boot == scenario.Never })
	for id, boot := range actual.Boot {
		if boot == scenario.Never {
			actual.Boot[id] = alive[id%len(alive)]
		}
	}
}
