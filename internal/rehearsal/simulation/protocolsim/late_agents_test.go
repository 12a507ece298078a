package protocolsim

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/testsupport"
)

const chainMachineCount, chainLength, chainStartDuration = 15, 60, time.Second

// newChainSimulation returns one relay group, with the candidates m0, m5 and m10. Each service needs both instances of the
// previous one, and none of them is on lateMachines.
func newChainSimulation(seed uint64, lateMachines []region.MachineID) *simulation {
	s := newSimulation(seed, nil)
	s.settings = settings{nodeCount: 3, maxLatency: time.Millisecond, dialDelay: s.settings.dialDelay}
	s.manifest = &manifest.Manifest{Region: "chain", Domains: []manifest.Domain{{Name: "site", Parent: region.NoDomain, Budget: region.Watt}}}
	for index := range s.settings.nodeCount {
		s.manifest.Orchestrator.Nodes = append(s.manifest.Orchestrator.Nodes, manifest.Node{
			Name: fmt.Sprint("n", index+1), Address: netip.AddrFrom4([4]byte{127, 0, 1, byte(index + 1)}), Port: manifest.DefaultNodePort, Domain: region.NoDomain,
		})
	}
	var punctual []manifest.Instance
	for id := range region.MachineID(chainMachineCount) {
		s.manifest.Machines = append(s.manifest.Machines, manifest.Machine{Name: fmt.Sprint("m", id), Address: netip.AddrFrom4([4]byte{127, 1, 0, byte(id + 1)})})
		if !slices.Contains(lateMachines, id) {
			punctual = append(punctual, manifest.Instance{Machine: id})
		}
	}
	for id := range region.ServiceID(chainLength) {
		service := manifest.Service{Name: fmt.Sprint("s", id), Policy: manifest.NewPolicy(), Launch: manifest.Launch{Probe: manifest.NewProbe(manifest.ProbeExec)}}
		service.Instances, service.MinReady, service.StartEstimate = drawPermutation(s.random, punctual)[:2], 2, chainStartDuration
		if id > 0 {
			service.DependsOn = []manifest.Dependency{{Service: id - 1}}
		}
		s.manifest.Services = append(s.manifest.Services, service)
	}
	s.scenario = scenario.NewDefault(s.manifest)
	s.buildRegion()
	return s
}

// runChain returns when the last service is ready. From 5 s on, each late agent pauses for up to maxPause, and then runs for 1 s.
func runChain(t *testing.T, seed uint64, lateMachines []region.MachineID, maxPause time.Duration) time.Duration {
	const firstPauseTime, step = 5 * time.Second, 50 * time.Millisecond
	s := newChainSimulation(seed, lateMachines)
	s.runUntil(s.now.Add(firstPauseTime))
	var pauseAgent func(*machine)
	pauseAgent = func(m *machine) {
		duration := maxPause/3 + s.random.drawDuration(2*maxPause/3)
		s.pauseProcess(m.host, duration)
		s.scheduleAction(duration+time.Second, func() { pauseAgent(m) })
	}
	for _, id := range lateMachines {
		if maxPause > 0 {
			s.scheduleAction(s.random.drawDuration(maxPause), func() { pauseAgent(s.machines[id]) })
		}
	}
	for !s.invariants.getLatestEntry().state.ReadySet().IsServiceReady(chainLength - 1) {
		s.runUntil(s.now.Add(step))
		for _, m := range s.machines {
			_, isFresh := m.core.View().GetAge(s.readClock(m.host))
			if !slices.Contains(lateMachines, m.id) && (!isFresh || !m.core.IsConfirmed()) || s.result.Failure != nil {
				t.Fatalf("seed %d at %v: %s has freshness %t and confirmation %t; failure: %v", seed, s.now.Sub(0), m.name, isFresh, m.core.IsConfirmed(), s.result.Failure)
			}
		}
	}
	if verdict := requireValue(s.observer.Finish(s.now)); verdict.Violations > 0 {
		t.Errorf("seed %d: violations: %s", seed, verdict.FormatViolations())
	}
	return s.now.Sub(0)
}

// A fifth of the agents is late. A drill cannot assert these times, because they depend on its host's load.
func TestLateAgentsDelayNoChainOnOtherMachines(t *testing.T) {
	testsupport.SkipIfShort(t)
	for name, test := range map[string]struct {
		lateMachines []region.MachineID
		maxDelay     time.Duration
	}{
		"no candidate":   {[]region.MachineID{1, 2, 3}, 500 * time.Millisecond},
		"the relay":      {[]region.MachineID{0, 2, 3}, 5 * time.Second},
		"two candidates": {[]region.MachineID{0, 5, 3}, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range max(1, *seedCount/quickSeedCount) {
				punctualDuration := runChain(t, *firstSeed+seed, test.lateMachines, 0)
				for _, maxPause := range []time.Duration{2 * time.Second, 6 * time.Second} {
					delay := runChain(t, *firstSeed+seed, test.lateMachines, maxPause) - punctualDuration
					t.Logf("pauses of up to %v delay a chain of %v by %v", maxPause, punctualDuration, delay)
					if delay > test.maxDelay {
						t.Errorf("seed %d: expected a delay of at most %v", *firstSeed+seed, test.maxDelay)
					}
				}
			}
		})
	}
}

func TestKnownGroupWithOnlyLateCandidatesIsLate(t *testing.T) {
	testsupport.SkipIfShort(t)
	candidates := []region.MachineID{0, 5, 10}
	delay := runChain(t, 1, candidates, 2*time.Second) - runChain(t, 1, candidates, 0)
	testsupport.ExpectKnownIssue(t, delay > 5*time.Second, "three late relay candidates delay the chain by "+delay.String())
}
