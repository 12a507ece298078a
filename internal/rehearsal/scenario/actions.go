package scenario

import "slices"

// Action is the kind of a fault, spelled as in the scenario file.
type Action string

// The fault actions. docs/scenario.md describes them.
const (
	KillLeader       Action = "kill_leader"
	PauseLeader      Action = "pause_leader"
	IsolateLeader    Action = "isolate_leader"
	CutLeader        Action = "cut_leader"
	KillMajority     Action = "kill_majority"
	WipeFollower     Action = "wipe_follower"
	RollbackFollower Action = "rollback_follower"
	PowerCut         Action = "power_cut"
	Isolate          Action = "isolate"
	PauseAgent       Action = "pause_agent"
	KillAgent        Action = "kill_agent"
	SetBudget        Action = "set_budget"
	SetCapacity      Action = "set_capacity"
	KillInstance     Action = "kill_instance"
	HangInstance     Action = "hang_instance"
	HangDisk         Action = "hang_disk"
	SlowDisk         Action = "slow_disk"
	FillDisk         Action = "fill_disk"
	ReadOnlyDisk     Action = "read_only_disk"
	SlowLaunch       Action = "slow_launch"
	Apply            Action = "apply"
)

// actionSyntax says which targets an action accepts, and which key it needs besides.
type actionSyntax struct {
	action   Action
	targets  targetSyntax
	argument string
}

type targetSyntax struct {
	accepted    []Target
	requirement string // completes "action ACTION ..."
}

var (
	ledgerTarget   = targetSyntax{[]Target{TargetNone}, "acts on ledger nodes and takes no machine or domain, nor another target"}
	regionTarget   = targetSyntax{[]Target{TargetNone, TargetMachine, TargetDomain}, "takes a machine, a domain or no target"}
	machineTarget  = targetSyntax{[]Target{TargetMachine, TargetDomain}, "needs a machine or a domain"}
	domainTarget   = targetSyntax{[]Target{TargetDomain}, "needs a domain"}
	instanceTarget = targetSyntax{[]Target{TargetService, TargetInstance}, "needs a service"}
	diskTarget     = targetSyntax{
		[]Target{TargetMachine, TargetDomain, TargetLeader, TargetFollower, TargetAllNodes}, "needs a machine, a domain or nodes",
	}
)

var actionSyntaxes = []actionSyntax{
	{KillLeader, ledgerTarget, ""},
	{PauseLeader, ledgerTarget, ""},
	{IsolateLeader, ledgerTarget, ""},
	{CutLeader, regionTarget, ""},
	{KillMajority, ledgerTarget, ""},
	{WipeFollower, ledgerTarget, ""},
	{RollbackFollower, ledgerTarget, ""},
	{PowerCut, regionTarget, ""},
	{Isolate, machineTarget, ""},
	{PauseAgent, machineTarget, ""},
	{KillAgent, machineTarget, ""},
	{SetBudget, domainTarget, "budget_watts"},
	{SetCapacity, domainTarget, "capacity_watts"},
	{KillInstance, instanceTarget, ""},
	{HangInstance, instanceTarget, ""},
	{HangDisk, diskTarget, ""},
	{SlowDisk, diskTarget, "delay"},
	{FillDisk, diskTarget, ""},
	{ReadOnlyDisk, diskTarget, ""},
	{SlowLaunch, machineTarget, "delay"},
	{Apply, ledgerTarget, "manifest"},
}

// AffectsSystemCalls reports whether the action delays or fails the disk accesses or the launches of a host.
func (a Action) AffectsSystemCalls() bool {
	return slices.Contains([]Action{HangDisk, SlowDisk, FillDisk, ReadOnlyDisk, SlowLaunch}, a)
}

// ChangesWatts reports whether the action sets a number of its domain, and affects no host.
func (a Action) ChangesWatts() bool { return a == SetBudget || a == SetCapacity }

// IsDegradation reports whether the action's hosts keep running, and can still reach most others.
func (a Action) IsDegradation() bool { return a.AffectsSystemCalls() || a == CutLeader }

// DelaysMessages reports whether messages from before or during the action may arrive when it ends.
func (a Action) DelaysMessages() bool {
	return slices.Contains([]Action{PauseLeader, IsolateLeader, CutLeader, Isolate, PauseAgent}, a)
}
