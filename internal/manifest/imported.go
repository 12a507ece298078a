package manifest

import (
	"fmt"
	"net/netip"

	"lumen.example/lumen.git/internal/base/column"
)

// Import is what another tool's files declare, and what of them could not be translated exactly.
type Import struct {
	Services []*ImportedService
	Machines []ImportedMachine
	// IsPerHost means that the files describe one host, so that a dependency is one on the same machine.
	IsPerHost bool
	Notes     []Note
	// InputPaths are files that the import has read, and that its output must not replace.
	InputPaths []string
	// Complete, if set, receives the services that the base file does not omit, before they are merged.
	Complete func(kept []*ImportedService)
	// Validate, if set, receives the merged manifest, and may refuse it.
	Validate func(merged *Manifest) error
	// Previous, if set, is what the active plan declares. An item that would fail the import is then set aside instead: it
	// gets a note, and keeps what Previous has of it, if anything. Only its domains, machines and services are read.
	Previous *Manifest
	// ReservedAddresses names, by address, the removed machines whose instances may still run. No other machine gets such an address.
	ReservedAddresses map[netip.Addr]string
	// UnplacedCount is the number of instances that have no machine yet.
	UnplacedCount int

	previousServices map[string]*Service // by lowercase name
}

// ImportedService is a service whose references are still names.
type ImportedService struct {
	Name string
	Policy
	Launch    Launch
	Port      uint16
	DependsOn []ImportedDependency
	// FormerHardTargets names, in lower case, its hard dependencies in the last plan that had it, if Import.Previous does not.
	FormerHardTargets []string
	// ReplicaCount is the number of instances on each machine of the operator's choice, all of which are needed.
	ReplicaCount int
	Placements   []Placement
	// IsUnordered says that the order of Placements means nothing.
	IsUnordered bool
	Workload    WorkloadFilter
	Position    Position
}

// WorkloadFilter describes the pods of an imported service. Each field may be empty.
type WorkloadFilter struct {
	// ID is another name under which the pods may be found.
	ID        string
	Namespace string
	// LabelSelector replaces the search by name.
	LabelSelector string
}

// ImportedDependency is an edge to another ImportedService.
type ImportedDependency struct {
	Service  string
	Soft     bool
	Position Position
}

// ImportedMachine is a machine whose Domain may be empty.
type ImportedMachine struct {
	Name, Domain string
	Address      netip.Addr
	Position     Position
}

// Placement is an instance on a named machine.
type Placement struct {
	Machine string
	Port    uint16
	// CallerPorts are those that its caller passes to lumen wait.
	CallerPorts  HostPorts
	PortMappings PortMappings
}

// Note describes a declaration that the manifest omits or changes. From and To are set if it is an edge.
type Note struct {
	Position Position
	From, To string
	Message  string
	Kind     NoteKind
}

// String formats the note as lumen import prints it.
func (n Note) String() string {
	if n.From == "" {
		return fmt.Sprintf("%v: %s", n.Position, n.Message)
	}
	return fmt.Sprintf("%v: %s -> %s: %s", n.Position, n.From, n.To, n.Message)
}

// AddService adds a daemon with the defaults.
func (i *Import) AddService(name string, position Position) *ImportedService {
	service := &ImportedService{Name: name, Policy: NewPolicy(), Launch: Launch{Probe: NewProbe(ProbeDefault)}, ReplicaCount: 1, Position: position}
	i.Services = append(i.Services, service)
	return service
}

// ListPreviousPlacements takes a service of Previous.
func (i *Import) ListPreviousPlacements(former *Service) []Placement {
	return column.Map(former.Instances, func(instance Instance) Placement {
		return Placement{Machine: i.Previous.Machines[instance.Machine].Name, Port: instance.Port}
	})
}

// AddNotef records a note.
func (i *Import) AddNotef(position Position, format string, arguments ...any) {
	i.AddEdgeNotef(position, "", "", format, arguments...)
}

// AddEdgeNotef records a note on the edge from a dependent to its dependency.
func (i *Import) AddEdgeNotef(position Position, from, to, format string, arguments ...any) {
	i.Notes = append(i.Notes, Note{position, from, to, fmt.Sprintf(format, arguments...), NoteTranslation})
}
