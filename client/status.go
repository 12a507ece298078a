package client

import "fmt"

// Status is the state of a region, as its ledger nodes report it.
type Status struct {
	Region string `json:"region"`
	// Leader is empty if no node leads.
	Leader string       `json:"leader"`
	Nodes  []NodeStatus `json:"nodes"`
	// Membership is the newest that any node reported.
	Membership Membership `json:"membership,omitzero"`
	// Progress is nil unless a leader has just proved its data current. After a power cut the
	// stored data says that everything is ready.
	Progress *Progress `json:"progress"`
	// LastKnown is set only while Progress is nil.
	LastKnown *LastKnown `json:"last_known,omitempty"`
}

// LastKnown is the newest data of a node that cannot prove it current.
type LastKnown struct {
	Source
	Progress *Progress `json:"progress"`
}

// Source says where an answer comes from, and how old it is.
type Source struct {
	Node        string `json:"node"`
	LedgerIndex uint64 `json:"ledger_index"`
	// IsCurrent is true if the node leads and has just proved that to a quorum.
	IsCurrent bool `json:"is_current"`
	// AgeSeconds is nil if the node has had no contact with a leader since it started. The data may
	// then precede a power cut.
	AgeSeconds *float64 `json:"age_seconds"`
}

// Role is the part that a ledger node plays.
type Role string

// The roles.
const (
	RoleLeader      Role = "leader"
	RoleFollower    Role = "follower"
	RoleUnreachable Role = "unreachable"
)

// NodeStatus is what one ledger node says of itself.
type NodeStatus struct {
	Name        string `json:"name"`
	Role        Role   `json:"role"`
	Term        uint64 `json:"term"`
	CommitIndex uint64 `json:"commit_index"`
	// LastIndex is the end of the node's log, if that is beyond CommitIndex.
	LastIndex uint64 `json:"last_index,omitempty"`
	// Problem says why the node is unreachable, or for whom it waits.
	Problem string `json:"problem,omitempty"`
	// HasSlowDisk says that Problem names a slow disk, of this node or of a witness.
	HasSlowDisk bool `json:"has_slow_disk,omitempty"`
	// RefusesCertificate says that an unreachable node runs, and does not accept the caller's certificate.
	RefusesCertificate bool `json:"refuses_certificate,omitempty"`
}

// CheckCertificate returns an error if a node refuses the caller, so that the absence of a leader proves nothing.
func (s *Status) CheckCertificate() error {
	for _, node := range s.Nodes {
		if node.RefusesCertificate {
			return fmt.Errorf("%s runs and refuses your certificate; get a new one with lumen certificate issue", node.Name)
		}
	}
	return nil
}

// RegionState says in one word whether a recovery is moving.
type RegionState string

// The states of a region.
const (
	StateRecovering RegionState = "recovering"
	StateStalled    RegionState = "stalled" // there is a stall, and no other work moves
	StateServing    RegionState = "serving" // every service has min_ready, and 99% of the startable instances are ready
	StatePaused     RegionState = "paused"
	StateStopped    RegionState = "stopped" // stop orders keep it from serving
	StateStandby    RegionState = "standby"
	StateUnknown    RegionState = "unknown" // in LastKnown, which also has no forecast and no blockers
)

// Progress is the state of a recovery at one ledger index. In a drill, all durations but AgeSeconds
// are multiplied by its speed.
type Progress struct {
	State RegionState `json:"state"`
	// AgeSeconds is the time since the node copied its ledger for this summary.
	AgeSeconds float64 `json:"age_seconds"`
	// ElapsedSeconds is the time since the recovery began.
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	// IdleSeconds is the time since an instance last became ready.
	IdleSeconds float64 `json:"idle_seconds"`
	// ReadyPerSecond is the rate at which starts finished over the last minute.
	ReadyPerSecond float64 `json:"ready_per_second"`
	// Forecast is nil if nothing is left that can start without an operator or a machine that is not expected.
	Forecast *Forecast `json:"forecast"`
	// WaitsFor names the root cause that keeps the most services below min_ready for an unpredictable time, if one
	// does. Forecast then covers only the other services.
	WaitsFor string `json:"waits_for,omitempty"`
	// ServingSeconds is the time that the recovery took. It is nil unless every service that is neither refused nor
	// blocked is served now, and the node applied the entry at which that first held.
	ServingSeconds *float64 `json:"serving_seconds"`
	// ServicesUnserved counts the services below min_ready, for any cause.
	ServicesUnserved int `json:"services_unserved"`
	// Priorities has one element for each effective priority that some service has.
	Priorities []PriorityProgress `json:"priorities"`
	// Blockers lists up to 100 of BlockerCount root causes: stalls first, then by what waits behind each.
	Blockers     []Blocker `json:"blockers"`
	BlockerCount int       `json:"blocker_count"`
	// StallCount is the number of blockers that are stalls.
	StallCount int `json:"stall_count"`
	// Decisions lists the first 20 of DecisionCount choices about lost machines that only a person can make.
	Decisions     []Decision `json:"decisions"`
	DecisionCount int        `json:"decision_count"`
	// Replacements are outside Instances, and count toward min_ready.
	Replacements ReplacementCounts `json:"replacements"`
	// Alarms are conditions that need an operator at once, such as a draw above a budget.
	Alarms []string `json:"alarms"`
	// Holds are the operators' orders that are in force: a pause, stop orders, a lowered min_ready and standby.
	Holds []Cause `json:"holds"`
	// Inferences lists up to 100 of InferenceCounts: cycles, collapses, what delays a start now, and then the rest.
	Inferences      []Cause         `json:"inferences"`
	InferenceCounts InferenceCounts `json:"inference_counts"`
	// Plan has real durations in a drill too.
	Plan PlanStatus `json:"plan"`

	LedgerIndex uint64         `json:"ledger_index"`
	Generation  uint32         `json:"generation"`
	Machines    MachineCounts  `json:"machines"`
	Instances   InstanceCounts `json:"instances"`
	Services    ServiceCounts  `json:"services"`
	Domains     []DomainPower  `json:"domains"`
	// Unserved lists up to 100 services below min_ready, each after its dependencies. It omits
	// refused and blocked services.
	Unserved []UnservedService `json:"unserved"`
}

// MachineCounts divides Total by state.
type MachineCounts struct {
	Total        int `json:"total"`
	Confirmed    int `json:"confirmed"`
	Suspended    int `json:"suspended"`
	Unregistered int `json:"unregistered"`
}

// InstanceCounts divides Total by state. Slow is a part of Starting, Preparing a part of Waiting, and Held, the instances
// under a stop order, overlaps all states. Removed, the open grants that a plan change has left behind, is outside Total.
type InstanceCounts struct {
	Total            int `json:"total"`
	Ready            int `json:"ready"`
	Starting         int `json:"starting"`
	Slow             int `json:"slow"`
	Unready          int `json:"unready"`
	Waiting          int `json:"waiting"`
	Preparing        int `json:"preparing"`
	LeftOut          int `json:"left_out"`
	OnSilentMachines int `json:"on_silent_machines"`
	Held             int `json:"held"`
	Removed          int `json:"removed"`
}

// ServiceCounts counts services.
type ServiceCounts struct {
	Total   int `json:"total"`
	Ready   int `json:"ready"`
	Refused int `json:"refused"`
	Blocked int `json:"blocked"`
}

// DomainPower is the power that the ledger has charged to a domain.
type DomainPower struct {
	Name        string  `json:"name"`
	Parent      string  `json:"parent,omitempty"`
	DrawWatts   float64 `json:"draw_watts"`
	BudgetWatts float64 `json:"budget_watts"`
	// IdleWatts, StartingWatts and StrandedWatts are disjoint parts of DrawWatts. Stranded power is
	// charged to instances on silent machines.
	IdleWatts     float64 `json:"idle_watts"`
	StartingWatts float64 `json:"starting_watts"`
	StrandedWatts float64 `json:"stranded_watts"`
	// Machines and Instances count the whole subtree.
	Machines  MachineCounts  `json:"machines"`
	Instances InstanceCounts `json:"instances"`
}

// PriorityProgress counts the services of one effective priority, and their instances.
type PriorityProgress struct {
	Priority  int            `json:"priority"`
	Services  ServiceCounts  `json:"services"`
	Instances InstanceCounts `json:"instances"`
}

// Forecast predicts the remaining time. It leaves out what waits behind a stall.
type Forecast struct {
	ServingSeconds   float64 `json:"serving_seconds"`
	Priority0Seconds float64 `json:"priority0_seconds"`
	// Bottleneck names what decides ServingSeconds, such as "budget_watts of site".
	Bottleneck string `json:"bottleneck"`
}

// UnservedService is a service below its min_ready.
type UnservedService struct {
	Name     string `json:"name"`
	Ready    int    `json:"ready"`
	MinReady int    `json:"min_ready"`
	Reason   string `json:"reason"`
}
