// Package topology derives the dependency graph and the placement of a manifest for the checker and
// the measures. It repeats work of package plan on purpose: a bug there must not hide itself.
package topology

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"
	"sync"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
)

// Topology is immutable, except that a Fork gains replacements. Its instance IDs count through the services in
// declaration order, and are unrelated to those of a plan.
type Topology struct {
	*manifest.Manifest
	Graph
	Activation
	// Versions is nil until the plan changes. It then holds every version, with the instance IDs of the latest.
	Versions []*Topology

	ServiceOf []region.ServiceID    // by instance
	MachineOf []region.MachineID    // by instance
	Hosted    [][]region.InstanceID // by machine, ascending
	Ancestors [][]region.DomainID   // by machine: its domain, then each parent
	IdleDraw  []region.Milliwatts   // by domain, over its subtree
	firstID   []region.InstanceID   // by service, and one past the last

	isReclaimed  [][]bool          // by service and ordinal; nil in the first version
	replacements *replacementTable // nil unless it is a Fork

	identities [][]history.Identity                  // by service and ordinal
	sharedUIDs map[serviceUID][]region.InstanceIndex // the ordinals of each UID that has several
}

// New analyzes a valid manifest.
func New(declared *manifest.Manifest) *Topology {
	t := &Topology{
		Manifest:  declared,
		Hosted:    make([][]region.InstanceID, len(declared.Machines)),
		Ancestors: make([][]region.DomainID, len(declared.Machines)),
		IdleDraw:  make([]region.Milliwatts, len(declared.Domains)),
		firstID:   make([]region.InstanceID, len(declared.Services)+1),
	}
	var graphBuilder sync.WaitGroup
	graphBuilder.Go(func() { t.Graph = newGraph(declared) })
	defer graphBuilder.Wait()
	for id := range declared.Services {
		t.firstID[id+1] = t.firstID[id] + region.InstanceID(len(declared.Services[id].Instances))
	}
	t.ServiceOf = make([]region.ServiceID, t.firstID[len(declared.Services)])
	t.MachineOf = make([]region.MachineID, len(t.ServiceOf))
	for service := range declared.Services {
		for index, instance := range declared.Services[service].Instances {
			id := t.firstID[service] + region.InstanceID(index)
			t.ServiceOf[id], t.MachineOf[id] = region.ServiceID(service), instance.Machine
		}
	}
	t.indexByMachine()
	// Machines of one domain share one slice, which saves a cache miss on each event.
	chains := make([][]region.DomainID, len(declared.Domains))
	for id, machine := range declared.Machines {
		if chains[machine.Domain] == nil {
			for domain := machine.Domain; domain != region.NoDomain; domain = declared.Domains[domain].Parent {
				chains[machine.Domain] = append(chains[machine.Domain], domain)
			}
		}
		t.Ancestors[id] = chains[machine.Domain]
		for _, domain := range t.Ancestors[id] {
			t.IdleDraw[domain] += machine.IdleWatts
		}
	}
	return t
}

// indexByMachine fills Hosted from one allocation.
func (t *Topology) indexByMachine() {
	counts, storage := make([]int, len(t.Hosted)), make([]region.InstanceID, len(t.MachineOf))
	for _, machine := range t.MachineOf {
		counts[machine]++
	}
	for machine, count := range counts {
		t.Hosted[machine], storage = storage[:0:count], storage[count:]
	}
	for id, machine := range t.MachineOf {
		t.Hosted[machine] = append(t.Hosted[machine], region.InstanceID(id))
	}
}

// GetInstanceID returns the ID of the declared instance SERVICE/INDEX.
func (t *Topology) GetInstanceID(service region.ServiceID, index region.InstanceIndex) region.InstanceID {
	return t.firstID[service] + region.InstanceID(index)
}

// GetInstanceRange returns the half-open range of the service's instance IDs.
func (t *Topology) GetInstanceRange(service region.ServiceID) (first, end region.InstanceID) {
	return t.firstID[service], t.firstID[service+1]
}

// ListLocalInstances returns the instances of service on machine. The caller must not modify them.
func (t *Topology) ListLocalInstances(service region.ServiceID, machine region.MachineID) []region.InstanceID {
	hosted := t.Hosted[machine]
	first, _ := slices.BinarySearch(hosted, t.firstID[service])
	end := first
	for end < len(hosted) && hosted[end] < t.firstID[service+1] {
		end++
	}
	return hosted[first:end]
}

// FormatInstance returns the name SERVICE/INDEX.
func (t *Topology) FormatInstance(id region.InstanceID) string {
	return fmt.Sprintf("%s/%d", t.Services[t.ServiceOf[id]].Name, manifest.JoinIndex(region.SplitOrdinal(t.GetOrdinal(id))))
}

// ComputePlacementDigest hashes what gives the IDs of an event their meaning. It omits policy, so
// that a history can be checked against other budgets, limits or dependencies.
func (t *Topology) ComputePlacementDigest() uint64 {
	hash := fnv.New64a()
	writeName := func(name string) { hash.Write([]byte(strings.ToLower(name) + "\n")) }
	for _, domain := range t.Domains {
		writeName(domain.Name)
	}
	for _, machine := range t.Machines {
		writeName(machine.Name)
	}
	var encoded [4]byte
	for id := range t.Services {
		writeName(t.Services[id].Name)
		for _, instance := range t.Services[id].Instances {
			hash.Write(binary.LittleEndian.AppendUint32(encoded[:0], uint32(instance.Machine)))
		}
	}
	return hash.Sum64()
}
