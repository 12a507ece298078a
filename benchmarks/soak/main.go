// Command soak cuts the power of one drill cluster repeatedly, and checks the promises and that no
// resource grows. docs/testing.md describes the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"lumen.example/lumen.git/internal/rehearsal/drill/child"
)

const (
	// minCycleCount gives each window of the growth rule two samples.
	minCycleCount   = 5
	minMachineCount = 8
)

type options struct {
	cycleCount      int
	machineCount    int
	manifestCount   int
	seed            uint64
	keepsSurvivors  bool
	services        string
	outputDirectory string
}

var errFindings = errors.New("the soak found a violation or growth")

func main() {
	runCommand := runSoak
	if len(os.Args) > 1 && os.Args[1] == child.CommandName {
		runCommand = func() error { return child.Run(os.Args[2:]) }
	}
	if err := runCommand(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func parseOptions() (o options, err error) {
	flag.IntVar(&o.cycleCount, "cycles", 50, "number of cycles, each with at least two power cuts")
	flag.IntVar(&o.machineCount, "machines", 32, "number of machines, each with about 10 instances")
	flag.IntVar(&o.manifestCount, "manifests", 0, "if above 0, apply this many manifests in turn, so that few removed rows accumulate in the plan")
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the faults, controls and plan changes")
	flag.BoolVar(&o.keepsSurvivors, "survivors", false, "never kill the ledger nodes, the first relay candidates and every fourth agent")
	flag.StringVar(&o.services, "services", string(child.FakeServices), "instances: fake or inline")
	flag.StringVar(&o.outputDirectory, "output", "", "directory for the samples, the history and the cluster (default: a new temporary one)")
	flag.Parse()
	if o.cycleCount < minCycleCount || o.machineCount < minMachineCount {
		return o, fmt.Errorf("-cycles is %d and -machines is %d, expected at least %d and %d", o.cycleCount, o.machineCount, minCycleCount, minMachineCount)
	}
	if o.outputDirectory == "" {
		o.outputDirectory, err = os.MkdirTemp("", "lumen-soak-")
		return o, err
	}
	return o, os.Mkdir(o.outputDirectory, 0o700)
}

func (o options) getOutputPath(name string) string { return filepath.Join(o.outputDirectory, name) }

func runSoak() error {
	o, err := parseOptions()
	if err != nil {
		return err
	}
	fmt.Printf("seed %d; output in %s\n", o.seed, o.outputDirectory)
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer cancel()
	s := &soak{options: o, counts: map[string]int{}, series: map[seriesKey][]float64{}}
	defer s.close()
	if err := s.startCluster(ctx); err != nil {
		return err
	}
	err = s.runCycles(ctx)
	return errors.Join(err, s.printVerdict())
}
