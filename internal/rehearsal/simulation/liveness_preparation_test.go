package simulation

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// addPreparations gives most services a prepare, after the run that showed what can start without one. Some hang
// until their timeout. Those of the last service, on which nothing depends, may hang indefinitely; the result omits it then.
func (g regionGenerator) addPreparations(config *Config, kind tightness, expected []region.InstanceID) []region.InstanceID {
	for id := range g.declared.Services {
		service := &g.declared.Services[id]
		if g.IntN(5) == 0 {
			continue
		}
		service.Prepare = manifest.Preparation{
			IsDeclared: true, Estimate: service.StartEstimate / 2, Timeout: chooseOneOf(g, 0, 30*time.Second, 3*time.Minute),
			Watts: chooseOneOf(g, 0, region.Watt, service.StartWatts/2, service.StartWatts),
		}
		hangsPermanently := id == len(g.declared.Services)-1 && service.Prepare.Timeout == 0 && kind == anyRestart
		for index := range service.Instances {
			start := &config.Scenario.Starts[id][index]
			start.PrepareDuration = g.drawSeconds(40)
			if hangsPermanently && g.IntN(4) > 0 || service.Prepare.Timeout > 0 && g.IntN(10) == 0 {
				start.PrepareDuration = scenario.Never
			}
		}
		if hangsPermanently {
			expected = slices.DeleteFunc(expected, func(instance region.InstanceID) bool { return int(config.Plan.Instances[instance].Service) == id })
		}
	}
	config.Plan = plan.Compile(g.declared)
	return expected
}

// multiplyInstances adds instances beyond the quotas, which are those that wait for preparations.
func (g regionGenerator) multiplyInstances(kind tightness) {
	for id := range g.declared.Services {
		if service := &g.declared.Services[id]; service.StartTogether == manifest.TogetherNone {
			service.Instances = slices.Repeat(service.Instances, 5)
		}
	}
	g.setBudgets(kind)
}

// padRegion makes the scheduler order a region like a large one. The added service needs itself, so it is refused and never starts.
func (g regionGenerator) padRegion(config *Config) {
	const paddingCount = 3000
	padding := manifest.Service{Name: "padding", Policy: manifest.NewPolicy(), Instances: make([]manifest.Instance, paddingCount)}
	padding.MinReady, padding.DependsOn = 1, []manifest.Dependency{{Service: region.ServiceID(len(g.declared.Services))}}
	g.declared.Services = append(g.declared.Services, padding)
	config.Plan, config.Scenario.Starts = plan.Compile(g.declared), append(config.Scenario.Starts, make([]scenario.Start, paddingCount))
}
