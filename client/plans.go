package client

import (
	"context"
	"crypto/rand"
	"net/http"
	"time"
)

// planChangeTimeout bounds one attempt at a plan change. The leader goes on with it, and the next
// attempt waits for the same change.
const planChangeTimeout = 30 * time.Second

// PlanChange is the body of POST /v1/plans. Exactly one of Manifest, Move and RollbackVersion is set.
type PlanChange struct {
	Manifest        *CompiledManifest `json:"manifest,omitempty"`
	Move            *Move             `json:"move,omitempty"`
	RollbackVersion uint32            `json:"rollback_version,omitempty"`

	// Reason is required, except in a dry run.
	Reason string `json:"reason,omitempty"`
	DryRun bool   `json:"dry_run,omitempty"`
	// RequestID makes a repeated request take effect once. ChangePlan draws one if it is empty.
	RequestID string `json:"request_id,omitempty"`
	// BaseVersion, if not 0, refuses the change unless that version is the active one.
	BaseVersion uint32 `json:"base_version,omitempty"`
	// Sync is set by lumen sync.
	Sync *SyncChange `json:"sync,omitempty"`

	AllowRefused bool `json:"allow_refused,omitempty"` // accept hard cycles
	AllowRemoval bool `json:"allow_removal,omitempty"` // accept the loss of a large part of the plan
	StopRemoved  bool `json:"stop_removed,omitempty"`  // stop every removed instance that still runs
	RevertMoves  bool `json:"revert_moves,omitempty"`  // return moved instances to the placements of Manifest
}

// CompiledManifest holds a manifest as the files plan.bin and launch.json.zst. Launches may contain secrets.
type CompiledManifest struct {
	Plan     []byte `json:"plan"`
	Launches []byte `json:"launches"`
}

// Move gives one instance, or all of a machine or a domain, another placement.
type Move struct {
	Instance string `json:"instance"` // SERVICE/INDEX, a machine or a domain
	// Machine is the destination. If it is a domain, or empty, Lumen chooses among the live machines.
	Machine string `json:"machine"`
	Port    uint16 `json:"port,omitempty"` // 0 keeps the instance's port
	// OnlyNeeded limits the move of a machine or a domain to the instances that min_ready lacks on the other live machines.
	OnlyNeeded bool `json:"only_needed,omitempty"`
	// Directory names the directory on the destination that has the instance's data. NewData lets it start in an empty one beside
	// data whose owner is unknown. With either, the destination may be the instance's present placement.
	Directory string `json:"directory,omitempty"`
	NewData   bool   `json:"new_data,omitempty"`
	// DirectoriesChecked is NewData, except that the instance takes a directory without an identity that has its port.
	DirectoriesChecked bool `json:"directories_checked,omitempty"`
}

// PlanChangeResult says what a plan change did, or would do.
type PlanChangeResult struct {
	DryRun      bool   `json:"dry_run"`
	BaseVersion uint32 `json:"base_version"`
	// Version equals BaseVersion if there is nothing to change.
	Version     uint32 `json:"version"`
	LedgerIndex uint64 `json:"ledger_index,omitempty"` // of the activation
	Summary     string `json:"summary"`
	// Diff is nil if a former leader made the change.
	Diff     *PlanDiff `json:"diff,omitempty"`
	Warnings []string  `json:"warnings,omitempty"`
	// NeedDirectories are the machines that are new or have a new address, and so need a certificate.
	NeedDirectories []string `json:"need_directories,omitempty"`
}

// PlanDiff compares two plans. It holds no command and no value of env.
type PlanDiff struct {
	Orchestrator Differences `json:"orchestrator"`
	Domains      Differences `json:"domains"`
	Machines     Differences `json:"machines"`
	Services     Differences `json:"services"`
	Edges        Differences `json:"edges"`
	Instances    Differences `json:"instances"`
	Moves        Differences `json:"moves"`
}

// Differences counts the differences among one kind of object, and lists the first 1,000.
type Differences struct {
	Added   int          `json:"added"`
	Removed int          `json:"removed"`
	Changed int          `json:"changed"`
	Items   []Difference `json:"items,omitempty"`
}

// Count returns the number of differences.
func (d *Differences) Count() int { return d.Added + d.Removed + d.Changed }

// DifferenceKind says what happens to an object.
type DifferenceKind string

// The values of Difference.Kind.
const (
	Added   DifferenceKind = "added"
	Removed DifferenceKind = "removed"
	Changed DifferenceKind = "changed"
)

// Difference is one object that differs. A removed instance has its name of the old plan.
type Difference struct {
	Kind   DifferenceKind `json:"kind"`
	Name   string         `json:"name"`
	Detail string         `json:"detail,omitempty"`
}

// PlanHistory is the body of GET /v1/plans.
type PlanHistory struct {
	ActiveVersion uint32 `json:"active_version"`
	// StagedVersion is that of a change in progress, or 0.
	StagedVersion uint32        `json:"staged_version,omitempty"`
	Versions      []PlanVersion `json:"versions"` // oldest first
	// Moves describes the placements that differ from the manifest.
	Moves []string `json:"moves,omitempty"`
	// RunningRemoved names the first 1,000 of the RunningRemovedCount removed instances that have open grants.
	RunningRemoved      []string `json:"running_removed,omitempty"`
	RunningRemovedCount int      `json:"running_removed_count"`
	// StoppableCount is the number of them that are on live machines.
	StoppableCount int `json:"stoppable_count"`
	// SilentMachines names the first 1,000 machines that hold such grants and are silent. No stop reaches those.
	SilentMachines []string `json:"silent_machines,omitempty"`
	// Replacements describes the first 1,000 of the ReplacementCount replacements that have open grants. No plan
	// declares them, and they keep running after a handover.
	Replacements     []string `json:"replacements,omitempty"`
	ReplacementCount int      `json:"replacement_count"`
	// IsCurrent is false if no leader answered, so that the newest version may be missing.
	IsCurrent bool `json:"is_current"`
}

// PlanVersion is one plan that has been active, and the event of its activation.
type PlanVersion struct {
	Version uint32 `json:"version"`
	Event
	IsRetained bool `json:"is_retained"` // it can be the target of a rollback
}

// ChangePlan repeats a plan change until a leader completes or refuses it, or ctx ends.
func (o *Operator) ChangePlan(ctx context.Context, change PlanChange) (*PlanChangeResult, error) {
	if change.RequestID == "" {
		change.RequestID = rand.Text()
	}
	result := &PlanChangeResult{}
	return result, o.callLeaderWithin(ctx, planChangeTimeout, http.MethodPost, "/v1/plans", change, result)
}

// ListPlans returns the plan history. Without a leader it asks the reachable node that has committed the most.
func (o *Operator) ListPlans(ctx context.Context) (*PlanHistory, error) {
	return queryNewestNode[PlanHistory](ctx, o, "/v1/plans")
}

// GetConfigPath returns the argument of NewOperator.
func (o *Operator) GetConfigPath() string { return o.configPath }
