package client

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
	// Problem says why the node is unreachable, or for whom it waits.
	Problem string `json:"problem,omitempty"`
}

// Progress is the state of a recovery at one ledger index.
type Progress struct {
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

// InstanceCounts divides Total by state. Slow is a part of Starting.
type InstanceCounts struct {
	Total            int `json:"total"`
	Ready            int `json:"ready"`
	Starting         int `json:"starting"`
	Slow             int `json:"slow"`
	Unready          int `json:"unready"`
	Waiting          int `json:"waiting"`
	LeftOut          int `json:"left_out"`
	OnSilentMachines int `json:"on_silent_machines"`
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
	DrawWatts   float64 `json:"draw_watts"`
	BudgetWatts float64 `json:"budget_watts"`
}

// UnservedService is a service below its min_ready.
type UnservedService struct {
	Name     string `json:"name"`
	Ready    int    `json:"ready"`
	MinReady int    `json:"min_ready"`
	Reason   string `json:"reason"`
}
