package ledger

import (
	"errors"
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// Action is the type of a Control.
type Action uint8

// The numeric values are part of the entry format.
const (
	ActionPause Action = iota
	ActionResume
	ActionRetry
	ActionStop
	ActionStart
	ActionSetBudget
	ActionFence
	ActionWaive
	ActionHandover
	ActionArm
	ActionSetMinReady
	ActionStayOff
	ActionAllowOn
	ActionDisableInference
	ActionEnableInference
	// ActionWarn only records its event. It is the leader's, and no operator can request it.
	ActionWarn
)

// actionRule defines one Action.
type actionRule struct {
	name  string
	kinds []target.Kind
	check func(*State, *Control) error // nil accepts every control
	apply func(*State, *Control)
}

var (
	regionKind = []target.Kind{target.Region}
	powerKinds = []target.Kind{target.Domain, target.Machine}
	everyKind  = []target.Kind{target.Region, target.Domain, target.Machine, target.Service, target.Instance}

	actionRules = [...]actionRule{
		ActionPause:       {"pause", regionKind, nil, func(s *State, _ *Control) { s.setPaused(true) }},
		ActionResume:      {"resume", regionKind, nil, func(s *State, _ *Control) { s.setPaused(false) }},
		ActionRetry:       {"retry", everyKind, (*State).checkSupervising, (*State).applyRetry},
		ActionStop:        {"stop", everyKind, (*State).checkStop, (*State).applyStop},
		ActionStart:       {"start", everyKind, (*State).checkStart, (*State).applyStart},
		ActionSetBudget:   {"set_budget", []target.Kind{target.Domain}, nil, (*State).applyBudget},
		ActionFence:       {"fence", powerKinds, (*State).checkFence, (*State).applyFence},
		ActionWaive:       {"waive", []target.Kind{target.Region, target.Service}, (*State).checkWaive, (*State).applyWaive},
		ActionHandover:    {"handover", regionKind, (*State).checkHandover, (*State).applyHandover},
		ActionArm:         {"arm", regionKind, nil, (*State).applyArm},
		ActionSetMinReady: {"set_min_ready", []target.Kind{target.Service}, (*State).checkMinReady, (*State).applyMinReady},
		ActionStayOff:     {"stay_off", powerKinds, (*State).checkFence, (*State).applyStayOff},
		ActionAllowOn:     {"allow_on", powerKinds, (*State).checkAllowOn, (*State).applyAllowOn},

		ActionDisableInference: {"disable_inference", regionKind, (*State).checkInferences, (*State).applyDisableInference},
		ActionEnableInference:  {"enable_inference", regionKind, (*State).checkInferences, (*State).applyEnableInference},

		ActionWarn: {"warn", regionKind, (*State).checkWarning, func(*State, *Control) {}},
	}
)

// ParseAction reverses Action.String.
func ParseAction(name string) (Action, bool) {
	index := slices.IndexFunc(actionRules[:], func(rule actionRule) bool { return rule.name == name })
	return Action(index), index >= 0
}

// String returns the name that lumen events shows.
func (a Action) String() string { return actionRules[a].name }

// ListTargetKinds returns the kinds of target that the action accepts.
func (a Action) ListTargetKinds() []target.Kind { return actionRules[a].kinds }

// Control is an operator's command. No control bypasses the checks of a grant, so none can break a
// promise, short of a false fence.
type Control struct {
	Action Action
	Target target.Target
	Attribution
	// Detail describes the effect for the event.
	Detail string

	Budget     region.Milliwatts // of ActionSetBudget
	Dependency region.ServiceID  // of ActionWaive
	MinReady   int               // of ActionSetMinReady
	Inferences Inferences        // of ActionDisableInference and ActionEnableInference
	// ObservedIndex names the registrations that ActionFence and ActionStayOff end: those that were current and
	// silent at this index.
	ObservedIndex region.LedgerIndex
	// KeepsDependents limits ActionStop and ActionStart of a service to that service.
	KeepsDependents bool
	// ReleasesPower makes ActionStop set HasReleasedPower.
	ReleasesPower bool
	// HoldsAsRetired makes ActionStop of a declared instance set HoldDowntime, which no reboot ends, instead of HoldGrants. In standby it stops nothing.
	HoldsAsRetired bool
	// IsForced makes ActionStop ignore the order, ActionRetry stop the attempts that are not ready,
	// ActionHandover accept a region that is not serving, and ActionAllowOn exceed a budget.
	IsForced bool
	// IncludesHandedOver extends ActionStop and ActionStart to the processes that Lumen started on machines
	// that it has handed over. Such an ActionStop also ends standby.
	IncludesHandedOver bool
	// IsAutomatic makes ActionHandover need CheckAutomaticHandover, and leave the gates to GateCommands.
	IsAutomatic bool
}

// NewBudgetControl returns an unattributed control that sets the budget of a domain.
func NewBudgetControl(domain region.DomainID, budget region.Milliwatts) Control {
	return Control{Action: ActionSetBudget, Target: target.Target{Kind: target.Domain, ID: uint32(domain)}, Budget: budget}
}

// CheckControl returns why the ledger would refuse a control now, or nil.
func (s *State) CheckControl(control *Control) error {
	if check := actionRules[control.Action].check; check != nil {
		return check(s, control)
	}
	return nil
}

func (s *State) applyControl(control *Control) {
	if _, isRepeat := s.FindEvent(control.RequestID); isRepeat || s.CheckControl(control) != nil {
		return
	}
	actionRules[control.Action].apply(s, control)
	s.settleServices()
	s.changes.Controls = append(s.changes.Controls, *control)
	s.recordEvent(Event{Action: control.Action.String(), Target: control.Target.Format(s.plan), Detail: control.Detail, Attribution: control.Attribution})
}

// IsPaused reports whether an operator has paused all grants. A pause survives a power cut.
func (s *State) IsPaused() bool { return s.isPaused }

func (s *State) setPaused(isPaused bool) {
	s.changes.ModeChanged = s.changes.ModeChanged || s.isPaused != isPaused
	s.isPaused = isPaused
	if isPaused {
		s.withdrawAdvisoryPreemptions(AllInferences)
	}
}

func (s *State) checkSupervising(*Control) error {
	if s.isStandby {
		return errors.New("the region is in standby, where its normal scheduler owns the instances")
	}
	return nil
}

func (s *State) checkWarning(*Control) error {
	if !s.HasRules(Version4) {
		return errors.New("a warning needs entry version 4")
	}
	return nil
}

func (s *State) checkStop(control *Control) error {
	if control.ReleasesPower && !s.HasRules(Version4) {
		return errors.New("stop --release needs entry version 4; upgrade all ledger nodes first")
	}
	if control.IncludesHandedOver || control.HoldsAsRetired {
		return nil
	}
	return s.checkSupervising(control)
}

func (s *State) checkStart(control *Control) error {
	if len(s.ListReleasedInstances(control)) > 0 {
		return nil
	}
	return s.checkSupervising(control)
}

func (s *State) applyBudget(control *Control) {
	s.budgets[control.Target.ID] = control.Budget
	s.changes.BudgetChanged = true
}

// ListWaivedEdges returns the edges that an ActionWaive names: those of one service, or of all, to its dependency.
func (s *State) ListWaivedEdges(control *Control) []plan.EdgeID {
	return slices.DeleteFunc(slices.Clone(s.plan.Services[control.Dependency].Dependents), func(id plan.EdgeID) bool {
		return control.Target.Kind == target.Service && uint32(s.plan.Edges[id].From) != control.Target.ID
	})
}

func (s *State) checkWaive(control *Control) error {
	edges, dependent, dependency := s.ListWaivedEdges(control), control.Target.GetName(s.plan), s.plan.Services[control.Dependency].Name
	isRegion := control.Target.Kind == target.Region
	switch {
	case isRegion && !slices.ContainsFunc(edges, func(id plan.EdgeID) bool { return s.plan.Edges[id].Soft }):
		return fmt.Errorf("no service has a soft edge to %s", dependency)
	case !isRegion && s.plan.Services[control.Target.ID].Admission != plan.Admitted:
		return fmt.Errorf("%s is on or behind a cycle of hard edges; change the manifest and run lumen apply", dependent)
	case len(edges) == 0:
		return fmt.Errorf("%s does not wait for %s", dependent, dependency)
	case !slices.ContainsFunc(edges, func(id plan.EdgeID) bool { return s.plan.Edges[id].Soft }):
		return fmt.Errorf("the edge from %s to %s is hard; to drop it, change the manifest and run lumen apply", dependent, dependency)
	case !slices.ContainsFunc(edges, func(id plan.EdgeID) bool { return s.HasCause(Waiver{id, WaivedByOperator}) }):
		return fmt.Errorf("%s is ready, so the edge delays nothing", dependency)
	default:
		return nil
	}
}
