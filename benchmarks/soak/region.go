package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"

	"lumen.example/lumen.git/internal/manifest"
)

const (
	nodeCount = 5
	// refusedInstanceCount is the size of the hard cycle.
	refusedInstanceCount = 2
	// Budgets are per machine. The site admits about a third of the instances at a time.
	siteWatts, leafWatts = 45, 55
	// replacementProbability is the share of the stateless instances that a manifest puts on a random machine.
	replacementProbability = 0.1
)

// lookupServices are the daemons that every plan declares.
var lookupServices = []string{"store", "registry", "cache", "api", "web", "metrics"}

// writeManifest writes the manifest of a cycle to path and loads it. Every cycle has the same number of
// instances, so that its recovery time is comparable, and a batch service with a new name.
func writeManifest(path string, machineCount, cycle int, random *rand.Rand) (*manifest.Manifest, error) {
	var text strings.Builder
	text.WriteString("version: 1\nregion: soak\norchestrator:\n  nodes:\n")
	for node := 1; node <= nodeCount; node++ {
		fmt.Fprintf(&text, "  - {name: ledger-%d, address: 127.0.1.%[1]d}\n", node)
	}
	fmt.Fprintf(&text, "domains:\n- {name: site, budget_watts: %d}\n", siteWatts*machineCount)
	for leaf := range 2 {
		fmt.Fprintf(&text, "- {name: pd-%d, parent: site, budget_watts: %d}\n", leaf, leafWatts*machineCount/2)
	}
	text.WriteString("machines:\n")
	for machine := range machineCount {
		fmt.Fprintf(&text, "- {name: m%d, address: 127.1.%d.%d, domain: pd-%d, idle_watts: 5, max_starts: 4}\n",
			machine, machine/250, 1+machine%250, 2*machine/machineCount)
	}
	text.WriteString("services:\n")
	addService := func(declaration string, instanceCount int, randomShare float64) {
		machines := make([]string, instanceCount)
		for index := range machines {
			machine := index % machineCount
			if instanceCount < machineCount {
				machine = 1 + index*(machineCount-1)/instanceCount
			}
			if random.Float64() < randomShare {
				machine = random.IntN(machineCount)
			}
			machines[index] = fmt.Sprint("m", machine)
		}
		fmt.Fprintf(&text, "- {name: %s, start_estimate: 200ms, start_watts: 12, run_watts: 1, machines: [%s]}\n", declaration, strings.Join(machines, ", "))
	}
	addService("disk, type: oneshot", machineCount, 0)
	addService("store, start_together: true, depends_on: [{service: disk, scope: machine}]", 5, 0)
	addService(fmt.Sprint("registry, depends_on: [store, {service: metrics, kind: soft}], max_dependent_starts: ", 2*machineCount), machineCount/2, 0)
	addService("metrics, depends_on: [registry]", machineCount/2, replacementProbability)
	addService("cache, depends_on: [registry], warmup: 200ms", 2*machineCount, replacementProbability)
	addService(fmt.Sprint("api, depends_on: [cache, store], max_starts: ", machineCount), 2*machineCount, replacementProbability)
	addService("web, depends_on: [registry, {service: api, kind: soft}]", 3*machineCount, replacementProbability)
	addService(fmt.Sprintf("batch-%d, depends_on: [{service: disk, scope: machine}]", cycle), machineCount/2, 1)
	addService("cycle-a, depends_on: [cycle-b]", 1, 0)
	addService("cycle-b, depends_on: [cycle-a]", 1, 0)
	if err := os.WriteFile(path, []byte(text.String()), 0o600); err != nil {
		return nil, err
	}
	return manifest.Load(path)
}
