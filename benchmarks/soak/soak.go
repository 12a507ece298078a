package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
)

// soak is one cluster, and what its cycles have measured.
type soak struct {
	options
	cluster *drill.Drill
	// The hosts that lose power, and whose processes a fault may kill.
	killableNodes    []region.NodeID
	killableMachines []region.MachineID

	historyFile, actionFile, sampleFile *os.File
	series                              map[seriesKey][]float64

	mutex  sync.Mutex
	counts map[string]int
	// acknowledgedReasons identifies each control and plan change that the ledger has accepted.
	acknowledgedReasons []string
}

// The random streams of a cycle. Each goroutine has its own, so its draws do not depend on timing.
const (
	powerStream = iota
	faultStream
	controlStream
	planStream
	streamCount
)

func (s *soak) newRandom(cycle, stream int) *rand.Rand {
	return rand.New(rand.NewPCG(s.seed, uint64(cycle*streamCount+stream)))
}

func (s *soak) startCluster(ctx context.Context) error {
	declared, err := writeManifest(s.getOutputPath("region.yaml"), s.machineCount, 0, s.newRandom(0, planStream))
	if err != nil {
		return err
	}
	for name, file := range map[string]**os.File{"run.history": &s.historyFile, "actions.log": &s.actionFile, "samples.csv": &s.sampleFile} {
		if *file, err = os.Create(s.getOutputPath(name)); err != nil {
			return err
		}
	}
	fmt.Fprintln(s.sampleFile, "cycle,host,metric,value")
	s.cluster, err = drill.Start(ctx, drill.Config{
		Manifest: declared, Services: child.ServiceMode(s.services), SingleThreadedFakes: true, MapAllAddresses: true,
		Directory: s.getOutputPath("cluster"), History: s.historyFile, ReportAction: s.logAction,
	})
	if err != nil {
		return err
	}
	s.chooseKillableHosts()
	return nil
}

func (s *soak) chooseKillableHosts() {
	for node := region.NodeID(1); node <= nodeCount && !s.keepsSurvivors; node++ {
		s.killableNodes = append(s.killableNodes, node)
	}
	for machine := range region.MachineID(s.machineCount) {
		isRelay := s.cluster.GetPlan().GetRelayGroup(machine).Candidates[0] == machine
		if isSurvivor := s.keepsSurvivors && (isRelay || machine%4 == 0); !isSurvivor {
			s.killableMachines = append(s.killableMachines, machine)
		}
	}
}

func (s *soak) close() {
	if s.cluster != nil {
		if err := s.cluster.Close(); err != nil {
			fmt.Fprintln(os.Stderr, err)
		}
	}
	s.historyFile.Close()
	s.actionFile.Close()
	s.sampleFile.Close()
}

func (s *soak) incrementCount(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counts[name]++
}

// printVerdict ends the history, and returns errFindings after a violation or growth.
func (s *soak) printVerdict() error {
	cancelled, cancel := context.WithCancel(context.Background())
	cancel()
	result, _ := s.cluster.Wait(cancelled) // the error is that of the context
	fmt.Println()
	for _, name := range slices.Sorted(maps.Keys(s.counts)) {
		fmt.Printf("%9d %s\n", s.counts[name], name)
	}
	growthCount := printGrowth(os.Stdout, s.series)
	fmt.Printf("\n%d events and %d answers checked: %d violations; %d of %d series grow\n%s",
		result.EventsChecked, result.LookupsChecked, result.Violations, growthCount, len(s.series), result.FormatViolations())
	if result.Violations+growthCount > 0 {
		return errFindings
	}
	return nil
}
