// Package planchange turns an operator's request into the next plan, and describes the difference.
// It does no I/O.
package planchange

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/bytediff"
	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// The values of ledger.Event.Action for an activation.
const (
	ActionApply    = "apply"
	ActionMove     = "move"
	ActionRollback = "rollback"
)

// Refusal is the error for a valid request that the ledger's state does not allow.
type Refusal struct{ error }

// Unwrap returns the cause of the refusal.
func (r Refusal) Unwrap() error { return r.error }

// Refuse returns a Refusal.
func Refuse(format string, arguments ...any) error { return Refusal{fmt.Errorf(format, arguments...)} }

// Base is what a change starts from.
type Base struct {
	State       *ledger.State
	Active      *datadir.PlanFiles
	LoadInitial func() *datadir.PlanFiles
	Cluster     *datadir.Cluster
	// AdaptManifest, if set, may alter or reject the compiled manifest of a request.
	AdaptManifest func(active, declared *plan.Plan) error
	// CheckUIDSupport, if set, returns why the successor of a plan without UIDs cannot have them. isRequired says that the request needs them.
	CheckUIDSupport func(isRequired bool) error
}

// Change is a prepared change. Without Next there is nothing to do.
type Change struct {
	Result client.PlanChangeResult
	Next   *plan.Plan
	Bundle []byte // the encoded plan.Bundle that the ledger stages
	// Activation lacks only the attribution of its event.
	Activation ledger.PlanActivation
}

// Prepare builds and checks the plan that request asks for. nonce must be random.
func Prepare(base Base, request *client.PlanChange, nonce uint64) (*Change, error) {
	active := base.Active.Plan
	baseVersion := uint32(active.Revision.Version())
	if request.BaseVersion != 0 && request.BaseVersion != baseVersion {
		return nil, Refuse("the active plan is version %d, expected version %d; see lumen plans, and review the diff again", baseVersion, request.BaseVersion)
	}
	if request.Sync != nil {
		if err := CheckSyncState(base.State); err != nil {
			return nil, Refusal{err}
		}
	}
	b, err := newBuilder(base, request.Manifest, nonce)
	if err != nil {
		return nil, err
	}
	next, err := b.buildPlan(request)
	if err != nil {
		return nil, err
	}
	var diff *client.PlanDiff
	var warnings []string
	var bundle []byte
	parallel.Run(
		func() { diff = b.comparePlans(next) },
		func() { warnings = b.listWarnings(next, request) },
		func() { bundle, err = b.encodeBundle(next) })
	if err != nil {
		return nil, err
	}
	stoppedCount := 0
	if request.StopRemoved {
		stoppedCount = len(base.State.ListRemovedToStop(next))
	}
	summary, hasEffect := summarizeDiff(diff, stoppedCount)
	change := &Change{Result: client.PlanChangeResult{
		DryRun: request.DryRun, BaseVersion: baseVersion, Version: baseVersion, Summary: summary, Diff: diff,
		Warnings: append(warnings, b.moveWarnings...), NeedDirectories: listNewAddresses(active, next),
	}}
	if hasEffect {
		if b.event.Detail == "" {
			b.event.Detail = summary
		}
		change.Result.Version++
		b.event.Detail = fmt.Sprintf("plan version %d: %s", change.Result.Version, b.event.Detail)
		change.Next, change.Bundle = next, bundle
		change.Activation = ledger.PlanActivation{Revision: next.Revision, Event: b.event, StopsRemoved: request.StopRemoved, HoldsTakeovers: true}
	}
	return change, nil
}

// encodeBundle includes only the difference from the active plan, unless that is the plan of lumen init.
func (b *builder) encodeBundle(next *plan.Plan) ([]byte, error) {
	bundle, err := datadir.NewPlanFiles(next, b.launches).BuildBundle()
	if byteCount := len(bundle.Plan) + len(bundle.Launches); byteCount > plan.MaxBundleBytes {
		return nil, fmt.Errorf("the compressed plan and launch fields take %d bytes; the limit is %d", byteCount, plan.MaxBundleBytes)
	}
	if applied := b.State.AppliedPlan(); applied != nil {
		bundle = bundle.ReplacePlan(bytediff.Compute(applied.GetBundle().Plan, bundle.Plan))
	}
	return bundle.Encode(), err
}

type builder struct {
	Base
	successor    *plan.Successor
	declared     *datadir.PlanFiles // nil unless the request has a manifest
	launches     datadir.Launches
	event        ledger.Event
	moveWarnings []string
}

func newBuilder(base Base, compiled *client.CompiledManifest, nonce uint64) (b *builder, err error) {
	b = &builder{Base: base, event: ledger.Event{Target: target.Region.String()}}
	parallel.Run(func() { b.successor = plan.NewSuccessor(base.Active.Plan.TraceLaterRows(b.listEarlierPlans), nonce) }, func() {
		if compiled != nil {
			b.declared, err = datadir.DecodePlanFiles(compiled.Plan, compiled.Launches)
		}
	})
	b.successor.ReclaimRows(base.State.Generation(), b.buildUnusedFilter())
	base.State.NoteProcesses(b.successor)
	b.successor.NoteEarlierPlans(b.listEarlierPlans)
	b.successor.ReclaimMachines(base.State.IsMachineUnused)
	b.successor.NoteLedgerIndex(base.State.Index())
	b.successor.ReclaimDomains(base.State.IsDomainUnused)
	return b, err
}

func (b *builder) buildPlan(request *client.PlanChange) (next *plan.Plan, err error) {
	if err := b.choosePlanFormat(request); err != nil {
		return nil, err
	}
	switch hasManifest, hasMove, hasVersion := request.Manifest != nil, request.Move != nil, request.RollbackVersion != 0; {
	case request.Sync != nil && !hasManifest:
		err = errors.New("a request with sync needs a manifest")
	case hasManifest && !hasMove && !hasVersion:
		err = b.declareManifest(request)
	case hasMove && !hasManifest && !hasVersion:
		err = b.applyMove(request.Move)
	case hasVersion && !hasManifest && !hasMove:
		err = b.restoreVersion(plan.Version(request.RollbackVersion))
	default:
		err = errors.New("the request needs exactly one of manifest, move and rollback_version")
	}
	if err != nil {
		return nil, err
	}
	for service, launch := range b.launches {
		if former, wasDeclared := b.Active.Launches[service]; service != manifest.OrchestratorID && (!wasDeclared || !reflect.DeepEqual(former, launch)) {
			b.successor.NoteLaunchChange(service)
		}
	}
	mayBeOn := b.State.MayBeOn
	if request.Sync != nil && !request.Sync.KeepsIdleWatts {
		mayBeOn = b.State.ReadySet().IsConfirmed
	}
	b.successor.RevokeMachines(b.State.IsMachineIdle, mayBeOn)
	if next, err = b.successor.Build(); err != nil {
		return nil, err
	}
	if refused := listServices(next, plan.Refused); len(refused) > 0 && !request.AllowRefused && request.Move == nil {
		return nil, Refuse("hard cycles refuse %s; resolve them, or pass --allow-refused", formatNames(refused))
	}
	schedulerStopsGated := request.Sync != nil && b.State.IsStandby()
	if err := cmp.Or(checkKeptMoves(next, request), checkLocalDependents(b.Active.Plan, next, request), b.State.CheckSuccessor(next),
		b.checkDirectories(next, request), b.State.CheckTakeovers(next, request.StopRemoved, schedulerStopsGated)); err != nil {
		return nil, Refusal{err}
	}
	if request.Sync != nil { // JudgeSyncChange checks its removals
		b.event.Action = ledger.SyncAction
		return next, nil
	}
	if removal := describeLargeRemoval(b.Active.Plan, next); removal != "" && !request.AllowRemoval && !request.DryRun {
		return nil, Refuse("the change removes %s; check that the manifest is complete, and pass --allow-removal if that is intended", removal)
	}
	return next, nil
}

func (b *builder) declareManifest(request *client.PlanChange) error {
	declared := b.declared
	switch {
	case declared.Plan.Revision != plan.Revision{}:
		return fmt.Errorf("the request holds plan version %d, expected a compiled manifest", declared.Plan.Revision.Version())
	case !strings.EqualFold(declared.Plan.Region, b.Active.Plan.Region):
		return fmt.Errorf("the manifest is of region %q, but this cluster is of region %q", declared.Plan.Region, b.Active.Plan.Region)
	case b.AdaptManifest != nil:
		if err := b.AdaptManifest(b.Active.Plan, declared.Plan); err != nil {
			return err
		}
	}
	useRecordedDurations(b.State, declared.Plan)
	b.event.Action, b.launches = ActionApply, b.convertLaunches(declared, b.successor.Declare(declared.Plan, !request.RevertMoves))
	return nil
}

// convertLaunches returns the launch fields of what source declares, under the service IDs of the successor.
// It also derives the successor's fields from them, because an earlier release may have compiled source.
func (b *builder) convertLaunches(source *datadir.PlanFiles, ids []region.ServiceID) datadir.Launches {
	launches := make(datadir.Launches, len(ids))
	for sourceID, id := range ids {
		if source.Plan.Services[sourceID].Admission != plan.Removed {
			launch := source.Launches[region.ServiceID(sourceID)]
			launches[id] = launch
			b.successor.DeriveLaunchFields(id, &launch)
		}
	}
	if launch, isDeclared := source.Launches[manifest.OrchestratorID]; isDeclared {
		launches[manifest.OrchestratorID] = launch
	}
	return launches
}

// listEarlierPlans yields the retained predecessors of the active plan, newest first, and decodes one at a time.
func (b *builder) listEarlierPlans(yield func(*plan.Plan) bool) {
	for version := b.Active.Plan.Revision.Version() - 1; version > 0; version-- {
		if earlier, err := b.loadVersion(version); err != nil || !yield(earlier.Plan) {
			return
		}
	}
}

func (b *builder) loadVersion(version plan.Version) (*datadir.PlanFiles, error) {
	if version == (plan.Revision{}).Version() {
		return b.LoadInitial(), nil
	}
	versions := b.State.ListPlanVersions()
	i := slices.IndexFunc(versions, func(stored ledger.PlanVersion) bool { return stored.Revision.Version() == version })
	if i < 0 || versions[i].Bundle == nil {
		return nil, fmt.Errorf("plan version %d is not retained; lumen plans lists those that are", version)
	}
	return datadir.DecodeBundle(versions[i].Bundle)
}

func (b *builder) restoreVersion(version plan.Version) error {
	earlier, err := b.loadVersion(version)
	if err != nil {
		return err
	}
	b.event.Action, b.event.Target = ActionRollback, fmt.Sprint("version ", version)
	b.launches = b.convertLaunches(earlier, b.successor.Restore(earlier.Plan))
	return nil
}
