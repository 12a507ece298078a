package bench

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// A dependent is a service of one instance that never reports, with one hard dependency. Its launch times the path from a
// ready record to a grant. The dependents are the last services of a region, and so its last instances.

// addDependents gives each dependency a random min_ready, so that the gates open throughout the load.
func addDependents(declared *manifest.Manifest, config Config) error {
	if config.DependentCount > len(declared.Services) {
		return fmt.Errorf("dependents %d exceeds the %d services of the region", config.DependentCount, len(declared.Services))
	}
	random := rand.New(rand.NewPCG(config.Region.Seed, 3))
	for index, id := range random.Perm(len(declared.Services))[:config.DependentCount] {
		dependency := &declared.Services[id]
		dependency.MinReady = 1 + random.IntN(len(dependency.Instances))
		declared.Services = append(declared.Services, manifest.Service{
			Name: fmt.Sprintf("dependent-%d", index), Policy: manifest.NewPolicy(), DependsOn: []manifest.Dependency{{Service: region.ServiceID(id)}},
			Instances: []manifest.Instance{{Machine: region.MachineID(random.IntN(len(declared.Machines)))}},
		})
	}
	return nil
}

func (s *schedule) isDependent(instance region.InstanceID) bool {
	return int(instance) >= len(s.offsets)
}

// listReporting returns the instances of a machine other than its dependents.
func (s *schedule) listReporting(machine region.MachineID) []region.InstanceID {
	return slices.DeleteFunc(slices.Clone(s.plan.Machines[machine].Instances), s.isDependent)
}

// getGateOffset returns when the record is scheduled that opens a dependent's gate, or the end of the load if none is.
// The launch is not certain if the gate may close again, because the dependency has an instance on the killed machine.
func (s *schedule) getGateOffset(dependent region.InstanceID) (offset time.Duration, isCertain bool) {
	dependency := s.plan.Edges[s.plan.GetService(dependent).Dependencies[0]].To
	offsets, minReady := s.serviceOffsets[dependency], s.plan.Services[dependency].MinReady
	if minReady > len(offsets) {
		return s.duration, false
	}
	return offsets[minReady-1], len(s.killedInstances[dependency]) == 0
}

// countCertainLaunches returns how many of the worker's dependents must be launched during the load.
func (w *worker) countCertainLaunches() (count int) {
	for id := range w.machines {
		for _, instance := range w.plan.Machines[id].Instances {
			if !w.isDependent(instance) {
				continue
			}
			if _, isCertain := w.getGateOffset(instance); isCertain {
				count++
			}
		}
	}
	return count
}

// noteLaunch times the launch of a dependent, and counts it as early if its gate cannot have opened (P1).
func (w *worker) noteLaunch(now clock.Instant, dependent region.InstanceID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	gateOffset, isCertain := w.getGateOffset(dependent)
	switch latency := now.Sub(w.startTime) - gateOffset; {
	case w.startTime == 0 || latency < 0:
		w.samples.EarlyLaunchCount++
	case isCertain:
		w.samples.Launches = append(w.samples.Launches, latency)
		w.pendingCount.Add(-1)
	}
}
