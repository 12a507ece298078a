// Package plan compiles a manifest into the immutable form that ledger nodes and agents share.
// It does no I/O.
package plan

import (
	"fmt"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// Plan is a compiled manifest without its manifest.Launch fields. Slices are indexed by their ID
// type. Compile keeps the manifest's IDs, and a Successor those of the rows that its predecessor
// declares. A Plan is immutable and safe for concurrent use.
type Plan struct {
	Region    string
	Revision  Revision
	Domains   []Domain
	Machines  []Machine
	Services  []Service
	Instances []Instance
	// Edges are the edges that gate starts: those between admitted services, less the broken
	// ones. They form no cycle. No two share From, To and MachineScope; a hard one wins.
	Edges []Edge
	// Order lists the admitted services, each after all that it depends on through Edges.
	Order []region.ServiceID
	// BrokenEdges are the soft edges on a cycle that no start waits for. From and To may be
	// manifest.OrchestratorID.
	BrokenEdges []Edge
	// BreakCycles says how those were chosen. Only a compiled manifest has it, and no successor.
	BreakCycles manifest.CycleBreaking
	// WaivedEdges are the soft edges from an admitted service to a refused or blocked one.
	WaivedEdges []Edge
	// RefusalEdges are the hard edges that explain refused and blocked services: those to such a
	// service, and those from a refused one to manifest.OrchestratorID, which may also be From.
	RefusalEdges []Edge
	// UnusedEdges are the declared edges that no other list holds.
	UnusedEdges []Edge
	// removedEdges are the former edges from removed services that may still run.
	removedEdges []Edge
	// Moves are the placements that differ from the manifest.
	Moves      []Move
	identities identityTable
	lacksUIDs  bool // it is of format version 2 or lower
	legacy     legacyRecords
	// ReplaceAfter is how long a machine is silent before its instances are lost.
	ReplaceAfter time.Duration
	// BaseGeneration is above the generation of every grant of a reclaimed instance, and below that of every grant
	// under this plan or a later one.
	BaseGeneration region.Generation
	// HandoverAfter is as in manifest.Orchestrator.
	HandoverAfter time.Duration

	compact         *compactInstances           // nil unless it replaces the instance tables
	hasSortedIDs    bool                        // instance IDs ascend by service, then by index, as they do until a plan change
	machineDomains  []region.DomainID           // by machine; unlike Machines, it fits in a core's cache
	relayGroups     []*RelayGroup               // by machine
	serviceIDs      map[string]region.ServiceID // by lowercase name
	hasGatedService bool                        // an idle agent asks each second

	// These two hold only the machines and services that have removed instances.
	hostedInstances  map[region.MachineID][]region.InstanceID
	serviceInstances map[region.ServiceID][]region.InstanceID
	ordinals         *ordinalTable // nil in the plan of lumen init
}

// Domain is a node of the power hierarchy.
type Domain struct {
	Name      string
	Parent    region.DomainID
	Budget    region.Milliwatts
	IdleWatts region.Milliwatts // the sum over the machines of its subtree
	Path      []region.DomainID // the domain itself, then its ancestors up to the root
	IsRemoved bool

	HasSharedFeed bool
	IsQueryable   bool // the fence agent can read whether it is off
}

// Machine is a host and its placements.
type Machine struct {
	manifest.Machine
	Instances []region.InstanceID // the declared ones, ordered by service ID, then by instance index
	// A removed machine keeps its idle_watts until Successor.RevokeMachines revokes it. Its agent is then refused.
	IsRemoved, IsRevoked bool
	IsQueryable          bool // as in Domain
	// FirstIssueIndex is the lowest issue index of a valid certificate. It is 0 unless the machine took the row from
	// another, before which it may have had the same row.
	FirstIssueIndex region.LedgerIndex
}

// Service is a service and its edges.
type Service struct {
	Name string
	manifest.Policy
	Admission Admission
	// EffectivePriority is the lowest Priority of the service and its admitted, transitive hard
	// dependents.
	EffectivePriority int
	Instances         []region.InstanceID // indexed by region.InstanceIndex; not always contiguous
	Dependencies      []EdgeID            // the edges from this service
	Dependents        []EdgeID            // the edges to this service
	RemovedCount      uint32              // of removed instances, whose indexes follow the declared ones
	ReclaimedCount    uint32              // of former instances whose rows have passed to others
	LaunchChangeCount uint32              // of plan changes that altered its manifest.Launch
	HasExecProbe      bool                // or a probe with its own port: it needs no declared port or process of Lumen's; false in format version 1
	ProbePort         uint16              // that its probe declares at the machine's address; 0 in a plan of an earlier release
	// MayIgnorePreemption is set for a gated or external service without a stop_command. It can be false in the plans of earlier releases.
	MayIgnorePreemption bool
}

// MayHaveData is false for a stateless service, and for one whose supervisor has the data.
func (s *Service) MayHaveData() bool {
	return s.Type != manifest.TypeGated && s.Replace != manifest.ReplaceAlways
}

// Instance is one placement.
type Instance struct {
	Service region.ServiceID
	Machine region.MachineID
	Index   region.InstanceIndex
	Port    uint16
	// A removed instance gets no grant and has no ready record. An open grant keeps its charge.
	IsRemoved bool
}

// EdgeID is an index into Plan.Edges.
type EdgeID uint32

// Edge says that From depends on To.
type Edge struct {
	From, To     region.ServiceID
	Soft         bool
	MachineScope bool
}

// Admission says whether the dependency graph lets a service start.
type Admission uint8

// A refused service is on a cycle of hard edges. A blocked one has a hard path to a refused one.
// A removed one is no longer declared, and its edges order only stops.
const (
	Admitted Admission = iota
	Refused
	Blocked
	Removed
)

func (p *Plan) listEdgeLists() []*[]Edge {
	return []*[]Edge{&p.Edges, &p.BrokenEdges, &p.WaivedEdges, &p.RefusalEdges, &p.UnusedEdges}
}

// ListDeclaredEdges returns the edges of all five lists.
func (p *Plan) ListDeclaredEdges() (edges []Edge) {
	for _, list := range p.listEdgeLists() {
		edges = append(edges, *list...)
	}
	return edges
}

// FindService returns the declared service with the given name, compared without case.
func (p *Plan) FindService(name string) (region.ServiceID, bool) {
	id, found := p.serviceIDs[strings.ToLower(name)]
	return id, found && p.Services[id].Admission != Removed
}

// GetService returns the service of an instance. It needs Instances, so that it is inlined in the
// ledger's loops; an agent uses GetInstance.
func (p *Plan) GetService(instance region.InstanceID) *Service {
	return &p.Services[p.Instances[instance].Service]
}

// FormatInstance returns the name SERVICE/INDEX of an instance or a replacement.
func (p *Plan) FormatInstance(instance region.InstanceID) string {
	located := p.LocateInstance(instance, 0) // no part of the name depends on the machine
	return fmt.Sprintf("%s/%d", p.Services[located.Service].Name, located.Index)
}

// GetServiceName returns the declared name of id, which may be manifest.OrchestratorID.
func (p *Plan) GetServiceName(id region.ServiceID) string {
	if id == manifest.OrchestratorID {
		return manifest.OrchestratorName
	}
	return p.Services[id].Name
}
