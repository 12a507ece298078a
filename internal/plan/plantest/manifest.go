// Package plantest generates small manifests for property tests.
package plantest

import (
	"fmt"
	"net/netip"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// DrawManifest draws a valid manifest of up to 8 services. Every dependency has its own line number.
// With allowCycles, dependencies include self-edges and edges from and to the orchestrator.
func DrawManifest(t *rapid.T, allowCycles bool) *manifest.Manifest {
	drawInt := func(label string, low, high int) int { return rapid.IntRange(low, high).Draw(t, label) }
	drawWatts := func(label string, high int) region.Milliwatts {
		return region.Milliwatts(drawInt(label, 0, high)) * region.Watt
	}
	declared := &manifest.Manifest{Region: "test"}
	for id := range drawInt("domain count", 1, 4) {
		declared.Domains = append(declared.Domains, manifest.Domain{
			Name: fmt.Sprint("d", id), Parent: region.DomainID(drawInt("parent", -1, id-1)), Budget: drawWatts("budget", 20),
		})
	}
	for id := range drawInt("machine count", 1, 5) {
		declared.Machines = append(declared.Machines, manifest.Machine{
			Name:      fmt.Sprint("m", id),
			Address:   netip.AddrFrom4([4]byte{127, 1, 0, byte(id + 1)}),
			Domain:    region.DomainID(drawInt("domain", 0, len(declared.Domains)-1)),
			IdleWatts: drawWatts("idle_watts", 1),
			MaxStarts: drawInt("machine max_starts", 0, 2),
		})
	}
	serviceCount, line := drawInt("service count", 1, 8), 0
	drawDependencies := func(maxCount, lowestTarget, highestTarget int) (dependencies []manifest.Dependency) {
		for range drawInt("dependency count", 0, maxCount) {
			line++
			dependencies = append(dependencies, manifest.Dependency{
				Service:      region.ServiceID(drawInt("target", lowestTarget, highestTarget)), // -1 is the orchestrator
				Soft:         rapid.Bool().Draw(t, "soft"),
				MachineScope: rapid.Bool().Draw(t, "machine scope"),
				Position:     manifest.Position{File: "region.yaml", Line: line},
			})
		}
		return dependencies
	}
	for id := range serviceCount {
		service := manifest.Service{Name: string("aBcDeFgH"[id]), Policy: manifest.NewPolicy()}
		for range 5 - drawInt("absent instances", 0, 5) {
			service.Instances = append(service.Instances, manifest.Instance{
				Machine: region.MachineID(drawInt("machine", 0, len(declared.Machines)-1)), Port: rapid.Uint16().Draw(t, "port"),
			})
		}
		service.MinReady = drawInt("min_ready", 1, max(1, len(service.Instances)))
		service.Priority = drawInt("priority", 0, 4)
		service.RunWatts = drawWatts("run_watts", 1)
		service.StartWatts = service.RunWatts + drawWatts("surge", 4)
		service.MaxStarts = drawInt("max_starts", 0, 4)
		service.MaxDependentStarts = drawInt("max_dependent_starts", 0, 4)
		service.MaxDependentLoad = drawInt("max_dependent_load", 0, 4)
		service.StartTogether = manifest.StartTogether(drawInt("start_together", 0, 2))
		if allowCycles {
			service.DependsOn = drawDependencies(4, -1, serviceCount-1)
		} else if id > 0 {
			service.DependsOn = drawDependencies(4, 0, id-1)
		}
		declared.Services = append(declared.Services, service)
	}
	if allowCycles {
		declared.Orchestrator.DependsOn = drawDependencies(2, -1, serviceCount-1)
	}
	return declared
}
