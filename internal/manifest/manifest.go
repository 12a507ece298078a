// Package manifest reads and validates what the operator declares about a region.
package manifest

import (
	"net/netip"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input"
)

// OrchestratorName is the reserved service name of Lumen itself.
const OrchestratorName = "orchestrator"

// OrchestratorID is the Dependency.Service of an edge to the orchestrator. It indexes no slice.
const OrchestratorID = ^region.ServiceID(0)

// DefaultNodePort is the port of a ledger node that declares none.
const DefaultNodePort = 7400

// Position locates a declaration in an input file.
type Position = input.Position

// Manifest is a valid manifest with defaults applied and references resolved. Slices are in
// declaration order and indexed by their ID type. Names keep their declared letter case.
type Manifest struct {
	Region       string
	Orchestrator Orchestrator
	Domains      []Domain
	Machines     []Machine
	Services     []Service
	Fencing      Fencing
	// FormerMachineNames holds each renamed_from.
	FormerMachineNames map[region.MachineID]string `json:",omitempty"`
}

// Orchestrator declares the ledger nodes and what their hosts need.
type Orchestrator struct {
	Nodes       []Node
	DependsOn   []Dependency
	BreakCycles CycleBreaking `json:",omitzero"`
	// ReplaceAfter is how long a machine is silent before its instances are lost. 0 means DefaultReplaceAfter.
	ReplaceAfter time.Duration
	// HandoverAfter is how long the region serves before it hands itself over. It also makes gates open only within the budgets.
	// 0 leaves the handover to an operator: nothing restarts an instance in standby unless the region has a normal
	// scheduler. Set it wherever one exists (journal/automatic-handover.md).
	HandoverAfter time.Duration `json:",omitzero"`
}

// DefaultReplaceAfter outlasts the boot of nearly every machine that returns at all.
const DefaultReplaceAfter = 10 * time.Minute

// DefaultSpareSlots is the SpareSlots of a machine that declares none.
const DefaultSpareSlots = 1

// Node is a ledger node. Its region.NodeID is its index plus 1.
type Node struct {
	Name    string
	Address netip.Addr
	Port    uint16
	Domain  region.DomainID
}

// Domain is a node of the power hierarchy. A parent may be declared after its children.
type Domain struct {
	Name   string
	Parent region.DomainID
	Budget region.Milliwatts
	// HasSharedFeed declares that its machines can only lose power together with it.
	HasSharedFeed bool
	Position      Position
}

// Machine is a host that runs an agent. Its domain need not be a leaf.
type Machine struct {
	Name      string
	Address   netip.Addr
	Domain    region.DomainID
	IdleWatts region.Milliwatts
	MaxStarts int // 0 means no limit
	// Pool names the machines that can run each other's commands, in lower case. Empty is the default pool.
	Pool string
	// SpareSlots is the number of replacements that the machine may run.
	SpareSlots int
}

// Service is a set of identical instances.
type Service struct {
	Name string
	Policy
	Launch    Launch
	DependsOn []Dependency
	Instances []Instance // indexed by region.InstanceIndex; may be empty
	// InstanceIDs holds the id of each instance that has one, in lower case.
	InstanceIDs map[region.InstanceIndex]string `json:",omitempty"`
	// Supervisor names the service that starts a gated or external one, if the manifest declares that too.
	Supervisor string `json:",omitempty"`
	Position   Position
}

// Policy holds the fields of a service that every node may know. A zero limit or StartTimeout
// means no limit.
type Policy struct {
	Type               ServiceType
	MinReady           int // a count, at least 1; above the instance count only if that is 0
	Priority           int
	StartWatts         region.Milliwatts
	RunWatts           region.Milliwatts
	Warmup             time.Duration
	StartEstimate      time.Duration
	StartTimeout       time.Duration
	StopTimeout        time.Duration
	SoftTimeout        time.Duration
	UnreadyTimeout     time.Duration // 0 means that failing probes never cause a restart
	MaxAttempts        int
	MaxStarts          int
	MaxDependentStarts int
	MaxDependentLoad   int `json:",omitzero"`
	StartTogether      StartTogether
	Replace            ReplacePolicy
	Prepare            Preparation `json:",omitzero"`
	OwnerKind          string      `json:",omitempty"` // see FitsOwnerKind
}

// NewPolicy returns the defaults of a service with one instance.
func NewPolicy() Policy {
	return Policy{
		MinReady:      1,
		Priority:      2,
		StartWatts:    region.Watt,
		StartEstimate: 30 * time.Second,
		StopTimeout:   2 * time.Minute,
		SoftTimeout:   5 * time.Minute,
	}
}

// Launch holds the fields that may contain secrets. They reach only the ledger nodes and the
// machines that run the service, and never a log or an error message.
type Launch struct {
	Command     []string          `json:"command,omitempty"`
	StopCommand []string          `json:"stop_command,omitempty"`
	Env         map[string]string `json:"env,omitempty"`
	Probe       Probe             `json:"probe"`
	// PrepareCommand is the command of Policy.Prepare.
	PrepareCommand []string `json:"prepare_command,omitempty"`
	// User is USER or USER:GROUP, each a name or a numeric ID. Empty means the agent's user.
	User string `json:"user,omitempty"`
	// WorkingDirectory is absolute, or relative to the instance's data directory.
	WorkingDirectory string `json:"working_directory,omitempty"`
	// Fencing and NodeDomains are the only fields of the launch of OrchestratorID, and nil in that of a service.
	Fencing *Fencing `json:"fencing,omitempty"`
	// NodeDomains names the domain that an applied manifest declares for the ledger node at each address.
	NodeDomains map[netip.Addr]string `json:"node_domains,omitempty"`
}

// Instance is one placement of a service.
type Instance struct {
	Machine region.MachineID
	Port    uint16 // the row's port, else the service's; 0 means none
}

// Dependency is an edge from the declaring service to Service.
type Dependency struct {
	Service      region.ServiceID
	Soft         bool
	MachineScope bool
	Position     Position
}

// ServiceType says who supervises an instance and when it is ready.
type ServiceType uint8

// The values of the type field.
const (
	TypeDaemon ServiceType = iota
	TypeOneshot
	TypeExternal
	TypeGated
)

// StartTogether says whether a service's instances are granted as a group.
type StartTogether uint8

// The values false, true and all of the start_together field.
const (
	TogetherNone StartTogether = iota
	TogetherQuorum
	TogetherAll
)

// ReplacePolicy says when a lost instance may be replaced on another machine.
type ReplacePolicy uint8

// The values never, always and after_fence of the replace field.
const (
	ReplaceNever ReplacePolicy = iota
	ReplaceAlways
	ReplaceAfterFence
)

// ProbeKind selects the readiness check.
type ProbeKind string

// ProbeDefault is TCP for an instance with a port, and otherwise running for 1 s. The other kinds
// are the keys of the probe field.
const (
	ProbeDefault ProbeKind = ""
	ProbeTCP     ProbeKind = "tcp"
	ProbeHTTP    ProbeKind = "http"
	ProbeGRPC    ProbeKind = "grpc"
	ProbeExec    ProbeKind = "exec"
	ProbeNotify  ProbeKind = "notify"
	ProbeRunning ProbeKind = "running"
)

// Probe is a readiness check.
type Probe struct {
	Kind             ProbeKind     `json:"kind,omitempty"`
	Target           string        `json:"target,omitempty"`  // the HTTP path or gRPC service
	Command          []string      `json:"command,omitempty"` // for ProbeExec
	Running          time.Duration `json:"running_ns,omitempty"`
	Port             uint16        `json:"port,omitempty"` // if set, it replaces the instance's
	Timeout          time.Duration `json:"timeout_ns"`
	Interval         time.Duration `json:"interval_ns"`
	FailureThreshold int           `json:"failure_threshold"`
	NetworkOptions
	// IsFromPod makes this the probe only of a gated pod that passes none to lumen wait. A unit gets the default one.
	IsFromPod bool `json:"from_pod,omitempty"`
	// Revisions is what the third release imported: the probes of its pods, by the value of their RevisionVariable.
	Revisions map[string]Probe `json:"revisions,omitempty"`
}

// NewProbe returns a probe of the given kind with the default timing.
func NewProbe(kind ProbeKind) Probe {
	return Probe{Kind: kind, Timeout: 2 * time.Second, Interval: 5 * time.Second, FailureThreshold: 3}
}
