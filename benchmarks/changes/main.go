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
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

const (
	nodeCount, agentCount = 3, 5

	// Each of the three series of small changes has smallChangeCount, which move smallMoveCount instances each.
	smallChangeCount, smallMoveCount = 3, 100
	firstWeekChangeCount             = 7
	// settlingTime lets the hosts release the former plan before each week's sample.
	settlingTime = 3 * time.Second
)

var (
	binaryPath      = flag.String("lumen", "./lumen", "the operator's executable")
	daemonPath      = flag.String("lumend", "./lumend", "the executable to measure")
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
	defer c.daemons.Close()
	if err := c.startHosts(ctx, declared); err != nil {
		return err
	}
	fmt.Println("kind,number,seconds," + sampleHeader)
	group, ctx := errgroup.WithContext(ctx)
	changes := make(chan change)
	group.Go(func() error { return compileChanges(ctx, changing, changes) })
	group.Go(func() error {
		for next := range changes {
			if err := measureChange(ctx, c, next); err != nil {
				return fmt.Errorf("%s change %d: %w", next.kind, next.number, err)
			}
		}
		return nil
	})
	return group.Wait()
}

type change struct {
	kind     string
	number   int
	manifest *client.CompiledManifest
}

// compileChanges prepares each manifest while the cluster applies the previous one.
func compileChanges(ctx context.Context, changing *changingRegion, changes chan<- change) (err error) {
	defer close(changes)
	sendChange := func(kind string, number int) error {
		compiled, err := changing.compileManifest()
		if err != nil {
			return err
		}
		select {
		case changes <- change{kind, number, compiled}:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for number := 0; number <= *changeCount && err == nil; number++ {
		if number > 0 {
			changing.moveInstances(changing.instanceCount / 20)
			changing.replaceRows(number)
			err = sendChange("large", number)
		}
		hasSmallChanges := number == 0 || number == firstWeekChangeCount || number == *changeCount
		for i := 0; hasSmallChanges && i < smallChangeCount && err == nil; i++ {
			changing.moveInstances(smallMoveCount - 1)
			changing.moveInstanceToAgent()
			err = sendChange("small", number)
		}
	}
	return err
}

// measureChange times the request until the last agent has switched.
func measureChange(ctx context.Context, c *cluster, next change) error {
	if next.kind == "small" {
		time.Sleep(settlingTime) // the next manifest is being compiled on the same cores
	}
	startTime := time.Now()
	result, err := c.operator.ChangePlan(ctx, client.PlanChange{Manifest: next.manifest, Reason: "benchmark", AllowRemoval: true})
	if err != nil {
		return err
	}
	if err := c.waitForAgents(ctx, fmt.Sprintf("msg=\"plan changed\" plan_version=%d\n", result.Version)); err != nil {
		return err
	}
	seconds, sample := time.Since(startTime).Seconds(), strings.Repeat(",", strings.Count(sampleHeader, ","))
	if next.number%firstWeekChangeCount == 0 || next.number == *changeCount {
		time.Sleep(settlingTime)
		sample, err = c.takeSample()
	}
	fmt.Printf("%s,%d,%.2f,%s\n", next.kind, next.number, seconds, sample)
	return err
}
