// Package plansync keeps the plan equal to what the region's normal scheduler runs. It is a client of the operator API, and
// keeps no file: the leader decides when a change is safe, and the ledger remembers the recent removals.
package plansync

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server/planchange"
)

const (
	// batchDelay lets the deletion of a pod, and the creation and binding of its successor, become one change.
	batchDelay = 250 * time.Millisecond
	// leaderTimeout is the wait for a leader before its absence is logged.
	leaderTimeout = 10 * time.Second
)

// Source is a scheduler. Its methods are safe for concurrent use.
type Source interface {
	// Import fails unless it knows what the scheduler runs now. previous becomes Import.Previous.
	Import(ctx context.Context, previous *manifest.Manifest) (*manifest.Import, error)
	// Changed receives a value when Import may have another result.
	Changed() <-chan struct{}
	// CountChanges returns the number of changes since the source was first read.
	CountChanges() int
}

// Config describes a sync.
type Config struct {
	Operator *client.Operator
	Source   Source
	// BasePath is the base file of an import. It is read for each change.
	BasePath string
	// Reason is that of the plan versions.
	Reason string
	// Interval is the time between two confirmations, and the least time between two changes that the source causes.
	Interval time.Duration
	// RemovalWindow and KeepsIdleWatts are as in client.SyncChange.
	RemovalWindow  time.Duration
	KeepsIdleWatts bool
	// ChangeTimeout bounds the wait for one plan change.
	ChangeTimeout time.Duration
	// WriteDirectory writes the data directory of a machine that is new, or has a new address.
	WriteDirectory func(ctx context.Context, machine string) error
	// OutputDirectory holds the directories of WriteDirectory.
	OutputDirectory string
	Logger          *slog.Logger
}

type syncer struct {
	Config
	// active is what the plan with activeVersion declares. confirmed is nil unless this process sent it.
	active        *manifest.Manifest
	activeVersion uint32
	confirmed     *client.CompiledManifest
	// confirmedChangeCount is Source.CountChanges before the last confirmation.
	confirmedChangeCount int
	drift                client.Drift
	// needsDirectory is by name. It is false for a new machine whose directory this process has written or checked.
	needsDirectory map[string]bool
	// machines is by the IDs of the plan with machinesVersion, which active may lack.
	machines        []plan.Machine
	machinesVersion uint32
}

// Run returns when ctx ends. It logs and reports each failure, and tries again.
func Run(ctx context.Context, config Config) {
	s := &syncer{Config: config, needsDirectory: map[string]bool{}}
	var nextChangeTime time.Time
	for {
		isTriggered := waitForSignal(ctx, s.Source.Changed(), s.Interval)
		if isTriggered {
			waitForSignal(ctx, nil, max(batchDelay, time.Until(nextChangeTime)))
		}
		if ctx.Err() != nil {
			return
		}
		if err := s.runRound(ctx); err != nil && ctx.Err() == nil {
			s.Logger.Warn("the ledger is unavailable", "error", err)
		}
		if isTriggered {
			nextChangeTime = time.Now().Add(s.Interval)
		}
	}
}

// waitForSignal returns false after timeout, or when ctx ends.
func waitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-signal:
		return true
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return false
}

func (s *syncer) runRound(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.ChangeTimeout)
	defer cancel()
	select {
	case <-s.Source.Changed(): // this round covers it
	default:
	}
	leaderCtx, cancelLeader := context.WithTimeout(ctx, leaderTimeout)
	defer cancelLeader()
	base, err := s.Operator.GetSyncBase(leaderCtx)
	if err != nil {
		return err
	}
	report := client.SyncReport{IntervalSeconds: s.Interval.Seconds(), IsDeferred: base.Deferral != "", KeepsIdleWatts: s.KeepsIdleWatts}
	if report.IsDeferred {
		err = errors.New(base.Deferral)
	} else {
		err = s.confirmPlan(ctx, base.PlanVersion)
	}
	s.setProblem(err)
	report.Drift = s.drift
	if err == nil {
		report.ConfirmedVersion = s.activeVersion
		planchange.PrependItems(&report.Drift, s.provisionMachines(ctx, base.NewMachines))
	}
	report.PendingCount = uint32(s.Source.CountChanges() - s.confirmedChangeCount)
	return s.Operator.ReportSync(ctx, report)
}

// confirmPlan returns nil once the plan with activeVersion matches the source.
func (s *syncer) confirmPlan(ctx context.Context, version uint32) (err error) {
	if version != s.activeVersion {
		s.confirmed = nil
		s.active, s.activeVersion, err = fetchDeclarations(ctx, s.Operator)
		if err != nil {
			return fmt.Errorf("read the active plan: %w", err)
		}
	}
	return applyWithRestrictions(func(known restrictions) error { return s.applySource(ctx, known) })
}

// applySource imports the source, and sends the result if it is new.
func (s *syncer) applySource(ctx context.Context, known restrictions) error {
	startTime, changeCount := time.Now(), s.Source.CountChanges()
	imported, err := s.Source.Import(ctx, s.active)
	if err != nil {
		return err
	}
	known.restrictImport(imported)
	declared, change, err := buildChange(imported, s.BasePath)
	s.setItems(imported)
	if err != nil {
		return err
	}
	if !reflect.DeepEqual(change.Manifest, s.confirmed) {
		s.confirmed = nil // if the change is held and then reverted, only another request ends the hold
		if err := s.sendChange(ctx, change, startTime); err != nil {
			return err
		}
	}
	s.active, s.confirmed, s.confirmedChangeCount = declared, change.Manifest, changeCount
	return nil
}

func (s *syncer) sendChange(ctx context.Context, change client.PlanChange, startTime time.Time) error {
	change.Reason, change.BaseVersion, change.Sync.RemovalWindowSeconds = s.Reason, s.activeVersion, s.RemovalWindow.Seconds()
	change.Sync.KeepsIdleWatts = s.KeepsIdleWatts
	buildDuration := time.Since(startTime)
	result, err := s.Operator.ChangePlan(ctx, change)
	if err != nil {
		return err
	}
	s.activeVersion = result.Version
	for _, name := range result.NeedDirectories {
		s.needsDirectory[name] = true
	}
	if result.Version != result.BaseVersion {
		s.Logger.Info("plan changed", "plan_version", result.Version, "summary", result.Summary, "warnings", result.Warnings,
			"build_ms", buildDuration.Milliseconds(), "duration_ms", time.Since(startTime).Milliseconds())
	}
	return nil
}
