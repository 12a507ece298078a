// Command changes applies a year of plan changes to a generated region of gated services in standby, with ledger
// nodes and a few agents as processes on loopback addresses. It prints one CSV row for each change.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

const (
	nodeCount, agentCount = 3, 5

	// Each of the three series of small changes has smallChangeCount, which move smallMoveCount instances each.
	smallChangeCount, smallMoveCount = 3, 100
	firstWeekChangeCount             = 7
	// settlingTime lets the agents release the former plan.
	settlingTime = 1500 * time.Millisecond
)

var (
	binaryPath      = flag.String("lumen", "./lumen", "the executable to measure")
	changeCount     = flag.Int("changes", 365, "number of changes that each move 5% of the instances, and replace 40 machines and 20 services")
	scale           = flag.Float64("scale", 1, "size relative to the full region")
	seed            = flag.Uint64("seed", 1, "seed of the region and the changes")
	outputDirectory = flag.String("output", "", "new directory for the cluster and its logs (required)")
)

func main() {
	flag.Parse()
	if err := runBenchmark(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runBenchmark() error {
	if *outputDirectory == "" {
		return errors.New("-output is required")
	}
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer cancel()
	declared, _, err := workload.Generate(workload.Options{Seed: *seed, Scale: *scale})
	if err != nil {
		return err
	}
	changing, c := newChangingRegion(declared, *seed), &cluster{}
	defer c.stopHosts()
	if err := c.startHosts(ctx, declared); err != nil {
		return err
	}
	fmt.Println("kind,number,seconds," + sampleHeader)
	for number := 0; number <= *changeCount && err == nil; number++ {
		if number > 0 {
			changing.moveInstances(changing.instanceCount / 20)
			changing.replaceRows(number)
			err = measureChange(ctx, c, changing, "large", number)
		}
		hasSmallChanges := number == 0 || number == firstWeekChangeCount || number == *changeCount
		for i := 0; hasSmallChanges && i < smallChangeCount && err == nil; i++ {
			changing.moveInstances(smallMoveCount)
			err = measureChange(ctx, c, changing, "small", number)
		}
	}
	return err
}

// measureChange times the request, with a manifest that is already compiled, until the last agent has switched.
func measureChange(ctx context.Context, c *cluster, changing *changingRegion, kind string, number int) error {
	compiled, err := changing.compileManifest()
	if err != nil {
		return err
	}
	startTime := time.Now()
	result, err := c.operator.ChangePlan(ctx, client.PlanChange{Manifest: compiled, Reason: "benchmark", AllowRemoval: true})
	if err == nil {
		err = c.waitForAgents(ctx, fmt.Sprintf("msg=\"plan changed\" plan_version=%d\n", result.Version))
	}
	if err != nil {
		return fmt.Errorf("%s change %d: %w", kind, number, err)
	}
	seconds := time.Since(startTime).Seconds()
	time.Sleep(settlingTime)
	sample, err := c.takeSample()
	fmt.Printf("%s,%d,%.2f,%s\n", kind, number, seconds, sample)
	return err
}
