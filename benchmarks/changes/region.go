package main

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

const (
	replacedMachineCount, replacedServiceCount = 40, 20
	// firstPort is where the generator's ports begin on each machine.
	firstPort = 10_000
)

// changingRegion gives the machines of the agents no new service in a large change. Each would wait for its turn to fetch
// the commands, within a window that is meant for all machines.
type changingRegion struct {
	*manifest.Manifest
	random        *rand.Rand
	instanceCount int
	// movable omits the services that most machines have, which others may need with scope: machine.
	movable []*manifest.Instance
	isTaken map[manifest.Instance]bool
}

func newChangingRegion(declared *manifest.Manifest, seed uint64) *changingRegion {
	r := &changingRegion{Manifest: declared, random: rand.New(rand.NewPCG(seed, 0)), isTaken: map[manifest.Instance]bool{}}
	r.Orchestrator.Nodes = r.Orchestrator.Nodes[:nodeCount]
	for id := range r.Services {
		service := &r.Services[id]
		service.Type = manifest.TypeGated
		r.instanceCount += len(service.Instances)
		for index, instance := range service.Instances {
			r.isTaken[instance] = true
			if 2*len(service.Instances) < len(r.Machines) {
				r.movable = append(r.movable, &service.Instances[index])
			}
		}
	}
	return r
}

func (r *changingRegion) drawMachine() region.MachineID {
	return region.MachineID(agentCount + r.random.IntN(len(r.Machines)-agentCount))
}

// moveInstances gives count distinct instances a random machine, and the lowest free port there.
func (r *changingRegion) moveInstances(count int) {
	for _, i := range r.random.Perm(len(r.movable))[:min(count, len(r.movable))] {
		r.moveInstance(r.movable[i], r.drawMachine())
	}
}

// moveInstanceToAgent makes one agent decode the whole plan, and fetch a command.
func (r *changingRegion) moveInstanceToAgent() {
	r.moveInstance(r.movable[r.random.IntN(len(r.movable))], region.MachineID(r.random.IntN(agentCount)))
}

func (r *changingRegion) moveInstance(instance *manifest.Instance, machine region.MachineID) {
	delete(r.isTaken, *instance)
	instance.Machine, instance.Port = machine, min(instance.Port, firstPort)
	for instance.Port != 0 && r.isTaken[*instance] {
		instance.Port++
	}
	r.isTaken[*instance] = true
}

// replaceRows gives new names, so that the plan has to remove and add the rows and all their instances.
func (r *changingRegion) replaceRows(number int) {
	for i := range replacedMachineCount {
		r.Machines[r.drawMachine()].Name = fmt.Sprintf("m%d-%d", number, i)
	}
	replacedCount := 0
	for _, id := range r.random.Perm(len(r.Services)) {
		hasAgent := slices.ContainsFunc(r.Services[id].Instances, func(instance manifest.Instance) bool { return instance.Machine < agentCount })
		if !hasAgent && replacedCount < replacedServiceCount {
			r.Services[id].Name = fmt.Sprintf("service%d-%d", number, replacedCount)
			replacedCount++
		}
	}
}

func (r *changingRegion) compileManifest() (*client.CompiledManifest, error) {
	bundle, err := datadir.NewPlanFiles(plan.Compile(r.Manifest), datadir.CollectLaunches(r.Manifest)).BuildBundle()
	return &client.CompiledManifest{Plan: bundle.Plan, Launches: bundle.Launches}, err
}
