package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"time"
)

// Action names a control.
type Action string

// The controls. docs/controls.md describes each.
const (
	ActionPause       Action = "pause"
	ActionResume      Action = "resume"
	ActionRetry       Action = "retry"
	ActionStop        Action = "stop"
	ActionStart       Action = "start"
	ActionSetBudget   Action = "set_budget"
	ActionFence       Action = "fence"
	ActionWaive       Action = "waive"
	ActionHandover    Action = "handover"
	ActionArm         Action = "arm"
	ActionSetMinReady Action = "set_min_ready"
	ActionStayOff     Action = "stay_off"
	ActionAllowOn     Action = "allow_on"

	ActionDisableInference Action = "disable_inference"
	ActionEnableInference  Action = "enable_inference"
)

// Control is the body of POST /v1/controls.
type Control struct {
	Action Action `json:"action"`
	// Target is "region", NAME, KIND/NAME or SERVICE/INDEX.
	Target string `json:"target"`
	// Reason is required, except in a dry run.
	Reason string `json:"reason,omitempty"`
	DryRun bool   `json:"dry_run,omitempty"`
	// RequestID makes a repeated request take effect once. SubmitControl draws one if it is empty.
	RequestID string `json:"request_id,omitempty"`

	BudgetMilliwatts *int64 `json:"budget_milliwatts,omitempty"` // of set_budget
	Dependency       string `json:"dependency,omitempty"`        // of waive
	MinReady         int    `json:"min_ready,omitempty"`         // of set_min_ready
	// Inferences is "observed-edges", "windows" or "all", for disable_inference and enable_inference.
	Inferences string `json:"inferences,omitempty"`
	// ObservedIndex is required by fence and stay_off, which are refused for a machine that has been heard after
	// this ledger index. If it is 0, SubmitControl takes it from a dry run.
	ObservedIndex uint64 `json:"observed_index,omitempty"`
	// Only leaves the dependents of a service out of stop and start.
	Only bool `json:"only,omitempty"`
	// Release makes stop give the run_watts of the instances to those that a budget leaves out.
	Release bool `json:"release,omitempty"`
	// Force makes stop ignore the order, retry end the attempts that are not ready, handover
	// accept a region that is not serving, and allow_on exceed a budget.
	Force bool `json:"force,omitempty"`
}

// ControlResult says what a control did, or would do.
type ControlResult struct {
	Action Action `json:"action"`
	Target string `json:"target"`
	DryRun bool   `json:"dry_run"`
	// LedgerIndex is that of the control's record or, in a dry run, of the state that was examined.
	LedgerIndex uint64   `json:"ledger_index"`
	Effect      string   `json:"effect"`
	Warnings    []string `json:"warnings,omitempty"`
}

// Event is an operator's action or an alarm, as the ledger recorded it.
type Event struct {
	LedgerIndex uint64 `json:"ledger_index"`
	// Time is the leader's wall clock, which may be wrong after a power cut. It is zero for alarms.
	Time   time.Time `json:"time,omitzero"`
	Action string    `json:"action"`
	Target string    `json:"target"`
	Actor  string    `json:"actor"`
	Reason string    `json:"reason"`
	Effect string    `json:"effect,omitempty"`
}

// EventList is the body of GET /v1/events.
type EventList struct {
	Events []Event `json:"events"`
	// IsCurrent is false if no leader answered, so that the newest events may be missing.
	IsCurrent bool `json:"is_current"`
}

// SubmitControl repeats a control until a leader commits or refuses it, or ctx ends.
func (o *Operator) SubmitControl(ctx context.Context, control Control) (*ControlResult, error) {
	if control.RequestID == "" {
		control.RequestID = rand.Text()
	}
	if (control.Action == ActionFence || control.Action == ActionStayOff) && control.ObservedIndex == 0 && !control.DryRun {
		preview, err := o.SubmitControl(ctx, Control{Action: control.Action, Target: control.Target, DryRun: true})
		if err != nil {
			return nil, err
		}
		control.ObservedIndex = preview.LedgerIndex
	}
	result := &ControlResult{}
	return result, o.callLeader(ctx, http.MethodPost, "/v1/controls", control, result)
}

// SetBudget submits ActionSetBudget, and returns the ledger index of the change.
func (o *Operator) SetBudget(ctx context.Context, domain string, milliwatts int64, reason string) (uint64, error) {
	result, err := o.SubmitControl(ctx, Control{Action: ActionSetBudget, Target: domain, BudgetMilliwatts: &milliwatts, Reason: reason})
	return result.LedgerIndex, err
}

// ListEvents returns the events after a ledger index, oldest first. Without a leader it asks the
// reachable node that has committed the most.
func (o *Operator) ListEvents(ctx context.Context, afterIndex uint64) (*EventList, error) {
	return queryNewestNode[EventList](ctx, o, fmt.Sprintf("/v1/events?after=%d", afterIndex))
}
