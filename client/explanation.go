package client

// SubjectKind is the kind of a named object of a region.
type SubjectKind string

// The kinds of subjects.
const (
	SubjectRegion   SubjectKind = "region"
	SubjectService  SubjectKind = "service"
	SubjectInstance SubjectKind = "instance"
	SubjectMachine  SubjectKind = "machine"
	SubjectDomain   SubjectKind = "domain"
)

// Subject names an object of a region.
type Subject struct {
	Kind SubjectKind `json:"kind"`
	Name string      `json:"name"`
	// Target is the unambiguous argument of Explain, such as "machine/m1" or "orders-db/0".
	Target string `json:"target"`
}

// CauseKind classifies a Cause.
type CauseKind string

// The kinds of causes.
const (
	CauseDependency     CauseKind = "dependency" // never a root cause
	CauseSoftDependency CauseKind = "soft_dependency"
	CauseCycle          CauseKind = "cycle"
	CauseBrokenEdge     CauseKind = "broken_edge"
	CauseWaivedEdge     CauseKind = "waived_edge"
	CauseNoInstances    CauseKind = "no_instances"
	CauseStarting       CauseKind = "starting"
	CauseSlowStart      CauseKind = "slow_start"
	CauseCrashLoop      CauseKind = "crash_loop"
	CauseFailingProbe   CauseKind = "failing_probe"
	CauseDarkMachine    CauseKind = "dark_machine"
	CauseDarkDomain     CauseKind = "dark_domain"
	CauseRebootLoop     CauseKind = "reboot_loop"
	CauseUnheard        CauseKind = "unheard"
	CauseBudget         CauseKind = "budget"
	CauseStrandedPower  CauseKind = "stranded_power"
	CauseStartLimit     CauseKind = "start_limit"
	CauseReservation    CauseKind = "reservation"
	CauseHeldPort       CauseKind = "held_port"
	CausePause          CauseKind = "pause"
	CauseStopOrder      CauseKind = "stop_order"
	CauseStandby        CauseKind = "standby"
	CauseDowntime       CauseKind = "downtime"
	CausePredecessor    CauseKind = "predecessor"
	CauseGate           CauseKind = "gate"
	CauseMinReady       CauseKind = "min_ready" // an operator has lowered it
	CauseStayOff        CauseKind = "stay_off"
	CauseRemovedMachine CauseKind = "removed_machine"
	CauseNoRestartRoom  CauseKind = "no_restart_room" // a budget holds the admitted instances, but not the restart of each

	CauseObservedEdge         CauseKind = "observed_edge"         // never a root cause
	CauseUndeclaredDependency CauseKind = "undeclared_dependency" // starts wait for a service that they ask for
	CauseSuspectedCycle       CauseKind = "suspected_cycle"
	CauseWindow               CauseKind = "window"
	CauseCollapse             CauseKind = "collapse" // its window is draining or testing
	CauseDisabledInference    CauseKind = "disabled_inference"

	CauseNoCaller        CauseKind = "no_caller"
	CauseUnplannedCaller CauseKind = "unplanned_caller"

	CausePreparation     CauseKind = "preparation"
	CauseSlowPreparation CauseKind = "slow_preparation"

	CauseReplacement         CauseKind = "replacement" // one exists
	CauseReplacementDue      CauseKind = "replacement_due"
	CauseReplacementUnplaced CauseKind = "replacement_unplaced"
	CauseReplacementFailing  CauseKind = "replacement_failing"
	CauseReplaced            CauseKind = "replaced" // an instance that must not run twice waits for the end of its replacement
)

// Cause is one fact about why something is not ready.
type Cause struct {
	Kind    CauseKind `json:"kind"`
	Subject Subject   `json:"subject"`
	// Summary is one sentence that names the subject.
	Summary string `json:"summary"`
	// Instance is an affected instance. For a failing or slow start, its agent has the details.
	Instance string `json:"instance,omitempty"`
	// Holders lists the largest holders of a budget or a start limit.
	Holders []Holder `json:"holders,omitempty"`
	// Remedies lists the commands that would help, the best first.
	Remedies []Remedy `json:"remedies,omitempty"`
}

// Holder is a subject that uses part of a budget or a start limit.
type Holder struct {
	Subject       Subject `json:"subject"`
	InstanceCount int     `json:"instance_count"`
	Watts         float64 `json:"watts,omitempty"`
	// State is "starting", "slow", "running" or "silent".
	State string `json:"state"`
}

// Remedy is a command line for a POSIX shell.
type Remedy struct {
	Command string `json:"command"`
	// Condition says what the operator must check or do first, or what the command is for.
	Condition string `json:"condition"`
}

// Blocker is a root cause, with the work that waits for it directly or through dependencies. Work
// that has several root causes is counted once, under the most serious.
type Blocker struct {
	Cause
	// IsStall is true if the cause has not progressed for 2 minutes beyond its estimate, or never can.
	IsStall          bool `json:"is_stall"`
	WaitingServices  int  `json:"waiting_services"`
	WaitingInstances int  `json:"waiting_instances"`
	// SimilarCount is the number of further causes of this kind whose work WaitingInstances includes.
	SimilarCount int `json:"similar_count"`
}

// Explanation says why a subject is in its present state.
type Explanation struct {
	Source
	Subject Subject `json:"subject"`
	Summary string  `json:"summary"`
	IsStall bool    `json:"is_stall"`
	// Chain leads from the subject to the root cause, which is last. It is empty if nothing waits.
	Chain []Cause `json:"chain"`
	// Others lists further root causes of the subject's instances.
	Others []Blocker `json:"others,omitempty"`
	// Notes lists facts that delay nothing, such as broken and waived edges.
	Notes []Cause `json:"notes,omitempty"`
	// Instances counts the subject's instances.
	Instances InstanceCounts `json:"instances"`
	// Operator.Explain adds one of these if the root cause is a start or a probe.
	Detail        *InstanceDetail `json:"detail,omitempty"`
	DetailProblem string          `json:"detail_problem,omitempty"`
}

// SearchResult lists the subjects whose names contain a query: exact matches, then prefixes, then the rest.
type SearchResult struct {
	Source
	Matches    []Match `json:"matches"`
	MatchCount int     `json:"match_count"` // before the limit of 50
}

// Match is a subject with a short description of its state.
type Match struct {
	Subject
	Summary string `json:"summary"`
}

// CriticalPath is the chain of services that would finish last with unlimited power, dependencies first.
type CriticalPath struct {
	Source
	Steps []PathStep `json:"steps"`
}

// PathStep is one service of a CriticalPath.
type PathStep struct {
	Service  string `json:"service"`
	Ready    int    `json:"ready"`
	MinReady int    `json:"min_ready"`
	Total    int    `json:"total"`
	// EstimateSeconds is its start_estimate, and StartSeconds the start time that is now expected.
	EstimateSeconds float64 `json:"estimate_seconds"`
	StartSeconds    float64 `json:"start_seconds"`
	// RemainingSeconds is the predicted time until it has min_ready; 0 if it has.
	RemainingSeconds float64 `json:"remaining_seconds"`
}

// Cycles lists up to 200 of CycleCount dependency cycles, the refused ones first.
type Cycles struct {
	Source
	Cycles     []Cycle `json:"cycles"`
	CycleCount int     `json:"cycle_count"`
}

// Cycle is a cycle of hard edges, whose services are refused, or the cycle that a broken edge would close.
type Cycle struct {
	IsRefused bool `json:"is_refused"`
	// Edges is in path order: the To of each is the From of the next.
	Edges []CycleEdge `json:"edges"`
}

// CycleEdge says that From depends on To.
type CycleEdge struct {
	From     string `json:"from"`
	To       string `json:"to"`
	IsSoft   bool   `json:"is_soft"`
	IsBroken bool   `json:"is_broken"`
}
