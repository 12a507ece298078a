package client

import (
	"context"
	"crypto/rand"
	"net/http"
	"net/netip"
)

// The limits of a Drift: the length of SetAside, and that of each text.
const MaxSyncItems, MaxSyncTextBytes = 100, 2000

// PlanStatus says how old the active plan is. Ages are in ledger time, which does not advance while every ledger node is down.
type PlanStatus struct {
	Version uint32 `json:"version"`
	// AgeSeconds is the time since that version became active.
	AgeSeconds float64 `json:"age_seconds"`
	// Sync is nil unless lumen sync has reported.
	Sync *SyncStatus `json:"sync"`
}

// SyncState says in one word whether lumen sync keeps the plan current.
type SyncState string

// The states of a sync. In each but SyncCurrent, Drift.Problem gives the cause.
const (
	SyncCurrent  SyncState = "current"
	SyncDeferred SyncState = "deferred" // it waits for the end of an outage or a recovery
	SyncHeld     SyncState = "held"     // a large removal waits for an operator
	SyncFailing  SyncState = "failing"  // it cannot read the scheduler or the base file, or the ledger refuses its change
	SyncSilent   SyncState = "silent"   // it has stopped reporting
)

// SyncStatus is the state of lumen sync, with the drift of its latest report.
type SyncStatus struct {
	State SyncState `json:"state"`
	Drift
	ReportAgeSeconds float64 `json:"report_age_seconds"`
	// ConfirmationAgeSeconds is the time since the plan last matched the scheduler, apart from the items that
	// are set aside. It is nil if the plan never has.
	ConfirmationAgeSeconds *float64 `json:"confirmation_age_seconds"`
	// HoldID identifies the change that waits in the state SyncHeld.
	HoldID uint64 `json:"hold_id,omitempty"`
}

// Drift is how the plan differs from what the scheduler runs.
type Drift struct {
	// Problem says why the plan is not confirmed.
	Problem string `json:"problem,omitempty"`
	// PendingCount counts the changes in the scheduler since this process of the sync last confirmed the plan, or first read the scheduler.
	PendingCount uint32 `json:"pending_count"`
	// SetAside names the first of the items that the plan does not follow: SetAsideCount invalid ones, and then the
	// workloads of UnplacedCount pods that have no node.
	SetAside      []string `json:"set_aside,omitempty"`
	SetAsideCount uint32   `json:"set_aside_count"`
	UnplacedCount uint32   `json:"unplaced_count"`
}

// SyncChange marks a PlanChange as one of lumen sync. The leader refuses it during an outage or a recovery, and holds it
// for an operator if it removes much. AllowRemoval has no effect on it.
type SyncChange struct {
	// RemovalWindowSeconds is the time within which the removals of several changes count together.
	RemovalWindowSeconds float64 `json:"removal_window_seconds"`
	// IsSourceEmpty says that the scheduler lists no node or no workload. Any removal is then held.
	IsSourceEmpty bool `json:"is_source_empty,omitempty"`
	// KeepsIdleWatts keeps those of a removed machine charged until lumen stay-off. Otherwise its silence frees them.
	KeepsIdleWatts bool `json:"keeps_idle_watts,omitempty"`
}

// AddressConflict says that a change gives machines the addresses of removed ones whose instances may still run.
type AddressConflict struct {
	// RemovedMachines has their names, by address.
	RemovedMachines map[netip.Addr]string `json:"removed_machines"`
}

// SyncBase is the body of GET /v1/sync: what a sync needs to know before it builds a change.
type SyncBase struct {
	PlanVersion uint32 `json:"plan_version"`
	// Deferral, if set, says why the leader would refuse a change now.
	Deferral string `json:"deferral,omitempty"`
	// NewMachines are the declared machines that have never registered.
	NewMachines []string `json:"new_machines,omitempty"`
}

// ActivePlan is the body of GET /v1/plans/active. Plan is encoded as in a CompiledManifest, and holds no secret.
type ActivePlan struct {
	Plan []byte `json:"plan"`
}

// SyncReport is the body of POST /v1/sync/reports.
type SyncReport struct {
	Drift
	// ConfirmedVersion is the plan version that matches the scheduler, or 0.
	ConfirmedVersion uint32 `json:"confirmed_version,omitempty"`
	// IsDeferred says that Problem is a SyncBase.Deferral.
	IsDeferred bool `json:"is_deferred,omitempty"`
	// IntervalSeconds is the time until the next report.
	IntervalSeconds float64 `json:"interval_seconds"`
	// KeepsIdleWatts is as in a SyncChange.
	KeepsIdleWatts bool `json:"keeps_idle_watts,omitempty"`
}

// SyncAction is what an operator does about lumen sync. It is also the action of the event.
type SyncAction string

// The values of SyncControl.Action.
const (
	ActionApproveSync SyncAction = "sync_approve" // let the held change proceed
	ActionForgetSync  SyncAction = "sync_forget"  // delete the record of a sync that is no longer used
)

// SyncControl is the body of POST /v1/sync/controls. Reason and RequestID are as in a PlanChange.
type SyncControl struct {
	Action    SyncAction `json:"action"`
	HoldID    uint64     `json:"hold_id,omitempty"` // of ActionApproveSync
	Reason    string     `json:"reason"`
	RequestID string     `json:"request_id"`
}

// GetSyncBase asks the leader, and waits for one until ctx ends.
func (o *Operator) GetSyncBase(ctx context.Context) (*SyncBase, error) {
	base := &SyncBase{}
	return base, o.callLeader(ctx, http.MethodGet, "/v1/sync", nil, base)
}

// GetActivePlan asks the leader, and waits for one until ctx ends.
func (o *Operator) GetActivePlan(ctx context.Context) (*ActivePlan, error) {
	active := &ActivePlan{}
	return active, o.callLeaderWithin(ctx, planChangeTimeout, http.MethodGet, "/v1/plans/active", nil, active)
}

// ReportSync repeats a report until a leader commits or refuses it, or ctx ends.
func (o *Operator) ReportSync(ctx context.Context, report SyncReport) error {
	return o.callLeader(ctx, http.MethodPost, "/v1/sync/reports", report, &Receipt{})
}

// ControlSync repeats a control until a leader commits or refuses it, or ctx ends.
func (o *Operator) ControlSync(ctx context.Context, control SyncControl) error {
	if control.RequestID == "" {
		control.RequestID = rand.Text()
	}
	return o.callLeader(ctx, http.MethodPost, "/v1/sync/controls", control, &Receipt{})
}
