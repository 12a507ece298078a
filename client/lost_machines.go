package client

// ReplacementCounts divides Total, the instances that Lumen has created for lost ones, by state.
type ReplacementCounts struct {
	Total    int `json:"total"`
	Ready    int `json:"ready"`
	Starting int `json:"starting"`
	Waiting  int `json:"waiting"`
	// Failing ones are slow, keep failing, or fail their probes.
	Failing          int `json:"failing"`
	Held             int `json:"held"`
	OnSilentMachines int `json:"on_silent_machines"`

	// DueServices get replacements within DueSeconds, unless their machines return.
	DueServices int     `json:"due_services"`
	DueSeconds  float64 `json:"due_seconds"`
	// UnplacedServices need a replacement that no machine can take.
	UnplacedServices int `json:"unplaced_services"`
}

// DecisionKind names the command of a Decision.
type DecisionKind string

// The kinds of decisions.
const (
	DecisionFence    DecisionKind = "fence"
	DecisionMinReady DecisionKind = "min_ready"
	DecisionMove     DecisionKind = "move"
)

// Decision is a choice about lost machines, with the one command line that makes it.
type Decision struct {
	Kind    DecisionKind `json:"kind"`
	Subject Subject      `json:"subject"`
	Summary string       `json:"summary"`
	Remedy  Remedy       `json:"remedy"`
	// WaitingServices stay below min_ready without it. It orders the decisions.
	WaitingServices int `json:"waiting_services"`
	// FreedServices are those of them that wait for no later decision and no other known stall.
	FreedServices int `json:"freed_services"`
}
